package rebalance

import (
	"context"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
)

// A key range that has lost two groups replaces them in turn. The first target inherits the votes of the two
// survivors, which restores a write quorum. Once its stripes are rebuilt, the key range has lost only one group.

func countRemovedPrimaries(clusterMap *placement.Map, index placement.RangeIndex) int {
	return clusterMap.SelectRemovedStripes(clusterMap.Ranges[index]).Count()
}

// isReplacingLostGroup reports whether a removed group is still a primary group or the source of a move.
func isReplacingLostGroup(clusterMap *placement.Map) bool {
	return slices.ContainsFunc(clusterMap.Ranges, func(primaries [placement.StripeCount]placement.GroupID) bool {
		return slices.ContainsFunc(primaries[:], clusterMap.IsRemoved)
	}) || slices.ContainsFunc(clusterMap.Moves, func(move placement.Move) bool { return clusterMap.IsRemoved(move.From) })
}

// selectLostMoves returns the moves from removed groups that can start beside the unfinished ones.
func selectLostMoves(clusterMap *placement.Map, plan []placement.PlannedMove) []placement.PlannedMove {
	moves := slices.DeleteFunc(slices.Clone(plan), func(planned placement.PlannedMove) bool {
		move, isMoving := clusterMap.FindMove(planned.Range)
		return !clusterMap.IsRemoved(planned.From) || isMoving && int(move.Stripe) != planned.Stripe
	})
	return selectBatch(moves, len(moves))
}

// omitBlockingMoves returns the moves of clusterMap that are later than each move of a key range with two removed groups.
//
// Invariant: each key range has a write quorum before a rebuild starts, because that waits for ballots. A move from
// before the loss keeps its key range from replacing a lost group, so it ends first.
//
// Invariant: each finished move has a lower join version than each unfinished one, so a batch ends as a whole. A group
// that restarts regains the votes of its finished moves only up to the version before the oldest unfinished move.
func omitBlockingMoves(clusterMap *placement.Map) []placement.Move {
	var blockingVersion uint64
	for _, move := range clusterMap.Moves {
		if countRemovedPrimaries(clusterMap, move.Range) >= maxLostGroupCount {
			blockingVersion = max(blockingVersion, clusterMap.GetRangeVersion(move.Range))
		}
	}
	return slices.DeleteFunc(slices.Clone(clusterMap.Moves), func(move placement.Move) bool {
		return clusterMap.GetRangeVersion(move.Range) <= blockingVersion
	})
}

// startLostMoves starts some or all of moves. A move ends the failover of its key range, which then refuses writes
// until the target votes. Such moves therefore start in batches.
func (r *runner) startLostMoves(ctx context.Context, moves []placement.PlannedMove) error {
	pairMoves := slices.DeleteFunc(slices.Clone(moves), func(move placement.PlannedMove) bool {
		return countRemovedPrimaries(r.current, move.Range) < maxLostGroupCount
	})
	if r.current.SurvivalGoal != placement.GoalRegion || len(pairMoves) == 0 {
		return r.startMoves(ctx, r.current.Moves, moves)
	}
	// A key range that is moving to a removed group may have no pair, and so refuse writes already.
	rankMove := func(planned placement.PlannedMove) int {
		if _, isMoving := r.current.FindMove(planned.Range); isMoving {
			return 0
		}
		return 1
	}
	slices.SortStableFunc(pairMoves, func(a, b placement.PlannedMove) int { return rankMove(a) - rankMove(b) })
	if err := r.startMoves(ctx, r.current.Moves, selectBatch(pairMoves, r.BatchRangeCount)); err != nil {
		return err
	}
	return r.waitForInheritance(ctx)
}

// deferRefresh reports whether value, whose refresh has failed, must wait for [runner.moveLostStripes]. The refresh
// that lets one lost stripe move needs the items of the others, and one of those may have left a removed group too.
// No record tells whether it is rebuilt yet.
func (r *runner) deferRefresh(value *register.Value) (isDeferred bool) {
	isLost := func(location register.StripeLocation) bool {
		return r.current.HasGroup(location.GetHolder()) && r.current.IsRemoved(location.GetHolder())
	}
	if !r.needsRebuild || r.hasRebuiltMovedStripes || !slices.ContainsFunc(value.Locations[:], isLost) {
		return false
	}
	r.hasDeferredRefresh.Store(true)
	return true
}

// moveLostStripes precedes a rebuild, which restores a stripe only in its primary group. A blocked secret must not
// prevent the rebuild of others.
func (r *runner) moveLostStripes(ctx context.Context) error {
	// Any key range can have a stripe that was handed off to a lost group.
	r.hasDeferredRefresh.Store(false)
	if err := r.moveAllSecrets(ctx, waitForOtherMoves); err != nil || !r.hasDeferredRefresh.Load() {
		return err
	}
	if err := r.rebuildLostStripes(ctx, true); err != nil {
		return err
	}
	r.hasRebuiltMovedStripes = true
	return r.moveAllSecrets(ctx, waitForOtherMoves)
}

// rebuildFirstStripes rebuilds what the unfinished moves have taken from removed groups, if a key range has a
// second such group. The move of that stripe may need a refresh, and so the items of the first.
func (r *runner) rebuildFirstStripes(ctx context.Context) error {
	if !slices.ContainsFunc(r.current.Moves, func(move placement.Move) bool {
		return r.current.IsRemoved(move.From) && countRemovedPrimaries(r.current, move.Range) > 0
	}) {
		return nil
	}
	return r.rebuildLostStripes(ctx, true)
}

func (r *runner) rebuildLostStripes(ctx context.Context, skipsRemovedGroups bool) error {
	r.setPhase(PhaseRebuilding)
	earlier := r.report.Rebuild
	rebuilt, err := rebuild.Run(ctx, r.settings, rebuild.Options{
		BytesPerSecond: r.BytesPerSecond, MaxQueueingDelay: r.MaxQueueingDelay, StallTimeout: r.StallTimeout,
		SkipsRemovedGroups: skipsRemovedGroups,
		OnProgress: func(progress *rebuild.Report) {
			r.updateReport(func(report *Report) { report.Rebuild = progress.AddTotals(earlier) })
		},
	})
	if rebuilt != nil {
		r.updateReport(func(report *Report) { report.Rebuild = rebuilt.AddTotals(earlier) })
	}
	if err == nil && !rebuilt.IsWhole {
		return fmt.Errorf("%w for %v: the rebuild left stripes incomplete: %v",
			ErrStalled, r.StallTimeout, rebuilt.IncompleteStripeCounts)
	}
	return err
}
