package audit

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// listObsoleteTables returns the tables that only the snapshot has.
func (c *collector) listObsoleteTables() []string {
	synctest.Wait()
	tables, err := filepath.Glob(filepath.Join(c.stateDirectory, snapshotPrefix+"*", "*.sst"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, tables)
	return slices.DeleteFunc(tables, func(table string) bool {
		_, err := os.Stat(filepath.Join(c.stateDirectory, databaseDirectory, filepath.Base(table)))
		return err == nil
	})
}

func TestRenewedSnapshotFreesTheTablesThatACompactionHasReplaced(t *testing.T) {
	runWithCollector(t, "after a full disk", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		database := c.continuous.database
		require.NoError(t, database.Set([]byte{byte(prefixMask)}, nil, pebble.NoSync))
		require.NoError(t, database.Delete([]byte{0}, pebble.NoSync))
		require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{math.MaxUint8}, false))
		require.NotEmpty(t, c.listObsoleteTables())

		c.continuous.fileSystem.delayRetry(syscall.ENOSPC)
		require.True(t, c.continuous.TakeSpaceFailure())
		require.False(t, c.continuous.TakeSpaceFailure())
		require.NoError(t, c.continuous.RenewSnapshot())
		require.Empty(t, c.listObsoleteTables())
		require.NoError(t, c.runSteps(stepDuration).checkClaims())
	})
	runWithCollector(t, "not from a lost database", func(t *testing.T, c *collector) {
		c.runSteps(stepDuration)
		require.NoError(t, c.continuous.Close())
		require.NoError(t, os.RemoveAll(filepath.Join(c.stateDirectory, databaseDirectory)))
		c.continuous = nil
		c.reopenState()
		tables := c.listObsoleteTables()
		require.NoError(t, c.continuous.RenewSnapshot())
		require.Equal(t, tables, c.listObsoleteTables())
	})
}
