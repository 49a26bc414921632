package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

func configurePath(t *testing.T, store Store, path string, maxVersions int, owner string) {
	labels, err := client.NewCustomMetadata(map[string]string{"owner": owner})
	require.NoError(t, err)
	require.NoError(t, store.UpdateSettings(t.Context(), path,
		client.SettingsChange{MaxVersions: &maxVersions, RequiresCAS: new(true), CustomMetadata: &labels}))
}

// describePath returns the settings and the retained versions of path.
func describePath(t *testing.T, store *clienttest.MemoryStore, path string) string {
	history, err := store.GetHistory(t.Context(), path)
	require.NoError(t, err)
	settings := history.Settings
	text := fmt.Sprint(settings.MaxVersions, " ", settings.RequiresCAS, " ", settings.CustomMetadata.GetEntries())
	for _, version := range history.Versions {
		secret, _ := store.GetVersion(t.Context(), path, version.Version)
		text += fmt.Sprintf(" %d=%s", version.Version, secret.Value)
	}
	return text
}

func TestBackupsHoldTheSettingsAndTheLatestVersion(t *testing.T) {
	c := newMockCluster(t)
	c.applyChanges("a=1", "a=2", "delete unwritten")
	configurePath(t, c, "a", 5, "x")
	configurePath(t, c, "unwritten", 2, "y")
	c.takeBackup("full", "")
	chain, err := c.openChain(ChainOptions{})
	require.NoError(t, err)
	var file bytes.Buffer
	exporter := Exporter{
		Limits: testLimits, Store: c, Recipients: []age.Recipient{c.key.Recipient()}, OnProgress: func(int) {},
	}
	_, err = exporter.WriteBackup(t.Context(), &file)
	require.NoError(t, err)
	original, err := c.Get(t.Context(), "a")
	require.NoError(t, err)
	fileSource := newTextSource(file.String(), FileOptions{Identities: []age.Identity{c.key}})
	for _, source := range []Source{fileSource, chain.ReadRecords} {
		store := new(clienttest.MemoryStore)
		require.Contains(t, listResults(t, Importer{Store: store, KeepsVersions: true}, source), "create a")
		require.Equal(t, "5 true map[owner:x] 2=2", describePath(t, store, "a"))
		restored, err := store.Get(t.Context(), "a")
		require.NoError(t, err)
		require.True(t, original.CreatedAt.Equal(restored.CreatedAt))

		configurePath(t, store, "a", 5, "later")
		require.Contains(t, strings.Join(listResults(t, Importer{Store: store}, source), "|"), "different settings")
		require.Equal(t, "5 true map[owner:later] 2=2", describePath(t, store, "a"))
		require.Contains(t, listResults(t, Importer{Store: store, ShouldOverwrite: true}, source), "configure a")
		require.Equal(t, "5 true map[owner:x] 2=2", describePath(t, store, "a"))
	}
	store := new(clienttest.MemoryStore)
	listResults(t, Importer{Store: store}, chain.ReadRecords)
	require.Equal(t, "2 true map[owner:y]", describePath(t, store, "unwritten"))
}

func TestBackupOfFormat2IsRestoredAndChangesNoSettings(t *testing.T) {
	const text = `{"format":"sharevault-backup","format_version":2}
{"path":"a","version":3,"created_time":"2027-01-07T14:20:31.402118Z","value_base64":"MQ=="}
{"format":"sharevault-backup","secret_count":1}
`
	store := new(clienttest.MemoryStore)
	configurePath(t, store, "a", 5, "x")
	listResults(t, Importer{Store: store, ShouldOverwrite: true}, newTextSource(text, FileOptions{}))
	require.Equal(t, "5 true map[owner:x] 1=1", describePath(t, store, "a"))
	require.Contains(t, describeFile(text[:strings.LastIndex(text, "{")], FileOptions{}), "truncated")
}

func TestDestroyThatALaterPutHidesIsNotUndone(t *testing.T) {
	c := newMockCluster(t)
	require.NoError(t, c.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: new(3)}))
	first := c.takeBackup("full", "", "leaked=1", "repaired=1")
	// The register evicts the destroyed version of leaked, and still retains version 1 of repaired.
	c.applyChanges("destroy leaked", "leaked=2", "leaked=3", "leaked=4", "repaired=2", "repaired=3")
	_, err := c.ApplyToVersions(t.Context(), "repaired", client.ActionDestroy, []uint64{2})
	require.NoError(t, err)

	chain, err := c.openChain(ChainOptions{})
	require.NoError(t, err)
	lines := listResults(t, Importer{Store: c, ShouldOverwrite: true, IsSourceCluster: true, Prefix: "copy/"},
		chain.ReadRecords)
	require.Contains(t, lines[2], "--restore-destroyed")
	require.Equal(t, "copy/repaired=1 leaked=4 repaired=3", describeStore(t, c))

	c.takeBackup("second", "full")
	require.Equal(t, "repaired=1", c.describeRestore(ChainOptions{AsOf: first}))
}

func TestDestructionsOfAllLaterBackupsCount(t *testing.T) {
	first := observedState{latestVersion: 7, destruction: destruction{DestroyedVersion: 3, KeptVersions: []uint64{1, 2}}}
	second := observedState{latestVersion: 7, destruction: destruction{DestroyedVersion: 6, KeptVersions: []uint64{2, 4}}}
	listIntactVersions := func(states ...observedState) (versions []uint64) {
		for version := uint64(1); version <= 7; version++ {
			d := decision{record: &Record{Value: []byte("1"), isExported: true, original: client.Metadata{Version: version}}}
			if d.judgeRecord(states...) == verdictIntact {
				versions = append(versions, version)
			}
		}
		return versions
	}
	require.Equal(t, []uint64{2, 4, 7}, listIntactVersions(first, second))
	require.Equal(t, []uint64{2, 4, 7}, listIntactVersions(second, first))
	require.Equal(t, []uint64{1, 2, 4, 5, 6, 7}, listIntactVersions(observedState{}, first))
}

// interruptedStore loses the reply to each imported put, and refuses all after the first remainingCount.
type interruptedStore struct {
	clienttest.MemoryStore
	remainingCount int
}

func (s *interruptedStore) PutImported(
	ctx context.Context, path string, value []byte, original client.Metadata, condition client.Condition,
) (client.Metadata, error) {
	if s.remainingCount == 0 {
		return client.Metadata{}, client.ErrUnavailable
	}
	s.remainingCount--
	_, err := s.MemoryStore.PutImported(ctx, path, value, original, condition)
	return client.Metadata{}, errors.Join(err, client.ErrIndeterminate)
}

// newHistorySource has the path "a", with the numbers and values of versions.
func newHistorySource(versions ...client.Secret) Source {
	return func(_ context.Context, _ Position, emit func(Record) error) error {
		record := Record{Path: "a", settings: client.SettingsChange{MaxVersions: new(4)}}
		for _, version := range versions {
			version.Value = bytes.Clone(version.Value)
			record.earlierVersions = append(record.earlierVersions, version)
		}
		latest := record.earlierVersions[len(versions)-1]
		record.Value, record.original = latest.Value, latest.Metadata
		record.earlierVersions = record.earlierVersions[:len(versions)-1]
		return emit(record)
	}
}

func newVersion(number uint64, value string) client.Secret {
	return client.Secret{Metadata: client.Metadata{Version: number}, Value: []byte(value)}
}

func TestInterruptedImportOfAHistoryContinues(t *testing.T) {
	source := newHistorySource(newVersion(4, "x"), newVersion(6, "y"), newVersion(7, "x"))
	for putCount := range 3 {
		synctest.Test(t, func(t *testing.T) {
			store := &interruptedStore{remainingCount: putCount}
			importer := Importer{Limits: Limits{RetryTimeout: time.Minute}, Store: store, KeepsVersions: true}
			_, _, _, err := runImport(t, importer, source, Position{})
			require.ErrorIs(t, err, client.ErrUnavailable)
			store.remainingCount = 3 - putCount
			require.Len(t, listResults(t, importer, source), 1)
			require.Equal(t, "4 false map[] 7=x 6=y 4=x", describePath(t, &store.MemoryStore, "a"))
			require.Equal(t, []string{"unchanged a"}, listResults(t, importer, source))
		})
	}
}

func TestKeptVersionsReplaceNoOtherSecretUnasked(t *testing.T) {
	store, source := new(clienttest.MemoryStore), newHistorySource(newVersion(1, "x"), newVersion(2, "y"))
	for _, expected := range []string{"only --overwrite replaces", "cannot write version 2"} {
		secret, err := store.Put(t.Context(), "a", []byte("other"))
		require.NoError(t, err)
		lines := listResults(t, Importer{Store: store, KeepsVersions: true, ShouldOverwrite: secret.Version == 2}, source)
		require.Contains(t, lines[1], expected)
		require.Equal(t, "a=other", describeStore(t, store))
	}
	lines := listResults(t, Importer{KeepsVersions: true}, newTextSource("path,value\na,1\n", FileOptions{}))
	require.Contains(t, lines[0], "--keep-versions needs a version")
}

func TestKeptVersionsRefuseWhatTheyCannotKeep(t *testing.T) {
	for members, expected := range map[string]string{
		`"version":3,"created_time":"2027-01-07T14:20:31Z"`: "create a",
		`"version":3`:                                       "create a",
		`"version":3,"created_time":"yesterday"`:            "cannot keep the created_time",
		`"version":3,"created_time":1799331631`:             "cannot keep the created_time",
		`"version":3,"created_time":"1969-01-07T14:20:31Z"`: "cannot keep the created_time",
		`"version":281474976710657`:                         "without that flag",
	} {
		text := `{"path":"a","value":"1",` + members + "}\n"
		for _, keepsVersions := range []bool{true, false} {
			importer := Importer{Store: new(clienttest.MemoryStore), KeepsVersions: keepsVersions}
			require.Contains(t, listResults(t, importer, newTextSource(text, FileOptions{}))[0], expected, members)
			expected = "create a"
		}
	}
}

func TestMirrorDeletesOnlyWhatVaultConfirmsAbsent(t *testing.T) {
	vault := &mockVault{paths: []string{"a/deleted", "a/hidden", "a/kept", "b"}, deniedPrefix: "data/a/denied"}
	source, err := vault.openSource(t, VaultOptions{Selection: Selection{"a"}})
	require.NoError(t, err)
	store := new(clienttest.MemoryStore)
	for _, name := range []string{"a/deleted", "a/deleted-metadata", "a/denied", "a/hidden", "deleted-unselected"} {
		_, err := store.Put(t.Context(), "copy/"+name, []byte("1"))
		require.NoError(t, err)
	}
	lines := listResults(t, Importer{Store: store, Prefix: "copy/", MirrorsDeletions: true},
		source.NewMirrorSource(store, "copy/"))
	require.Equal(t, []string{"delete copy/a/deleted", "create copy/a/kept", "delete copy/a/deleted-metadata"}, lines[:3])
	require.Regexp(t, `^copy/a/denied=1 copy/a/hidden=1 copy/a/kept=\{"key":"value"\}\s+copy/deleted-unselected=1$`,
		describeStore(t, store))
	require.NoError(t, store.Undelete(t.Context(), "copy/a/deleted"))
}

func TestMirrorAppliesTheDeletionsOfAChain(t *testing.T) {
	c, standby := newMockCluster(t), new(clienttest.MemoryStore)
	importChain := func(importer Importer) []string {
		chain, err := c.openChain(ChainOptions{})
		require.NoError(t, err)
		importer.Store = standby
		return listResults(t, importer, chain.ReadRecords)
	}
	c.takeBackup("full", "", "a=1", "b=1")
	importChain(Importer{})
	c.takeBackup("second", "full", "destroy a")
	require.Contains(t, importChain(Importer{}), "deleted-only-in-source a")
	require.Contains(t, importChain(Importer{MirrorsDeletions: true}), "delete a")
	require.Equal(t, "b=1", describeStore(t, standby))
}

// lateSettingsStore applies its first change of settings just before the second.
type lateSettingsStore struct {
	clienttest.MemoryStore
	pendingChange *client.SettingsChange
}

func (s *lateSettingsStore) UpdateSettings(ctx context.Context, path string, change client.SettingsChange) error {
	if s.pendingChange == nil {
		s.pendingChange = &change
		return client.ErrIndeterminate
	}
	return errors.Join(s.MemoryStore.UpdateSettings(ctx, path, *s.pendingChange),
		s.MemoryStore.UpdateSettings(ctx, path, change))
}

func TestOwnLateChangeOfSettingsIsNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, source := new(lateSettingsStore), newTextSource(`{"path":"a","value":"1","max_versions":5}`, FileOptions{})
		require.Equal(t, []string{"create a"}, listResults(t, Importer{Store: store}, source))
		require.Equal(t, "5 false map[] 1=1", describePath(t, &store.MemoryStore, "a"))
	})
}
