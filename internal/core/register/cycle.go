package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// ListCyclicStripes returns the stripes of value that await a site or region, if each other misplaced stripe has a
// removed primary group. None can then move until the map gives a stripe another primary group. Without a
// removed one, they await each other.
func ListCyclicStripes(clusterMap *placement.Map, key placement.KeyID, value *Value) (stripes []int) {
	if step, _ := PlanMove(clusterMap, key, value); step != MoveAfterReturn {
		return nil
	}
	targets := clusterMap.GetPrimaries(key)
	for stripe, target := range targets {
		location, step := value.Locations.planStripe(clusterMap, targets, stripe)
		if step == MoveAfterReturn {
			stripes = append(stripes, stripe)
		} else if location.GetHolder() != target && !clusterMap.IsRemoved(target) {
			return nil
		}
	}
	return stripes
}

// PlanCycleBreak returns a move of the key range that ends a cycle of value. If a stripe of the cycle has
// a removed holder, it moves that one: another may have no items yet in the other secrets of the key range.
// Otherwise it must let a second stripe reach its target, so that a rebalance which reverts it still ends.
func PlanCycleBreak(clusterMap *placement.Map, key placement.KeyID, value *Value) (move placement.PlannedMove, isFound bool) {
	stripes := ListCyclicStripes(clusterMap, key, value)
	minArrivalCount := 2
	if lost := value.Locations.FindLostStripe(clusterMap, stripes); lost >= 0 {
		stripes, minArrivalCount = []int{lost}, 1
	}
	for _, stripe := range stripes {
		for _, candidate := range clusterMap.ListAlternativeMoves(key.GetRange(), stripe) {
			targets := clusterMap.GetPrimaries(key)
			targets[stripe] = candidate.To
			if arrived := value.Locations.listArrivals(clusterMap, targets); slices.Contains(arrived, stripe) && len(arrived) >= minArrivalCount {
				return candidate, true
			}
		}
	}
	return move, false
}

// FindLostStripe returns the first of stripes whose holder is removed, or -1.
func (l *Locations) FindLostStripe(clusterMap *placement.Map, stripes []int) int {
	for _, stripe := range stripes {
		if clusterMap.IsRemoved(l[stripe].GetHolder()) {
			return stripe
		}
	}
	return -1
}

// listArrivals returns the stripes that would move to their targets without a further change of the map.
func (l *Locations) listArrivals(clusterMap *placement.Map, targets [placement.StripeCount]placement.GroupID) (stripes []int) {
	locations := *l
	for range placement.StripeCount {
		for stripe, target := range targets {
			if _, step := locations.planStripe(clusterMap, targets, stripe); step > MoveAfterReturn {
				locations[stripe], stripes = StripeLocation{PrimaryGroup: target}, append(stripes, stripe)
			}
		}
	}
	return stripes
}
