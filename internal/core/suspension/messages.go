package suspension

import (
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// ConfirmRequest asks a caught-up node for its [Report], which is the reply.
type ConfirmRequest struct{ protocol.Empty }

// GetType implements [protocol.Request].
func (*ConfirmRequest) GetType() protocol.Type { return protocol.TypeConfirmTerm }

// NewReply returns the zero value of the reply type.
func (*ConfirmRequest) NewReply() codec.Message { return new(Report) }

// Register is what a node stores. Both fields only rise, so copies merge in any order.
type Register struct {
	// Promise is the highest term that a worker has begun. The first state of a lower one is installed no more.
	Promise placement.Term
	State   State
}

// Code implements [codec.Message].
func (r *Register) Code(c *codec.Codec) {
	if codec.Uint(c, &r.Promise); r.Promise != 0 {
		r.State.Code(c)
	}
	c.Require(r.State.Term <= r.Promise)
}

// Merge raises r to other.
func (r *Register) Merge(other *Register) (isChanged bool) {
	previous := *r
	if r.Promise = max(r.Promise, other.Promise, other.State.Term); other.State.IsAbove(&r.State) {
		r.State = other.State
	}
	return *r != previous
}

// Request asks a node to merge Register durably, and for its [Status]. Only a worker may send a nonzero one.
type Request struct {
	Register
	// RequiredMilliseconds is nonzero if the sender cannot reach two groups of a key range. Other workers then
	// leave the suspension open for that time.
	RequiredMilliseconds uint16
}

// GetType implements [protocol.Request].
func (*Request) GetType() protocol.Type { return protocol.TypeSuspension }

// Code implements [codec.Message].
func (m *Request) Code(c *codec.Codec) {
	m.Register.Code(c)
	codec.Uint(c, &m.RequiredMilliseconds)
}

// MergeMark states that a node has merged the records that its group needs in Term, for the key ranges of the
// cluster map with MapVersion: in [PhaseActive] those of its partners, and in [PhaseMerging] those of the pairs.
type MergeMark struct {
	Term       placement.Term
	MapVersion uint64
	// MoveMapVersion is 0, or the version of a map whose moving key ranges the node has merged from its partners.
	MoveMapVersion uint64
}

// Replica is the register of one node, and the merge that it has finished in its present life.
type Replica struct {
	Register
	Merged MergeMark
	// BlockedTerm is the term in which the node has last lacked the donors of a merge, or 0 once it has merged.
	BlockedTerm placement.Term
}

// Code implements [codec.Message].
func (r *Replica) Code(c *codec.Codec) {
	if r.Register.Code(c); r.Promise != 0 {
		codec.Uint(c, &r.Merged.Term)
		codec.Uint(c, &r.Merged.MapVersion)
		codec.Uint(c, &r.Merged.MoveMapVersion)
		codec.Uint(c, &r.BlockedTerm)
	}
}

// Status is the reply to a [Request].
type Status struct {
	Replica
	// Life identifies the node's process.
	Life       uint64
	MapVersion uint64
	// InheritedVersion is that of [Member].
	InheritedVersion uint64
	// IsReady is true if the node has caught up, and IsRequired until each RequiredMilliseconds has passed.
	IsReady, IsRequired bool
}

// Code implements [codec.Message].
func (m *Status) Code(c *codec.Codec) {
	m.Replica.Code(c)
	codec.Uint(c, &m.Life)
	codec.Uint(c, &m.MapVersion)
	codec.Uint(c, &m.InheritedVersion)
	c.Flags(&m.IsReady, &m.IsRequired)
}

// GroupRegisters holds the register that each member of a group has reported, or nil.
type GroupRegisters [placement.GroupSize]*Register

// GetWitnessed returns the highest promise that two members have reached, and the highest state that two hold.
// One member may lie.
func (g *GroupRegisters) GetWitnessed() (witnessed Register) {
	for index, first := range g {
		for _, second := range g[:index] {
			if first == nil || second == nil {
				continue
			}
			common := Register{Promise: min(first.Promise, second.Promise)}
			if first.State == second.State {
				common.State = first.State
			}
			witnessed.Merge(&common)
		}
	}
	return witnessed
}
