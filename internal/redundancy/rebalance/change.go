package rebalance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	// lossProbeTimeout is the wait for the members of a group that is declared lost.
	lossProbeTimeout = 3 * time.Second
	// maxLostGroupCount of the primary groups of a key range leave it 8 shares, and a group of each write quorum.
	maxLostGroupCount = placement.WriteGroupCount - 1
)

// Selection names groups, singly or by site.
type Selection struct {
	Groups []placement.GroupID
	Sites  []string
}

func (s Selection) listGroups(clusterMap *placement.Map) ([]placement.GroupID, error) {
	groups := slices.Clone(s.Groups)
	for _, group := range groups {
		if !clusterMap.HasGroup(group) {
			return nil, fmt.Errorf("group is %d, expected 0 to %d", group, len(clusterMap.Groups)-1)
		}
	}
	for _, name := range s.Sites {
		site := clusterMap.FindSite(name)
		if site < 0 {
			return nil, fmt.Errorf("the cluster map has no site %q", name)
		}
		groups = append(groups, clusterMap.ListSiteGroups(site)...)
	}
	return groups, nil
}

// Change holds the new states of groups. The map records them, so a resumed run needs none.
type Change struct {
	// Drained groups give up their data and are then removed. Kept groups stop draining.
	Drained, Kept Selection
	// Lost groups are removed at once, and their stripes are rebuilt in other groups.
	Lost Selection
	// IsForced permits the loss of a group that is serving, and a drain that leaves too few regions.
	IsForced bool
	// AcceptsDataLoss permits the loss of a group that may be the only one with a write.
	AcceptsDataLoss bool
	// ExceedsRegionLimit permits a loss or a drain that leaves too few regions.
	ExceedsRegionLimit bool
}

// applyTo changes next, and refuses a result in which key ranges could not move.
func (c Change) applyTo(next *placement.Map) error {
	hadEnoughRegions, wasReplacing := next.CheckRegions() == nil, isReplacingLostGroup(next)
	removed, removedSites := listGroupsInState(next, placement.GroupRemoved), map[int]bool{}
	for _, group := range removed {
		removedSites[next.Groups[group].Site] = true
	}
	for _, part := range []struct {
		selection Selection
		state     placement.GroupState
	}{{c.Kept, placement.GroupActive}, {c.Drained, placement.GroupDraining}, {c.Lost, placement.GroupRemoved}} {
		groups, err := part.selection.listGroups(next)
		if err != nil {
			return err
		}
		for _, group := range groups {
			if !next.IsRemoved(group) {
				next.Groups[group].State = part.state
			} else if part.state == placement.GroupActive && slices.Contains(part.selection.Groups, group) {
				return fmt.Errorf("group %d is removed and cannot return; add a new group instead", group)
			}
		}
	}
	for index := range placement.RangeIndex(len(next.Ranges)) {
		// Until a move has finished, its new group may lack the votes of the previous one.
		move, isMoving := next.FindMove(index)
		var lost []placement.GroupID
		for stripe, group := range next.Ranges[index] {
			if next.IsRemoved(group) {
				lost = append(lost, group)
			} else if isMoving && stripe == int(move.Stripe) && next.IsRemoved(move.From) {
				lost = append(lost, move.From)
			}
		}
		if len(lost) > maxLostGroupCount {
			return fmt.Errorf("key range %d would have lost the groups %v, expected at most %d; "+
				"bring the others back, or see `sharevault recover`", index, lost, maxLostGroupCount)
		}
	}
	// A move can end before its stripe is rebuilt or has left its source, and the map then forgets that source. So
	// the count above is complete only for the first maxLostGroupCount sites, or once all groups are replaced.
	if wasReplacing && len(removedSites) >= maxLostGroupCount && !c.AcceptsDataLoss &&
		len(listGroupsInState(next, placement.GroupRemoved)) > len(removed) {
		return errors.New("the stripes of earlier lost groups are not all rebuilt, so this loss can leave secrets with fewer " +
			"than 8 shares, permanently; bring it back until `sharevault rebalance` has finished, or add --accept-data-loss")
	}
	if err := next.Validate(); err != nil {
		return err
	}
	// The operator who forces the removal of a serving group has not judged the regions.
	isForcedDrain := c.IsForced && len(c.Lost.Groups)+len(c.Lost.Sites) == 0
	if hadEnoughRegions && !c.ExceedsRegionLimit && !isForcedDrain {
		return CheckRegionLimit(next)
	}
	return nil
}

// CheckRegionLimit returns the error that asks for the consent to next, if that has too few regions.
func CheckRegionLimit(next *placement.Map) error {
	if err := next.CheckRegions(); err != nil {
		return fmt.Errorf("after this change, %w, so the loss of that region would destroy secrets; "+
			"add a site first, or add --exceed-region-limit", err)
	}
	return nil
}

// checkLostGroups refuses next if it removes a group that is serving. A removal is permanent,
// and one by mistake leaves no write quorum to the key ranges shared with the group that is lost.
func (r *runner) checkLostGroups(ctx context.Context, next *placement.Map) error {
	if r.IsForced {
		return nil
	}
	probeContext, cancel := context.WithTimeout(ctx, lossProbeTimeout)
	defer cancel()
	lost := r.listLostGroups(next)
	answerCounts := make([]atomic.Int32, len(r.current.Groups))
	r.callNodes(listMembers(lost), func(node placement.NodeID) {
		// A member with another map version, or one that refuses while it catches up, is not lost.
		err := r.callNode(probeContext, node, new(ScanRequest), new(ScanReply))
		if _, isRefusal := errors.AsType[*transport.RemoteError](err); err == nil || isRefusal {
			answerCounts[node.Group].Add(1)
		}
	})
	for _, group := range lost {
		if answerCounts[group].Load() >= placement.MinActiveMemberCount {
			return newServingGroupError(group)
		}
	}
	return context.Cause(ctx)
}

// listLostGroups returns the groups of the current map that next removes.
func (r *runner) listLostGroups(next *placement.Map) []placement.GroupID {
	return slices.DeleteFunc(listGroupsInState(next, placement.GroupRemoved), func(group placement.GroupID) bool {
		return !r.current.HasGroup(group) || r.current.IsRemoved(group)
	})
}

func newServingGroupError(group placement.GroupID) error {
	return fmt.Errorf("group %d is serving, expected a lost one; drain it, or pass --force to remove it permanently with its data", group)
}

// selectBatch returns up to limit moves of plan, the first of each key range.
func selectBatch(plan []placement.PlannedMove, limit int) (batch []placement.PlannedMove) {
	var isUsed [placement.RangeCount]bool
	for _, planned := range plan {
		if !isUsed[planned.Range] && len(batch) < limit {
			isUsed[planned.Range], batch = true, append(batch, planned)
		}
	}
	return batch
}

func listGroupsInState(clusterMap *placement.Map, state placement.GroupState) (groups []placement.GroupID) {
	for index, group := range clusterMap.Groups {
		if group.State == state {
			groups = append(groups, placement.GroupID(index))
		}
	}
	return groups
}

func listMembers(groups []placement.GroupID) (nodes []placement.NodeID) {
	for _, group := range slices.Compact(slices.Sorted(slices.Values(groups))) {
		for member := range placement.AllMembers.All() {
			nodes = append(nodes, placement.NodeID{Group: group, Member: member})
		}
	}
	return nodes
}
