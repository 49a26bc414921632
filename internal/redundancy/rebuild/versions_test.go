package rebuild

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// writeVersions returns 3 retained writes of path, from the latest.
func (c *memoryCluster) writeVersions(path string) (writes []*write) {
	var state register.State
	for version := uint64(3); version > 0; version-- {
		w := c.writeSecret(path, version)
		value := c.replicas[placement.NodeID{}].records[w.Key].Committed.State.Value
		if writes = append(writes, w); version == 3 {
			state.Value = value
		} else {
			state.Retained = append(state.Retained, register.RetainedVersion{Value: value})
		}
	}
	c.commitState(writes[0].Key, state)
	return writes
}

func TestRunRebuildsOldVersionsAfterTheLatest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newMemoryCluster(t)
		writes := c.writeVersions("path")
		for _, w := range writes {
			c.removeItems(w, 0, sharing.AllSlots)
		}
		r := c.newRunner(Options{BytesPerSecond: DefaultBytesPerSecond, StallTimeout: time.Second})
		r.runPass(t.Context())
		require.Equal(t, sharing.AllSlots, c.getStoredSlots(writes[0], 0))
		require.Zero(t, c.getStoredSlots(writes[1], 0)|c.getStoredSlots(writes[2], 0))

		report, err := r.runPasses(t.Context())
		require.NoError(t, err)
		require.True(t, report.IsWhole)
		require.Equal(t, len(writes)*placement.StripeCount, report.StripeCount)
		require.Equal(t, sharing.AllSlots, c.getStoredSlots(writes[1], 0)&c.getStoredSlots(writes[2], 0))
	})
}

func TestLostOldVersionBlocksNoRun(t *testing.T) {
	for lostIndex, expectedWhole := range map[int]bool{0: false, 1: true} {
		synctest.Test(t, func(t *testing.T) {
			c := newMemoryCluster(t)
			writes := c.writeVersions("path")
			for stripe := range 3 {
				c.removeItems(writes[lostIndex], stripe, sharing.AllSlots)
			}
			c.removeItems(writes[2], 1, sharing.AllSlots)
			options := Options{BytesPerSecond: DefaultBytesPerSecond, StallTimeout: time.Second}
			report, err := c.newRunner(options).runPasses(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedWhole, report.IsWhole)
			require.Equal(t, lostIndex, report.LostVersionCount)
			require.Equal(t, sharing.AllSlots, c.getStoredSlots(writes[2], 1))
		})
	}
}

func TestOldVersionOfAbsentNodesIsNotLost(t *testing.T) {
	c := newMemoryCluster(t)
	old := c.writeVersions("path")[1]
	c.removeItems(old, 0, sharing.AllSlots)
	c.removeItems(old, 1, sharing.AllSlots)
	c.intercept = func(call exchange) error {
		if call.receiver.Group == old.layout.Primaries[2] {
			return errNotReady
		}
		return nil
	}
	r := c.newRunner(defaultOptions)
	r.runPass(t.Context())
	r.runPass(t.Context())
	require.Zero(t, r.report.LostVersionCount)
	require.Equal(t, 2, r.report.IncompleteStripeCounts[ReasonTooFewShares])
}

func TestWorkerRebuildsAnOldVersion(t *testing.T) {
	c := newMemoryCluster(t)
	writes := c.writeVersions("path")
	c.removeItems(writes[2], 0, tripleLoss)
	require.Equal(t, 1, c.runRound(writes[2]).RebuiltStripeCount)
	require.True(t, sharing.IsDecodable(0, c.getStoredSlots(writes[2], 0)))
}
