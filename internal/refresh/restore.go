package refresh

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

var errWrongItem = errors.New("the result differs from its digest")

// FetchRequest asks a node for its item of a write. It needs the right to read Path.
// The reply is a [register.Item].
type FetchRequest struct{ ListedWrite }

// GetType implements [protocol.Request].
func (*FetchRequest) GetType() protocol.Type { return protocol.TypeRefreshFetch }

// HandleFetch returns the item that request names, whose Data the caller must zero.
func (h *Holder) HandleFetch(request *FetchRequest) (*register.Item, error) {
	if !h.Replica.IsReady() {
		return nil, errNotReady
	}
	item, isPresent := h.loadItem(h.Replica.Map.HashPath(request.Path), request.WriteID)
	if !isPresent {
		return nil, fmt.Errorf("node has no item of write %x", request.WriteID)
	}
	return item, nil
}

// restoration is the plan for the missing slots of one stripe.
type restoration struct {
	// helpers holds the slots that determine each missing slot, and fetched their union.
	helpers [placement.SlotsPerStripe]sharing.SlotSet
	fetched sharing.SlotSet
}

// planRestorations assigns each missing slot to its home, or else to a spare that holds no slot.
// The new write may use a spare that the old one has used up.
func (s *survey) planRestorations() (plans [placement.StripeCount]restoration, err error) {
	rank := 0
	for stripe := range plans {
		plan, group := &plans[stripe], s.getGroup(stripe)
		positions := placement.GetPositions(s.layout.Key, group)
		for slot := range s.getMissingSlots(stripe).All() {
			var isDecodable, hasReceiver bool
			plan.helpers[slot], isDecodable = sharing.ChooseHelpers(stripe, slot, s.found[stripe], 0)
			for position, member := range positions {
				if !hasReceiver && (position == int(slot) || position >= placement.SlotsPerStripe) && s.vacant[stripe].Contains(member) {
					s.holders[stripe][slot], hasReceiver = placement.NodeID{Group: group, Member: member}, true
					s.vacant[stripe] = s.vacant[stripe].Remove(member)
				}
			}
			if !isDecodable || !hasReceiver {
				return plans, s.newMissingItemError(stripe)
			}
			plan.fetched |= plan.helpers[slot]
		}
		rank += min(plan.fetched.Count(), placement.SharesPerStripe)
	}
	if rank >= placement.ShareThreshold {
		return plans, fmt.Errorf("%w: the missing items need %d independent ones, which would determine the secret", ErrUnavailable, rank)
	}
	return plans, nil
}

// restoreItems computes s.restored from items that together do not determine the secret.
func (d *Dealer) restoreItems(ctx context.Context, path string, s *survey) error {
	plans, err := s.planRestorations()
	if err != nil {
		return err
	}
	var items [itemCount]register.Item
	var failures [itemCount]error
	defer func() {
		for index := range items {
			clear(items[index].Data)
		}
	}()
	writeID := s.latest.Value.WriteID
	d.RunAll(itemCount, func(index int) {
		if stripe, slot := index/placement.SlotsPerStripe, sharing.Slot(index%placement.SlotsPerStripe); plans[stripe].fetched.Contains(slot) {
			failures[index] = d.Call(ctx, s.holders[stripe][slot], &FetchRequest{ListedWrite{Path: path, WriteID: writeID}}, &items[index])
		}
	})
	if err := cmp.Or(failures[:]...); err != nil {
		return fmt.Errorf("%w: fetch the items that determine a missing one: %w", ErrUnavailable, err)
	}
	for stripe := range plans {
		stripeItems := items[stripe*placement.SlotsPerStripe:][:placement.SlotsPerStripe]
		for slot := range s.getMissingSlots(stripe).All() {
			s.restored[stripe][slot], err = computeItem(writeID, stripe, slot, plans[stripe].helpers[slot], stripeItems)
			if err != nil || len(s.restored[stripe][slot]) != s.itemSize {
				return fmt.Errorf("%w: restore slot %d of stripe %d: %w", ErrUnavailable, slot, stripe, cmp.Or(err, errWrongItem))
			}
		}
	}
	return nil
}

// computeItem returns the item at target if it matches the digest that each of its helpers stores.
func computeItem(writeID sharing.WriteID, stripe int, target sharing.Slot, helpers sharing.SlotSet, items []register.Item) ([]byte, error) {
	var data [placement.SlotsPerStripe][]byte
	for slot := range helpers.All() {
		data[slot] = items[slot].Data
	}
	restored, err := sharing.RestoreItem(stripe, target, helpers, &data)
	if err != nil {
		return nil, err
	}
	digest := sharing.HashItem(writeID, stripe, target, restored)
	for slot := range helpers.All() {
		if items[slot].Digests[target] != digest {
			clear(restored)
			return nil, errWrongItem
		}
	}
	return restored, nil
}

func (s *survey) clearRestoredItems() {
	for stripe := range s.restored {
		for _, item := range s.restored[stripe] {
			clear(item)
		}
	}
}
