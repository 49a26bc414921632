package refresh

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// maxSumCount bounds the sums of one item. Two whole stripes take 9.
const maxSumCount = 64

// stripeSlots holds some slots of each stripe.
type stripeSlots [placement.StripeCount]sharing.SlotSet

// selectSums returns sets of found items, each of which determines the item at stripe and slot, or nil if
// they are too few.
//
// Invariant: whichever one member of each group lies, some set has no liar. Sums that are all equal are therefore
// right. No digest can check a new item, and the commit of a refresh erases the items from which it came.
func selectSums(found stripeSlots, stripe int, slot sharing.Slot) (sums []stripeSlots) {
	for len(sums) <= maxSumCount {
		liars, isFound := findUndetectedLiars(sums, stripeSlots{})
		if !isFound {
			return sums
		}
		helpers, isFound := selectHelpers(found, liars, stripe, slot)
		if !isFound {
			break
		}
		sums = append(sums, helpers)
	}
	return nil
}

// findUndetectedLiars extends liars, to at most one slot of each stripe, so that each of sums has one.
func findUndetectedLiars(sums []stripeSlots, liars stripeSlots) (result stripeSlots, isFound bool) {
	index := slices.IndexFunc(sums, func(sum stripeSlots) bool {
		return sum[0]&liars[0]|sum[1]&liars[1]|sum[2]&liars[2]|sum[3]&liars[3] == 0
	})
	if index < 0 {
		return liars, true
	}
	for stripe, slots := range sums[index] {
		if liars[stripe] != 0 {
			continue
		}
		for slot := range slots.All() {
			extended := liars
			extended[stripe] = extended[stripe].Add(slot)
			if result, isFound = findUndetectedLiars(sums[index+1:], extended); isFound {
				return result, true
			}
		}
	}
	return result, false
}

// selectHelpers returns few found items other than liars that determine the item at stripe and slot: that item,
// or others of its stripe, or else 8 of the fullest stripes.
func selectHelpers(found, liars stripeSlots, stripe int, slot sharing.Slot) (helpers stripeSlots, isFound bool) {
	local := found[stripe] &^ liars[stripe]
	if local.Contains(slot) {
		helpers[stripe] = helpers[stripe].Add(slot)
		return helpers, true
	}
	if helpers[stripe], isFound = sharing.ChooseHelpers(stripe, slot, local, 0); isFound {
		return helpers, true
	}
	stripes := make([]int, placement.StripeCount)
	for index := range stripes {
		stripes[index] = (stripe + 1 + index) % placement.StripeCount
	}
	slices.SortStableFunc(stripes, func(a, b int) int { return found[b].Count() - found[a].Count() })
	var basis sharing.Basis
	rank := 0
	for _, source := range stripes {
		for _, candidate := range orderSlots(found[source], liars[source]) {
			if rank < placement.ShareThreshold && basis.AddItem(source, candidate) {
				helpers[source], rank = helpers[source].Add(candidate), rank+1
			}
		}
	}
	return helpers, rank == placement.ShareThreshold
}

// orderSlots returns found without liar, which has at most one slot. The result starts with the first of 3 fixed
// windows of 4 slots that omits liar, so the sums of an item use few different sets of a stripe.
func orderSlots(found, liar sharing.SlotSet) []sharing.Slot {
	const omittedCount = placement.SlotsPerStripe - placement.SharesPerStripe
	slots := slices.Collect(found.All())
	if index := slices.IndexFunc(slots, liar.Contains); index >= 0 && index < placement.SharesPerStripe {
		start := min((index/omittedCount+1)*omittedCount, len(slots))
		slots = slices.Concat(slots[start:], slots[:start])
	}
	return slices.DeleteFunc(slots, liar.Contains)
}
