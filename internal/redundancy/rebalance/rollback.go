package rebalance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// currencyProbeTimeout is the wait for the members of the remaining groups.
const currencyProbeTimeout = 10 * time.Second

// checkRollbackRisk applies [CheckGroupLoss] to the groups that next removes.
func (r *runner) checkRollbackRisk(ctx context.Context, next *placement.Map) error {
	lost := r.listLostGroups(next)
	if r.AcceptsDataLoss || len(lost) == 0 {
		return nil
	}
	probeContext, cancel := context.WithTimeout(ctx, currencyProbeTimeout)
	defer cancel()
	nodes := slices.DeleteFunc(slices.Collect(r.current.AllNodes()), func(node placement.NodeID) bool {
		return next.IsRemoved(node.Group)
	})
	members := make([][placement.GroupSize]*suspension.Member, len(r.current.Groups))
	r.callNodes(nodes, func(node placement.NodeID) {
		var status suspension.Status
		if r.callNode(probeContext, node, new(suspension.Request), &status) == nil && status.IsReady {
			members[node.Group][node.Member] = &suspension.Member{
				State: &status.State, InheritedVersion: status.InheritedVersion,
			}
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return CheckGroupLoss(r.current, lost, func(node placement.NodeID) *suspension.Member {
		return members[node.Group][node.Member]
	})
}

// CheckGroupLoss returns [mapsync.ErrRollbackRisk] unless the groups outside lost prove that they hold each
// acknowledged write of the key ranges of lost. A group that has not caught up proves nothing: it may have restored its
// disks, and its recovery waits for no group that is removed or has new disks. getMember is that of
// [suspension.NewCensus].
func CheckGroupLoss(
	clusterMap *placement.Map, lost []placement.GroupID, getMember func(placement.NodeID) *suspension.Member,
) error {
	isLost := func(group placement.GroupID) bool { return slices.Contains(lost, group) }
	census := suspension.NewCensus(clusterMap, func(node placement.NodeID) *suspension.Member {
		if isLost(node.Group) {
			return nil
		}
		return getMember(node)
	})
	for index := range placement.RangeIndex(len(clusterMap.Ranges)) {
		for _, primaries := range clusterMap.ListVotingGroups(index) {
			if !slices.ContainsFunc(primaries[:], isLost) {
				continue
			}
			if holders := census.FindHolders(index, primaries); holders.CountFewest() == 0 {
				return newLossError(index, primaries, holders)
			}
		}
	}
	return nil
}

func newLossError(
	index placement.RangeIndex, primaries [placement.StripeCount]placement.GroupID, holders suspension.Holders,
) error {
	var current, others []placement.GroupID
	for stripe, group := range primaries {
		if holders.Groups.Contains(stripe) {
			current = append(current, group)
		} else {
			others = append(others, group)
		}
	}
	cause := fmt.Sprintf("the groups %v of key range %d are lost, down or catching up", others, index)
	if len(current) >= placement.AcceptGroupCount {
		cause += fmt.Sprintf(", and the groups %v are suspended, or too few sites confirm that they are not", current)
	}
	return fmt.Errorf("%w: %s, so a lost group may be the only one with an acknowledged write or delete; "+
		"start the lost groups if their disks are intact, wait until the others serve, or add --accept-data-loss",
		mapsync.ErrRollbackRisk, cause)
}
