package rebuild

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// ListRequest asks a node for a page with an [Entry] of each key of a span, and of each
// replaced version that has items.
type ListRequest struct {
	keyscan.Span
	// MinUndecidedMicroseconds is the age from which an undecided item is reported. The node's
	// monotonic clock measures it, so the clocks of writers and of the operator may have any skew.
	MinUndecidedMicroseconds uint64
}

// Code implements [codec.Message].
func (m *ListRequest) Code(c *codec.Codec) {
	m.Span.Code(c)
	codec.Uint(c, &m.MinUndecidedMicroseconds)
}

// GetType implements [protocol.Request].
func (*ListRequest) GetType() protocol.Type { return protocol.TypeRebuildList }

// DescribeRequest asks a node for an [Entry] with details of each of Writes. It has the latest version if
// the node lacks the write. For a zero write ID, the node lists the versions of the key without details.
type DescribeRequest struct{ Writes []sharing.WriteName }

// GetType implements [protocol.Request].
func (*DescribeRequest) GetType() protocol.Type { return protocol.TypeRebuildDescribe }

// Code implements [codec.Message].
func (m *DescribeRequest) Code(c *codec.Codec) { codec.List(c, &m.Writes, (*sharing.WriteName).Code) }

// Entry is one node's committed value of a version of a key, and the slot that it stores: of
// that value in a list, and of the named write in a description.
type Entry struct {
	Key    placement.KeyID
	Ballot register.Ballot
	Value  register.Value
	// Slots has at most one slot.
	Slots sharing.SlotSet
	// IsUndecided is true if a write of the requested age may still replace Value. It is false in a description.
	IsUndecided bool
	// Item and SpareSlots are nil in a list. Item is also nil if Slots is empty.
	Item       *ItemSummary
	SpareSlots *register.SpareSlots
	// Path is set only in the description of a replaced version, so that a report can name a lost one.
	Path string
}

// Code implements [codec.Message].
func (e *Entry) Code(c *codec.Codec) {
	e.Key.Code(c)
	e.Ballot.Code(c)
	e.Value.Code(c)
	codec.Index(c, &e.Slots, sharing.AllSlots+1)
	c.Require(e.Slots.Count() <= 1)
	c.Bool(&e.IsUndecided)
	codec.Optional(c, &e.Item, (*ItemSummary).Code)
	codec.Optional(c, &e.SpareSlots, (*register.SpareSlots).Code)
	c.String(&e.Path)
}

// ItemSummary is the metadata of a stored item.
type ItemSummary struct {
	Birth   register.Timestamp
	Size    uint32
	Digests sharing.StripeDigests
}

// Code implements [codec.Message].
func (s *ItemSummary) Code(c *codec.Codec) {
	codec.Uint(c, &s.Birth)
	codec.Index(c, &s.Size, sharing.MaxItemSize+1)
	codeDigests(&s.Digests, c)
}

func codeDigests(digests *sharing.StripeDigests, c *codec.Codec) {
	for slot := range digests {
		c.Array(digests[slot][:])
	}
}

// LifeID is random, and changes with each start of a node.
type LifeID [8]byte

// Inventory is the reply to a [ListRequest] or a [DescribeRequest].
type Inventory struct {
	Incarnation placement.Incarnation
	LifeID      LifeID
	Entries     []Entry
	// Next is the position at which the page of a list ended.
	Next keyscan.Position
}

// Code implements [codec.Message].
func (m *Inventory) Code(c *codec.Codec) {
	codec.Uint(c, &m.Incarnation)
	c.Array(m.LifeID[:])
	codec.List(c, &m.Entries, (*Entry).Code)
	m.Next.Code(c)
}

// EndHandoffRequest tells a member of a primary group that its group can serve Stripe of
// a write, which the handoff group has lost. The member runs the ballot that records this.
type EndHandoffRequest struct {
	sharing.WriteName
	Stripe uint8
}

// GetType implements [protocol.Request].
func (*EndHandoffRequest) GetType() protocol.Type { return protocol.TypeRebuildEndHandoff }

// Code implements [codec.Message].
func (m *EndHandoffRequest) Code(c *codec.Codec) {
	m.WriteName.Code(c)
	codec.Index(c, &m.Stripe, placement.StripeCount)
}

// OpenRequest starts a session. The reply is a [Signed] ephemeral public key.
type OpenRequest struct{ ID OrderID }

// GetType implements [protocol.Request].
func (*OpenRequest) GetType() protocol.Type { return protocol.TypeRebuildOpen }

// Code implements [codec.Message].
func (m *OpenRequest) Code(c *codec.Codec) { c.Array(m.ID[:]) }

// AuthorizeRequest delivers a signed [Order] to a participant.
type AuthorizeRequest struct{ Signed }

// GetType implements [protocol.Request].
func (*AuthorizeRequest) GetType() protocol.Type { return protocol.TypeRebuildAuthorize }

// SumRequest tells a target to collect and verify its sums. The reply is [Results].
type SumRequest struct{ OpenRequest }

// GetType implements [protocol.Request].
func (*SumRequest) GetType() protocol.Type { return protocol.TypeRebuildSum }

// ContributeRequest asks a helper for its terms of the sender's sums. The reply
// is [Contributions].
type ContributeRequest struct{ OpenRequest }

// GetType implements [protocol.Request].
func (*ContributeRequest) GetType() protocol.Type { return protocol.TypeRebuildContribute }

// Contributions holds, in the sequence of the order's tasks and of each task's
// sums, one helper's terms for one target. A refused term is empty.
type Contributions struct {
	Terms [][]byte
	// Forms has one element for each term.
	Forms []sharing.Form
}

// Code implements [codec.Message].
func (m *Contributions) Code(c *codec.Codec) {
	codec.List(c, &m.Terms, func(term *[]byte, c *codec.Codec) { c.Bytes(term) })
	codec.List(c, &m.Forms, (*sharing.Form).Code)
	c.Require(len(m.Forms) == len(m.Terms))
}

// CloseRequest ends a session. A target first stores each verified item for whose
// task Digests has an element that is not nil. The reply is [Results].
type CloseRequest struct {
	ID      OrderID
	Digests []*sharing.StripeDigests
}

// GetType implements [protocol.Request].
func (*CloseRequest) GetType() protocol.Type { return protocol.TypeRebuildClose }

// Code implements [codec.Message].
func (m *CloseRequest) Code(c *codec.Codec) {
	c.Array(m.ID[:])
	codec.List(c, &m.Digests, func(digests **sharing.StripeDigests, c *codec.Codec) { codec.Optional(c, digests, codeDigests) })
}

// Outcome is what became of one task on one target.
type Outcome uint8

const (
	// OutcomeNone means that the node is no target of the task, that a term was
	// refused or lost, or that the item was not stored.
	OutcomeNone Outcome = iota
	// OutcomeMismatch means that the sum differs from the digest or from another sum.
	OutcomeMismatch
	// OutcomeVerified means that the item is in the target's memory.
	OutcomeVerified
	// OutcomeStored means that the item is durable.
	OutcomeStored
	outcomeCount
)

// Result is the outcome of one task. Digest is valid with [OutcomeVerified].
type Result struct {
	Outcome Outcome
	Digest  sharing.Digest
}

// Results holds one result for each task of an order.
type Results struct{ Tasks []Result }

// Code implements [codec.Message].
func (m *Results) Code(c *codec.Codec) {
	codec.List(c, &m.Tasks, func(result *Result, c *codec.Codec) {
		if codec.Index(c, &result.Outcome, outcomeCount); result.Outcome == OutcomeVerified {
			c.Array(result.Digest[:])
		}
	})
}
