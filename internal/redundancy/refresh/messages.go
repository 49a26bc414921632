package refresh

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// LocateRequest asks a node for a value of Path, and for its item of a write.
type LocateRequest struct {
	Path string
	// Filter selects the value: the newest write that matches, or else the latest version.
	Filter WriteFilter
	// WriteID is zero for the write of that value.
	WriteID sharing.WriteID
}

// GetType implements [protocol.Request].
func (*LocateRequest) GetType() protocol.Type { return protocol.TypeRefreshLocate }

// Code implements [codec.Message].
func (m *LocateRequest) Code(c *codec.Codec) {
	c.String(&m.Path)
	m.Filter.Code(c)
	c.Array(m.WriteID[:])
}

// CommittedSummary describes a node's committed state.
type CommittedSummary struct {
	Ballot register.Ballot
	// DueVersion is the result of [WriteFilter.findDueVersion].
	DueVersion uint64
}

// LocateReply describes a node's record and item. It contains no item.
type LocateReply struct {
	// IsReady is false while the node is catching up. All else is then zero.
	IsReady bool
	// IsActive is true if the node is in an active epoch, without which it stores no item.
	IsActive bool
	Role     register.Role
	// Ballot, Value, HasOlderMatch and Fence are from the proposal with the highest ballot.
	Ballot      register.Ballot
	Value       register.Value
	Fence       register.Timestamp
	IsCommitted bool
	// HasOlderMatch is true if the filter also matches a version below that of Value.
	HasOlderMatch bool
	Committed     CommittedSummary
	// ItemSize is zero unless the node has an item that matches its digest.
	ItemSize uint32
	Stripe   uint8
	Slot     sharing.Slot
	// SpareSlots is set if the request names a write: the slots that the node knows to be assigned to each spare.
	SpareSlots register.SpareSlots
}

// Code implements [codec.Message].
func (m *LocateReply) Code(c *codec.Codec) {
	c.Flags(&m.IsReady, &m.IsCommitted, &m.IsActive, &m.HasOlderMatch)
	m.Committed.Ballot.Code(c)
	codec.Uint(c, &m.Committed.DueVersion)
	m.Role.Code(c)
	m.Ballot.Code(c)
	m.Value.Code(c)
	codec.Uint(c, &m.Fence)
	codec.Index(c, &m.ItemSize, sharing.MaxItemSize+1)
	codec.Index(c, &m.Stripe, placement.StripeCount)
	codec.Index(c, &m.Slot, placement.SlotsPerStripe)
	m.SpareSlots.Code(c)
}

// DealRequest asks a node to add Delta to its item of PreviousWriteID.
type DealRequest struct {
	Path string
	// PreviousWriteID is zero if the node need not have the old item: see [DealRequest.IsRestored] and [DealRequest.IsPadded].
	PreviousWriteID sharing.WriteID
	// Header names the sum.
	Header      register.ItemHeader
	Delta       []byte
	DeltaDigest sharing.Digest
	// Digests holds the digests of the stripe's sums. While it is nil, the node stores nothing.
	Digests    *sharing.StripeDigests
	paddedSums *sumSet
	// sumDigests holds the digest of each of paddedSums. Delta is only the first, so a request fits an item of any length.
	sumDigests []sharing.Digest
}

// GetType implements [protocol.Request].
func (*DealRequest) GetType() protocol.Type { return protocol.TypeRefreshDeal }

// Code implements [codec.Message].
func (m *DealRequest) Code(c *codec.Codec) {
	c.String(&m.Path)
	c.Array(m.PreviousWriteID[:])
	m.Header.Code(c)
	c.Bytes(&m.Delta)
	c.Array(m.DeltaDigest[:])
	codec.Optional(c, &m.Digests, (*sharing.StripeDigests).Code)
	codec.Optional(c, &m.paddedSums, (*sumSet).Code)
	if m.IsPadded() {
		codec.List(c, &m.sumDigests, func(digest *sharing.Digest, c *codec.Codec) { c.Array(digest[:]) })
		c.Require(m.PreviousWriteID == sharing.WriteID{} && len(m.sumDigests) == len(m.paddedSums.specs))
	}
}

func (m *DealRequest) hashPayload(payload []byte) sharing.Digest {
	return sharing.HashItem(m.Header.WriteID, int(m.Header.Stripe), m.Header.Slot, payload)
}

// replaceDelta adds m.Delta to restored, and sends the result in its place. restored is the old item if paddedSums is
// nil, and otherwise those sums in sequence.
func (m *DealRequest) replaceDelta(restored []byte, itemSize int, paddedSums *sumSet) error {
	for sum := range slices.Chunk(restored, itemSize) {
		if err := sharing.AddDelta(sum, m.Delta); err != nil {
			return err
		}
		if paddedSums != nil {
			m.sumDigests = append(m.sumDigests, m.hashPayload(sum))
		}
	}
	m.PreviousWriteID, m.Delta, m.paddedSums = sharing.WriteID{}, restored[:itemSize], paddedSums
	m.DeltaDigest = m.hashPayload(m.Delta)
	return nil
}

// IsRestored reports whether Delta is the whole new item, because the dealer has restored the old one.
func (m *DealRequest) IsRestored() bool {
	return m.PreviousWriteID == sharing.WriteID{} && !m.IsPadded()
}

// IsPadded reports whether Delta is the new item under pads that only the receiver can remove.
func (m *DealRequest) IsPadded() bool { return m.paddedSums != nil }

// DescribeDelta returns the message log's record of the receipt of m from peer.
func (m *DealRequest) DescribeDelta(peer identity.Peer) msglog.Material {
	purpose := msglog.PurposeRefresh
	if m.IsRestored() {
		purpose = msglog.PurposeStore // The receiver learns nothing about the previous write.
	}
	material := msglog.DescribeItem(purpose, peer, &register.Item{ItemHeader: m.Header, Data: m.Delta})
	material.PreviousWriteID = m.PreviousWriteID
	return material
}

// DealReply is the result of a [DealRequest].
type DealReply struct {
	// IsAdded is true if the node computed the sum. If the request had digests, the sum is durable.
	IsAdded bool
	// HasUnequalSums is true if the request was padded, and its sums gave different items.
	HasUnequalSums bool
	// Digest is that of the sum.
	Digest sharing.Digest
	// Role is set if the request had digests.
	Role register.Role
}

// Code implements [codec.Message].
func (m *DealReply) Code(c *codec.Codec) {
	m.Role.Code(c)
	c.Flags(&m.IsAdded, &m.HasUnequalSums)
	c.Array(m.Digest[:])
}
