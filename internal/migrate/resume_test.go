package migrate

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/clienttest"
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
