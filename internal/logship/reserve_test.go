package logship

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetainedSegmentIsDeletedBeforeTheStoreRefusesItems(t *testing.T) {
	for totalMebibytes, reserveMebibytes := range map[uint64]uint64{64: 16, 1024: 256, 2048: 256} {
		availableMebibytes := 2 * reserveMebibytes
		table := copyTable{collectorCount: 2, files: map[string]*fileCopies{}}
		table.getFileSystem = func(_ string, result *syscall.Statfs_t) error {
			result.Bsize, result.Blocks, result.Bavail = 1<<20, totalMebibytes, availableMebibytes
			return nil
		}
		file := filepath.Join(t.TempDir(), "1")
		require.NoError(t, os.WriteFile(file, nil, 0o600))
		table.addCopy(file, "first", collectorCopy{directoryID: "directory"}, false)
		table.renewCopies("first", AppendReply{DirectoryID: "directory"})
		require.NoError(t, table.deleteShippedFiles(""))
		require.FileExists(t, file)

		availableMebibytes = reserveMebibytes + 1
		require.NoError(t, table.deleteShippedFiles(""))
		require.NoFileExists(t, file, "disk of %d MiB", totalMebibytes)
	}
}
