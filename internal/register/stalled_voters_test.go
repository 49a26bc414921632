package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/replytime"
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

// slowHomesCluster has group 0 down, and 3 homes in group 1 whose replies take longer than any ballot.
type slowHomesCluster struct {
	*scriptedCluster
	layout placement.Layout
}

func newSlowHomesCluster(t *testing.T) *slowHomesCluster {
	t.Helper()
	scripted := newScriptedCluster(t)
	cluster := &slowHomesCluster{scripted, scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath))}
	cluster.isCutOff = func(node placement.NodeID) bool { return node.Group == 0 }
	cluster.isLost = func(node placement.NodeID, _ protocol.Request) bool { return cluster.isSlow(node) }
	return cluster
}

func (c *slowHomesCluster) isSlow(node placement.NodeID) bool {
	return node.Group == 1 && getPosition(&c.layout, node) < placement.SpareCount
}

func (c *slowHomesCluster) GetPeerState(node placement.NodeID) PeerState {
	state := c.scriptedCluster.GetPeerState(node)
	if c.isSlow(node) {
		state.Estimate = replytime.Estimate{Typical: time.Minute, Tail: time.Minute, IsFrequent: true}
	}
	return state
}

func TestSubmissionWaitsForADelegateThatSeeksAStrictQuorum(t *testing.T) {
	cluster := newSlowHomesCluster(t)
	measureSubmitTimeout := func(environment Environment) time.Duration {
		startedAt, pending := cluster.now, newSubmission(environment, &cluster.layout, scenarioPath, new(Command), 0)
		for pending.sendToNextDelegate(); pending.pendingCount == 1; pending.handleTick() {
			cluster.now += tickInterval
		}
		return cluster.now - startedAt - tickInterval
	}
	require.Equal(t, minSubmitTimeout, measureSubmitTimeout(cluster.scriptedCluster))
	require.Equal(t, minSubmitTimeout+2*StrictQuorumTimeout, measureSubmitTimeout(cluster))
}

func TestSlowHomesDelayEveryBallotWhileASiteIsDown(t *testing.T) {
	cluster := newSlowHomesCluster(t)
	const ballotCount = 2
	for range ballotCount {
		proposer := NewProposer(cluster, cluster.clusterMap, scenarioPath, 0, func() []Command { return nil })
		cluster.runOperation(proposer)
		require.True(t, proposer.GetResult().IsChosen)
	}
	knownbugtest.ExpectSymptom(t, "slow-disks-refuse-contended-puts", cluster.now >= ballotCount*StrictQuorumTimeout,
		"%d ballots took %v", ballotCount, cluster.now)
}
