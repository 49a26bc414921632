package migrate

import (
	"archive/zip"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

// extractStoredBackups returns the directory and the key of an archive of testdata/generate_backups.sh.
func extractStoredBackups(t *testing.T, name string) (string, []age.Identity) {
	archive, err := zip.OpenReader(filepath.Join("testdata", name))
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	key, err := os.ReadFile(filepath.Join(directory, "backup.key"))
	require.NoError(t, err)
	identities, err := age.ParseIdentities(bytes.NewReader(key))
	require.NoError(t, err)
	return directory, identities
}

func TestBackupsOfFormat3AreRestored(t *testing.T) {
	directory, identities := extractStoredBackups(t, "format-3.zip")
	openSource := func(options ChainOptions, name string) Source {
		options.Identities = identities
		chain, err := OpenChain(t.Context(), []string{filepath.Join(directory, name)}, options)
		require.NoError(t, err)
		return chain.ReadRecords
	}
	file, err := os.ReadFile(filepath.Join(directory, "single.age"))
	require.NoError(t, err)
	last, err := loadSegmentIndex(filepath.Join(directory, "chain/2"), 0)
	require.NoError(t, err)
	beforeLast := last.header.StartedTime
	for segment := range SegmentCount {
		index, err := loadSegmentIndex(filepath.Join(directory, "chain/2"), segment)
		require.NoError(t, err)
		if index.header.StartedTime.Before(beforeLast) {
			beforeLast = index.header.StartedTime
		}
	}
	const latest = "configured=1 created=1 kept=1 rotated=2"
	for name, testCase := range map[string]struct {
		source   Source
		expected string
	}{
		"single file": {newTextSource(string(file), FileOptions{Identities: identities}), latest},
		"chain":       {openSource(ChainOptions{}, "chain"), latest},
		"increment":   {openSource(ChainOptions{AsOf: beforeLast}, "chain"), "configured=1 kept=1 rotated=2"},
		"full backup": {openSource(ChainOptions{}, "chain/0"), "configured=1 deleted=1 destroyed=1 kept=1 rotated=1"},
	} {
		store := new(clienttest.MemoryStore)
		counts, _, _, err := runImport(t, Importer{Store: store}, testCase.source, Position{})
		require.NoError(t, err, name)
		require.Zero(t, counts.GetFailedCount(), name)
		require.Equal(t, testCase.expected, describeStore(t, store), name)
		require.Equal(t, "5 true map[owner:a] 1=1", describePath(t, store, "configured"), name)
		if name != "single file" {
			require.Equal(t, "2 false map[]", describePath(t, store, "unwritten"), name)
		}
	}
}
