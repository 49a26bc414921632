package register

import (
	"sharevault/internal/codec"
)

// A record begins with the length of its path, plus the offset of its layout. No stored record
// of format 1 or 2 has room for a path of settledLayoutOffset bytes.
const (
	// settledLayoutOffset selects the layout of a record that has only a committed proposal.
	settledLayoutOffset = 1 << 20
	// unsettledLayoutOffset selects that layout with the other fields appended.
	unsettledLayoutOffset = 3 << 19
	maxRecordHeader       = 1 << 21
)

// splitRecordHeader returns the layout offset 0 for the layout of formats 1 and 2.
func splitRecordHeader(header uint64) (layoutOffset, pathLength uint64) {
	if header >= settledLayoutOffset {
		layoutOffset = header & unsettledLayoutOffset
	}
	return layoutOffset, header - layoutOffset
}

// Code implements [codec.Message].
func (r *Record) Code(c *codec.Codec) {
	header := uint64(len(r.Path))
	switch {
	case r.Accepted == nil && !r.IsInherited && len(r.Promises) == 0 && r.PinnedPromise == Ballot{}:
		header += settledLayoutOffset
	case r.Committed.State.Locations.areAtHome(): // Otherwise the layout of format 2 can be shorter.
		header += unsettledLayoutOffset
	}
	codec.Index(c, &header, maxRecordHeader)
	r.codeAfterHeader(c, header)
}

func (r *Record) codeAfterHeader(c *codec.Codec, header uint64) {
	layoutOffset, pathLength := splitRecordHeader(header)
	c.StringContent(&r.Path, pathLength)
	if layoutOffset == 0 {
		r.codeAllFields(c)
		return
	}
	r.Committed.Code(c)
	if layoutOffset == unsettledLayoutOffset {
		c.Require(r.Committed.State.Locations.areAtHome())
		codec.Optional(c, &r.Accepted, (*Proposal).Code)
		c.Bool(&r.IsInherited)
		codec.List(c, &r.Promises, (*Ballot).Code)
		r.PinnedPromise.Code(c)
	}
}

// BriefRecord decodes a [Record] of the settled layout without allocation, and then has only the
// committed ballot and value. It decodes any other completely.
type BriefRecord Record

// Code implements [codec.Message] for decoding only.
func (r *BriefRecord) Code(c *codec.Codec) {
	var header uint64
	codec.Index(c, &header, maxRecordHeader)
	layoutOffset, pathLength := splitRecordHeader(header)
	if layoutOffset != settledLayoutOffset {
		(*Record)(r).codeAfterHeader(c, header)
		return
	}
	c.SkipBytes(pathLength)
	codeBallotAndValue(c, &r.Committed.Ballot, &r.Committed.State.Value, new(settledFlags))
	c.SkipRemainder()
}

func (r *Record) codeAllFields(c *codec.Codec) {
	r.Committed.codeUnsigned(c)
	codec.Optional(c, &r.Accepted, (*Proposal).codeUnsigned)
	// Format 1 has no second flag, and so no signatures.
	hasSignatures := r.Committed.Signature != Signature{} || r.GetLatest().Signature != Signature{}
	c.Flags(&r.IsInherited, &hasSignatures)
	codec.List(c, &r.Promises, (*Ballot).Code)
	r.PinnedPromise.Code(c)
	if hasSignatures {
		r.Committed.Signature.Code(c)
	}
	if hasSignatures && r.Accepted != nil {
		r.Accepted.Signature.Code(c)
	}
}

// settledFlags select the short forms of the fields of a settled record.
type settledFlags struct {
	isSigned, isAtHome, hasOwnDecision                 bool
	isBallotRelative, isFenceRelative, isBirthRelative bool
}

// Code implements [codec.Message]. It omits what an ordinary write makes derivable. Messages and
// nearly all records of a node have this layout.
func (p *Proposal) Code(c *codec.Codec) { p.codeSettled(c, true) }

// codeSettled omits the signature unless includesSignature is true.
func (p *Proposal) codeSettled(c *codec.Codec, includesSignature bool) {
	state := &p.State
	birth, hasOwnDecision := state.getOnlyDecision()
	flags := settledFlags{
		isSigned: includesSignature && p.Signature != Signature{},
		isAtHome: state.Locations.areAtHome(), hasOwnDecision: hasOwnDecision,
		isBallotRelative: isCloseTo(p.Ballot.Time, state.CreatedAt),
		isFenceRelative:  isCloseTo(state.Fence, state.CreatedAt),
		isBirthRelative:  isCloseTo(birth, state.CreatedAt),
	}
	codeBallotAndValue(c, &p.Ballot, &state.Value, &flags)
	c.Require(includesSignature || !flags.isSigned)
	codeTimestamp(c, &state.Fence, state.CreatedAt, flags.isFenceRelative)
	if flags.hasOwnDecision {
		codeTimestamp(c, &birth, state.CreatedAt, flags.isBirthRelative)
	} else {
		state.codeDecisions(c)
	}
	if flags.hasOwnDecision && c.IsDecoding() {
		state.Decisions = []Decision{state.getOwnDecision(birth)}
	}
	if flags.isSigned {
		c.Array(p.Signature.Signer[:])
		c.Array(p.Signature.Value[:])
	}
}

func codeBallotAndValue(c *codec.Codec, ballot *Ballot, value *Value, f *settledFlags) {
	c.Flags(&f.isSigned, &f.isAtHome, &f.hasOwnDecision, &f.isBallotRelative, &f.isFenceRelative, &f.isBirthRelative)
	value.codeWithoutLocations(c)
	for stripe := range value.Locations {
		if f.isAtHome {
			codec.Uint(c, &value.Locations[stripe].PrimaryGroup)
		} else {
			value.Locations[stripe].Code(c)
		}
	}
	codeTimestamp(c, &ballot.Time, value.CreatedAt, f.isBallotRelative)
	codec.Uint(c, &ballot.Proposer)
}

// getOwnDecision returns the decision of the command that wrote v.
func (v *Value) getOwnDecision(birth Timestamp) Decision {
	return Decision{Tag: getTag(v.WriteID), Birth: birth, Version: v.Version}
}

// getOnlyDecision returns the birth of the command that wrote the value of s, if s has no other decision.
func (s *State) getOnlyDecision() (birth Timestamp, isOnlyDecision bool) {
	if len(s.Decisions) != 1 || s.Decisions[0] != s.getOwnDecision(s.Decisions[0].Birth) {
		return 0, false
	}
	return s.Decisions[0].Birth, true
}

func (l *Locations) areAtHome() bool {
	for stripe := range l {
		if l[stripe] != (StripeLocation{PrimaryGroup: l[stripe].PrimaryGroup}) {
			return false
		}
	}
	return true
}

// isCloseTo reports whether timestamp shares its highest set bit with base.
func isCloseTo(timestamp, base Timestamp) bool { return timestamp^base < timestamp }

// codeTimestamp codes the XOR of timestamp and base if isRelative is true.
func codeTimestamp(c *codec.Codec, timestamp *Timestamp, base Timestamp, isRelative bool) {
	if !isRelative {
		base = 0
	}
	difference := *timestamp ^ base
	codec.Uint(c, &difference)
	if c.IsDecoding() {
		*timestamp = difference ^ base
	}
}
