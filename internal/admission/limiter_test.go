package admission

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sharevault/internal/timing"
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

func (c *cluster) getCongestion() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(time.Until(c.idleAt), 0)
}

func (c *cluster) runOperation() { time.Sleep(c.queueOperation()) }

// queueOperation returns the latency of the operation.
func (c *cluster) queueOperation() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delay := max(time.Until(c.idleAt), 0) + c.serviceTime
	c.idleAt = time.Now().Add(delay)
	return delay + roundTrip
}

// openLoop has Poisson arrivals at a mean interval.
type openLoop struct {
	limiter          *Limiter
	runOperation     func()
	interval, warmup time.Duration

	// The counts and highestLatency cover the 10 seconds after warmup.
	servedCount, refusedCount int
	highestLatency            time.Duration
	// firstRefusalAt is 0 if there was none.
	firstRefusalAt time.Duration
	// waitCount counts the operations that started after their arrival.
	waitCount atomic.Int64
}

// newOpenLoop returns loadFactor times the capacity of a cluster with serviceTime.
func newOpenLoop(serviceTime time.Duration, loadFactor float64) *openLoop {
	server := &cluster{serviceTime: serviceTime}
	return &openLoop{
		limiter: NewLimiter(server.getCongestion), runOperation: server.runOperation,
		interval: time.Duration(float64(serviceTime) / loadFactor), warmup: 10 * time.Second,
	}
}

func (l *openLoop) offerLoad(t *testing.T) {
	t.Helper()
	var mutex sync.Mutex
	var operations sync.WaitGroup
	random := rand.New(rand.NewPCG(1, 2))
	for loadStart := time.Now(); time.Since(loadStart) < l.warmup+10*time.Second; {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(l.interval)))
		startedAt, elapsed := time.Now(), time.Since(loadStart)
		operations.Go(func() {
			err := l.limiter.AcquireSlot(t.Context())
			if err == nil {
				if time.Since(startedAt) > 0 {
					l.waitCount.Add(1)
				}
				l.runOperation()
				l.limiter.ReleaseSlot(t.Context())
			} else if time.Since(startedAt) > 0 {
				t.Errorf("a refusal took %s, expected no wait", time.Since(startedAt))
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && l.firstRefusalAt == 0 {
				l.firstRefusalAt = elapsed
			}
			switch {
			case elapsed < l.warmup:
			case err == nil:
				l.servedCount, l.highestLatency = l.servedCount+1, max(l.highestLatency, time.Since(startedAt))
			default:
				l.refusedCount++
			}
		})
	}
	operations.Wait()
}

func TestLoadBelowCapacityIsNeverRefusedOrDelayed(t *testing.T) {
	for _, serviceTime := range []time.Duration{serviceTime, 10 * serviceTime} {
		synctest.Test(t, func(t *testing.T) {
			load := newOpenLoop(serviceTime, 0.9)
			load.limiter.ServeConnections()
			load.offerLoad(t)
			require.Zero(t, load.firstRefusalAt, "first refusal at a service time of %s", serviceTime)
			require.Zero(t, load.waitCount.Load(), "delayed operations at a service time of %s", serviceTime)
		})
	}
}

// The bounds are independent of the limiter's constants, so that a longer queue fails the test.
func TestOverloadIsServedAtCapacityAndRefusedEarly(t *testing.T) {
	for _, testCase := range []struct {
		loadFactor       float64
		firstRefusalTime time.Duration
	}{{1.2, 3 * time.Second}, {2, 500 * time.Millisecond}, {8, 100 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			quiet := newOpenLoop(serviceTime, 0.5)
			quiet.warmup = 0
			quiet.limiter.ServeConnections()
			var background sync.WaitGroup
			background.Go(func() { quiet.offerLoad(t) })
			time.Sleep(10 * time.Second)
			load := &openLoop{
				limiter: quiet.limiter, runOperation: quiet.runOperation,
				interval: time.Duration(float64(serviceTime) / testCase.loadFactor), warmup: testCase.firstRefusalTime + time.Second,
			}
			load.offerLoad(t)
			background.Wait()
			t.Logf("%v times the capacity: first refusal after %s", testCase.loadFactor, load.firstRefusalAt)
			require.GreaterOrEqual(t, load.servedCount, 9500)
			require.Less(t, load.highestLatency, 700*time.Millisecond)
			require.Positive(t, load.firstRefusalAt)
			require.LessOrEqual(t, load.firstRefusalAt, testCase.firstRefusalTime)
		})
	}
}

func TestSlowClusterAnswersWithinASecondUnderOverload(t *testing.T) {
	const slowServiceTime = 10 * time.Millisecond
	for _, loadFactor := range []float64{2, 10} {
		synctest.Test(t, func(t *testing.T) {
			load := newOpenLoop(slowServiceTime, loadFactor)
			if load.offerLoad(t); load.servedCount < 900 || load.highestLatency > time.Second {
				t.Errorf("at %v times the capacity, served %d with a latency of up to %s, expected about 1000 within 1s",
					loadFactor, load.servedCount, load.highestLatency)
			}
		})
	}
}

func TestLatencyWithoutSaturationCausesNoRefusalOrWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowLatency = 1500 * time.Millisecond
		slowFrom := time.Now().Add(time.Second)
		load := &openLoop{limiter: NewLimiter(func() time.Duration { return time.Millisecond }), interval: time.Millisecond}
		load.runOperation = func() {
			if time.Now().Before(slowFrom) {
				time.Sleep(roundTrip)
			} else {
				time.Sleep(slowLatency)
			}
		}
		load.limiter.ServeConnections()
		load.offerLoad(t)
		require.Zero(t, load.firstRefusalAt)
		require.Equal(t, slowLatency, load.highestLatency)
	})
}

func TestPauseOfTheClusterCausesNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &cluster{serviceTime: serviceTime}
		load := &openLoop{limiter: NewLimiter(server.getCongestion), runOperation: server.runOperation, interval: serviceTime * 5 / 4}
		load.limiter.ServeConnections()
		time.AfterFunc(3*time.Second, func() {
			server.mutex.Lock()
			defer server.mutex.Unlock()
			server.idleAt = time.Now().Add(300 * time.Millisecond)
		})
		load.offerLoad(t)
		require.Zero(t, load.firstRefusalAt)
	})
}

// The timeouts keep the backlog of this cluster too short to count as growing.
func TestTimeoutsOfCallersCauseRefusals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowServiceTime = 20 * time.Millisecond
		server := &cluster{serviceTime: slowServiceTime}
		limiter := NewLimiter(server.getCongestion)
		var operations sync.WaitGroup
		var servedCount atomic.Int64
		for index := range 2000 {
			time.Sleep(slowServiceTime / 2)
			operations.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if limiter.AcquireSlot(ctx) != nil {
					return
				}
				defer limiter.ReleaseSlot(ctx)
				if timing.SleepFor(ctx, server.queueOperation()) == nil && index >= 1000 {
					servedCount.Add(1)
				}
			})
		}
		operations.Wait()
		require.GreaterOrEqual(t, servedCount.Load(), int64(450), "operations served in time, of a capacity of 500")
	})
}

func TestRefusalsEndWithTheOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		load := newOpenLoop(serviceTime, 2)
		load.warmup = 0
		time.AfterFunc(5*time.Second, func() {
			assert.True(t, load.limiter.IsRefusing())
		})
		load.offerLoad(t)
		load.interval, load.firstRefusalAt = serviceTime*5/4, 0
		load.offerLoad(t)
		require.Zero(t, load.firstRefusalAt)
		require.False(t, load.limiter.IsRefusing())
	})
}

func TestClosedLoopIsSlowedButNeverRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &cluster{serviceTime: serviceTime}
		limiter := NewLimiter(server.getCongestion)
		var workers sync.WaitGroup
		for range 1500 {
			time.Sleep(50 * time.Microsecond)
			workers.Go(func() {
				for range 20 {
					if err := limiter.AcquireSlot(t.Context()); err != nil {
						t.Errorf("AcquireSlot = %v, expected a wait", err)
						return
					}
					server.runOperation()
					limiter.ReleaseSlot(t.Context())
				}
			})
		}
		workers.Wait()
	})
}

func TestServerAdmitsAClosedLoopThatConnectsGradually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &cluster{serviceTime: serviceTime}
		limiter := NewLimiter(server.getCongestion)
		var workers sync.WaitGroup
		limiter.ServeConnections()
		for range 500 {
			time.Sleep(300 * time.Microsecond)
			workers.Go(func() {
				for count := 0; count < 20 && assert.NoError(t, limiter.AcquireSlot(t.Context())); count++ {
					server.runOperation()
					limiter.ReleaseSlot(t.Context())
				}
			})
		}
		workers.Wait()
	})
}

func TestFullLimiterHonorsDeadlinesAndExemptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(func() time.Duration { return 0 })
		for range maxLimit {
			if err := limiter.AcquireSlot(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := limiter.AcquireSlot(ctx); !errors.Is(err, ErrOverloaded) {
			t.Fatalf("AcquireSlot = %v, expected ErrOverloaded at the deadline", err)
		}
		var isAdmitted atomic.Bool
		go func() { isAdmitted.Store(limiter.AcquireSlot(t.Context()) == nil) }()
		time.Sleep(maxQueueingTime)
		if err := limiter.AcquireSlot(WithExemption(t.Context())); err != nil {
			t.Fatalf("exempt AcquireSlot = %v, expected nil", err)
		}
		for _, expected := range []bool{false, true} {
			limiter.ReleaseSlot(t.Context())
			if synctest.Wait(); isAdmitted.Load() != expected {
				t.Fatalf("waiter is admitted: %t, expected %t", !expected, expected)
			}
		}
	})
}
