package rebalance

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

const (
	// currencyProbeTimeout is the wait for the members of the remaining groups.
	currencyProbeTimeout  = 10 * time.Second
	currencyProbeInterval = time.Second
)

// checkRollbackRisk applies [CheckGroupLoss] to the groups that next removes.
func (r *runner) checkRollbackRisk(ctx context.Context, next *placement.Map) error {
	lost := r.listLostGroups(next)
	if r.AcceptsDataLoss || len(lost) == 0 {
		return nil
	}
	getMember, err := r.pollMembers(ctx, next)
	if err != nil {
		return err
	}
	return CheckGroupLoss(r.current, lost, getMember)
}

// checkLostPairs repeats the check of [runner.checkRollbackRisk] under the published map, for the key ranges that
// have lost two groups. Until their removal, those can become a pair, and acknowledge writes alone. The suspension of
// the survivors shows that, and cannot close. Their votes must not be inherited without consent.
func (r *runner) checkLostPairs(ctx context.Context) error {
	hasLostPair := func(primaries [placement.StripeCount]placement.GroupID) bool {
		return r.current.SelectRemovedStripes(primaries).Count() >= placement.SuspendedStripeCount
	}
	if r.AcceptsDataLoss || !slices.ContainsFunc(r.current.Ranges, hasLostPair) {
		return nil
	}
	// The removal makes gateways change the suspension state, which is unconfirmed until they have installed it.
	for deadline := time.Now().Add(currencyProbeTimeout); ; {
		getMember, err := r.pollMembers(ctx, r.current)
		if err != nil {
			return err
		}
		err = checkHolders(r.current, suspension.NewCensus(r.current, getMember), hasLostPair)
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := timing.SleepFor(ctx, currencyProbeInterval); err != nil {
			return err
		}
	}
}

// pollMembers asks the nodes of the current map that next does not remove. Its result is for [suspension.NewCensus].
func (r *runner) pollMembers(ctx context.Context, next *placement.Map) (func(placement.NodeID) *suspension.Member, error) {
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
				State: &status.State, InheritedVersion: status.InheritedVersion, Life: status.Life,
			}
		}
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return func(node placement.NodeID) *suspension.Member { return members[node.Group][node.Member] }, nil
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
	return checkHolders(clusterMap, census, func(primaries [placement.StripeCount]placement.GroupID) bool {
		return slices.ContainsFunc(primaries[:], isLost)
	})
}

// checkHolders fails if census has no holder of the latest write among a set of voting groups that isSelected accepts.
func checkHolders(
	clusterMap *placement.Map, census *suspension.Census, isSelected func([placement.StripeCount]placement.GroupID) bool,
) error {
	for index := range placement.RangeIndex(len(clusterMap.Ranges)) {
		for _, primaries := range clusterMap.ListVotingGroups(index) {
			if !isSelected(primaries) {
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
	cause := fmt.Sprintf("the groups %v of key range %d are lost, down, joining or catching up", others, index)
	if len(current) >= placement.AcceptGroupCount {
		cause += fmt.Sprintf(", and the groups %v are suspended, or too few sites confirm that they are not", current)
	}
	return fmt.Errorf("%w: %s, so a lost group may be the only one with an acknowledged write or delete; "+
		"start the lost groups if their disks are intact, wait until the others serve, or add --accept-data-loss",
		mapsync.ErrRollbackRisk, cause)
}
