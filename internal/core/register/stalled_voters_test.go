package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
)

// Group 0 stays available but never votes, and 4 members of group 1 have promised a higher ballot.
func TestRejectedBallotDoesNotWaitForAStalledGroup(t *testing.T) {
	cluster := newScriptedCluster(t)
	cluster.isLost = func(node placement.NodeID, _ protocol.Request) bool { return node.Group == 0 }
	promised := Ballot{Time: 100}
	for member := range placement.MemberIndex(placement.SpareCount + 1) {
		cluster.records[placement.NodeID{Group: 1, Member: member}] = Record{Promises: []Ballot{promised}}
	}
	runBallot := func(floor Timestamp) *ProposerResult {
		proposer := NewProposer(cluster, cluster.clusterMap, scenarioPath, floor, func() []Command { return nil })
		cluster.runOperation(proposer)
		return proposer.GetResult()
	}
	require.True(t, runBallot(0).IsPreempted)
	require.LessOrEqual(t, cluster.now, minVoteTimeout+tickInterval)
	require.True(t, runBallot(promised.Time).IsChosen)
}

// Group 0 is down, and the first homes of group 1 stay available but never vote.
func TestBallotWithASiteDownNeedsEightMembersOfEachOtherGroup(t *testing.T) {
	for stalledCount, isExpectedChosen := range []bool{true, true, true, false} {
		cluster := newScriptedCluster(t)
		layout := cluster.clusterMap.GetLayout(cluster.clusterMap.HashPath(scenarioPath))
		isStalled := func(node placement.NodeID) bool {
			return node.Group == 1 && getPosition(&layout, node) < stalledCount
		}
		cluster.isCutOff = func(node placement.NodeID) bool { return node.Group == 0 }
		cluster.isLost = func(node placement.NodeID, _ protocol.Request) bool { return isStalled(node) }
		environment := lateMembersCluster{cluster, isStalled}
		proposer := NewProposer(environment, cluster.clusterMap, scenarioPath, 0, func() []Command { return nil })
		cluster.runOperation(proposer)
		require.Equal(t, isExpectedChosen, proposer.GetResult().IsChosen, "%d stalled homes", stalledCount)
		require.Equal(t, isExpectedChosen, cluster.now == 0, "%d stalled homes cost %v", stalledCount, cluster.now)
	}
}

func TestSubmissionWaitsForADelegateThatNeedsLateMembers(t *testing.T) {
	cluster := newScriptedCluster(t)
	layout := cluster.clusterMap.GetLayout(cluster.clusterMap.HashPath(scenarioPath))
	cluster.isCutOff = func(node placement.NodeID) bool { return node.Group == 0 }
	measureSubmitTimeout := func(lateCount int) time.Duration {
		isLate := func(node placement.NodeID) bool { return node.Group == 1 && getPosition(&layout, node) < lateCount }
		startedAt := cluster.now
		environment := lateMembersCluster{cluster, isLate}
		pending := newSubmission(environment, cluster.clusterMap, &layout, scenarioPath, new(Command), 0)
		for pending.sendToNextDelegate(); pending.pendingCount == 1; pending.handleTick() {
			cluster.now += tickInterval
		}
		return cluster.now - startedAt - tickInterval
	}
	require.Equal(t, minSubmitTimeout, measureSubmitTimeout(2))
	require.Equal(t, minSubmitTimeout+lateQuorumWait, measureSubmitTimeout(3))
}

// lateMembersCluster estimates a delay above any timeout for some members.
type lateMembersCluster struct {
	*scriptedCluster
	isLate func(placement.NodeID) bool
}

func (c lateMembersCluster) GetPeerState(node placement.NodeID) PeerState {
	state := c.scriptedCluster.GetPeerState(node)
	if c.isLate(node) {
		state.Estimate = replytime.Estimate{Typical: time.Minute, Tail: time.Minute, IsFrequent: true}
	}
	return state
}
