package audit

import (
	"errors"
	"fmt"

	"sharevault/internal/placement"
)

var errUnknownGroup = errors.New("its group is not in the cluster map")

// isCollectorRound reports whether a later round can bring a newer map.
func (a *auditor) isCollectorRound() bool { return a.round != nil && !a.round.hasDeadline }

// checkGroupIsKnown returns an error that wraps errUnknownGroup if the map lacks the group of owner.
func (a *auditor) checkGroupIsKnown(owner party) error {
	if !owner.isNode() || a.options.Map.HasGroup(owner.Node.Group) {
		return nil
	}
	return fmt.Errorf("%v has a certified log, but %w, which has %d groups; pass the latest map, or publish an added group with rebalance",
		owner, errUnknownGroup, len(a.options.Map.Groups))
}

// trackAddedGroups records when a round first finds a group in the map. It precedes the first phase.
// Outside a collector, it refuses a map that lacks a group of the saved state.
func (a *auditor) trackAddedGroups() error {
	for _, saved := range a.chains {
		if err := a.checkGroupIsKnown(saved.Owner); err != nil && !a.isCollectorRound() {
			return err
		}
	}
	for group := range placement.GroupID(len(a.options.Map.Groups)) {
		if a.Groups[group] == nil {
			a.Groups[group] = &groupHistory{AddedAt: a.round.NodesUntil}
		}
	}
	return nil
}

// trackRemovedGroups sets RemovedAt for each group that the map has removed. It follows the first phase.
func (a *auditor) trackRemovedGroups() {
	for group := range placement.GroupID(len(a.options.Map.Groups)) {
		if saved := a.Groups[group]; saved.RemovedAt == 0 && a.options.Map.IsRemoved(group) {
			// Unread blocks may show that a member ran after its declaration.
			if saved.RemovedAt = getMicroseconds(a.startedAt); !a.round.hasBacklog {
				saved.RemovedAt = min(saved.RemovedAt, a.findDeclaredEnd(group))
			}
		}
	}
}

// findDeclaredEnd returns the time by which the tails of all members of group were declared lost, or else never.
func (a *auditor) findDeclaredEnd(group placement.GroupID) (endedAt uint64) {
	for member := range placement.AllMembers.All() {
		node := placement.NodeID{Group: group, Member: member}
		declaredAt := a.findTailDeclaration(getNodeParty(node, 0))
		if declaredAt < a.LastMessageTimes[node] {
			return never
		}
		endedAt = max(endedAt, declaredAt)
	}
	return endedAt
}
