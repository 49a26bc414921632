package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// cluster serves one operation per serviceTime, after a round trip.
type cluster struct {
	serviceTime time.Duration
	mutex       sync.Mutex
	idleAt      time.Time
}

const (
	serviceTime = time.Millisecond
	roundTrip   = 100 * time.Millisecond
)

func getNoCongestion(Class) time.Duration { return 0 }

func (c *cluster) getCongestion(Class) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(time.Until(c.idleAt), 0)
}

func (c *cluster) runOperation() {
	c.mutex.Lock()
	delay := max(time.Until(c.idleAt), 0) + c.serviceTime
	c.idleAt = time.Now().Add(delay)
	c.mutex.Unlock()
	time.Sleep(delay + roundTrip)
}

// offerLoad returns the outcomes of the 10 seconds after warmup.
func offerLoad(t *testing.T, serviceTime, interval, warmup time.Duration) (servedCount, refusedCount int64, maxLatency time.Duration) {
	t.Helper()
	server := &cluster{serviceTime: serviceTime}
	limiter := NewLimiter(server.getCongestion)
	var mutex sync.Mutex
	var operations sync.WaitGroup
	for elapsed := time.Duration(0); elapsed < warmup+10*time.Second; elapsed += interval {
		time.Sleep(interval)
		operations.Go(func() {
			startedAt := time.Now()
			err := limiter.AcquireSlot(t.Context(), ClassRead)
			if err == nil {
				server.runOperation()
				limiter.ReleaseSlot(t.Context(), ClassRead)
			} else if elapsed >= warmup && time.Since(startedAt) > 0 {
				t.Errorf("a refusal took %s, expected no wait", time.Since(startedAt))
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case elapsed < warmup:
			case err == nil:
				servedCount, maxLatency = servedCount+1, max(maxLatency, time.Since(startedAt))
			default:
				refusedCount++
			}
		})
	}
	operations.Wait()
	return servedCount, refusedCount, maxLatency
}

func TestLoadBelowCapacityNeverWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, refusedCount, maxLatency := offerLoad(t, serviceTime, serviceTime*5/4, 10*time.Second); refusedCount != 0 || maxLatency != roundTrip+serviceTime {
			t.Errorf("%d refusals and a latency of %s, expected none and %s", refusedCount, maxLatency, roundTrip+serviceTime)
		}
	})
}

func TestTwiceTheCapacityIsServedAtCapacity(t *testing.T) {
	// The bound is independent of the limiter's constants, so that a longer queue fails the test.
	const latencyBound = time.Second
	synctest.Test(t, func(t *testing.T) {
		servedCount, refusedCount, maxLatency := offerLoad(t, serviceTime, serviceTime/2, 10*time.Second)
		if servedCount < 9000 || refusedCount < 8000 || maxLatency > latencyBound {
			t.Errorf("served %d and refused %d with a latency of up to %s, expected about 10000 of each within %s",
				servedCount, refusedCount, maxLatency, latencyBound)
		}
	})
}

func TestSlowClusterAnswersWithinASecondUnderOverload(t *testing.T) {
	const slowServiceTime = 10 * time.Millisecond
	for _, overloadFactor := range []time.Duration{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			servedCount, _, maxLatency := offerLoad(t, slowServiceTime, slowServiceTime/overloadFactor, 40*time.Second)
			if servedCount < 900 || maxLatency > time.Second {
				t.Errorf("at %d times the capacity, served %d with a latency of up to %s, expected about 1000 within 1s", overloadFactor, servedCount, maxLatency)
			}
		})
	}
}

func TestSlowClusterServesItsCapacityEarlyInAnOverload(t *testing.T) {
	const slowServiceTime = 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		servedCount, _, maxLatency := offerLoad(t, slowServiceTime, slowServiceTime/2, 10*time.Second)
		if servedCount < 900 || maxLatency > time.Second {
			t.Errorf("served %d with a latency of up to %s, expected at least 900 within 1s", servedCount, maxLatency)
		}
	})
}

func TestClosedLoopIsSlowedButNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &cluster{serviceTime: serviceTime}
		limiter := NewLimiter(server.getCongestion)
		var workers sync.WaitGroup
		for range 700 {
			workers.Go(func() {
				for range 20 {
					if err := limiter.AcquireSlot(t.Context(), ClassRead); err != nil {
						t.Errorf("AcquireSlot = %v, expected a wait", err)
						return
					}
					server.runOperation()
					limiter.ReleaseSlot(t.Context(), ClassRead)
				}
			})
		}
		workers.Wait()
	})
}

func TestFullLimiterHonorsDeadlinesAndExemptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(getNoCongestion)
		for range maxWindow {
			if err := limiter.AcquireSlot(t.Context(), ClassRead); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := limiter.AcquireSlot(ctx, ClassRead); !errors.Is(err, ErrOverloaded) {
			t.Fatalf("AcquireSlot = %v, expected ErrOverloaded at the deadline", err)
		}
		var isAdmitted atomic.Bool
		go func() { isAdmitted.Store(limiter.AcquireSlot(t.Context(), ClassRead) == nil) }()
		time.Sleep(maxQueueingTime - 2*intervalLength)
		if err := limiter.AcquireSlot(WithExemption(t.Context()), ClassRead); err != nil {
			t.Fatalf("exempt AcquireSlot = %v, expected nil", err)
		}
		for _, expected := range []bool{false, true} {
			limiter.ReleaseSlot(t.Context(), ClassRead)
			if synctest.Wait(); isAdmitted.Load() != expected {
				t.Fatalf("waiter is admitted: %t, expected %t", !expected, expected)
			}
		}
	})
}
