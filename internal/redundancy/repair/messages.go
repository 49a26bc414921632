package repair

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// Envelope carries a request or reply sealed under the key of Epoch.
type Envelope struct {
	// Type is the transport's message type, and is not part of the encoding.
	Type   protocol.Type
	Epoch  placement.Epoch
	Sealed []byte
	// buffer, if set, holds Sealed.
	buffer *batchBuffer
}

// setSealed seals plaintext into m.buffer.
func (m *Envelope) setSealed(keys EpochKeys, associatedData, plaintext []byte) {
	m.buffer.data = keys.AppendSealedRepair(m.buffer.data, associatedData, plaintext)
	m.Sealed = m.buffer.data
}

// ReleaseBuffer reuses the memory of a message that has been sent. The call is optional.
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
	codeElements(c, &b.elements, func(value *T, c *codec.Codec) { P(value).Code(c) })
}

// codeElements is [codec.List] for up to maxElementCount elements, which it allocates at once.
func codeElements[T any](c *codec.Codec, elements *[]T, codeElement func(*T, *codec.Codec)) {
	count := uint32(len(*elements))
	if codec.Index(c, &count, maxElementCount+1); int(count) != len(*elements) && count <= maxElementCount {
		*elements = make([]T, count) // Only a decoding changes the count.
	}
	for index := range *elements {
		codeElement(&(*elements)[index], c)
	}
}

// Holding is one member's answer to an inventory of one write.
type Holding struct {
	HasItem  bool
	Slot     sharing.Slot
	Bindings replica.Bindings
	// CannotHelp is true while the member's message log refuses contributions, and CannotStore
	// while that log or its disk refuses items.
	CannotHelp, CannotStore bool
}

// Code implements [codec.Message].
func (h *Holding) Code(c *codec.Codec) {
	c.Bool(&h.HasItem)
	codec.Index(c, &h.Slot, placement.SlotsPerStripe)
	h.Bindings.Code(c)
	if c.Bool(&h.CannotStore); h.CannotStore {
		c.Bool(&h.CannotHelp)
	}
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
	// isMismatch is true if an order failed because its sum differed from the digest.
	isMismatch bool
	// byteCount is the traffic that the element caused beyond this exchange.
	byteCount uint32
	// itemSize is nonzero if an order failed because its item exceeds its size limit.
	itemSize uint32
}

func (r *result) Code(c *codec.Codec) {
	isOversized := r.itemSize != 0
	c.Flags(&r.isSuccess, &r.isMismatch, &isOversized)
	if codec.Uint(c, &r.byteCount); isOversized {
		codeItemSize(c, &r.itemSize)
	}
}

func codeItemSize(c *codec.Codec, size *uint32) {
	codec.Index(c, size, sharing.MaxItemSize+1)
	c.Require(*size != 0)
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

// repairID is random, and is chosen by the target for each batch.
type repairID [16]byte

// Order tells a target to rebuild one item, or a helper to contribute to it.
type Order struct {
	Key     placement.KeyID
	WriteID sharing.WriteID
	Stripe  uint8
	Target  Holder
	Helpers []Holder
	// path is set for a pending write, of whose key the target may have no record.
	path string
	// sizeLimit, if nonzero, is the size of the largest item for which a helper contributes.
	sizeLimit uint32
	// isClaimed is true in a request to a helper if the target claimed the slot for that helper.
	// grants then holds the members that granted the claim.
	isClaimed bool
	grants    placement.MemberSet
	// attestations is set in the first claimed order of such a request, and covers all of them.
	attestations *attestations
	// repairID is set in the first order of a request to a helper, and applies to all of them.
	repairID *repairID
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
	hasPath, hasSizeLimit, hasRepairID := o.path != "", o.sizeLimit != 0, o.repairID != nil
	if c.Flags(&o.isClaimed, &hasPath, &hasSizeLimit, &hasRepairID); hasPath {
		c.String(&o.path)
	}
	if hasRepairID && o.repairID == nil {
		o.repairID = new(repairID)
	}
	if hasRepairID {
		c.Array(o.repairID[:])
	}
	if hasSizeLimit {
		codeItemSize(c, &o.sizeLimit)
	}
	if o.isClaimed {
		codec.Index(c, &o.grants, placement.AllMembers+1)
		codec.Optional(c, &o.attestations, (*attestations).Code)
	}
}

// contribution is a helper's masked term of one item. Data is empty if the
// helper refuses.
type contribution struct {
	data []byte
	// metadata is the result of appendMetadata from the first helper of an order, and its hashMetadata from each other.
	metadata []byte
	form     sharing.Form
	// itemSize is nonzero if the helper refuses because its item exceeds the size limit of the order.
	itemSize uint32
}

func (m *contribution) Code(c *codec.Codec) {
	if c.Bytes(&m.data); len(m.data) == 0 {
		codec.Index(c, &m.itemSize, sharing.MaxItemSize+1)
		return
	}
	c.Bytes(&m.metadata)
	m.form.Code(c)
}

const (
	birthSize    = 8
	digestSize   = len(sharing.Digest{})
	metadataSize = birthSize + len(sharing.StripeDigests{})*digestSize
	// metadataHashSize suffices, because a lying helper would need a second preimage of the writer's metadata.
	metadataHashSize = 16
)

// appendMetadata appends what item has in common with the others of its stripe, beyond the fields of an order.
func appendMetadata(output []byte, item *register.Item) []byte {
	output = binary.BigEndian.AppendUint64(output, uint64(item.Birth))
	for slot := range item.Digests {
		output = append(output, item.Digests[slot][:]...)
	}
	return output
}

// parseMetadata sets the fields of item that appendMetadata covers, unless metadata has another size.
func parseMetadata(metadata []byte, item *register.Item) (isValid bool) {
	if len(metadata) != metadataSize {
		return false
	}
	item.Birth = register.Timestamp(binary.BigEndian.Uint64(metadata))
	for slot := range item.Digests {
		item.Digests[slot] = sharing.Digest(metadata[birthSize+slot*digestSize:])
	}
	return true
}

func hashMetadata(metadata []byte) [metadataHashSize]byte {
	digest := sha256.Sum256(metadata)
	return [metadataHashSize]byte(digest[:])
}
