package audit

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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

func TestPreviewAcceptsTheDiscardOfBlocksThatOnlyItHasRead(t *testing.T) {
	for name, isConsumed := range map[string]bool{"unread blocks": false, "consumed blocks": true} {
		runWithCollector(t, name, func(t *testing.T, c *collector) {
			c.runSteps(stepDuration)
			file := filepath.Join(c.collectedDirectory, filepath.Base(c.listFiles(c.getNode(1, 0))[0]))
			prefix, err := os.ReadFile(file)
			require.NoError(t, err)
			c.advanceClock()
			if c.shipLogs(); isConsumed {
				c.runRounds()
			}
			content, err := os.ReadFile(file)
			require.NoError(t, err)
			require.Greater(t, len(content), len(prefix))

			preview, err := openState(c.stateDirectory, true)
			require.NoError(t, err)
			defer func() { require.NoError(t, preview.Close()) }()
			options := c.options
			options.Until = time.Now().Add(-stepDuration)
			runPreviewRound := func(copyContent []byte) *Report {
				require.NoError(t, os.WriteFile(file, copyContent, 0o600))
				a, err := preview.runRound(t.Context(), options, nil, false)
				require.NoError(t, err)
				return &a.report
			}
			checkReport(t, runPreviewRound(content), proved)
			if report := runPreviewRound(prefix); isConsumed {
				require.Equal(t, StatusViolated, report.GetClaim(ClaimLogIntegrity).Status)
			} else {
				checkReport(t, report, proved)
				checkReport(t, runPreviewRound(content), proved)
			}
		})
	}
}

// Its sender may have a longer file, whose end the collector has discarded, and deletes what is reported as consumed.
func TestSilentClientsSegmentIsConsumedOnlyAsFarAsItWasRead(t *testing.T) {
	runWithCollector(t, "pruned copy", func(t *testing.T, c *collector) {
		c.storeWrite()
		c.runSteps(stepDuration)
		file := filepath.Join(c.collectedDirectory, filepath.Base(c.listFiles(testClient)[0]))
		information, err := os.Stat(file)
		require.NoError(t, err)
		var consumedSize int64
		c.continuous.AfterSave = func(readSizes map[string]int64) { consumedSize = max(consumedSize, readSizes[file]) }
		c.isDelayed[testClient], c.options.TimeMargin = true, stepDuration/silentMarginCount
		c.settleAudit()
		require.NoFileExists(t, file)
		require.Equal(t, information.Size(), consumedSize)
	})
}
