package migrate

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

func TestDestroyBeforeAWipeHidesNoLiveSecret(t *testing.T) {
	c := newMockCluster(t)
	c.applyChanges("a=leaked", "a=current")
	c.destroyVersion("a", 1)
	c.takeBackup("full", "")
	c.wipeDisks()
	listResults(t, Importer{Store: c}, c.openSource(ChainOptions{}))
	c.addCommits("a")
	second := c.takeBackup("second", "full")
	require.Equal(t, "a=current", c.describeRestore(ChainOptions{}))
	c.takeBackup("new-chain", "")
	require.Equal(t, "a=current", c.describeRestore(ChainOptions{}))
	require.Equal(t, "a=current", c.describeRestore(ChainOptions{AsOf: second}))
}

func TestDestroyOfARestoredCopyIsNotUndone(t *testing.T) {
	c := newMockCluster(t)
	first := c.takeBackup("full", "", "a=1", "a=2", "a=leaked")
	sources := []Source{c.takeFileBackup(), c.openSource(ChainOptions{})}
	c.wipeDisks()
	listResults(t, Importer{Store: c}, sources[0])
	c.applyChanges("a=4", "a=5", "a=6")
	c.destroyVersion("a", 1)
	c.takeBackup("second", "full")
	for _, source := range sources {
		require.Contains(t, listResults(t, Importer{Store: c, ShouldOverwrite: true}, source)[1], "may be a copy")
		require.Contains(t, listResults(t, Importer{Store: c, Prefix: "copy/"}, source)[1], "may be a copy")
	}
	require.Contains(t, listResults(t, Importer{}, c.openSource(ChainOptions{AsOf: first}))[1], "may be a copy")
	require.Equal(t, "a=6", describeStore(t, c))
	listResults(t, Importer{Store: c, ShouldOverwrite: true, ShouldRestoreDestroyed: true}, sources[0])
	require.Equal(t, "a=leaked", describeStore(t, c))
}

func TestEarlierDestroyInAStandbyBlocksNoNewSecret(t *testing.T) {
	c, standby := newMockCluster(t), newMockCluster(t)
	standby.applyChanges("a=leaked", "a=old")
	standby.destroyVersion("a", 1)
	standby.takeBackup("delay", "") // The clock advances.
	c.applyChanges("a=new")
	require.Equal(t, []string{"overwrite a"}, listResults(t, Importer{Store: standby, ShouldOverwrite: true}, c.takeFileBackup()))
}

func TestNoFormatRevivesADestroyedSecret(t *testing.T) {
	for _, isFile := range []bool{false, true} {
		c := newMockCluster(t)
		c.takeBackup("full", "", "deleted=old", "destroyed=old", "rotated=old")
		source := c.openSource(ChainOptions{})
		if isFile {
			source = c.takeFileBackup()
		}
		c.applyChanges("delete deleted", "destroy destroyed", "rotated=new")
		c.destroyVersion("rotated", 1)
		importer := Importer{Store: c, ShouldOverwrite: true, ShouldRestore: true}
		require.Equal(t, 2, strings.Count(strings.Join(listResults(t, importer, source), "|"), "--restore-destroyed"))
		require.Equal(t, "deleted=old rotated=new", describeStore(t, c))
		importer.ShouldRestoreDestroyed = true
		listResults(t, importer, source)
		require.Equal(t, "deleted=old destroyed=old rotated=old", describeStore(t, c))
	}
}

func TestSettingsOfAPurgedPathStayPurged(t *testing.T) {
	c := newMockCluster(t)
	c.applyChanges("deleted=1", "delete deleted", "destroyed=1", "destroy destroyed", "delete unwritten", "intact=1", "destroy intact")
	for _, path := range []string{"deleted", "destroyed", "unwritten", "intact"} {
		configurePath(t, c, path, 5, "x")
	}
	first := c.takeBackup("full", "")
	c.applyChanges("purge deleted", "purge destroyed", "purge unwritten")
	lines := listResults(t, Importer{Store: c, ShouldOverwrite: true}, c.openSource(ChainOptions{}))
	require.Subset(t, lines, []string{"keep-deleted deleted", "keep-deleted destroyed", "keep-deleted unwritten", "deleted-in-source intact"})

	c.takeBackup("second", "full")
	c.takeBackup("new-chain", "")
	source := c.openSource(ChainOptions{AsOf: first})
	expected := []string{"destroyed-later deleted", "destroyed-later destroyed", "destroyed-later unwritten", "configure intact"}
	require.ElementsMatch(t, expected, listResults(t, Importer{CheckDryRunWrite: func(string, access.Permission) error { return nil }}, source))
	require.ElementsMatch(t, expected, listResults(t, Importer{}, source))
	require.NotContains(t, listResults(t, Importer{}, c.openSource(ChainOptions{}, "full", "second")), "configure unwritten")
}

func TestRecordBelowASkippedOneChangesNoSecret(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "deleted=old", "rotated=old")
	c.takeBackup("second", "full", "delete deleted")
	c.applyChanges("deleted=live", "rotated=live")
	c.unreadablePaths.Store("deleted", nil)
	c.unreadablePaths.Store("rotated", nil)
	exporter := c.newExporter("second")
	exporter.OnUnreadable = func(error) {}
	_, err := exporter.WriteDirectory(t.Context(), c.getDirectory("third"))
	require.NoError(t, err)
	c.unreadablePaths.Clear()
	counts, _, _, err := runImport(t, Importer{Store: c, ShouldOverwrite: true, MirrorsDeletions: true}, c.openSource(ChainOptions{}), Position{})
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Damaged: 2, Superseded: 2}, counts)
	require.Equal(t, "deleted=live rotated=live", describeStore(t, c))
	require.Equal(t, "rotated=old", c.describeRestore(ChainOptions{}))
}

// racingStore applies change after the first read.
type racingStore struct {
	*mockCluster
	change func()
}

func (s *racingStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	secret, history, err := s.mockCluster.GetWithHistory(ctx, path)
	if change := s.change; change != nil {
		s.change = nil
		change()
	}
	return secret, history, err
}

func TestNoWriteRestsOnAnOutdatedRead(t *testing.T) {
	importer := Importer{ShouldOverwrite: true, ShouldRestore: true}
	for name, testCase := range map[string]struct {
		beforeBackup, beforeImport []string
		race                       func(*mockCluster)
		expectedAction, expected   string
	}{
		"no race":  {nil, []string{"delete a"}, func(*mockCluster) {}, "restore a", "a=1"},
		"purge":    {nil, []string{"delete a"}, func(c *mockCluster) { c.applyChanges("purge a") }, "keep-deleted a", ""},
		"destroy":  {nil, []string{"a=2"}, func(c *mockCluster) { c.destroyVersion("a", 1) }, "keep-deleted a", "a=2"},
		"settings": {[]string{"delete a"}, nil, func(c *mockCluster) { c.applyChanges("purge a") }, "keep-deleted a", ""},
	} {
		c := newMockCluster(t)
		c.applyChanges("a=1")
		configurePath(t, c, "a", 5, "saved")
		c.takeBackup("full", "", testCase.beforeBackup...)
		require.NoError(t, c.UpdateSettings(t.Context(), "a", client.SettingsChange{RequiresCAS: new(false)}))
		c.applyChanges(testCase.beforeImport...)
		importer.Store = &racingStore{c, func() { testCase.race(c) }}
		require.Equal(t, testCase.expectedAction, listResults(t, importer, c.openSource(ChainOptions{}))[0], name)
		require.Equal(t, testCase.expected, describeStore(t, c), name)
	}
}

func TestMirrorDeletesCopiesOfDestroyedVersions(t *testing.T) {
	c, standby := newMockCluster(t), newMockCluster(t)
	require.NoError(t, standby.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: new(3)}))
	importer := Importer{Store: standby, ShouldOverwrite: true, MirrorsDeletions: true}
	c.takeBackup("full", "", "leaked=1", "destroyed=1", "rotated=1")
	listResults(t, importer, c.openSource(ChainOptions{}))
	c.takeBackup("second", "full", "leaked=2", "destroyed=2", "rotated=2")
	listResults(t, importer, c.openSource(ChainOptions{}))
	c.destroyVersion("leaked", 1)
	c.takeBackup("third", "second", "destroy destroyed")
	require.ElementsMatch(t, []string{"delete-versions leaked", "delete destroyed", "unchanged rotated"},
		listResults(t, importer, c.openSource(ChainOptions{})))
	for path, expected := range map[string]string{"leaked": "2=2 1=", "destroyed": "2= 1=", "rotated": "2=2 1=1"} {
		require.Equal(t, "0 false map[] "+expected, describePath(t, &standby.MemoryStore, path))
	}
}

// lostSharesStore cannot read the secret of a path at version 2, nor its history alone.
type lostSharesStore struct{ *mockCluster }

func (s lostSharesStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	secret, history, err := s.mockCluster.GetWithHistory(ctx, path)
	if secret.Version == 2 {
		return client.Secret{}, history, &client.UnreadableError{Version: 2, Cause: client.ErrUnavailable}
	}
	return secret, history, err
}

func (s lostSharesStore) GetHistory(ctx context.Context, path string) (client.History, error) {
	_, history, err := s.GetWithHistory(ctx, path)
	if err != nil {
		return client.History{}, err
	}
	return history, nil
}

func TestRestoreReplacesAnUnreadableSecretUnlessItsVersionIsDestroyed(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1", "leaked=1")
	c.applyChanges("a=2", "leaked=2")
	c.destroyVersion("leaked", 1)
	importer := Importer{Store: lostSharesStore{c}, ShouldOverwrite: true, IsSourceCluster: true, Prefix: "copy/"}
	require.Subset(t, listResults(t, importer, c.openSource(ChainOptions{})), []string{"create copy/a", "keep-deleted copy/leaked"})
	importer.Prefix = ""
	require.Subset(t, listResults(t, importer, c.openSource(ChainOptions{})), []string{"overwrite a", "keep-deleted leaked"})
	require.Equal(t, "a=1 copy/a=1 leaked=2", describeStore(t, c))
}

func TestOnlyAnOutageEndsAnImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 2000
		blockedPaths := []string{"a/00003", "a/00004", "a/01000"}
		store := &faultyStore{onWrite: func(path string, _ []byte, write func() error) error {
			if slices.Contains(blockedPaths, path) {
				return client.ErrIndeterminate
			}
			return write()
		}}
		source := newTextSource(generateLines(recordCount), FileOptions{})
		counts, finished, failures, err := runImport(t, Importer{Limits: testLimits, Store: store}, source, Position{})
		require.ErrorIs(t, err, client.ErrIndeterminate)
		require.Equal(t, ImportCounts{Created: recordCount - 3, Unavailable: 3}, counts)
		require.Len(t, failures, 3)
		require.Equal(t, 3, finished.RecordCount)

		down := &faultyStore{onWrite: func(string, []byte, func() error) error { return client.ErrUnavailable }}
		counts, _, _, err = runImport(t, Importer{Limits: testLimits, Store: down}, source, Position{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Less(t, counts.Unavailable, maxUnavailableSeriesLength)
	})
}

func TestDestroyedVersionDoesNotFillASkippedPath(t *testing.T) {
	c := newMockCluster(t)
	c.takeBackup("full", "", "a=1", "leaked=1")
	c.applyChanges("a=2", "leaked=2")
	c.destroyVersion("leaked", 1)
	exporter := c.newExporter("full")
	exporter.Store, exporter.OnUnreadable = lostSharesStore{c}, func(error) {}
	_, err := exporter.WriteDirectory(t.Context(), c.getDirectory("second"))
	require.NoError(t, err)
	require.Equal(t, "a=1", c.describeRestore(ChainOptions{}))
}
