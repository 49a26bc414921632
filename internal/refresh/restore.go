package refresh

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
)

var (
	errWrongItem    = errors.New("the result differs from its digest")
	errTooManyItems = errors.New("which could determine the secret")
)

// FetchRequest asks a helper for its masked term of a missing item. It needs the right to read Path.
// The reply is the helper's [register.Item], with the term as its Data.
type FetchRequest struct {
	ListedWrite
	// Spec names the members and slots. The helper sets the write ID and its own epoch.
	Spec sharing.RepairSpec
}

// Code implements [codec.Message].
func (m *FetchRequest) Code(c *codec.Codec) {
	m.ListedWrite.Code(c)
	m.Spec.Code(c)
}

// GetType implements [protocol.Request].
func (*FetchRequest) GetType() protocol.Type { return protocol.TypeRefreshFetch }

// HandleFetch returns the reply to request, whose Data the caller must zero.
func (h *Holder) HandleFetch(request *FetchRequest) (*register.Item, error) {
	if !h.Replica.IsReady() {
		return nil, errNotReady
	}
	// A helper outside the epoch has no pairwise key.
	view, spec := h.GetView(), request.Spec
	if view == nil || slices.ContainsFunc(spec.Helpers, func(helper sharing.Helper) bool { return !view.Members.Contains(helper.Member) }) {
		return nil, errors.New("node has no active epoch with all helpers")
	}
	item, isPresent := h.loadItem(h.Replica.Map.HashPath(request.Path), request.WriteID)
	if !isPresent {
		return nil, fmt.Errorf("node has no item of write %x", request.WriteID)
	}
	defer clear(item.Data)
	term := *item
	term.Data, spec.Epoch, spec.WriteID = make([]byte, len(item.Data)), view.Epoch, request.WriteID
	_, err := sharing.NewContributor(h.Replica.Self.Member, view.Keys.GetPairwiseKey).WriteDealerTerm(&spec, item.Data, term.Data)
	return &term, err
}

// planRestorations assigns each missing slot to its home, or else to a spare that holds no slot.
// The new write may use a spare that the old one has used up.
func (s *survey) planRestorations() (specs []sharing.RepairSpec, err error) {
	for stripe := range placement.StripeCount {
		group := s.getGroup(stripe)
		positions := placement.GetPositions(s.layout.Key, group)
		for slot := range s.getMissingSlots(stripe).All() {
			hasReceiver := false
			helpers, isDecodable := sharing.ChooseHelpers(stripe, slot, s.found[stripe], 0)
			for position, member := range positions {
				if !hasReceiver && (position == int(slot) || position >= placement.SlotsPerStripe) && s.vacant[stripe].Contains(member) {
					s.holders[stripe][slot], hasReceiver = placement.NodeID{Group: group, Member: member}, true
					s.vacant[stripe] = s.vacant[stripe].Remove(member)
				}
			}
			if !isDecodable || !hasReceiver {
				return nil, s.newMissingItemError(stripe)
			}
			spec := sharing.RepairSpec{WriteID: s.latest.Value.WriteID, Stripe: stripe, TargetSlot: slot, Target: sharing.Participant{Member: positions[slot]}}
			for helper := range helpers.All() {
				spec.Helpers = append(spec.Helpers, sharing.Helper{Participant: sharing.Participant{Member: s.holders[stripe][helper].Member}, Slot: helper})
			}
			specs = append(specs, spec)
		}
	}
	if len(specs) >= placement.ShareThreshold {
		return nil, fmt.Errorf("%w: %d items are missing, %w", ErrUnavailable, len(specs), errTooManyItems)
	}
	return specs, nil
}

// restoreItems computes s.restored. The masks of the terms hide all other items from the dealer.
func (d *Dealer) restoreItems(ctx context.Context, path string, s *survey) error {
	specs, err := s.planRestorations()
	if err != nil {
		return err
	}
	failures := make([]error, len(specs))
	d.RunAll(len(specs), func(index int) {
		spec := &specs[index]
		item, err := d.restoreItem(ctx, s, &FetchRequest{ListedWrite{Path: path, WriteID: spec.WriteID}, *spec})
		if s.restored[spec.Stripe][spec.TargetSlot] = item; err != nil {
			failures[index] = fmt.Errorf("%w: restore slot %d of stripe %d: %w", ErrUnavailable, spec.TargetSlot, spec.Stripe, err)
		}
	})
	return cmp.Or(failures...)
}

// restoreItem returns the sum of the terms of request if it matches the digest that each helper stores.
func (d *Dealer) restoreItem(ctx context.Context, s *survey, request *FetchRequest) ([]byte, error) {
	spec := &request.Spec
	terms, digests, failures := make([][]byte, len(spec.Helpers)), make([]sharing.Digest, len(spec.Helpers)), make([]error, len(spec.Helpers))
	defer func() {
		for _, term := range terms {
			clear(term)
		}
	}()
	d.RunAll(len(terms), func(index int) {
		var reply register.Item
		failures[index] = d.Call(ctx, s.holders[spec.Stripe][spec.Helpers[index].Slot], request, &reply)
		terms[index], digests[index] = reply.Data, reply.Digests[spec.TargetSlot]
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	restored, err := sharing.SumContributions(terms)
	if err != nil {
		return nil, err
	}
	actual := sharing.HashItem(spec.WriteID, spec.Stripe, spec.TargetSlot, restored)
	if len(restored) != s.itemSize || slices.ContainsFunc(digests, func(digest sharing.Digest) bool { return digest != actual }) {
		clear(restored)
		return nil, errWrongItem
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
