package rebalance

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// recordCycle reports whether stripes of value, which a ballot has chosen for key, await each other's sites.
func (r *runner) recordCycle(key placement.KeyID, value *register.Value) (isCyclic bool) {
	stripes := register.ListCyclicStripes(r.current, key, value)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if stripes != nil && r.cyclicStripes != nil {
		r.cyclicStripes[key.GetRange()] = stripes
	}
	return stripes != nil
}

// moveRemainingSecrets follows the last batch. For each key range that still has a secret with a cycle, it
// moves one of those stripes to a fifth site: a holder sends items only to the group of its signed map.
func (r *runner) moveRemainingSecrets(ctx context.Context) (hasStartedMoves bool, err error) {
	r.cyclicStripes = map[placement.RangeIndex][]int{}
	if err := r.moveAllSecrets(ctx); err != nil || len(r.cyclicStripes) == 0 {
		return false, err
	}
	var moves []placement.PlannedMove
	for _, index := range slices.Sorted(maps.Keys(r.cyclicStripes)) {
		move, isFound := r.current.PlanCycleBreak(index, r.cyclicStripes[index])
		if !isFound {
			return false, fmt.Errorf("a secret of key range %d has the stripes %v in each other's sites, and no further site can take one within the region limit; add a site",
				index, r.cyclicStripes[index])
		}
		moves = append(moves, move)
	}
	return true, r.startMoves(ctx, nil, selectBatch(moves, r.BatchRangeCount))
}
