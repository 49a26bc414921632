package repair

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// maxContributionBytes bounds one reply. The target repeats the refused orders.
const maxContributionBytes = 4 << 20

func (s session) getPosition(key placement.KeyID) int {
	return placement.GetPositions(key, s.Self.Group).FindPosition(s.Self.Member)
}

func (s session) serveInventory(ctx context.Context, names []sharing.WriteName) ([]Holding, error) {
	holdings, getName := make([]Holding, len(names)), func(index int) sharing.WriteName { return names[index] }
	// A home stores no slot but its own, so only a spare reads its item.
	var spareIndexes []int
	cannotHelp := s.MessageLog.CheckHealth() != nil
	cannotStore := cannotHelp || s.Replica.Storage.GetStatistics().IsDiskFull
	s.runEachWrite(len(names), getName, holdingTables, func(index int) {
		name, holding := &names[index], &holdings[index]
		holding.Bindings, holding.CannotHelp, holding.CannotStore = s.Replica.GetBindings(name.WriteID), cannotHelp, cannotStore
		if !s.Replica.HasItem(name.WriteID) {
			return
		}
		if position := s.getPosition(name.Key); position < placement.SlotsPerStripe {
			holding.HasItem, holding.Slot = true, sharing.Slot(position)
		} else {
			spareIndexes = append(spareIndexes, index)
		}
	})
	getSpareName := func(index int) sharing.WriteName { return names[spareIndexes[index]] }
	s.readItems(ctx, len(spareIndexes), getSpareName, func(index int, item *register.Item) {
		holding := &holdings[spareIndexes[index]]
		holding.HasItem, holding.Slot = true, item.Slot
	})
	return holdings, nil
}

// serveBind copies bindings to a member that missed them. It permits no contribution, but dealers
// and rebuilds count the members that know a binding, so a new one needs a lease too.
func (s session) serveBind(ctx context.Context, requests []bindRequest) ([]result, error) {
	if !s.HasCompleteBindings() {
		return nil, errNotReady
	}
	hasNewBinding := false
	s.runEach(len(requests), func(index int) {
		hasNewBinding = hasNewBinding || !s.Replica.GetBindings(requests[index].WriteID).Covers(requests[index].bindings)
	})
	if hasNewBinding {
		defer s.releaseLease()
		if err := s.acquireLease(ctx, s.Self.Member); err != nil {
			return nil, err
		}
	}
	results := make([]result, len(requests))
	s.runEachWrite(len(requests), func(index int) sharing.WriteName { return requests[index].WriteName }, holdingTables, func(index int) {
		request := &requests[index]
		merged, err := s.Replica.MergeBindings(request.WriteName, request.bindings, s.getSpareIncarnations(request.Key))
		results[index].isSuccess = err == nil && merged == request.bindings
	})
	return results, s.syncBindings(ctx)
}

func (s session) getSpareIncarnations(key placement.KeyID) replica.SpareIncarnations {
	return replica.GetSpareIncarnations(new(placement.GetPositions(key, s.Self.Group)), &s.view.Incarnations)
}

// getSpareHistory returns this member's own record of the spares of key.
func (s session) getSpareHistory(key placement.KeyID, stripe *replica.Stripe) spareHistory {
	positions, bindings := placement.GetPositions(key, s.Self.Group), s.Replica.GetBindings(stripe.WriteID)
	return spareHistory{stripe: stripe, positions: &positions, incarnations: &s.view.Incarnations, bindings: &bindings}
}

// mayContribute reports whether order names a member that may receive its slot: the home, or
// a spare to which the writer sent no other slot, and whose claim attesters have granted.
func (s session) mayContribute(order *Order, attesters placement.MemberSet) bool {
	position := placement.GetPositions(order.Key, s.Self.Group).FindPosition(order.Target.Member)
	if position < placement.SlotsPerStripe {
		return position == int(order.Target.Slot)
	}
	if !order.isClaimed || (order.grants&attesters).Count() < replica.GrantQuorum {
		return false
	}
	// A contribution also needs the key and stripe in the item's header to be those of order.
	if s.Replica.HasOrdinaryItem(order.Key, order.WriteID) {
		return true
	}
	stripe, isHeld := s.getStripe(stripeID(order.getWriteName()))
	return isHeld && stripe.WriteID == order.WriteID && stripe.Index == order.Stripe &&
		stripe.WriterSpares[position-placement.SlotsPerStripe].Remove(order.Target.Slot) == 0
}

// mayReceive reports whether this member is the home of the slot of order, or a spare that
// by its own records has had no other slot of the current write.
func (s session) mayReceive(order *Order) bool {
	position := s.getPosition(order.Key)
	if position < placement.SlotsPerStripe {
		return position == int(order.Target.Slot)
	}
	stripeIndex, isHeld := s.Replica.FindVacancy(order.getWriteName())
	stripe := replica.Stripe{Index: stripeIndex, WriteID: order.WriteID}
	if !isHeld {
		stripe, isHeld = s.getStripe(stripeID(order.getWriteName()))
	}
	return isHeld && stripe.WriteID == order.WriteID && stripe.Index == order.Stripe &&
		s.getSpareHistory(order.Key, &stripe).getSlots(position-placement.SlotsPerStripe).Remove(order.Target.Slot) == 0
}

func (s session) runEachOrder(orders []Order, tables []store.Table, task func(index int)) {
	s.runEachWrite(len(orders), getOrderNames(orders), tables, task)
}

func getOrderNames(orders []Order) func(index int) sharing.WriteName {
	return func(index int) sharing.WriteName { return orders[index].getWriteName() }
}

// setSpec overwrites spec with that of order, reuses its memory and returns it.
func (s session) setSpec(spec *sharing.RepairSpec, order *Order) *sharing.RepairSpec {
	getParticipant := func(holder Holder) sharing.Participant {
		return sharing.Participant{Member: holder.Member, Incarnation: s.view.Incarnations[holder.Member]}
	}
	*spec = sharing.RepairSpec{
		Helpers: spec.Helpers[:0],
		Epoch:   s.view.Epoch, RepairID: s.repairID, WriteID: order.WriteID, Stripe: int(order.Stripe),
		TargetSlot: order.Target.Slot, Target: getParticipant(order.Target),
	}
	for _, helper := range order.Helpers {
		spec.Helpers = append(spec.Helpers, sharing.Helper{Participant: getParticipant(helper), Slot: helper.Slot})
	}
	return spec
}

func (s session) serveContribute(ctx context.Context, requester placement.MemberIndex, orders []Order) ([]contribution, error) {
	if len(orders) > 0 && orders[0].repairID != nil {
		s.repairID = *orders[0].repairID
	}
	contributions, byteCount := make([]contribution, len(orders)), 0
	contributor, material := sharing.NewContributor(s.Self.Member, s.view.Keys.GetPairwiseKey), new(msglog.Material)
	attesters := s.verifyAttestations(requester, orders)
	var err error
	s.readItems(ctx, len(orders), getOrderNames(orders), func(index int, item *register.Item) {
		order := &orders[index]
		if err == nil && byteCount < maxContributionBytes && order.Target.Member == requester &&
			order.getHelperMembers().Contains(s.Self.Member) && s.mayContribute(order, attesters) {
			contributions[index] = s.computeContribution(contributor, item, order, s.setSpec(&material.Repair, order))
			byteCount += len(contributions[index].data)
			err = s.logContribution(material, order, item.Slot, &contributions[index])
		}
	})
	if err != nil || byteCount == 0 {
		return contributions, err
	}
	return contributions, s.MessageLog.Sync(ctx)
}

func (s session) computeContribution(
	contributor *sharing.Contributor, item *register.Item, order *Order, spec *sharing.RepairSpec,
) contribution {
	// A helper outside the epoch has no pairwise key, so its mask would be known.
	if item.Stripe != order.Stripe || slices.ContainsFunc(order.Helpers, func(helper Holder) bool {
		return !s.view.Members.Contains(helper.Member) || helper.Member == s.Self.Member && helper.Slot != item.Slot
	}) {
		return contribution{}
	}
	if size := uint32(len(item.Data)); order.sizeLimit != 0 && size > order.sizeLimit {
		return contribution{itemSize: size}
	}
	data := s.contributions.allocateBytes(len(item.Data))
	form, err := contributor.WriteContribution(spec, item.Data, data)
	if err != nil {
		return contribution{}
	}
	metadata := appendMetadata(s.contributions.allocateBytes(metadataSize)[:0], item)
	if order.Helpers[0].Member != s.Self.Member {
		hash := hashMetadata(metadata)
		metadata = append(metadata[:0], hash[:]...)
	}
	return contribution{data: data, metadata: metadata, form: form}
}
