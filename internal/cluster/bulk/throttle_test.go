package bulk

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

// Group 2 queues calls once the job and the clients together exceed its capacity. Each group has a slow member.
func TestThrottleTakesTheCapacityThatClientsLeave(t *testing.T) {
	const capacity, concurrency = 200, 512
	synctest.Test(t, func(t *testing.T) {
		var jobLoad, clientLoad atomic.Int64
		limits := Limits{Concurrency: concurrency, MaxQueueingDelay: DefaultMaxQueueingDelay}
		clusterMap := placement.NewLiveMap(replicatest.NewMap(t, 5))
		startTime := time.Now()
		throttle, stop := StartThrottleWithProbe(limits, clusterMap, func(_ context.Context, node placement.NodeID) error {
			delay := 30 * time.Millisecond
			if node.Member == 0 {
				delay += time.Since(startTime) / 1000
			} else if node.Group == 2 {
				delay += time.Duration(max(jobLoad.Load()+clientLoad.Load()-capacity, 0)) * time.Millisecond
			}
			time.Sleep(delay)
			return nil
		})
		defer stop()
		ctx, cancel := context.WithCancel(t.Context())
		isFinished := make(chan struct{})
		go func() {
			defer close(isFinished)
			_, _ = Run(ctx, &Job[int]{
				PartCount: 1,
				ListPages: func(_ context.Context, _ int, _ string, emit func(Page[int]) error) (err error) {
					for err == nil {
						err = emit(Page[int]{Items: make([]int, 1000), Next: "next"})
					}
					return err
				},
				ProcessItem: func(context.Context, *int) (Outcome, error) {
					jobLoad.Add(1)
					defer jobLoad.Add(-1)
					time.Sleep(97 * time.Millisecond)
					return "", nil
				},
			}, Options{Throttle: throttle})
		}()
		// Each pair has a lower and an upper bound: quartiles for half of the samples, and extremes for all.
		const minSlotCount = concurrency / minSlotDivisor
		for _, step := range []struct {
			clientLoad          int64
			quartiles, extremes [2]int64
		}{
			{0, [2]int64{140, 230}, [2]int64{140, 240}},
			{150, [2]int64{35, 60}, [2]int64{20, 70}},
			{300, [2]int64{minSlotCount, minSlotCount}, [2]int64{minSlotCount / 2, minSlotCount}},
			{0, [2]int64{140, 230}, [2]int64{140, 240}},
		} {
			clientLoad.Store(step.clientLoad)
			time.Sleep(10 * time.Second)
			// The slot count oscillates, in a phase that depends on the order of the goroutines.
			var loads []int64
			for range 200 {
				time.Sleep(10 * time.Millisecond)
				synctest.Wait()
				loads = append(loads, jobLoad.Load())
			}
			slices.Sort(loads)
			lowerQuartile, upperQuartile := loads[len(loads)/4], loads[len(loads)*3/4]
			require.GreaterOrEqual(t, lowerQuartile, step.quartiles[0], "client load %d", step.clientLoad)
			require.LessOrEqual(t, upperQuartile, step.quartiles[1], "client load %d", step.clientLoad)
			require.GreaterOrEqual(t, slices.Min(loads), step.extremes[0], "client load %d", step.clientLoad)
			require.LessOrEqual(t, slices.Max(loads), step.extremes[1], "client load %d", step.clientLoad)
		}
		cancel()
		<-isFinished
	})
}

func TestJitterThatTheJobDoesNotCauseSlowsItLittle(t *testing.T) {
	const concurrency, roundCount = 1024, 2000
	throttle := NewThrottle(Limits{Concurrency: concurrency, MaxQueueingDelay: DefaultMaxQueueingDelay})
	random, slotSum := rand.New(rand.NewPCG(1, 1)), 0
	for range roundCount {
		throttle.runningCount, throttle.wasFull = int(throttle.slotCount), true
		throttle.applyQueueingDelay(time.Duration(4+random.IntN(8)) * time.Millisecond)
		slotSum += throttle.runningCount
	}
	require.Greater(t, slotSum/roundCount, concurrency/2)
}
