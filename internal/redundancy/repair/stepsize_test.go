package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
)

func TestStepSizeFollowsTheBudgetAndTheSlowestTarget(t *testing.T) {
	const bytesPerKey, largeStepBytes = 6000, 1 << 30
	sizer := newStepSizer()
	runSteps := func(stepBytes int, timePerKey time.Duration) int {
		for range 50 {
			count := sizer.getKeyCount(stepBytes)
			sizer.recordStep(stepCost{count, count, count * bytesPerKey, time.Duration(count) * timePerKey})
		}
		return sizer.getKeyCount(stepBytes)
	}
	require.Equal(t, 100, runSteps(100*bytesPerKey, time.Microsecond))
	require.InEpsilon(t, 200, runSteps(largeStepBytes, maxStepDuration/200), 0.15)
	require.Equal(t, maxBatchSize, runSteps(largeStepBytes, time.Microsecond))
}

func TestOnlyASmallSlowStepReducesTheConcurrency(t *testing.T) {
	sizer := newStepSizer()
	sizer.recordStep(stepCost{maxBatchSize, maxBatchSize, maxBatchSize, 2 * maxStepDuration})
	require.False(t, sizer.isCongested.Load())
	require.Equal(t, maxBatchSize/2, sizer.getKeyCount(1<<30))
	sizer.recordStep(stepCost{minKeyLimit, minKeyLimit, minKeyLimit, 2 * maxStepDuration})
	require.True(t, sizer.isCongested.Load())
}

// The estimates are 10% too low, and the steps stall together for one second.
func TestConcurrentStepsStayWithinTheBudgetInEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, secondCount = 10_000_000, 10
		budget, startedAt := &ownerBudget{runtime: timing.System, limiter: rate.NewLimiter(bytesPerSecond, budgetBurstBytes)}, time.Now()
		var sentBytes [maxWorkerCount][secondCount + 2]int
		rpc.RunAll(maxWorkerCount, func(worker int) {
			for stepBytes := budget.getStepBytes(); time.Since(startedAt) < secondCount*time.Second; {
				budget.reserveEstimate(t.Context(), stepBytes*9/10)
				second := int(time.Since(startedAt) / time.Second)
				if sentBytes[worker][second] += stepBytes; second == 3 {
					time.Sleep(time.Until(startedAt.Add(5 * time.Second)))
				}
				budget.addDeficit(t.Context(), stepBytes/10)
			}
		})
		for second := range secondCount {
			sum := 0
			for worker := range sentBytes {
				sum += sentBytes[worker][second]
			}
			require.LessOrEqual(t, sum, bytesPerSecond*11/10, "second %d", second)
			require.True(t, second == 3 || second == 4 || sum >= bytesPerSecond*9/10, "second %d has %d bytes", second, sum)
		}
	})
}
