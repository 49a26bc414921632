package maintenance

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

func TestDrainKeepsTheWriteQuorumOfEveryKey(t *testing.T) {
	const groupCount = 5
	for _, testCase := range []struct {
		name string
		// The counts are by group. Only the first 4 groups share a key range.
		stoppingCounts, deadCounts, catchingUpCounts [groupCount]int
		moves                                        []placement.Move
		isSafe                                       bool
	}{
		{name: "one of each group", stoppingCounts: [groupCount]int{1, 1, 1, 1, 1}, isSafe: true},
		{name: "10 share positions remain", stoppingCounts: [groupCount]int{2, 2, 1, 1, 2}, isSafe: true},
		{name: "9 share positions remain", stoppingCounts: [groupCount]int{2, 2, 2, 1}},
		{name: "dead nodes in other groups", stoppingCounts: [groupCount]int{2}, deadCounts: [groupCount]int{0, 2, 2, 2}},
		{name: "nodes that catch up", stoppingCounts: [groupCount]int{2}, catchingUpCounts: [groupCount]int{0, 2, 2, 2}},
		{name: "two beside a dead site", stoppingCounts: [groupCount]int{1, 1}, deadCounts: [groupCount]int{3: 10}, isSafe: true},
		{name: "three beside a dead site", stoppingCounts: [groupCount]int{1, 1, 1}, deadCounts: [groupCount]int{3: 10}},
		{name: "two of two beside a dead site", stoppingCounts: [groupCount]int{2, 2}, deadCounts: [groupCount]int{3: 10}},
		{name: "two of two during a move", stoppingCounts: [groupCount]int{2, 2}, moves: []placement.Move{{Stripe: 3, From: 4}}},
		{name: "outside a range without a quorum", stoppingCounts: [groupCount]int{4: 2}, deadCounts: [groupCount]int{10, 10}, isSafe: true},
	} {
		clusterMap := &placement.Map{Ranges: [][placement.StripeCount]placement.GroupID{{0, 1, 2, 3}}, Moves: testCase.moves}
		report := &status.Report{Groups: make([]status.Group, groupCount)}
		var nodes []placement.NodeID
		for id := range placement.GroupID(groupCount) {
			report.Groups[id].ID = id
			for member := range placement.GroupSize - testCase.deadCounts[id] {
				report.Groups[id].Nodes[member] = &status.Node{IsCaughtUp: member >= testCase.catchingUpCounts[id], Members: placement.AllMembers}
			}
			for member := range placement.MemberIndex(testCase.stoppingCounts[id]) {
				nodes = append(nodes, placement.NodeID{Group: id, Member: member})
			}
		}
		if err := CheckDrain(clusterMap, report, nodes); testCase.isSafe {
			assert.NoError(t, err, testCase.name)
		} else {
			assert.ErrorContains(t, err, "no write quorum", testCase.name)
		}
	}
}

func TestDrainFollowsAFailover(t *testing.T) {
	c := statustest.NewCluster(t, 12, 1)
	assert.NoError(t, c.Map.SetSurvivalGoal(placement.GoalRegion))
	c.RemoveSites(0, 3, 6, 9)
	state := suspension.State{Term: 1, Phase: suspension.PhaseClosed, TopologyTerm: 1, Topology: suspension.PlanTopology(c.Map)}
	checkDrain := func(nodes ...placement.NodeID) error {
		c.ChangeNodes(func(node *status.Node) { node.Suspension = suspension.Register{Promise: state.Term, State: state} })
		return CheckDrain(c.Map, c.NewReport(), nodes)
	}
	assert.ErrorContains(t, checkDrain(placement.NodeID{Group: 1}), "no write quorum", "before the failover")

	state.Term, state.Phase, state.Sites = 2, suspension.PhaseActive, state.Topology.GetRegionSites(0)
	assert.NoError(t, checkDrain(placement.NodeID{Group: 1}))
	var nodes []placement.NodeID
	for _, group := range []placement.GroupID{1, 2, 4, 5, 7, 8, 10, 11} {
		nodes = append(nodes, placement.NodeID{Group: group}, placement.NodeID{Group: group, Member: 1})
	}
	assert.ErrorContains(t, checkDrain(nodes...), "no write quorum", "two members of each group")
	c.RemoveSites(2)
	assert.ErrorContains(t, checkDrain(placement.NodeID{Group: 1}), "no write quorum", "beside another lost site")
}
