package refresh

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

var errWrongItem = errors.New("the result differs from its digest, and other helpers do not confirm it")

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
			spec.Helpers = s.listHelpers(stripe, helpers)
			specs = append(specs, spec)
		}
	}
	return specs, nil
}

func (s *survey) listHelpers(stripe int, slots sharing.SlotSet) (helpers []sharing.Helper) {
	for slot := range slots.All() {
		helpers = append(helpers, sharing.Helper{Participant: sharing.Participant{Member: s.sources[stripe][slot].Member}, Slot: slot})
	}
	return helpers
}

// restoreItems computes s.restored. The dealer itself restores up to 7 missing items, each from 3 neighbours and
// checked by its digest. More could determine the secret, so they are then padded, as relocated items always are.
func (d *Dealer) restoreItems(ctx context.Context, path string, s *survey) error {
	specs, err := s.planRestorations()
	if err != nil {
		return err
	}
	var padded stripeSlots
	for stripe, isRelocated := range s.isRelocated {
		if isRelocated {
			padded[stripe] = sharing.AllSlots
		} else if len(specs) >= placement.ShareThreshold {
			padded[stripe] = s.getMissingSlots(stripe)
		}
	}
	if err := d.collectPaddedSums(ctx, path, s, padded); err != nil || len(specs) >= placement.ShareThreshold {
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

// restoreItem returns the item of request. If its sum differs from the digest, either a helper lies, or the
// slot's former holder has reported a false digest. The dealer then computes a sum without each helper
// in turn. One of these is true, so it takes one that matches the digest, or else requires all to be equal.
func (d *Dealer) restoreItem(ctx context.Context, s *survey, request *FetchRequest) ([]byte, error) {
	first, isMatch, err := d.sumTerms(ctx, s, request)
	if err != nil || isMatch {
		return first, err
	}
	spec, isConfirmed := &request.Spec, len(first) == s.itemSize
	for _, omitted := range spec.Helpers {
		slots, isDecodable := sharing.ChooseHelpers(spec.Stripe, spec.TargetSlot, s.found[spec.Stripe].Remove(omitted.Slot), 0)
		if !isDecodable {
			isConfirmed = false
			continue
		}
		other := *request
		other.Spec.Helpers = s.listHelpers(spec.Stripe, slots)
		sum, isMatch, err := d.sumTerms(ctx, s, &other)
		if isMatch {
			clear(first)
			return sum, nil
		}
		isConfirmed = isConfirmed && err == nil && subtle.ConstantTimeCompare(sum, first) == 1
		clear(sum)
	}
	if !isConfirmed {
		clear(first)
		return nil, errWrongItem
	}
	return first, nil
}

// sumTerms returns the sum of the terms of request, and whether it matches the digest that each helper stores.
func (d *Dealer) sumTerms(ctx context.Context, s *survey, request *FetchRequest) (sum []byte, isMatch bool, err error) {
	spec := &request.Spec
	terms, digests, failures := make([][]byte, len(spec.Helpers)), make([]sharing.Digest, len(spec.Helpers)), make([]error, len(spec.Helpers))
	defer func() {
		for _, term := range terms {
			clear(term)
		}
	}()
	d.RunAll(len(terms), func(index int) {
		var reply register.Item
		failures[index] = d.Call(ctx, s.sources[spec.Stripe][spec.Helpers[index].Slot], request, &reply)
		terms[index], digests[index] = reply.Data, reply.Digests[spec.TargetSlot]
	})
	if err := cmp.Or(failures...); err != nil {
		return nil, false, err
	}
	if sum, err = sharing.SumContributions(terms); err != nil {
		return nil, false, err
	}
	actual := sharing.HashItem(spec.WriteID, spec.Stripe, spec.TargetSlot, sum)
	return sum, len(sum) == s.itemSize && !slices.ContainsFunc(digests, func(digest sharing.Digest) bool { return digest != actual }), nil
}

func (s *survey) clearRestoredItems() {
	for stripe := range s.restored {
		for _, item := range s.restored[stripe] {
			clear(item)
		}
	}
}
