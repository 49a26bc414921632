package rebalance

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const maxReportedPathCount = 100

// recordCycle reports whether stripes of value, which a ballot has chosen for path, await each other.
func (r *runner) recordCycle(path string, value *register.Value) (isCyclic bool) {
	key := r.current.HashPath(path)
	if register.ListCyclicStripes(r.current, key, value) == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if known := r.cyclicSecrets[path]; r.cyclicSecrets != nil && value.Version >= known.Version {
		r.cyclicSecrets[path] = *value
	}
	return true
}

// planCycleBreaks moves all secrets, and returns at most one move for each key range that ends a cycle. With
// requiresLostStripe, it considers only cycles with a stripe in a removed group. The paths have a cycle without such a move.
func (r *runner) planCycleBreaks(ctx context.Context, requiresLostStripe bool) (moves []placement.PlannedMove, blockedPaths []string, err error) {
	r.cyclicSecrets = map[string]register.Value{}
	defer func() { r.cyclicSecrets = nil }()
	postponable := waitOfRetainedVersion
	if requiresLostStripe {
		postponable = waitForOtherMoves // A blocked secret must not prevent the rebuild either.
	}
	if err := r.moveAllSecrets(ctx, postponable); err != nil {
		return nil, nil, err
	}
	var hasMove [placement.RangeCount]bool
	for _, path := range slices.Sorted(maps.Keys(r.cyclicSecrets)) {
		key, value := r.current.HashPath(path), r.cyclicSecrets[path]
		hasLostStripe := value.Locations.FindLostStripe(r.current, register.ListCyclicStripes(r.current, key, &value)) >= 0
		if hasMove[key.GetRange()] || requiresLostStripe && !hasLostStripe {
			continue
		}
		if move, isFound := register.PlanCycleBreak(r.current, key, &value); isFound {
			moves, hasMove[key.GetRange()] = append(moves, move), true
		} else {
			blockedPaths = append(blockedPaths, path)
		}
	}
	return moves, blockedPaths, nil
}

// moveLostStripes precedes a rebuild, which restores a stripe only in its primary group. It returns the moves
// that break the cycles with a lost stripe. A cycle without such a move must not prevent the rebuild of other secrets.
func (r *runner) moveLostStripes(ctx context.Context) (cycleBreaks []placement.PlannedMove, err error) {
	// Any key range can have a stripe that was handed off to a lost group.
	r.hasDeferredRefresh.Store(false)
	cycleBreaks, _, err = r.planCycleBreaks(ctx, true)
	if err != nil || len(cycleBreaks) > 0 || !r.hasDeferredRefresh.Load() {
		return cycleBreaks, err
	}
	if err := r.rebuildLostStripes(ctx, true); err != nil {
		return nil, err
	}
	r.hasRebuiltMovedStripes = true
	cycleBreaks, _, err = r.planCycleBreaks(ctx, true)
	return cycleBreaks, err
}

// moveRemainingSecrets follows the last batch. For each key range that still has a secret with a cycle, it
// moves one of those stripes to a further site: a holder sends items only to the group of its signed map.
// It fails only once no other work remains.
func (r *runner) moveRemainingSecrets(ctx context.Context) (hasStartedMoves bool, err error) {
	moves, blockedPaths, err := r.planCycleBreaks(ctx, false)
	if len(moves) > 0 {
		return true, r.startMoves(ctx, nil, selectBatch(moves, r.BatchRangeCount))
	}
	if len(blockedPaths) > 0 {
		err = fmt.Errorf("%d secrets, among them %q, have stripes that await each other's site or region, and no further "+
			"site can take one within the region limit; add a site in a region with room, or put each again and destroy "+
			"its earlier versions or let them expire; then run rebalance again",
			len(blockedPaths), blockedPaths[:min(len(blockedPaths), maxReportedPathCount)])
	}
	return false, err
}
