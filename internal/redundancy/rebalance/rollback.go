package rebalance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const (
	// currentMemberCount caught-up members make a group current, as in a group recovery.
	currentMemberCount = placement.MinActiveMemberCount - 1
	// currencyProbeTimeout is the wait for the members of the remaining groups.
	currencyProbeTimeout = 10 * time.Second
)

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
	caughtUpCounts := make([]atomic.Int32, len(r.current.Groups))
	r.callNodes(nodes, func(node placement.NodeID) {
		var report suspension.Report
		if r.callNode(probeContext, node, new(suspension.ConfirmRequest), &report) == nil && !report.IsSuspended {
			caughtUpCounts[node.Group].Add(1)
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	countCaughtUp := func(group placement.GroupID) int { return int(caughtUpCounts[group].Load()) }
	return CheckGroupLoss(r.current, lost, countCaughtUp)
}

// CheckGroupLoss returns [mapsync.ErrRollbackRisk] if one of lost may be the only group with an acknowledged write.
// That is on 3 groups of its key range, so 2 groups that have caught up exclude it. A group that has not
// may have restored its disks, and its recovery waits for no group that is removed or has new disks.
// countCaughtUp must omit suspended members, which lack the writes of a pair.
func CheckGroupLoss(
	clusterMap *placement.Map, lost []placement.GroupID, countCaughtUp func(placement.GroupID) int,
) error {
	isLost := func(group placement.GroupID) bool { return slices.Contains(lost, group) }
	isCurrent := func(group placement.GroupID) bool { return countCaughtUp(group) >= currentMemberCount }
	for index := range placement.RangeIndex(len(clusterMap.Ranges)) {
		for _, primaries := range clusterMap.ListVotingGroups(index) {
			others := slices.DeleteFunc(primaries[:], isCurrent)
			if slices.ContainsFunc(others, isLost) && placement.StripeCount-len(others) < placement.AcceptGroupCount {
				return fmt.Errorf("%w: the groups %v of key range %d are lost, down or catching up, "+
					"so a lost one may be the only one with a write; "+
					"wait until they serve, or add --accept-data-loss",
					mapsync.ErrRollbackRisk, others, index)
			}
		}
	}
	return nil
}
