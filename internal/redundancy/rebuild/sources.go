package rebuild

import (
	"math/rand/v2"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// listSources returns one usable holder in group of each item of stripe.
func (p planner) listSources(stripe uint8, group placement.GroupID) (sources []Source) {
	view := p.getStripe(group)
	if !p.clusterMap.AssignsStripe(p.key, int(stripe), group) && !view.isHolderConfirmed(&p.latest.Value) {
		return nil
	}
	for slot := range sharing.AllSlots.All() {
		for position, entry := range view.entries {
			if !p.isCurrent(entry) || entry.Item == nil || !entry.Slots.Contains(slot) {
				continue
			}
			if position == int(slot) || position >= placement.SlotsPerStripe && view.isSpareConfirmed(position) {
				sources = append(sources, Source{Node: view.getNode(position), Stripe: stripe, Slot: slot})
				break
			}
		}
	}
	return sources
}

// listCandidates returns the possible sources of task in the order of preference.
func (p planner) listCandidates(task *plannedTask) (sources []Source) {
	for stripe := range uint8(placement.StripeCount) {
		if stripe != task.Stripe {
			sources = append(sources, p.listSources(stripe, p.getHolderGroup(stripe))...)
		}
	}
	if task.Digests != nil {
		// A random choice spreads the load, and lets a retry avoid a wrong helper.
		rand.Shuffle(len(sources), func(a, b int) { sources[a], sources[b] = sources[b], sources[a] })
		isTarget := func(source Source) bool { return task.Slots.Contains(source.Slot) }
		sources = append(sources, slices.DeleteFunc(p.listSources(task.Stripe, task.group), isTarget)...)
	}
	shares := selectShares(sources)
	return append(shares, slices.DeleteFunc(sources, func(source Source) bool { return source.Slot.IsShare() })...)
}

func selectShares(sources []Source) []Source {
	return slices.DeleteFunc(slices.Clone(sources), func(source Source) bool { return !source.Slot.IsShare() })
}

// selectBasis returns each of candidates that is independent of the earlier ones: at most 8.
func selectBasis(candidates []Source) []Source {
	// Any 8 distinct shares are independent.
	first := candidates[:min(len(candidates), placement.ShareThreshold)]
	if countShares(first) == placement.ShareThreshold {
		return slices.Clone(first)
	}
	var basis sharing.Basis
	var selected []Source
	for _, source := range candidates {
		if len(selected) < placement.ShareThreshold && basis.AddItem(int(source.Stripe), source.Slot) {
			selected = append(selected, source)
		}
	}
	return selected
}

// countShares returns the number of distinct shares of sources.
func countShares(sources []Source) (count int) {
	var slots [placement.StripeCount]sharing.SlotSet
	for _, source := range sources {
		if source.Slot.IsShare() && !slots[source.Stripe].Contains(source.Slot) {
			slots[source.Stripe], count = slots[source.Stripe].Add(source.Slot), count+1
		}
	}
	return count
}

func (p planner) addSources(task *plannedTask) (*plannedTask, Reason) {
	// The items of honest holders have one birth and size.
	type shape struct {
		birth register.Timestamp
		size  uint32
	}
	byShape := map[shape][]Source{}
	for _, source := range p.listCandidates(task) {
		item := p.entries[source.Node].Item
		byShape[shape{item.Birth, item.Size}] = append(byShape[shape{item.Birth, item.Size}], source)
	}
	for common, sources := range byShape {
		switch basis, shares := selectBasis(sources), selectShares(sources); {
		case len(basis) < placement.ShareThreshold:
			continue
		case task.Digests != nil:
			sources = basis
		case len(shares) > placement.ShareThreshold:
			sources = shares
		}
		task.Birth = common.birth
		if task.setSources(sources); !task.isVerifiable() && !p.allowsUnverified {
			return nil, ReasonUnverifiable
		}
		task.byteCount = task.Slots.Count() * len(task.sums) * placement.ShareThreshold * int(common.size)
		return task, ReasonRebuilding
	}
	return nil, ReasonTooFewShares
}
