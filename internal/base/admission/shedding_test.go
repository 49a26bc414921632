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
