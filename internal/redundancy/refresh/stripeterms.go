package refresh

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// sumSet is some sums with the keys of their participants.
type sumSet struct {
	specs        []sharing.RelocationSpec
	participants []participant
}

// Code implements [codec.Message].
func (s *sumSet) Code(c *codec.Codec) {
	codec.List(c, &s.specs, (*sharing.RelocationSpec).Code)
	codec.List(c, &s.participants, (*participant).Code)
	c.Require(len(s.specs) <= itemCount*maxSumCount && len(s.participants) <= 2*itemCount)
}

// StripeTermsRequest asks a helper for its padded term of each sum. Without sums, it asks only for the node's key.
type StripeTermsRequest struct {
	ListedWrite
	// HasSignedKeys is true if each key has the signature of its node. Otherwise the dealer could
	// substitute its own and remove the pads, so it needs the right to read Path.
	HasSignedKeys bool
	sums          sumSet
}

// GetType implements [protocol.Request].
func (*StripeTermsRequest) GetType() protocol.Type { return protocol.TypeRefreshStripeTerms }

// Code implements [codec.Message].
func (m *StripeTermsRequest) Code(c *codec.Codec) {
	m.ListedWrite.Code(c)
	c.Bool(&m.HasSignedKeys)
	m.sums.Code(c)
}

// StripeTermsReply has the node's key, or else its terms in the order of the request.
type StripeTermsReply struct {
	self  participant
	terms [][]byte
}

// Code implements [codec.Message].
func (m *StripeTermsReply) Code(c *codec.Codec) {
	m.self.Code(c)
	codec.List(c, &m.terms, func(term *[]byte, c *codec.Codec) { c.Bytes(term) })
}

// SentTerms describes a [StripeTermsReply] for the message log.
type SentTerms struct {
	// Item is the source of the terms. The caller must zero its Data.
	Item  *register.Item
	Terms []PaddedTerm
}

// PaddedTerm is one term with its sum and the public identifier of its pad.
type PaddedTerm struct {
	spec *sharing.RelocationSpec
	pad  sharing.MaskID
	data []byte
}

// DescribeSend returns the message log's record of sending t, a term of item, to dealer.
func (t *PaddedTerm) DescribeSend(dealer identity.Peer, item *register.Item) msglog.Material {
	material := msglog.DescribeItem(msglog.PurposeReadTerm, dealer, &register.Item{ItemHeader: item.ItemHeader, Data: t.data})
	target := &t.spec.Target
	material.IsSent, material.Pad, material.ReaderRole = true, t.pad, identity.RoleNode
	material.Repair = sharing.RepairSpec{
		RepairID: t.spec.RebuildID, WriteID: item.WriteID, Stripe: target.Stripe, TargetSlot: target.Slot,
		Target: sharing.Participant{Member: target.Node.Member},
	}
	return material
}

// HandleStripeTerms answers request. sent is nil unless the reply has terms.
func (h *Holder) HandleStripeTerms(request *StripeTermsRequest) (reply *StripeTermsReply, sent *SentTerms, err error) {
	if len(request.sums.specs) == 0 {
		reply, err = h.describeKey(request.HasSignedKeys)
		return reply, nil, err
	}
	if !h.Replica.IsReady() {
		return nil, nil, errNotReady
	}
	key := h.Replica.Map.HashPath(request.Path)
	if request.HasSignedKeys {
		if err := h.verifyParticipants(key, &request.sums); err != nil {
			return nil, nil, err
		}
	}
	item, isPresent := h.loadItem(key, request.WriteID)
	if !isPresent {
		return nil, nil, fmt.Errorf("node has no item of write %x", request.WriteID)
	}
	reply, sent = new(StripeTermsReply), &SentTerms{Item: item}
	if sent.Terms, err = h.computeTerms(&request.sums, item); err != nil {
		clear(item.Data)
		return nil, nil, err
	}
	for _, term := range sent.Terms {
		reply.terms = append(reply.terms, term.data)
	}
	return reply, sent, nil
}

func (h *Holder) describeKey(isSigned bool) (*StripeTermsReply, error) {
	privateKey, err := h.maskKeys.getPrivateKey(h.Random)
	if err != nil {
		return nil, err
	}
	self := participant{node: h.Replica.Self, publicKey: [32]byte(privateKey.PublicKey().Bytes())}
	if isSigned {
		self.signature = rebuild.SignNodeKey(h.GetKeyAuthority().Credentials, keySignatureLabel, self.publicKey[:])
	}
	return &StripeTermsReply{self: self}, nil
}

// verifyParticipants requires that each key is that of its node, and that [checkClaims] permits each sum.
func (h *Holder) verifyParticipants(key placement.KeyID, sums *sumSet) error {
	primaries, authority := h.Replica.Map.Get().GetPrimaries(key), h.GetKeyAuthority()
	for index := range sums.specs {
		if err := checkClaims(key, primaries, &sums.specs[index]); err != nil {
			return err
		}
	}
	for index := range sums.participants {
		if err := authority.verifyKey(&sums.participants[index]); err != nil {
			return err
		}
	}
	return nil
}

func (h *Holder) computeTerms(sums *sumSet, item *register.Item) ([]PaddedTerm, error) {
	keys, err := h.maskKeys.derivePairwiseKeys(h.Random, sums.participants)
	if err != nil {
		return nil, err
	}
	defer clear(keys)
	self := sharing.Holder{Node: h.Replica.Self, Stripe: int(item.Stripe), Slot: item.Slot}
	terms := make([]PaddedTerm, len(sums.specs))
	for index := range terms {
		term, spec := &terms[index], &sums.specs[index]
		// The spec determines the pad, which must cover only one item.
		if term.spec = spec; spec.WriteID != item.WriteID {
			return nil, fmt.Errorf("a sum names write %x, expected %x", spec.WriteID, item.WriteID)
		}
		term.data, term.pad, err = spec.ComputeTerm(self, item.Data, func(node placement.NodeID) [32]byte { return keys[node] })
		if err != nil {
			return nil, err
		}
	}
	return terms, nil
}

var errSumsDiffer = errors.New("the sums of one item differ, so a helper has sent a wrong term or has restarted")

// removePads returns the new item of request, if the pads of each sum turn it into that sum.
func (h *Holder) removePads(request *DealRequest) ([]byte, error) {
	specs := request.paddedSums.specs
	if len(specs) == 0 {
		return nil, errUnusableDelta
	}
	keys, err := h.maskKeys.derivePairwiseKeys(h.Random, request.paddedSums.participants)
	if err != nil {
		return nil, err
	}
	defer clear(keys)
	getKey := func(node placement.NodeID) [32]byte { return keys[node] }
	item, sum := slices.Clone(request.Delta), make([]byte, len(request.Delta))
	defer clear(sum)
	err = specs[0].TogglePads(item, getKey)
	for index := 1; index < len(specs) && err == nil; index++ {
		copy(sum, item)
		if err = specs[index].TogglePads(sum, getKey); err == nil && request.hashPayload(sum) != request.sumDigests[index] {
			err = errSumsDiffer
		}
	}
	if err != nil {
		clear(item)
		return nil, err
	}
	return item, nil
}
