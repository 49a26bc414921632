package repair

import (
	"crypto/sha256"
	"encoding/binary"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
)

// Envelope carries a request or reply sealed under the key of Epoch.
type Envelope struct {
	// Type is the transport's message type, and is not part of the encoding.
	Type   protocol.Type
	Epoch  placement.Epoch
	Sealed []byte
	// buffer, if set, holds Sealed.
	buffer *batchBuffer
	// elements replaces Sealed in a member's request to itself, which is never encoded.
	elements any
}

// ReleaseBuffer reuses the memory of a reply that has been sent. The call is optional.
func (m *Envelope) ReleaseBuffer() {
	m.buffer.releaseBuffer()
	m.buffer, m.Sealed = nil, nil
}

// GetType implements [protocol.Request].
func (m *Envelope) GetType() protocol.Type { return m.Type }

// Code implements [codec.Message].
func (m *Envelope) Code(c *codec.Codec) {
	m.Epoch.Code(c)
	c.Bytes(&m.Sealed)
}

// element is a pointer to an element of a batch.
type element[T any] interface {
	*T
	codec.Message
}

// batch is the body of every request and reply. A reply has one element for each
// element of its request.
type batch[T any, P element[T]] struct{ elements []T }

func (b *batch[T, P]) Code(c *codec.Codec) {
	codec.List(c, &b.elements, func(value *T, c *codec.Codec) { P(value).Code(c) })
}

// Holding is one member's answer to an inventory of one write.
type Holding struct {
	HasItem  bool
	Slot     sharing.Slot
	Bindings replica.Bindings
}

// Code implements [codec.Message].
func (h *Holding) Code(c *codec.Codec) {
	c.Bool(&h.HasItem)
	codec.Index(c, &h.Slot, placement.SlotsPerStripe)
	h.Bindings.Code(c)
}

// bindRequest asks a member to merge the bindings of one write.
type bindRequest struct {
	sharing.WriteName
	bindings replica.Bindings
}

func (r *bindRequest) Code(c *codec.Codec) {
	r.WriteName.Code(c)
	r.bindings.Code(c)
}

// result reports whether one element of a request succeeded.
type result struct {
	isSuccess bool
	// byteCount is the traffic that the element caused beyond this exchange.
	byteCount uint32
	// speeds, in the first result of a rebuild, compares the helpers.
	speeds *roundSpeeds
}

func (r *result) Code(c *codec.Codec) {
	c.Bool(&r.isSuccess)
	codec.Uint(c, &r.byteCount)
	codec.Optional(c, &r.speeds, (*roundSpeeds).Code)
}

// Holder is a member with one slot.
type Holder struct {
	Member placement.MemberIndex
	Slot   sharing.Slot
}

// Code implements [codec.Message].
func (h *Holder) Code(c *codec.Codec) {
	codec.Index(c, &h.Member, placement.GroupSize)
	codec.Index(c, &h.Slot, placement.SlotsPerStripe)
}

// Order tells a target to rebuild one item, or a helper to contribute to it.
type Order struct {
	Key     placement.KeyID
	WriteID sharing.WriteID
	Stripe  uint8
	Target  Holder
	Helpers []Holder
	// isClaimed is true in a request to a helper if the target claimed the slot for that helper.
	// grants then holds the members that granted the claim.
	isClaimed bool
	grants    placement.MemberSet
}

func (o *Order) getWriteName() sharing.WriteName {
	return sharing.WriteName{Key: o.Key, WriteID: o.WriteID}
}

func (o *Order) getHelperMembers() (members placement.MemberSet) {
	for _, helper := range o.Helpers {
		members = members.Add(helper.Member)
	}
	return members
}

// Code implements [codec.Message].
func (o *Order) Code(c *codec.Codec) {
	o.Key.Code(c)
	c.Array(o.WriteID[:])
	codec.Index(c, &o.Stripe, placement.StripeCount)
	o.Target.Code(c)
	codec.List(c, &o.Helpers, (*Holder).Code)
	if c.Bool(&o.isClaimed); o.isClaimed {
		codec.Index(c, &o.grants, placement.AllMembers+1)
	}
}

// contributeRequest asks one helper for its terms of a batch.
type contributeRequest struct {
	repairID [16]byte
	// isOwnPlan is true if the target is also the owner.
	isOwnPlan bool
	// attestations covers all claimed orders, and is nil if there is none.
	attestations *attestations
	orders       []Order
}

func (r *contributeRequest) Code(c *codec.Codec) {
	c.Array(r.repairID[:])
	c.Bool(&r.isOwnPlan)
	codec.Optional(c, &r.attestations, (*attestations).Code)
	codec.List(c, &r.orders, (*Order).Code)
	c.Require(len(r.orders) <= maxElementCount)
}

// contributeReply has a contribution for each order.
type contributeReply struct{ contributions []contribution }

func (r *contributeReply) Code(c *codec.Codec) {
	codec.List(c, &r.contributions, (*contribution).Code)
}

// itemMetadata is what all items of a stripe have in common, beyond the fields of an order.
type itemMetadata struct {
	birth   register.Timestamp
	digests sharing.StripeDigests
}

func (m *itemMetadata) Code(c *codec.Codec) {
	codec.Uint(c, &m.birth)
	m.digests.Code(c)
}

// metadataHash is a prefix of SHA-256. A lying helper would need a second preimage of the writer's metadata.
type metadataHash [16]byte

func (m *itemMetadata) computeHash() metadataHash {
	input := binary.BigEndian.AppendUint64(make([]byte, 0, 256), uint64(m.birth))
	for slot := range m.digests {
		input = append(input, m.digests[slot][:]...)
	}
	digest := sha256.Sum256(input)
	return metadataHash(digest[:])
}

// contribution is a helper's masked term of one item. data is empty if the helper refuses.
type contribution struct {
	data []byte
	form sharing.Form
	// The first helper of an order sends metadata, and each other one its metadataHash.
	metadata     *itemMetadata
	metadataHash metadataHash
}

func (m *contribution) Code(c *codec.Codec) {
	if c.Bytes(&m.data); len(m.data) == 0 {
		return
	}
	m.form.Code(c)
	if codec.Optional(c, &m.metadata, (*itemMetadata).Code); m.metadata == nil {
		c.Array(m.metadataHash[:])
	}
}
