package register

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Timestamp is a hybrid logical clock value in microseconds since 1970. A wrong
// clock causes retries, never a wrong result.
type Timestamp uint64

// Ballot orders proposals. Proposer is random, so each ballot has one user.
type Ballot struct {
	Time     Timestamp
	Proposer uint64
}

// Compare returns -1, 0 or 1 if b is below, equal to or above other.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Time, other.Time), cmp.Compare(b.Proposer, other.Proposer))
}

// IsAbove reports whether b is higher than other.
func (b Ballot) IsAbove(other Ballot) bool {
	return b.Time > other.Time || b.Time == other.Time && b.Proposer > other.Proposer
}

func getMaxBallot(a, b Ballot) Ballot {
	if a.IsAbove(b) {
		return a
	}
	return b
}

// Code implements [codec.Message].
func (b *Ballot) Code(c *codec.Codec) {
	codec.Uint(c, &b.Time)
	codec.Uint(c, &b.Proposer)
}

// Value is one version. That of a [State] is the latest, and all that a plain read needs.
type Value struct {
	// Version is 0 if the path was never written.
	Version uint64
	WriteID sharing.WriteID
	// CreatedAt is the writer's clock at the put, or the time that an import has supplied. It is only displayed.
	CreatedAt Timestamp
	// PutAt is the voters' time of the put, or 0 for a version of a record format below 9.
	PutAt Timestamp
	// SplitAt is the writer's clock at the put if an import has supplied CreatedAt, and otherwise 0.
	SplitAt Timestamp
	// TimeError bounds the error of the voters' times of v if the two sites of a failover disagreed on one of them.
	// It is otherwise 0.
	TimeError Timestamp
	// DeletedAt is nonzero if the version is deleted. Deletion is then the kind.
	DeletedAt Timestamp
	Deletion  Deletion
	// RetainedUntil is the time from which a [CommandExpire] ends a soft deletion.
	RetainedUntil Timestamp
	// EndedDeletions lets a rollback tell when the version was readable.
	EndedDeletions EndedDeletions
	Locations      Locations
	// IsLost is true if the put lost its items before its commit. A read of the version refuses.
	IsLost bool
	// RefreshedAt is nonzero if WriteID names a refresh of the write OriginalWriteID.
	RefreshedAt     Timestamp
	OriginalWriteID sharing.WriteID
	// CheckedVersion is the highest version that a put with a condition wrote, or 0. See [Command.VersionLimit].
	CheckedVersion uint64
	// CustomMetadata belongs to the path, and is set only in its latest value, even at version 0.
	CustomMetadata CustomMetadata
	// Revision and Rollback belong to the path, like CustomMetadata.
	Revision Revision
	Rollback Rollback
}

// GetWriterTime returns the writer's clock at the put of v. For an import under record format 8, only the
// imported time is known.
func (v *Value) GetWriterTime() Timestamp { return cmp.Or(v.SplitAt, v.CreatedAt) }

// GetSplitTime returns the time of the put or refresh that created the items of v. The voters' time bounds that
// of a put, so that a writer's fast clock hides no later replacement of a holder.
func (v *Value) GetSplitTime() Timestamp {
	writerTime := v.GetWriterTime()
	return cmp.Or(v.RefreshedAt, min(writerTime, cmp.Or(v.PutAt, writerTime)))
}

// GetPayloadWriteID returns the write ID that the payload of v is bound to.
func (v *Value) GetPayloadWriteID() sharing.WriteID {
	if v.RefreshedAt != 0 {
		return v.OriginalWriteID
	}
	return v.WriteID
}

// IsCurrent reports whether writeID holds the secret of v.
func (v *Value) IsCurrent(writeID sharing.WriteID) bool { return v.HasSecret() && v.WriteID == writeID }

// Code implements [codec.Message].
func (v *Value) Code(c *codec.Codec) {
	var flag bool
	v.codeWithFlag(c, &flag)
	c.Require(!flag)
}

// codeWithFlag also codes a flag of the enclosing type, which costs no byte.
func (v *Value) codeWithFlag(c *codec.Codec, flag *bool) {
	codec.Uint(c, &v.Version)
	c.Array(v.WriteID[:])
	codec.Uint(c, &v.CreatedAt)
	// Format 1 has no third flag, so its tombstones decode as [DeletionErased].
	isDeleted, isRefreshed, hasKind := v.DeletedAt != 0, v.RefreshedAt != 0, v.Deletion != DeletionErased
	isChecked := v.CheckedVersion != 0    // Format 2 has no fourth flag.
	hasMetadata := v.CustomMetadata != "" // Format 7 has no flag after the fourth.
	extension := v.getExtensionFlags()
	isExtended := extension != extensionFlags{} // Format 8 has no seventh flag.
	if c.Flags(&isDeleted, &isRefreshed, &hasKind, &isChecked, &hasMetadata, flag, &isExtended); isDeleted {
		codec.Uint(c, &v.DeletedAt)
	}
	if hasKind {
		codec.Index(c, &v.Deletion, deletionCount)
		c.Require(v.DeletedAt != 0 && v.Deletion != DeletionErased)
	}
	if v.Deletion == DeletionSoft {
		codec.Uint(c, &v.RetainedUntil)
	}
	if isRefreshed {
		codec.Uint(c, &v.RefreshedAt)
		c.Array(v.OriginalWriteID[:])
		c.Require(v.RefreshedAt != 0)
	}
	if isChecked {
		codec.Uint(c, &v.CheckedVersion)
		c.Require(v.CheckedVersion != 0)
	}
	if hasMetadata {
		v.CustomMetadata.Code(c)
		c.Require(v.CustomMetadata != "")
	}
	if isExtended {
		v.codeExtension(c, extension)
	}
	v.Locations.Code(c)
}

// Decision records the result of one command, so that a retry applies once.
type Decision struct {
	// Tag is the first 8 bytes of the command's write ID.
	Tag uint64
	// Birth is at least that of the command.
	Birth      Timestamp
	Version    uint64
	IsConflict bool
	// IsUnverified is true if a ballot has found no evidence of the items of the command, a put or a refresh.
	IsUnverified bool
}

// Code implements [codec.Message].
func (d *Decision) Code(c *codec.Codec) {
	codec.Uint(c, &d.Tag)
	codec.Uint(c, &d.Birth)
	codec.Uint(c, &d.Version)
	c.Flags(&d.IsConflict, &d.IsUnverified) // Format 8 has no second flag.
}

func getTag(writeID sharing.WriteID) uint64 { return binary.BigEndian.Uint64(writeID[:]) }

// State is the replicated state of a register. Copies share Decisions, which is
// never modified in place.
//
// Invariant: every command that was ever applied is in Decisions or has a birth
// of at most Fence. No command with such a birth applies later.
type State struct {
	Value
	History
	Fence     Timestamp
	Decisions []Decision
}

// Code implements [codec.Message].
func (s *State) Code(c *codec.Codec) {
	hasHistory := !s.isEqual(&History{})
	if s.codeWithFlag(c, &hasHistory); hasHistory {
		s.History.Code(c)
	}
	codec.Uint(c, &s.Fence)
	codeDecisions(c, &s.Decisions)
}

// GetHighestBirth returns the highest of the fence and the births of the decisions.
func (s *State) GetHighestBirth() Timestamp {
	highest := s.Fence
	for index := range s.Decisions {
		highest = max(highest, s.Decisions[index].Birth)
	}
	return highest
}

// getEvictedVersion returns an upper bound on the versions of the evicted decisions. They precede the
// kept ones, and a decision names the version of its time, or 0.
func (s *State) getEvictedVersion() uint64 {
	for index := range s.Decisions {
		if version := s.Decisions[index].Version; version != 0 {
			return version
		}
	}
	return s.Version
}

func (s *State) findDecision(writeID sharing.WriteID) (Decision, bool) {
	tag := getTag(writeID)
	for _, decision := range slices.Backward(s.Decisions) {
		if decision.Tag == tag {
			return decision, true
		}
	}
	return Decision{}, false
}

// ItemStatus is what a chosen state proves about a stored item.
type ItemStatus uint8

const (
	// ItemUndecided means that the item's write may still commit.
	ItemUndecided ItemStatus = iota
	// ItemCurrent means that the item belongs to the latest or a retained version.
	ItemCurrent
	// ItemObsolete means that no later state needs the item, unless the write that replaced it is lost. A
	// ballot that has missed the commit may then name the item's write again.
	ItemObsolete
)

// ClassifyItem classifies an item that group, of site, holds. s must be chosen.
//
// An item of a write of s is obsolete only in a site that its stripe has left, because
// no move leads back there. In any other, a later state may name the group.
func (s *State) ClassifyItem(item *ItemHeader, group placement.GroupID, site int) ItemStatus {
	if value := s.FindWrite(item.WriteID); value != nil {
		switch location := &value.Locations[item.Stripe]; {
		case location.NamesGroup(group):
			return ItemCurrent
		case location.OtherSites.Contains(site):
			return ItemObsolete
		default:
			return ItemUndecided
		}
	}
	if _, isDecided := s.findDecision(item.WriteID); isDecided || item.Birth <= s.Fence {
		return ItemObsolete
	}
	return ItemUndecided
}

// Proposal is a state under a ballot. The zero value is the chosen initial state.
type Proposal struct {
	Ballot    Ballot
	State     State
	Signature Signature
}

func (p *Proposal) codeUnsigned(c *codec.Codec) {
	p.Ballot.Code(c)
	p.State.Code(c)
}

// Code implements [codec.Message].
func (p *Proposal) Code(c *codec.Codec) {
	p.codeUnsigned(c)
	p.Signature.Code(c)
}

// IsEqual reports whether p and other have the same encoding.
func (p *Proposal) IsEqual(other *Proposal) bool {
	return p.Ballot == other.Ballot && p.Signature == other.Signature && p.State.Value == other.State.Value &&
		p.State.Fence == other.State.Fence && slices.Equal(p.State.Decisions, other.State.Decisions) &&
		p.State.isEqual(&other.State.History)
}
