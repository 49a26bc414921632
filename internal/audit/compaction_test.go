package audit

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// Only compactions read the corrupt block, as in a state that is too large for one sweep.
func TestCorruptBlockInACompactionFailsTheNextRound(t *testing.T) {
	t.Parallel()
	f, directory := newFixture(t), t.TempDir()
	state, err := OpenContinuous(directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, state.Close()) }()
	flushTable := func() {
		require.NoError(t, state.database.Set([]byte("z"), make([]byte, 1000), pebble.NoSync))
		require.NoError(t, state.database.Flush())
	}
	flushTable()
	tables, err := filepath.Glob(filepath.Join(directory, databaseDirectory, "*.sst"))
	require.NoError(t, err)
	require.Len(t, tables, 1)
	table, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = table.WriteAt([]byte{1}, 500)
	require.NoError(t, err)
	require.NoError(t, table.Close())
	for range 4 {
		flushTable()
	}
	require.Eventually(t, func() bool { return state.database.Metrics().Compact.FailedCount > 0 }, time.Minute, time.Millisecond)
	_, err = state.RunRound(t.Context(), f.options)
	require.ErrorContains(t, err, "has a corrupt block")
}
