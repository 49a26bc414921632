package rebalance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// measureMoveRate returns the stripes that the default options move in a second. A ballot takes two round trips. One
// group, which no ballot asks, has a queue of unrelatedDelay from the first probe of each member on.
func measureMoveRate(t *testing.T, unrelatedDelay time.Duration) (stripesPerSecond float64) {
	const stripeCount, roundTrip, unrelatedGroup = 5000, 55 * time.Millisecond, 11
	synctest.Test(t, func(t *testing.T) {
		clusterMap := replicatest.NewMap(t, 12)
		r := &runner{Session: &Session{current: clusterMap}, isReachable: func(placement.NodeID) bool { return true }}
		r.Options = Options{BytesPerSecond: DefaultBytesPerSecond, MaxQueueingDelay: bulk.DefaultMaxQueueingDelay}
		var moves []keyMove
		for index := 0; len(moves) < stripeCount; index++ {
			path := fmt.Sprint(index)
			key := clusterMap.HashPath(path)
			if holders := clusterMap.GetPrimaries(key); !slices.Contains(holders[:], 0) && !slices.Contains(holders[:], unrelatedGroup) {
				holders[0] = 0
				entry := &Entry{Path: path, Value: register.Value{Version: 1, Locations: register.GetHomeLocations(holders)}}
				moves = append(moves, keyMove{key: key, entries: []*Entry{entry}, support: supportLatest})
			}
		}
		r.submit = func(_ context.Context, _ placement.NodeID, _ string, command register.Command) (*register.State, error) {
			time.Sleep(2 * roundTrip)
			state := &register.State{Value: register.Value{Version: 1, Locations: command.Locations}}
			state.Apply(&command)
			return state, nil
		}
		var hasBeenProbed [placement.GroupSize]atomic.Bool
		throttle, stopThrottle := bulk.StartThrottleWithProbe(r.getLimits(), placement.NewLiveMap(clusterMap),
			func(_ context.Context, node placement.NodeID) error {
				if node.Group == unrelatedGroup && hasBeenProbed[node.Member].Swap(true) {
					time.Sleep(unrelatedDelay)
				}
				time.Sleep(roundTrip)
				return nil
			})
		defer stopThrottle()
		r.throttle = throttle
		// The probes select random members, and run only while a slot is taken. This lets them measure every round trip.
		require.NoError(t, throttle.AcquireSlot(t.Context(), 0))
		time.Sleep(10 * time.Second)
		throttle.ReleaseSlot()
		job, startTime := bulk.NewListJob(moves), time.Now()
		job.GetCost, job.ProcessItem = func(*keyMove) int { return 0 }, (&pass{runner: r}).moveKey
		_, err := bulk.Run(t.Context(), job, bulk.Options{Throttle: throttle})
		require.NoError(t, err)
		require.EqualValues(t, stripeCount, r.report.MovedStripeCount)
		stripesPerSecond = stripeCount / time.Since(startTime).Seconds()
	})
	return stripesPerSecond
}

// A slower drain relieves no client of that group. At 200 stripes a second, a group of 5 million takes 7 hours.
func TestDelayInAnUnrelatedGroupSlowsADrainToItsMinimum(t *testing.T) {
	undisturbedRate, rate := measureMoveRate(t, 0), measureMoveRate(t, 50*time.Millisecond)
	require.Greater(t, undisturbedRate, 2000.0)
	knownbugtest.ExpectSymptom(t, "bulk-jobs-unfinished-under-load", rate < 200,
		"%.0f stripes moved in a second, and %.0f without the delay", rate, undisturbedRate)
}
