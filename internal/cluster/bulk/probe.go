package bulk

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	probeInterval = 100 * time.Millisecond
	probeTimeout  = time.Second
	// probedMemberCount members of each group are probed at once. One slow or lying member cannot move their median.
	probedMemberCount = 3
	// The base round trip of a node rises by 1 ms in 10 s, so that a longer route does not pass for a queue forever.
	baseDriftDivisor = 10_000
)

// StartThrottle returns a throttle that yields to the other traffic of the cluster of opened, until stop is called.
// limits must be valid.
func StartThrottle(opened *coordinator.Coordinator, limits Limits) (throttle *Throttle, stop func()) {
	return StartThrottleWithProbe(limits, opened.GetMap(), func(ctx context.Context, node placement.NodeID) error {
		if !opened.GetPool().GetPeerState(node).IsReachable {
			return transport.ErrUnreachable
		}
		// Every node answers the exchange of map versions at once, in the queues of client calls.
		offer := &mapsync.Offer{Version: opened.GetMap().Get().Version}
		return rpc.CallNode(ctx, opened.GetPool(), node, transport.PriorityClient, offer, new(mapsync.Offer))
	})
}

// ProbeFunc makes one call to node.
type ProbeFunc func(ctx context.Context, node placement.NodeID) error

// StartThrottleWithProbe is [StartThrottle] with the queueing delays that probe meets.
func StartThrottleWithProbe(limits Limits, clusterMap *placement.LiveMap, probe ProbeFunc) (throttle *Throttle, stop func()) {
	throttle = NewThrottle(limits)
	if limits.MaxQueueingDelay == 0 {
		return throttle, func() {}
	}
	throttle.slotCount = throttle.getMinSlotCount()
	p := &prober{probe: probe, bases: map[placement.NodeID]baseRoundTrip{}}
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() {
		for timing.SleepFor(ctx, probeInterval) == nil {
			if throttle.isBusy() {
				throttle.applyQueueingDelay(p.measureQueueingDelay(ctx, clusterMap.Get()))
			}
		}
	})
	return throttle, func() {
		cancel()
		task.Wait()
	}
}

// prober measures by how much calls exceed the shortest round trips to their nodes.
type prober struct {
	probe ProbeFunc

	mutex sync.Mutex
	bases map[placement.NodeID]baseRoundTrip
}

type baseRoundTrip struct {
	duration   time.Duration
	measuredAt time.Time
}

// measureQueueingDelay returns the highest median delay of a group. An unreachable node has no delay.
func (p *prober) measureQueueingDelay(ctx context.Context, clusterMap *placement.Map) (highest time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var nodes []placement.NodeID
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		if !clusterMap.IsRemoved(group) {
			for _, member := range rand.Perm(placement.GroupSize)[:probedMemberCount] {
				nodes = append(nodes, placement.NodeID{Group: group, Member: placement.MemberIndex(member)})
			}
		}
	}
	delays := make([]time.Duration, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			startTime := time.Now()
			if p.probe(ctx, node) == nil {
				delays[index] = p.addRoundTrip(node, time.Since(startTime))
			}
		})
	}
	calls.Wait()
	for groupDelays := range slices.Chunk(delays, probedMemberCount) {
		slices.Sort(groupDelays)
		highest = max(highest, groupDelays[probedMemberCount/2])
	}
	return highest
}

// addRoundTrip returns the excess of roundTrip over the base of node.
func (p *prober) addRoundTrip(node placement.NodeID, roundTrip time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := roundTrip
	if base, isKnown := p.bases[node]; isKnown {
		duration = min(roundTrip, base.duration+time.Since(base.measuredAt)/baseDriftDivisor)
	}
	p.bases[node] = baseRoundTrip{duration, time.Now()}
	return roundTrip - duration
}
