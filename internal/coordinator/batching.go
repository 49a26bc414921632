package coordinator

import (
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

// A packet costs far more CPU time than the message in it, so each message waits
// for others on its connection for as long as that delays no operation, and
// longer when the cluster is congested. See journal/batching.md.
const (
	// A call uses slackPercent of its slack, less slackMargin, so that it does not
	// become the last one to be answered.
	slackPercent = 75
	slackMargin  = 3 * time.Millisecond
	// No reader needs a commit notice, because it recognizes a chosen proposal by its
	// votes. A withdrawal is more urgent, because the promise that it removes slows reads.
	commitDelay     = 100 * time.Millisecond
	withdrawalDelay = 5 * time.Millisecond
	// Every call waits batchDelayFactor times the congestion above congestionAllowance,
	// which is the queueing of an unsaturated cluster, and at most maxBatchDelay.
	congestionAllowance = time.Millisecond
	batchDelayFactor    = 2
	maxBatchDelay       = 30 * time.Millisecond
)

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

// assignSlack sets the slack of the calls of one step from the round trip of the
// group whose replies end the step: for votes the third-nearest, and otherwise
// the farthest.
func (c *Coordinator) assignSlack(calls []outgoingMessage) {
	if len(calls) < placement.ShareThreshold || hasBackupShare(calls) {
		return
	}
	roundTrips := make([]time.Duration, 0, placement.StripeCount)
	for index := range calls {
		if index == 0 || calls[index].node.Group != calls[index-1].node.Group {
			roundTrips = append(roundTrips, c.pool.GetPeerState(calls[index].node).RoundTripTime)
		}
		calls[index].slack = roundTrips[len(roundTrips)-1]
	}
	slices.Sort(roundTrips)
	messageType, critical := calls[0].request.GetType(), roundTrips[len(roundTrips)-1]
	isVote := messageType == protocol.TypeAccept || messageType == protocol.TypePrepare
	if isVote && len(roundTrips) > placement.WriteGroupCount {
		critical = roundTrips[placement.WriteGroupCount-1]
	}
	for index := range calls {
		call := &calls[index]
		roundTrip := call.slack
		if roundTrip == 0 {
			call.slack = 0
		} else {
			// A group beyond the critical one is needed only after a failure.
			call.slack = max((critical-roundTrip).Abs()*slackPercent/100-slackMargin, 0)
		}
	}
}

// hasBackupShare reports whether calls ask for more shares than a read needs, but
// for no write quorum. The farthest group may then not be waited for.
func hasBackupShare(calls []outgoingMessage) bool {
	const writeQuorumSize = placement.WriteGroupCount * placement.MinActiveMemberCount
	return calls[0].request.GetType() == protocol.TypeRead && len(calls) > placement.ShareThreshold && len(calls) < writeQuorumSize
}
