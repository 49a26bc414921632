package migrate

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// savedPosition includes the first 8 records of generateLines.
var savedPosition = Position{RecordCount: 8, LastPath: "a/00007"}

func TestResumedImportFillsAWipedCluster(t *testing.T) {
	store := new(clienttest.MemoryStore)
	counts, finished, _, err := runImport(t, Importer{Store: store}, newTextSource(generateLines(10), FileOptions{}),
		savedPosition)
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Created: 10}, counts)
	require.Equal(t, Position{RecordCount: 10, LastPath: "a/00009"}, finished)
	verifyLines(t, store, 10)
}

func TestResumedImportCopiesAChangedFile(t *testing.T) {
	source := newTextSource(strings.ReplaceAll(generateLines(10), "a/00003", "b/00003"), FileOptions{})
	counts, _, _, err := runImport(t, Importer{Store: newFilledStore(t, 8)}, source, savedPosition)
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Resumed: 7, Created: 3}, counts)
}

func TestResumedImportReportsAndKeepsLaterChanges(t *testing.T) {
	store := newFilledStore(t, 8)
	_, err := store.Put(t.Context(), "a/00001", []byte("later"))
	require.NoError(t, err)
	require.NoError(t, store.Delete(t.Context(), "a/00002"))
	counts, _, failures, err := runImport(t, Importer{Store: store, ShouldOverwrite: true, ShouldRestore: true},
		newTextSource(generateLines(10), FileOptions{}), savedPosition)
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Resumed: 6, Created: 2, Conflicting: 2}, counts)
	require.Contains(t, failures[0], "remove the state file")
	secret, err := store.Get(t.Context(), "a/00001")
	require.NoError(t, err)
	require.Equal(t, "later", string(secret.Value))
}

func TestResumedImportCopiesAnotherVault(t *testing.T) {
	source, err := (&mockVault{paths: []string{"east/1", "east/2", "west/3"}}).openSource(t, VaultOptions{})
	require.NoError(t, err)
	counts, _, _, err := runImport(t, Importer{Store: new(clienttest.MemoryStore)}, source.ReadRecords,
		Position{RecordCount: 1, LastPath: "west/2"})
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Created: 3}, counts)
}

func TestResumedImportRefusesAnUnmatchedSelection(t *testing.T) {
	vault := &mockVault{paths: []string{"accounts/1", "billing/1"}}
	resumeImport := func(selection Selection) error {
		source, err := vault.openSource(t, VaultOptions{Selection: selection})
		require.NoError(t, err)
		_, _, _, err = runImport(t, Importer{Store: new(clienttest.MemoryStore)}, source.ReadRecords,
			Position{RecordCount: 1, LastPath: "accounts/1"})
		return err
	}
	require.ErrorContains(t, resumeImport(Selection{"accounts", "absent"}), `--select "absent" matches no path`)
	require.NoError(t, resumeImport(Selection{"accounts", "billing"}))
}

// openTestState takes no lock, so that a test can reopen file as after a crash.
func openTestState(t *testing.T, file string) *StateFile {
	state, err := loadStateFile(file, "source")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, state.finishedPaths.file.Close()) })
	return state
}

// importWithState imports 3 records of generateLines, from the position in file.
func importWithState(t *testing.T, importer Importer, file string) (ImportCounts, error) {
	importer.State = openTestState(t, file)
	counts, finished, _, err := runImport(t, importer, newTextSource(generateLines(3), FileOptions{}), importer.State.GetPosition())
	require.NoError(t, errors.Join(importer.State.SetPosition(finished), importer.State.SaveState()))
	return counts, err
}

func TestResumedImportKeepsChangesOfRecordsAfterAConflict(t *testing.T) {
	store, file := new(clienttest.MemoryStore), filepath.Join(t.TempDir(), "state")
	_, err := store.Put(t.Context(), "a/00000", []byte("different"))
	require.NoError(t, err)
	counts, err := importWithState(t, Importer{Store: store}, file)
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Conflicting: 1, Created: 2}, counts)

	_, err = store.Put(t.Context(), "a/00001", []byte("later"))
	require.NoError(t, err)
	require.NoError(t, store.Delete(t.Context(), "a/00002"))
	importer := Importer{Store: store, ShouldOverwrite: true, ShouldRestore: true}
	counts, err = importWithState(t, importer, file)
	require.NoError(t, err)
	require.Equal(t, ImportCounts{Overwritten: 1, Conflicting: 2}, counts)
	secret, err := store.Get(t.Context(), "a/00001")
	require.NoError(t, err)
	require.Equal(t, "later", string(secret.Value))
}

func TestResumedImportKeepsChangesOfRecordsAfterAStalledOne(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{onWrite: func(path string, _ []byte, write func() error) error {
			if path == "a/00000" {
				return client.ErrUnavailable
			}
			return write()
		}}
		_, err := importWithState(t, Importer{Limits: testLimits, Store: store}, file)
		require.ErrorIs(t, err, client.ErrUnavailable)
		_, err = store.Put(t.Context(), "a/00001", []byte("later"))
		require.NoError(t, err)
		counts, err := importWithState(t, Importer{Store: &store.MemoryStore, ShouldOverwrite: true}, file)
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Created: 1, Conflicting: 1, Unchanged: 1}, counts)
	})
}

func TestResumedImportKeepsAChangeThatPrecededTheReadBack(t *testing.T) {
	store, file := new(faultyStore), filepath.Join(t.TempDir(), "state")
	store.onWrite = func(path string, _ []byte, write func() error) error {
		writeErr := write()
		_, err := store.Put(t.Context(), path, []byte("later"))
		return errors.Join(writeErr, err)
	}
	for _, runStore := range []Store{store, &store.MemoryStore} {
		counts, err := importWithState(t, Importer{Store: runStore, ShouldOverwrite: true}, file)
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Conflicting: 3}, counts)
	}
}

func TestResumedImportRepeatsAnInterruptedWriteOnlyOnItsVersion(t *testing.T) {
	file := filepath.Join(t.TempDir(), "state")
	synctest.Test(t, func(t *testing.T) {
		store := &faultyStore{onWrite: func(string, []byte, func() error) error { return client.ErrIndeterminate }}
		putValues := func(value string, paths ...string) {
			for _, path := range paths {
				_, err := store.Put(t.Context(), path, []byte(value))
				require.NoError(t, err)
			}
		}
		putValues("different", "a/00000", "a/00001")
		_, err := importWithState(t, Importer{Limits: testLimits, Store: store, ShouldOverwrite: true}, file)
		require.ErrorIs(t, err, client.ErrIndeterminate)
		putValues("later", "a/00001", "a/00002")
		counts, err := importWithState(t, Importer{Store: &store.MemoryStore, ShouldOverwrite: true}, file)
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Overwritten: 1, Conflicting: 2}, counts)
	})
}

func TestResumedImportKeepsADeletionThatMatchesAnEarlierRefusedWrite(t *testing.T) {
	store := &faultyStore{onWrite: func(string, []byte, func() error) error { return client.ErrPermissionDenied }}
	for path, value := range map[string]string{"a/00000": "different", "a/00001": "SECRET 1"} {
		_, err := store.Put(t.Context(), path, []byte(value))
		require.NoError(t, err)
	}
	file := filepath.Join(t.TempDir(), "state")
	expectCounts := func(store Store, expected ImportCounts) {
		counts, err := importWithState(t, Importer{Store: store, ShouldRestore: true}, file)
		require.NoError(t, err)
		require.Equal(t, expected, counts)
	}
	require.NoError(t, store.Delete(t.Context(), "a/00001"))
	expectCounts(store, ImportCounts{Conflicting: 1, Denied: 2})
	require.NoError(t, store.Undelete(t.Context(), "a/00001"))
	expectCounts(&store.MemoryStore, ImportCounts{Conflicting: 1, Unchanged: 1, Created: 1})
	require.NoError(t, store.Delete(t.Context(), "a/00001"))
	expectCounts(&store.MemoryStore, ImportCounts{Conflicting: 2, Unchanged: 1})
}

func TestResumedRestoreReplacesOnlyTheSettingsThatPrecededIt(t *testing.T) {
	for _, savedOwner := range []string{"", "saved"} {
		c, file := newMockCluster(t), filepath.Join(t.TempDir(), "state")
		if c.applyChanges("a=good"); savedOwner != "" {
			configurePath(t, c, "a", 5, savedOwner)
		}
		source := c.takeFileBackup()
		expected, err := c.GetHistory(t.Context(), "a")
		require.NoError(t, err)
		_, err = c.CheckAndSet(t.Context(), "a", []byte("bad"), 1)
		require.NoError(t, err)
		configurePath(t, c, "a", 1, "bad")
		resumeRestore := func(store Store) (ImportCounts, error) {
			counts, _, _, err := runImport(t, Importer{Store: store, ShouldOverwrite: true, State: openTestState(t, file)}, source, Position{})
			return counts, err
		}
		// The first run ends after its put, and the second after its change of the settings.
		for range 2 {
			remainingCount := new(atomic.Int64)
			remainingCount.Store(1)
			_, err = resumeRestore(crashingStore{c, remainingCount})
			require.ErrorIs(t, err, errInterrupted)
		}
		actual, err := c.GetHistory(t.Context(), "a")
		require.NoError(t, err)
		require.Equal(t, newPathSettings(expected.Settings), newPathSettings(actual.Settings))
		require.Equal(t, "a=good", describeStore(t, c))

		configurePath(t, c, "a", 2, "later")
		counts, err := resumeRestore(c)
		require.NoError(t, err)
		require.Equal(t, ImportCounts{Conflicting: 1}, counts)
		require.Contains(t, describePath(t, &c.MemoryStore, "a"), "owner:later")
		require.Contains(t, listResults(t, Importer{Store: c}, source), "keep-different a")
	}
}
