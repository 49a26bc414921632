package logship

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullDiskKeepsASegmentUntilEachPartitionHasIt(t *testing.T) {
	table := copyTable{collectorCount: 4, files: map[string]*fileCopies{}}
	table.getSpace = func(string) (int64, int64, error) { return 0, 1 << 30, nil }
	file := filepath.Join(t.TempDir(), "1")
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	for _, collector := range [][2]string{{"first", "1/2"}, {"second", "1/2"}, {"third", "2/2"}} {
		require.FileExists(t, file)
		reply := AppendReply{DirectoryID: collector[0]}
		require.NoError(t, reply.Partition.UnmarshalText([]byte(collector[1])))
		table.addCopy(file, collector[0], collectorCopy{directoryID: reply.DirectoryID}, false)
		table.renewCopies(collector[0], reply)
		require.NoError(t, table.deleteShippedFiles(""))
	}
	require.NoFileExists(t, file)
}
