package retirement

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

func TestWritesThatAwaitARebuildAreAttemptedRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 6000)
		replaced := []placement.NodeID{{Member: 1}, {Member: 2}, {Member: 3}, {Member: 4}, {Member: 5}}
		c.retireNodes(replaced...)
		due, lost := c.listPaths(replaced, DueHolderCount), c.listPaths(replaced, DueHolderCount+1)
		var isRebuilt atomic.Bool
		var failureCount atomic.Int64
		c.startWorker(workerSettings{refreshPath: func(ctx context.Context, target refresh.Target) (refresh.Outcome, error) {
			if lostCount := c.countHomes(target.Path, replaced); lostCount > DueHolderCount && !isRebuilt.Load() {
				failureCount.Add(1)
				return "", &refresh.MissingItemsError{FoundCount: placement.SlotsPerStripe - lostCount}
			}
			return c.refreshPath(ctx, target)
		}})
		const intervalCount, nodeCount = 4, 4 * placement.GroupSize
		time.Sleep(intervalCount*damageDelay - time.Second)
		t.Logf("%d failures for %d lost writes", failureCount.Load(), len(lost))
		require.LessOrEqual(t, failureCount.Load(), int64(intervalCount*nodeCount*pageWriteCount))
		require.Len(t, c.takeRefreshedPaths(), len(due)-len(lost), "the writes that local repair restores")

		isRebuilt.Store(true)
		time.Sleep(2 * damageDelay)
		require.Equal(t, slices.Sorted(slices.Values(lost)), slices.Sorted(slices.Values(c.takeRefreshedPaths())))
	})
}
