// Package maintenance holds the operator's procedures on single nodes: deciding
// when one may stop, waiting for one to serve, and replacing one.
package maintenance

import (
	"errors"
	"fmt"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/status"
)

// minRemainingMemberCount keeps an epoch active through one more failure during a drain.
const minRemainingMemberCount = placement.MinActiveMemberCount + 1

// CheckDrain returns nil if nodes can stop together without a refused request or a
// stripe beyond one more failure. Otherwise it names each obstacle.
func CheckDrain(report *status.Report, nodes []placement.NodeID) error {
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
	return errors.Join(obstacles...)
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
