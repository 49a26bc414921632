package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// secondCounts holds the outcomes of the attempts that ended in one second.
type secondCounts struct {
	servedCounts  [classCount]int
	refusedCounts [classCount]int
	timeoutCount  int
	maxWaits      [classCount]time.Duration
}

// scenario offers operations with Poisson arrivals to a [cluster]. Callers have a timeout, and retry twice.
type scenario struct {
	serviceTime time.Duration
	// writeFraction of the operations have 3 rounds, and cost as much as 6 reads.
	writeFraction float64
	// hasNoRetries gives each operation one attempt.
	hasNoRetries bool
	// loadFactors has the offered load of each second, as a multiple of the capacity.
	loadFactors []float64
	// getRouteDelay, if not nil, returns a delay of each round that is not congestion.
	getRouteDelay func(elapsed time.Duration) time.Duration

	server    cluster
	limiter   *Limiter
	startedAt time.Time
	mutex     sync.Mutex
	seconds   [60]secondCounts
}

const callerTimeout = 2 * time.Second

func (s *scenario) getCapacity() float64 {
	return float64(time.Second) / float64(s.serviceTime) / (1 + 5*s.writeFraction)
}

func (s *scenario) runScenario(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s.server.serviceTime, s.startedAt, s.limiter = s.serviceTime, time.Now(), NewLimiter(s.server.getCongestion)
		random := rand.New(rand.NewPCG(1, 2))
		var operations sync.WaitGroup
		for second := 0; second < len(s.loadFactors); second = int(time.Since(s.startedAt) / time.Second) {
			class, backoff := ClassRead, 100*time.Millisecond+time.Duration(random.Int64N(4e8))
			if random.Float64() < s.writeFraction {
				class = ClassWrite
			}
			operations.Go(func() {
				for attemptCount := 1; !s.runAttempt(t.Context(), class) && attemptCount < 3 && !s.hasNoRetries; attemptCount++ {
					time.Sleep(backoff)
				}
			})
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / s.getCapacity() / s.loadFactors[second]))
		}
		operations.Wait()
	})
}

func (s *scenario) runAttempt(parent context.Context, class Class) (isServed bool) {
	ctx, cancel := context.WithTimeout(parent, callerTimeout)
	defer cancel()
	arrivedAt := time.Now()
	err := s.limiter.AcquireSlot(ctx, class)
	wait := time.Since(arrivedAt)
	if err == nil {
		for range 1 + 2*int(class) {
			s.server.addWork(time.Duration(class) * s.serviceTime)
			s.server.runOperation()
			if s.getRouteDelay != nil {
				time.Sleep(s.getRouteDelay(time.Since(s.startedAt)))
			}
		}
		s.limiter.ReleaseSlot(ctx, class)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := &s.seconds[time.Since(s.startedAt)/time.Second]
	counts.maxWaits[class] = max(counts.maxWaits[class], wait)
	switch {
	case ctx.Err() != nil:
		counts.timeoutCount++
	case err != nil:
		counts.refusedCounts[class]++
	default:
		counts.servedCounts[class]++
	}
	return err == nil && ctx.Err() == nil
}

func (c *cluster) addWork(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleAt = time.Now().Add(max(time.Until(c.idleAt), 0) + duration)
}

func TestOverloadWithRetriesIsServedAtCapacityAndEnds(t *testing.T) {
	for _, serviceTime := range []time.Duration{time.Millisecond, 5 * time.Millisecond} {
		for _, factor := range []float64{2, 8} {
			t.Run(fmt.Sprint(serviceTime, "/", factor), func(t *testing.T) {
				s := &scenario{serviceTime: serviceTime, writeFraction: 1.0 / 6, loadFactors: []float64{
					0.5, 0.5, factor, factor, factor, factor, factor, factor, factor, factor, 0.5, 0.5, 0.5, 0.5, 0.5, 0.5,
				}}
				s.runScenario(t)
				readCount, writeCount := 0, 0
				for _, counts := range s.seconds[6:10] {
					require.Zero(t, counts.timeoutCount)
					readCount, writeCount = readCount+counts.servedCounts[ClassRead], writeCount+counts.servedCounts[ClassWrite]
				}
				require.GreaterOrEqual(t, time.Duration(readCount+6*writeCount)*serviceTime, 4*time.Second*9/10)
				require.Positive(t, writeCount, "reads displace all writes")
				for _, counts := range s.seconds[13:] {
					require.Equal(t, secondCounts{servedCounts: counts.servedCounts}, counts, "3 s after the overload")
				}
			})
		}
	}
}

func TestOverloadRefusesOnlyWritesAndGivesThemWhatReadsLeave(t *testing.T) {
	const serviceTime, secondCount, onsetSecondCount = time.Millisecond, 40, 8
	for _, factor := range []float64{1.2, 1.5, 2} {
		t.Run(fmt.Sprint(factor), func(t *testing.T) {
			s := &scenario{serviceTime: serviceTime, writeFraction: 1.0 / 6, hasNoRetries: true}
			s.loadFactors = slices.Repeat([]float64{factor}, secondCount)
			s.runScenario(t)
			var workTime time.Duration
			for second, counts := range s.seconds[:secondCount] {
				require.Zero(t, counts.refusedCounts[ClassRead], "second %d", second)
				if second >= onsetSecondCount {
					require.Zero(t, counts.timeoutCount, "second %d", second)
					require.Less(t, counts.maxWaits[ClassRead], intervalLength, "second %d", second)
					workTime += time.Duration(counts.servedCounts[ClassRead]+6*counts.servedCounts[ClassWrite]) * serviceTime
				}
			}
			require.Greater(t, workTime, (secondCount-onsetSecondCount)*time.Second*97/100)
		})
	}
}

func TestLongerRoutesCauseNoWaitBelowCapacity(t *testing.T) {
	s := &scenario{serviceTime: time.Millisecond / 2, writeFraction: 1.0 / 6, loadFactors: []float64{0.1, 0.8, 0.8, 0.8, 0.8}}
	s.getRouteDelay = func(elapsed time.Duration) time.Duration {
		if elapsed > 2*time.Second {
			return 400 * time.Millisecond
		}
		return 0
	}
	s.runScenario(t)
	for _, counts := range s.seconds {
		require.Equal(t, secondCounts{servedCounts: counts.servedCounts}, counts)
	}
}

func TestReadsDoNotWaitBehindWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(getNoCongestion)
		for range maxWindow {
			require.NoError(t, limiter.AcquireSlot(t.Context(), ClassWrite))
		}
		go func() { _ = limiter.AcquireSlot(t.Context(), ClassWrite) }()
		synctest.Wait()
		require.True(t, limiter.IsOverloaded())
		for range maxWindow { // A wait would be a deadlock.
			require.NoError(t, limiter.AcquireSlot(t.Context(), ClassRead))
		}
	})
}
