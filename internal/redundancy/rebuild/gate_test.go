package rebuild

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// observedReplica calls onRead during each read of an item.
type observedReplica struct {
	Replica
	onRead func()
}

func (r observedReplica) GetItem(key placement.KeyID, writeID sharing.WriteID) (*register.Item, bool) {
	r.onRead()
	return r.Replica.GetItem(key, writeID)
}

// All nodes share one gate with one slot, so no two of them compute terms at once.
func TestHelpersComputeInsideTheGate(t *testing.T) {
	c := newMemoryCluster(t)
	c.writeUndecodableStripes(8)
	gate, err := background.NewGate(2)
	require.NoError(t, err)
	var isSumming atomic.Bool
	var readCount, runningCount, overlapCount atomic.Int64
	c.intercept = func(call exchange) error {
		if _, isSum := call.request.(*SumRequest); isSum {
			isSumming.Store(true)
		}
		return nil
	}
	for _, service := range c.services {
		service.Gate, service.Replica = gate, observedReplica{service.Replica, func() {
			if isSumming.Load() {
				readCount.Add(1)
				overlapCount.Add(runningCount.Add(1) - 1)
				runtime.Gosched()
				runningCount.Add(-1)
			}
		}}
	}
	// Unlike a pass, a round has all its descriptions before its first sum.
	c.requireAllRebuilt(c.newWorker(DefaultWorkerBytesPerSecond).runRound(t.Context(), 0))
	require.Positive(t, readCount.Load())
	require.Zero(t, overlapCount.Load())
}
