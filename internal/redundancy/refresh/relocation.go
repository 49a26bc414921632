package refresh

import (
	"cmp"
	"context"
	"crypto/subtle"
	"fmt"
	"io"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A holder of the new write that lacks the old item gets sums of padded terms, to each of which the dealer has added
// the delta. See [sharing.RelocationSpec], and model/relocation.pml.
//
// Invariant: the dealer learns no item, and the holder only its item of the new write. A site may therefore hold
// one stripe of the old write and another of the new one, and no stripe is given up before the commit.

// maxTermBytes bounds the terms in one reply, and so the memory of a dealer. Only long items need several requests.
const maxTermBytes = 1 << 20

// relocation is the exchange of the padded terms of one write.
type relocation struct {
	// nodes holds the helpers and the new holders. The other slices have the same order.
	nodes    []placement.NodeID
	keys     []participant
	requests []StripeTermsRequest
	replies  []StripeTermsReply
}

// collectPaddedSums sets s.paddedSums and s.restored for slots.
func (d *Dealer) collectPaddedSums(ctx context.Context, path string, s *survey, slots stripeSlots) error {
	if slots == (stripeSlots{}) {
		return nil
	}
	var nonce [16]byte
	if _, err := io.ReadFull(d.Random, nonce[:]); err != nil {
		return fmt.Errorf("read the random source: %w", err)
	}
	specs, err := s.planPaddedSums(slots, nonce, d.NeedsSignedKeys)
	if err != nil {
		return err
	}
	r := &relocation{nodes: listParticipants(specs)}
	request := StripeTermsRequest{ListedWrite: ListedWrite{Path: path, WriteID: s.latest.Value.WriteID}, HasSignedKeys: d.NeedsSignedKeys}
	r.requests = slices.Repeat([]StripeTermsRequest{request}, len(r.nodes))
	if err := r.callNodes(ctx, d, func(*StripeTermsRequest) bool { return true }); err != nil {
		return err
	}
	for index := range r.replies {
		r.keys = append(r.keys, r.replies[index].self)
	}
	for batch := range slices.Chunk(specs, maxTermBytes/s.itemSize) {
		if err := r.collectBatch(ctx, d, s, batch); err != nil {
			return err
		}
	}
	return nil
}

// collectBatch appends the sums of specs to s.paddedSums and s.restored.
func (r *relocation) collectBatch(ctx context.Context, d *Dealer, s *survey, specs []sharing.RelocationSpec) error {
	for index := range r.requests {
		r.requests[index].sums = sumSet{}
	}
	for _, spec := range specs {
		stripe, slot := spec.Target.Stripe, spec.Target.Slot
		s.paddedSums[stripe][slot] = cmp.Or(s.paddedSums[stripe][slot], new(sumSet))
		r.addSum(s.paddedSums[stripe][slot], &spec, false)
		for _, helper := range spec.Helpers {
			r.addSum(&r.requests[slices.Index(r.nodes, helper.Node)].sums, &spec, d.NeedsSignedKeys)
		}
	}
	if err := r.callNodes(ctx, d, func(request *StripeTermsRequest) bool { return len(request.sums.specs) > 0 }); err != nil {
		return err
	}
	for _, spec := range specs {
		sum, err := r.takeSum(&spec, s.itemSize)
		if err != nil {
			return err
		}
		restored := &s.restored[spec.Target.Stripe][spec.Target.Slot]
		*restored = append(*restored, sum...)
	}
	return nil
}

// planPaddedSums returns the sums of each of slots, for its node of s.holders. With needsHomes, they satisfy
// [checkClaims].
func (s *survey) planPaddedSums(slots stripeSlots, nonce [16]byte, needsHomes bool) (specs []sharing.RelocationSpec, err error) {
	for stripe := range slots {
		for slot := range slots[stripe].All() {
			sums := selectSums(s.listHelperSlots(s.holders[stripe][slot], needsHomes), stripe, slot)
			if sums == nil {
				return nil, fmt.Errorf("%w, and the other items are too few to verify slot %d", s.newMissingItemError(stripe), slot)
			}
			for _, sum := range sums {
				spec := sharing.RelocationSpec{
					RebuildID: nonce, WriteID: s.latest.Value.WriteID,
					Target: sharing.Holder{Node: s.holders[stripe][slot], Stripe: stripe, Slot: slot},
				}
				for source := range sum {
					for helper := range sum[source].All() {
						spec.Helpers = append(spec.Helpers, sharing.Holder{Node: s.sources[source][helper], Stripe: source, Slot: helper})
					}
				}
				if needsHomes {
					if err := checkClaims(s.layout.Key, s.layout.Primaries, &spec); err != nil {
						return nil, fmt.Errorf("%w: an operator's move needs the homes of its items; restart or replace them: %w", ErrUnavailable, err)
					}
				}
				specs = append(specs, spec)
			}
		}
	}
	return specs, nil
}

// listHelperSlots returns s.found without the item of target, and with needsHomes without those of spares.
func (s *survey) listHelperSlots(target placement.NodeID, needsHomes bool) stripeSlots {
	found := s.found
	for stripe := range found {
		for slot := range s.found[stripe].All() {
			if node := s.sources[stripe][slot]; node == target || needsHomes && !isHome(s.layout.Key, sharing.Holder{Node: node, Slot: slot}) {
				found[stripe] = found[stripe].Remove(slot)
			}
		}
	}
	return found
}

func listParticipants(specs []sharing.RelocationSpec) (nodes []placement.NodeID) {
	for _, spec := range specs {
		for _, holder := range append(slices.Clip(spec.Helpers), spec.Target) {
			if !slices.Contains(nodes, holder.Node) {
				nodes = append(nodes, holder.Node)
			}
		}
	}
	return nodes
}

// callNodes sends the requests that isSent accepts, and replaces r.replies.
func (r *relocation) callNodes(ctx context.Context, d *Dealer, isSent func(*StripeTermsRequest) bool) error {
	failures := make([]error, len(r.nodes))
	r.replies = make([]StripeTermsReply, len(r.nodes))
	d.RunAll(len(r.nodes), func(index int) {
		if !isSent(&r.requests[index]) {
			return
		}
		if err := d.Call(ctx, r.nodes[index], &r.requests[index], &r.replies[index]); err != nil {
			failures[index] = fmt.Errorf("%w: node %v: %w", ErrUnavailable, r.nodes[index], err)
		}
	})
	return cmp.Or(failures...)
}

// addSum adds spec to sums, with the keys of its participants from r.keys.
func (r *relocation) addSum(sums *sumSet, spec *sharing.RelocationSpec, hasSignatures bool) {
	sums.specs = append(sums.specs, *spec)
	for _, node := range listParticipants(sums.specs[len(sums.specs)-1:]) {
		if slices.ContainsFunc(sums.participants, func(known participant) bool { return known.node == node }) {
			continue
		}
		reported := &r.keys[slices.Index(r.nodes, node)]
		added := participant{node: node, publicKey: reported.publicKey}
		if hasSignatures {
			added.signature = reported.signature
		}
		sums.participants = append(sums.participants, added)
	}
}

// takeSum removes the next term from the reply of each helper of spec, and returns their sum.
func (r *relocation) takeSum(spec *sharing.RelocationSpec, itemSize int) ([]byte, error) {
	sum := make([]byte, itemSize)
	for _, helper := range spec.Helpers {
		reply := &r.replies[slices.Index(r.nodes, helper.Node)]
		if len(reply.terms) == 0 || len(reply.terms[0]) != itemSize {
			return nil, fmt.Errorf("%w: node %v sent too few terms of %d bytes", ErrUnavailable, helper.Node, itemSize)
		}
		subtle.XORBytes(sum, sum, reply.terms[0])
		reply.terms = reply.terms[1:]
	}
	return sum, nil
}
