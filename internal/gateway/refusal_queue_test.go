package gateway

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
)

// newTestRefusalQueue returns the queue of one processor, on which other work takes yieldTime.
func newTestRefusalQueue(batchSize int, yieldTime time.Duration) *refusalQueue {
	queue := newRefusalQueue()
	queue.batchSize, queue.yieldProcessor = batchSize, func() { time.Sleep(yieldTime) }
	queue.promptBudget, queue.closeBudget = rate.NewLimiter(0, 0), rate.NewLimiter(backlogCloseRate, 1)
	return queue
}

// sendRefusals returns the time that count concurrent refusals take, and how many close their connections.
func sendRefusals(queue *refusalQueue, count int) (elapsed time.Duration, closedCount int64) {
	startedAt := time.Now()
	var refusals sync.WaitGroup
	var closed atomic.Int64
	for range count {
		refusals.Go(func() {
			if queue.waitForTurn(true) {
				closed.Add(1)
			}
		})
	}
	refusals.Wait()
	return time.Since(startedAt), closed.Load()
}

func TestRefusalsYieldToOtherWorkAfterEachBatch(t *testing.T) {
	const batchSize, yieldTime = 4, 10 * time.Millisecond
	for _, testCase := range []struct {
		name                string
		batchCount          int
		expectedTime        time.Duration
		expectedClosedCount int64
	}{
		{"within the target", 5, targetRefusalWait, 0},
		{"above the target", 6, targetRefusalWait + yieldTime, 1},
		{"closes at a bounded rate", 50, 50 * yieldTime, 5},
		{"waits for a bounded time", 500, maxRefusalWait, 10},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue := newTestRefusalQueue(batchSize, yieldTime)
				elapsed, closedCount := sendRefusals(queue, testCase.batchCount*batchSize)
				require.Equal(t, testCase.expectedTime, elapsed)
				require.Equal(t, testCase.expectedClosedCount, closedCount)
				require.Equal(t, closedCount > 0, queue.HasRefusalBacklog())
				time.Sleep(refusalBacklogTime)
				require.False(t, queue.HasRefusalBacklog())
			})
		})
	}
}

func TestOnlyHTTP1RefusalsWithinTheirBudgetSkipTheQueue(t *testing.T) {
	const promptCount, yieldTime = 3, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		queue := newTestRefusalQueue(1, yieldTime)
		queue.promptBudget = rate.NewLimiter(0, promptCount)
		measureWait := func(isMultiplexed bool) time.Duration {
			startedAt := time.Now()
			queue.waitForTurn(isMultiplexed)
			return time.Since(startedAt)
		}
		require.Equal(t, yieldTime, measureWait(true))
		for range promptCount {
			require.Zero(t, measureWait(false))
		}
		require.Equal(t, yieldTime, measureWait(false))
	})
}
