package coordinator

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/replytime"
)

// A packet costs far more CPU time than the message in it, so each message waits
// for others on its connection for as long as that delays no operation, and
// longer when the cluster is congested. See journal/batching.md.
const (
	// No reader needs a commit notice, because it recognizes a chosen proposal by its
	// votes. A withdrawal is more urgent, because the promise that it removes slows reads.
	commitDelay     = 100 * time.Millisecond
	withdrawalDelay = 5 * time.Millisecond
	// Calls leave at the end of a period of up to batchPeriodFactor times the congestion above
	// congestionAllowance, which is the queueing of an unsaturated cluster.
	congestionAllowance = 4 * time.Millisecond
	batchPeriodFactor   = 6
	maxBatchPeriod      = 32 * time.Millisecond
	// alignmentMargin keeps the transport from rounding the end of a period down to an earlier tick.
	alignmentMargin = 500 * time.Microsecond
	// The slowest replies of healthy nodes wait queueingSpreadFactor times that congestion. A remedy
	// for such a delay only adds load. See journal/message-cost.md.
	queueingSpreadFactor = 20
	maxQueueingSpread    = time.Second
)

func getNoticeDelay(notice protocol.Request) time.Duration {
	if notice.GetType() == protocol.TypeCommit {
		return commitDelay
	}
	return withdrawalDelay
}

// congestionDelays are zero unless the cluster or this process is saturated.
type congestionDelays struct {
	// batchPeriod is the longest delay of a call: zero, or a power of 2 in milliseconds. Larger
	// batches relieve the congestion, which in turn shortens the period.
	batchPeriod time.Duration
	// queueingSpread is the delay up to which a reply is no evidence of a slow node.
	queueingSpread time.Duration
}

// estimateCongestion returns the median queueing of a call. A ping leaves between batches, so it sees only
// a part of that. readDelay can be outdated or due to disks, so it counts only as far as pings confirm it.
func estimateCongestion(pingDelay, readDelay time.Duration) time.Duration {
	return min(max(pingDelay, readDelay), 2*pingDelay)
}

func newCongestionDelays(congestion time.Duration) congestionDelays {
	excess := max(congestion-congestionAllowance, 0)
	maxPeriodMilliseconds := uint64(min(excess*batchPeriodFactor, maxBatchPeriod).Milliseconds())
	return congestionDelays{
		batchPeriod:    1 << bits.Len64(maxPeriodMilliseconds) / 2 * time.Millisecond,
		queueingSpread: min(excess*queueingSpreadFactor, maxQueueingSpread),
	}
}

// getBatchDelay returns the time from now to the end of the period. Periods follow the wall clock,
// so an operation waits once for all its calls, and a node wakes once for all its clients.
func (d congestionDelays) getBatchDelay(now time.Time) time.Duration {
	if d.batchPeriod == 0 {
		return 0
	}
	return d.batchPeriod - time.Duration(now.UnixNano())%d.batchPeriod + alignmentMargin
}

// discountQueueing returns estimate without the delays that queueing explains.
func (d congestionDelays) discountQueueing(estimate replytime.Estimate) replytime.Estimate {
	if estimate.Tail <= d.queueingSpread {
		return replytime.Estimate{}
	}
	if estimate.Typical <= d.queueingSpread {
		estimate.Typical = 0
	}
	return estimate
}

// assignSlack lets each call of a write's step wait until it would reach its node
// together with the calls to the group whose replies end the step: for votes the
// third-nearest, and otherwise the farthest. Readers then seldom find a proposal in
// some groups only.
func (e *execution) assignSlack(calls []outgoingMessage) {
	if len(calls) < placement.ShareThreshold {
		return
	}
	// A group takes as long as its fastest member, because a write avoids the slow ones.
	groupTimes := make([]time.Duration, 0, placement.StripeCount)
	roundTrips := make([]time.Duration, 0, placement.StripeCount*placement.GroupSize)
	for index := range calls {
		state := e.GetPeerState(calls[index].node)
		if index == 0 || calls[index].node.Group != calls[index-1].node.Group {
			groupTimes = append(groupTimes, math.MaxInt64)
		}
		groupTimes[len(groupTimes)-1] = min(groupTimes[len(groupTimes)-1], state.RoundTripTime+state.Typical)
		// The call to a late node leaves at once, which also measures its delay exactly.
		if state.IsLate() {
			state.RoundTripTime = 0
		}
		roundTrips = append(roundTrips, state.RoundTripTime)
	}
	slices.Sort(groupTimes)
	messageType, critical := calls[0].request.GetType(), groupTimes[len(groupTimes)-1]
	isVote := messageType == protocol.TypeAccept || messageType == protocol.TypePrepare
	if isVote && len(groupTimes) > placement.WriteGroupCount {
		critical = groupTimes[placement.WriteGroupCount-1]
	}
	for index, roundTrip := range roundTrips {
		if roundTrip > 0 {
			calls[index].slack = max(critical-roundTrip-voteMargin, 0) / 2
		}
	}
}
