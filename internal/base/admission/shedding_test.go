package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// newFullLimiter returns a limiter that sheds, and whose reads occupy its limit.
func newFullLimiter(t *testing.T) *Limiter {
	t.Helper()
	limiter := NewLimiter(func() time.Duration { return 0 })
	for range maxLimit {
		require.NoError(t, limiter.AcquireSlot(t.Context(), ClassRead))
	}
	first := startRead(t.Context(), limiter)
	time.Sleep(maxQueueingTime)
	require.ErrorIs(t, limiter.AcquireSlot(t.Context(), ClassRead), ErrOverloaded)
	time.Sleep(intervalLength)
	require.ErrorIs(t, limiter.AcquireSlot(t.Context(), ClassRead), ErrOverloaded)
	require.ErrorIs(t, <-first, ErrOverloaded)
	require.True(t, limiter.IsShedding())
	return limiter
}

// startRead returns once the read has started or is waiting.
func startRead(ctx context.Context, limiter *Limiter) <-chan error {
	result := make(chan error, 1)
	go func() { result <- limiter.AcquireSlot(ctx, ClassRead) }()
	synctest.Wait()
	return result
}

func TestRefusalByTheCallerProlongsTheShedding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newFullLimiter(t)
		time.Sleep(sheddingTime / 2)
		limiter.RecordRefusal()
		time.Sleep(sheddingTime - time.Nanosecond)
		require.True(t, limiter.IsShedding())
		time.Sleep(time.Nanosecond)
		require.False(t, limiter.IsShedding())
	})
}

func TestFewWorkersThatStartSlowlyOnANewClientAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(func() time.Duration { return 2 * sheddingPolicy.targetCongestion })
		for range minGrownCost / classCosts[ClassWrite] {
			time.Sleep(intervalLength / 2)
			require.NoError(t, limiter.AcquireSlot(t.Context(), ClassWrite))
		}
		require.False(t, limiter.IsShedding())
	})
}

func TestReservationPassesItsSlotToOneOperation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newFullLimiter(t)
		limiter.ReleaseSlot(t.Context(), ClassRead)
		unused, err := limiter.ReserveSlot(t.Context(), ClassRead)
		require.NoError(t, err)
		_, err = limiter.ReserveSlot(t.Context(), ClassRead)
		require.ErrorIs(t, err, ErrOverloaded)
		unused.ReleaseUnused()
		unused.ReleaseUnused()

		reservation, err := limiter.ReserveSlot(t.Context(), ClassRead)
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(reservation)
		defer cancel()
		require.NoError(t, limiter.AcquireSlot(ctx, ClassRead))
		require.ErrorIs(t, limiter.AcquireSlot(ctx, ClassRead), ErrOverloaded)
		reservation.ReleaseUnused()
		require.ErrorIs(t, limiter.AcquireSlot(t.Context(), ClassRead), ErrOverloaded, "the operation holds the slot")
		limiter.ReleaseSlot(ctx, ClassRead)

		cancel()
		_, err = limiter.ReserveSlot(ctx, ClassRead)
		require.ErrorIs(t, err, ErrOverloaded, "the caller has left")
		require.NoError(t, limiter.AcquireSlot(t.Context(), ClassRead))
	})
}

func TestSheddingLeavesAWriteTwiceTheTimeOfARead(t *testing.T) {
	const completionCount = 400 // In windowLength.
	for class, expectedCount := range map[Class]int{ClassRead: 100, ClassWrite: 200} {
		var history loadHistory
		history.getInterval(0).completionCounts[class] = completionCount
		history.advanceTime(windowLength)
		limit := sheddingPolicy.getMinLimit(&history)
		require.Equal(t, expectedCount, (limit-sheddingPolicy.minCost)/classCosts[class])
	}
}

func TestFloodOfWritesLeavesReadsTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newFullLimiter(t)
		for range maxLimit {
			limiter.ReleaseSlot(t.Context(), ClassRead)
		}
		countAdmissions := func(class Class) (count int) {
			for limiter.AcquireSlot(t.Context(), class) == nil {
				count++
			}
			return count
		}
		require.Equal(t, maxLimit/classCosts[ClassWrite], countAdmissions(ClassWrite))
		require.Equal(t, maxLimit/6, countAdmissions(ClassRead))
	})
}

func TestWaitersOfBothClassesStartInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(func() time.Duration { return 0 })
		limiter.limit = 17
		for _, class := range []Class{ClassWrite, ClassWrite, ClassWrite} {
			require.NoError(t, limiter.AcquireSlot(t.Context(), class))
		}
		for range 8 {
			require.NoError(t, limiter.AcquireSlot(t.Context(), ClassRead))
		}
		started := make(chan Class, 2)
		for _, class := range []Class{ClassWrite, ClassRead} {
			go func() {
				if limiter.AcquireSlot(t.Context(), class) == nil {
					started <- class
				}
			}()
			time.Sleep(time.Millisecond)
		}
		limiter.ReleaseSlot(t.Context(), ClassWrite)
		synctest.Wait()
		require.Len(t, started, 1)
		require.Equal(t, ClassWrite, <-started)
	})
}

func TestOnlyLastingCongestionDiscardsTheEarlierThroughput(t *testing.T) {
	const burstCount, steadyCount = 1000, 10
	high, medium := 2*sheddingPolicy.targetCongestion, sheddingPolicy.targetCongestion
	for _, testCase := range []struct {
		name string
		// congestions alternate between the intervals.
		congestions  [2]time.Duration
		expectedCost int
	}{
		{"lasting", [...]time.Duration{high, medium}, steadyCount * windowIntervalCount},
		{"interrupted", [...]time.Duration{high, 0}, burstCount + steadyCount*(windowIntervalCount-1)},
		{"at the target", [...]time.Duration{medium, medium}, burstCount + steadyCount*(windowIntervalCount-1)},
	} {
		var history loadHistory
		history.getInterval(0).completionCounts[ClassRead] = burstCount
		for index := range 2*congestedIntervalCount + 1 {
			history.advanceTime(time.Duration(index+1) * intervalLength)
			history.addCongestion(testCase.congestions[index%2])
			history.getInterval(0).completionCounts[ClassRead] = steadyCount
		}
		require.Equal(t, testCase.expectedCost, history.estimateCost(windowLength), testCase.name)
	}
}
