package recovery

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/recovery/recoverytest"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestRetainedVersionsAreRecovered(t *testing.T) {
	cluster := recoverytest.NewCluster(t)
	cluster.Policy.MaxVersions = 3
	holders := cluster.ListShareHolders(testPath)
	state := cluster.Put(testPath, register.State{}, []byte("evicted"))
	state = cluster.Refresh(testPath, cluster.Put(testPath, state, oldSecret))
	refreshedWriteID := state.WriteID
	state = cluster.Put(testPath, cluster.Put(testPath, state, newSecret), []byte("destroyed"))
	destroy := cluster.NewCommand(register.CommandDelete)
	destroy.Deletion, destroy.Versions = register.DeletionDestroyed, []uint64{4}
	cluster.Commit(testPath, state, destroy, holders)
	cluster.Stop()
	disks := openNodes(t, cluster, holders[4:12], cluster.Map)
	disks.WriterKeys, disks.IncludesHistory = cluster.WriterKeys, true

	latest := disks.RecoverSecret(t.Context(), testPath, sharing.WriteID{})
	require.ErrorIs(t, latest.Err, ErrDeleted)
	require.ErrorContains(t, latest.Err, "--version 3")
	require.Empty(t, latest.Warnings, "the items of a retained version are not undecided")
	require.ErrorIs(t, disks.RecoverVersion(t.Context(), testPath, 1).Err, ErrNoRecord)
	retained := disks.RecoverVersion(t.Context(), testPath, 2)
	require.Equal(t, &Result{
		Path: testPath, Version: 2, WriteID: refreshedWriteID, Secret: oldSecret,
		IsReplaced: true, IsCommitted: true, IsWriterVerified: true,
	}, retained)
	require.Equal(t, oldSecret, disks.RecoverSecret(t.Context(), testPath, refreshedWriteID).Secret)

	output, manifest := filepath.Join(t.TempDir(), "output"), new(bytes.Buffer)
	summary, err := disks.ExportAll(t.Context(), output, manifest)
	require.NoError(t, err)
	require.Equal(t, Summary{RecoveredCount: 2, DeletedCount: 1}, summary)
	secrets := map[uint64][]byte{}
	for decoder := json.NewDecoder(manifest); decoder.More(); {
		var entry ManifestEntry
		require.NoError(t, decoder.Decode(&entry))
		if entry.IsReplaced {
			secrets[entry.Version], err = os.ReadFile(filepath.Join(output, entry.File))
			require.NoError(t, err)
		}
	}
	require.Equal(t, map[uint64][]byte{2: oldSecret, 3: newSecret}, secrets)
}
