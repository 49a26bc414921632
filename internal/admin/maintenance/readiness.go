// Package maintenance holds the operator's procedures on single nodes: deciding
// when one may stop, waiting for one to serve, and replacing one.
package maintenance

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// minRemainingMemberCount keeps an epoch active through one more failure during a drain.
const minRemainingMemberCount = placement.MinActiveMemberCount + 1

// CheckDrain returns nil if nodes can stop together without a refused request or a
// stripe beyond one more failure. Otherwise it names each obstacle.
func CheckDrain(clusterMap *placement.Map, report *status.Report, nodes []placement.NodeID) error {
	var obstacles []error
	for _, group := range report.Groups {
		var stopping, remaining placement.MemberSet
		for member := range placement.AllMembers.All() {
			switch {
			case slices.Contains(nodes, placement.NodeID{Group: group.ID, Member: member}):
				stopping = stopping.Add(member)
			case group.Nodes[member] != nil && group.Nodes[member].StorageProblem == "":
				remaining = remaining.Add(member)
			}
		}
		switch {
		case stopping == 0:
		case remaining.Count() < minRemainingMemberCount:
			obstacles = append(obstacles, fmt.Errorf("group %d would keep %d working members, expected at least %d", group.ID, remaining.Count(), minRemainingMemberCount))
		case group.Problem != "":
			obstacles = append(obstacles, fmt.Errorf("group %d: %s", group.ID, group.Problem))
		}
	}
	// In a failover, two groups can be a write quorum.
	if err := checkWriteQuorums(clusterMap, report, nodes); err != nil &&
		(!report.HasSuspendedSites() || !report.CanServeWithout(nodes)) {
		obstacles = append(obstacles, err)
	}
	return errors.Join(obstacles...)
}

// checkWriteQuorums returns an error if one of nodes votes for a key that would have no write
// quorum without them.
func checkWriteQuorums(clusterMap *placement.Map, report *status.Report, nodes []placement.NodeID) error {
	remaining, losesVoter := map[placement.GroupID]placement.MemberSet{}, map[placement.GroupID]bool{}
	for _, group := range report.Groups {
		for member := range placement.AllMembers.All() {
			switch node := group.Nodes[member]; {
			case node == nil || node.StorageProblem != "" || !node.IsCaughtUp || node.Members.Count() < placement.MinActiveMemberCount:
			case slices.Contains(nodes, placement.NodeID{Group: group.ID, Member: member}):
				losesVoter[group.ID] = true
			default:
				remaining[group.ID] = remaining[group.ID].Add(member)
			}
		}
	}
	for index, primaries := range clusterMap.Ranges {
		var voters placement.VoterSet
		var voterCounts [placement.StripeCount]int
		// The new group of an unfinished move may still abstain.
		move, isMoving := clusterMap.FindMove(placement.RangeIndex(index))
		for stripe, group := range primaries {
			if !isMoving || int(move.Stripe) != stripe {
				voters[stripe], voterCounts[stripe] = remaining[group], remaining[group].Count()
			}
		}
		isAffected := slices.ContainsFunc(primaries[:], func(group placement.GroupID) bool { return losesVoter[group] })
		if isAffected && !placement.IsWriteQuorumOfEveryKey(voters) {
			return fmt.Errorf("groups %v would keep %v voters, which are no write quorum for some of their paths", primaries, voterCounts)
		}
	}
	return nil
}

// Expectation describes the process that must serve at a node. A zero field accepts any value.
type Expectation struct {
	Version     string
	Incarnation placement.Incarnation
}

// CheckServing returns nil if each of nodes is as expected and serves in a group
// whose stripes are whole. Otherwise it names each obstacle.
func CheckServing(report *status.Report, nodes []placement.NodeID, expected Expectation) error {
	var obstacles []error
	for _, id := range nodes {
		if !slices.ContainsFunc(report.Groups, func(group status.Group) bool { return group.ID == id.Group }) {
			obstacles = append(obstacles, fmt.Errorf("node %v is in a removed group", id))
		}
	}
	for _, group := range report.Groups {
		for member := range placement.AllMembers.All() {
			id := placement.NodeID{Group: group.ID, Member: member}
			switch actual := group.Nodes[member]; {
			case !slices.Contains(nodes, id):
			case actual == nil:
				obstacles = append(obstacles, fmt.Errorf("node %v is unreachable", id))
			case actual.Incarnation < expected.Incarnation:
				obstacles = append(obstacles, fmt.Errorf("node %v has incarnation %d, expected %d", id, actual.Incarnation, expected.Incarnation))
			case expected.Version != "" && actual.Version != expected.Version:
				obstacles = append(obstacles, fmt.Errorf("node %v runs version %q, expected %q", id, actual.Version, expected.Version))
			case group.Problem != "":
				obstacles = append(obstacles, fmt.Errorf("group %d: %s", group.ID, group.Problem))
			}
		}
	}
	return errors.Join(obstacles...)
}
