package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// A packet costs far more CPU time than the message in it, so each message waits
// for others on its connection for as long as that delays no operation, and
// longer when the cluster is congested. See journal/batching.md.
const (
	// No reader needs a commit notice, because a write is acknowledged only after its
	// commit. A withdrawal is more urgent, because the promise that it removes slows reads.
	commitDelay     = 100 * time.Millisecond
	withdrawalDelay = 5 * time.Millisecond
	// Every call waits batchDelayFactor times the congestion above congestionAllowance,
	// which is the queueing of an unsaturated cluster, and at most maxBatchDelay.
	congestionAllowance = 3 * time.Millisecond
	batchDelayFactor    = 2
	maxBatchDelay       = 30 * time.Millisecond
	// A read's call waits only while its reply is expected within maxBatchedReadTime. The more distant
	// calls set the tail of the reads, and are few.
	maxBatchedReadTime = 35 * time.Millisecond
	// replySlackMargin covers the lateness of a node's timer. Beyond maxReplySlack, a busy node has
	// synced for another call, and a slow disk would only be noticed later.
	replySlackMargin = 2 * time.Millisecond
	maxReplySlack    = 16 * time.Millisecond
)

// scaleByCongestion multiplies a delay that operations tolerate, by up to 3 from a batchDelay of 4 ms.
// Queues then differ far more between nodes, and a hedge or a spare adds load and joins another queue.
func scaleByCongestion(delay, batchDelay time.Duration) time.Duration {
	const maxFactor, fullBatchDelay = 3, 4 * time.Millisecond
	factor := 1 + (maxFactor-1)*min(float64(batchDelay)/float64(fullBatchDelay), 1)
	return time.Duration(factor * float64(delay))
}

func getNoticeDelay(notice protocol.Request) time.Duration {
	if notice.GetType() == protocol.TypeCommit {
		return commitDelay
	}
	return withdrawalDelay
}

// getBatchDelay returns the delay that every call accepts. Larger batches relieve
// the congestion, which in turn shortens the delay.
func (c *Coordinator) getBatchDelay() time.Duration {
	return min(max(c.pool.GetCongestion()-congestionAllowance, 0)*batchDelayFactor, maxBatchDelay)
}

// getCallDelay returns the part of the batch delay that a call with roundTrip accepts.
func (e *execution) getCallDelay(roundTrip time.Duration) time.Duration {
	if e.isRead {
		return min(e.batchDelay, max(maxBatchedReadTime-roundTrip, 0))
	}
	return e.batchDelay
}

// assignSlack lets each call of a write's step wait until it would reach its node
// together with the calls to the group whose replies end the step: for votes the
// third-nearest, and otherwise the farthest. Readers then seldom find a proposal in
// some groups only.
func (e *execution) assignSlack(calls []outgoingMessage) {
	if len(calls) < placement.WriteGroupCount*placement.MinActiveMemberCount {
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
	isSaturated := e.isSaturated.Load() && critical >= minDelayedRoundTrip
	e.isSaturated.Store(isSaturated)
	for index, roundTrip := range roundTrips {
		if roundTrip > 0 {
			calls[index].slack = divideSlack(critical-roundTrip, e.batchDelay > 0)
			if isSaturated {
				calls[index].slack = addSaturationDelay(calls[index].slack)
			}
		}
	}
}

// divideSlack divides the time by which a node is nearer than the group that ends the step. The node
// may wait to share a sync for most of what the request has not used. In a congested cluster, it
// should instead count the call as load, and pace all syncs. See journal/sync-deadlines.md.
func divideSlack(total time.Duration, isCongested bool) transport.Slack {
	send := max(total-voteMargin, 0) / 2
	if isCongested {
		return transport.Slack{Send: send}
	}
	return transport.Slack{Send: send, Reply: min(max(total-send-replySlackMargin, 0), maxReplySlack)}
}
