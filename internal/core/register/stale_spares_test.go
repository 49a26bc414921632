package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// deceivedReader receives from each of liars an empty record and a report of a missing item.
type deceivedReader struct {
	*Reader
	liars map[placement.NodeID]bool
}

func (r deceivedReader) HandleReply(node placement.NodeID, call Call, reply codec.Message) {
	if r.liars[node] {
		reply = &ReadReply{IsReady: true, LacksItem: true}
	}
	r.Reader.HandleReply(node, call, reply)
}

func getPosition(layout *placement.Layout, node placement.NodeID) int {
	stripe, _ := layout.FindStripe(node.Group)
	return layout.Positions[stripe].FindPosition(node.Member)
}

// The liar of each near group is at position 0. The write misses as many spares of those groups as a
// write quorum can omit, and the other nodes answer 80 ms later than the reader expects.
func TestLiarsAndUninformedSparesCannotHideAWrite(t *testing.T) {
	const millisecond = time.Millisecond
	scripted := newScriptedCluster(t)
	layout := scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath))
	isNearSpare := func(node placement.NodeID) bool {
		return node.Group < 2 && getPosition(&layout, node) >= placement.WriteMemberCount
	}
	scripted.isLost = func(node placement.NodeID, _ protocol.Request) bool { return isNearSpare(node) }
	require.Equal(t, Outcome{StatusApplied, 1}, scripted.writeSecret(t, makePut(1, 10), "value"))
	scripted.isLost, scripted.now = nil, 0

	liars := map[placement.NodeID]bool{}
	for stripe, group := range layout.Primaries {
		liars[layout.GetNode(stripe, 0)] = group < 2
	}
	cluster := &delayedCluster{
		scriptedCluster: scripted,
		roundTrips:      [...]time.Duration{2 * millisecond, 4 * millisecond, 60 * millisecond, 80 * millisecond},
		getExtraDelay: func(node placement.NodeID) time.Duration {
			if liars[node] || isNearSpare(node) {
				return 0
			}
			return 40 * millisecond
		},
	}
	reader := NewReader(cluster, scripted.clusterMap, scenarioPath, false)
	cluster.operation = deceivedReader{reader, liars}
	cluster.runUntilDone()
	require.Equal(t, "value", string(reader.GetResult().Secret), "result is %+v", reader.GetResult())
}

// Any 4 members in each of 2 groups remain a read quorum if no other node answers.
func TestSparesFormAReadQuorumAfterThePollOfAllNodes(t *testing.T) {
	cluster := newScriptedCluster(t)
	layout := cluster.clusterMap.GetLayout(cluster.clusterMap.HashPath(scenarioPath))
	cluster.isLost = func(node placement.NodeID, _ protocol.Request) bool {
		return node.Group >= 2 || getPosition(&layout, node) < placement.SlotsPerStripe-1
	}
	cluster.expectSecret(t, "the read of an absent secret", "")
}

// The higher proposal may lack shares at first. The reader must then not return the lower one on the
// word of 8 share positions, which may meet its write quorum only in liars.
func TestScatteredSharePositionsDoNotCountAgainstAHigherChosenProposal(t *testing.T) {
	clusterMap := newScriptedCluster(t).clusterMap
	layout := clusterMap.GetLayout(clusterMap.HashPath(scenarioPath))
	e := evidence{layout: &layout, hasStrictQuorumTimedOut: true}
	for stripe := range placement.StripeCount {
		for _, uninformed := range []int{0, 1} {
			e.addReply(layout.GetNode(stripe, uninformed), new(ReadRequest), new(ReadReply))
		}
	}
	ballot := Ballot{Time: 1}
	for _, informed := range []int{2, 3} {
		reply := &ReadReply{Floor: ballot, CommittedBallot: ballot, Committed: Value{Version: 1}}
		e.addReply(layout.GetNode(0, informed), new(ReadRequest), reply)
	}
	require.True(t, e.isReturnable(e.candidates[0]), "version 1")
	require.False(t, e.isReturnable(e.candidates[1]), "version 0")
}

// Under the default survival goal, only a liar reports that it is armed.
func TestScatteredSharePositionsCountOnlyIfTheyAreNotArmed(t *testing.T) {
	clusterMap := newScriptedCluster(t).clusterMap
	layout := clusterMap.GetLayout(clusterMap.HashPath(scenarioPath))
	armed := &ReadReply{Role: Role{Suspension: suspension.Report{TopologyTerm: 1, Term: 1}}}
	for armedPosition, expected := range map[int]bool{1: false, 2: true} {
		e := evidence{clusterMap: clusterMap, layout: &layout, hasStrictQuorumTimedOut: true}
		for stripe := range placement.StripeCount {
			for position := range 2 {
				e.addReply(layout.GetNode(stripe, position), new(ReadRequest), new(ReadReply))
			}
		}
		e.addReply(layout.GetNode(0, armedPosition), new(ReadRequest), armed)
		require.Equal(t, expected, e.isReturnable(e.candidates[0]), "position %d is armed", armedPosition)
	}
}
