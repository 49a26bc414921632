package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newFullLimiter returns a limiter that sheds, and whose reads occupy their window.
func newFullLimiter(t *testing.T) *Limiter {
	t.Helper()
	limiter := NewLimiter(getNoCongestion)
	for range maxWindow {
		require.NoError(t, limiter.AcquireSlot(t.Context(), ClassRead))
	}
	first := startRead(t.Context(), limiter)
	time.Sleep(maxQueueingTime)
	require.False(t, limiter.AreCallersTimingOut())
	require.ErrorIs(t, <-first, ErrOverloaded)
	require.True(t, limiter.IsSheddingClass(ClassRead))
	require.False(t, limiter.IsSheddingClass(ClassWrite))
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
		limiter.RecordRefusal(ClassRead)
		time.Sleep(sheddingTime - time.Nanosecond)
		require.True(t, limiter.IsShedding())
		time.Sleep(time.Nanosecond)
		require.False(t, limiter.IsShedding())
	})
}

func TestFewWorkersThatStartSlowlyOnANewClientAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount, latency = 64, 600 * time.Millisecond
		limiter := NewLimiter(func(Class) time.Duration { return 2 * delayingTarget })
		var workers sync.WaitGroup
		for range workerCount {
			time.Sleep(intervalLength / 2)
			workers.Go(func() { runWrites(t, limiter, 10, latency) })
		}
		workers.Wait()
		require.False(t, limiter.IsShedding())
	})
}

// runWrites expects the admission of each write.
func runWrites(t *testing.T, limiter *Limiter, writeCount int, latency time.Duration) {
	for range writeCount {
		if assert.NoError(t, limiter.AcquireSlot(t.Context(), ClassWrite)) {
			time.Sleep(latency)
			limiter.ReleaseSlot(t.Context(), ClassWrite)
		}
	}
}

func TestCallerBacklogShedsOnlyWritesAndOnlyWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(getNoCongestion)
		limiter.RecordCallerBacklog(1000)
		require.False(t, limiter.IsShedding(), "the connections are idle")
		limiter.RecordCallerBacklog(0)
		require.True(t, limiter.IsSheddingClass(ClassWrite))
		require.False(t, limiter.IsSheddingClass(ClassRead))
		runWrites(t, limiter, 1, sheddingTime/2)
		limiter.RecordRefusal(ClassWrite)
		time.Sleep(sheddingTime / 2)
		require.False(t, limiter.IsShedding())
	})
}

func TestCallersTimeOutIfTheyAbandonMostOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const completionCount = 2 * minAbandonmentCount
		limiter := NewLimiter(getNoCongestion)
		runWrites(t, limiter, completionCount, 0)
		canceled, cancel := context.WithCancel(t.Context())
		cancel()
		for range completionCount {
			require.False(t, limiter.AreCallersTimingOut())
			require.NoError(t, limiter.AcquireSlot(t.Context(), ClassRead))
			limiter.ReleaseSlot(canceled, ClassRead)
		}
		require.True(t, limiter.AreCallersTimingOut())
		time.Sleep(intervalCount * intervalLength)
		require.False(t, limiter.AreCallersTimingOut())
	})
}

func TestReservationHoldsOneSlotForAllOfItsOperations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newFullLimiter(t)
		limiter.ReleaseSlot(t.Context(), ClassRead)
		reservation, err := limiter.ReserveSlot(t.Context(), ClassRead)
		require.NoError(t, err)
		next := startRead(t.Context(), limiter)
		ctx, cancel := context.WithCancel(reservation)
		defer cancel()
		for range 2 {
			require.NoError(t, limiter.AcquireSlot(ctx, ClassRead))
			limiter.ReleaseSlot(ctx, ClassRead)
		}
		synctest.Wait()
		require.Empty(t, next, "the reservation holds the slot")
		reservation.ReleaseSlot()
		require.NoError(t, <-next)

		canceled, cancelCaller := context.WithCancel(t.Context())
		cancelCaller()
		_, err = limiter.ReserveSlot(canceled, ClassWrite)
		require.ErrorIs(t, err, ErrOverloaded, "the caller has left")
	})
}
