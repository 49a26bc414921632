package register

import (
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// maxPromiseCount bounds [Record.Promises].
const maxPromiseCount = 8

// Record is one acceptor's state for one path. Copies share their slices and
// Accepted, which the methods replace and never modify in place.
type Record struct {
	Path string
	// Committed is the highest proposal known to be chosen.
	Committed Proposal
	// Accepted is nil, or a proposal above Committed.
	Accepted *Proposal
	// Origin is nil, or the proposal of the [Origin] with which the value of Accepted was accepted.
	Origin *Proposal
	// IsInherited is true if Accepted came from a donor or from an earlier life.
	// It is then reported to proposers but is no vote: this acceptor may have
	// promised a higher ballot before it received the proposal.
	IsInherited bool
	// SourceGroup is set if Accepted is a copy from another group, and neither this acceptor nor a
	// donor has shown a vote for it outside SourceGroup. A write quorum can then have accepted it only
	// if two groups have lost their votes.
	SourceGroup *placement.GroupID
	// Displaced is nil, or the highest proposal between Committed and such a copy that may have a
	// vote outside SourceGroup. It may be chosen, so a ballot that omits the copy must find it.
	Displaced *Proposal
	// DisplacedSource is nil, or the only group that has shown a vote for Displaced. It differs from SourceGroup.
	DisplacedSource *placement.GroupID
	// DiscardedBallot is zero, or an upper bound on the ballots above Committed for which this acceptor or a
	// donor may have voted, and whose proposals r does not hold.
	DiscardedBallot Ballot
	// DiscardedCopy is nil, or a further ballot below Accepted for which only one group has shown a vote.
	DiscardedCopy *GroupVote
	// IsLegacy is true if the value of Accepted was accepted under a record format below 5. An earlier
	// release may have acknowledged it without any commit, so its copies get no SourceGroup.
	IsLegacy bool
	// Unconfirmed is nil, or a proposal above Committed for which this acceptor may have voted, and which a
	// liar may have made with an expired or revoked key. See [Record.IsAbstaining].
	Unconfirmed *Proposal
	// Promises holds the unresolved ballots above the latest proposal, ascending.
	Promises []Ballot
	// PinnedPromise is the highest ballot that overflowed Promises. It cannot be
	// withdrawn.
	PinnedPromise Ballot
}

// Code implements [codec.Message].
func (r *Record) Code(c *codec.Codec) {
	c.String(&r.Path)
	r.Committed.codeUnsigned(c)
	codec.Optional(c, &r.Accepted, (*Proposal).codeUnsigned)
	// Format 1 has no second flag, and so no signatures.
	hasSignatures := r.Committed.Signature != Signature{} || r.GetLatest().Signature != Signature{}
	// Format 3 has no third flag, and format 4 none after the third.
	hasOrigin, hasSourceGroup := r.Origin != nil, r.SourceGroup != nil
	hasCurrentAccept, hasDiscardedVote := r.Accepted != nil && !r.IsLegacy, r.hasDiscardedVote()
	isAbstaining := r.IsAbstaining() // Format 5 lacks this flag.
	c.Flags(
		&r.IsInherited, &hasSignatures, &hasOrigin, &hasSourceGroup,
		&hasCurrentAccept, &hasDiscardedVote, &isAbstaining,
	)
	c.Require(r.Accepted != nil || !hasCurrentAccept)
	if isLegacy := r.Accepted != nil && !hasCurrentAccept; isLegacy != r.IsLegacy {
		r.IsLegacy = isLegacy // Only a decoding writes to r.
	}
	codec.List(c, &r.Promises, (*Ballot).Code)
	r.PinnedPromise.Code(c)
	if hasSignatures {
		r.Committed.Signature.Code(c)
	}
	if hasSignatures && r.Accepted != nil {
		r.Accepted.Signature.Code(c)
	}
	if hasOrigin {
		codec.Optional(c, &r.Origin, (*Proposal).Code)
		c.Require(r.Origin != nil && r.Accepted != nil)
	}
	if hasSourceGroup {
		r.codeSources(c)
	}
	if hasDiscardedVote {
		r.DiscardedBallot.Code(c)
		codec.Optional(c, &r.DiscardedCopy, (*GroupVote).Code)
		c.Require(r.Accepted != nil && r.hasDiscardedVote())
	}
	if isAbstaining {
		codec.Optional(c, &r.Unconfirmed, (*Proposal).Code)
		c.Require(r.IsAbstaining() && r.Unconfirmed.Ballot.IsAbove(r.Committed.Ballot))
	}
}

func (r *Record) codeSources(c *codec.Codec) {
	codeGroup := func(group *placement.GroupID, c *codec.Codec) { codec.Uint(c, group) }
	codec.Optional(c, &r.SourceGroup, codeGroup)
	c.Require(r.SourceGroup != nil && r.Accepted != nil)
	if codec.Optional(c, &r.Displaced, (*Proposal).Code); r.Displaced != nil {
		codec.Optional(c, &r.DisplacedSource, codeGroup)
		c.Require(r.GetLatest().Ballot.IsAbove(r.Displaced.Ballot) && !r.isSoleSource(r.DisplacedSource))
	}
}

// GetLatest returns the proposal with the highest ballot.
func (r *Record) GetLatest() *Proposal {
	if r.Accepted != nil {
		return r.Accepted
	}
	return &r.Committed
}

// GetFallback returns the [Vote.Fallback] of a promise of r.
func (r *Record) GetFallback() *Proposal {
	if r.SourceGroup == nil {
		return nil
	}
	return new(*cmp.Or(r.Displaced, &r.Committed))
}

// ReportProposals sets the proposals of vote, a granted promise of r.
func (r *Record) ReportProposals(vote *Vote) {
	if vote.IsAbstention = r.IsAbstaining(); vote.IsAbstention {
		return
	}
	vote.Latest, vote.Fallback = r.GetLatest(), r.GetFallback()
	if r.Accepted == nil {
		return
	}
	vote.CommittedWriteID = new(r.Committed.State.getCurrentWriteID())
	if r.getDiscardedBallot() == (Ballot{}) {
		vote.Committed, vote.IsFallbackCopy = new(r.Committed), r.DisplacedSource != nil
	}
}

// GetFloor returns the lowest ballot that r may accept.
func (r *Record) GetFloor() Ballot {
	floor := getMaxBallot(r.GetLatest().Ballot, r.PinnedPromise)
	if count := len(r.Promises); count > 0 {
		floor = getMaxBallot(floor, r.Promises[count-1])
	}
	if r.IsAbstaining() {
		floor = getMaxBallot(floor, r.Unconfirmed.Ballot)
	}
	return floor
}

// HasUnresolvedPromise reports whether a promise is above the latest proposal.
func (r *Record) HasUnresolvedPromise() bool { return r.GetFloor() != r.GetLatest().Ballot }

// IsSettled reports whether r holds nothing above its committed proposal.
func (r *Record) IsSettled() bool { return r.GetFloor() == r.Committed.Ballot }

// Prepare promises to accept nothing below ballot, unless r has promised or
// accepted a higher one. It is idempotent. It also refuses the time of the latest proposal,
// because catch-up detects an older commit by its lower time.
func (r *Record) Prepare(ballot Ballot) (isGranted bool) {
	if r.GetFloor().IsAbove(ballot) || ballot.Time <= r.GetLatest().Ballot.Time {
		return false
	}
	r.addPromise(ballot)
	return true
}

// Withdraw removes the promise for ballot. The proposer must never have sent,
// and must never send, an accept for it.
func (r *Record) Withdraw(ballot Ballot) (isChanged bool) {
	index := slices.Index(r.Promises, ballot)
	if index >= 0 {
		r.Promises = slices.Delete(slices.Clone(r.Promises), index, index+1)
	}
	return index >= 0
}

// Accept votes for proposal, unless r has promised a higher ballot. It is idempotent.
func (r *Record) Accept(proposal *Proposal) (isGranted bool) {
	if proposal.Ballot == r.Committed.Ballot || proposal.Ballot == r.GetLatest().Ballot && !r.IsInherited {
		return true
	}
	if r.GetFloor().IsAbove(proposal.Ballot) {
		return false
	}
	if r.Accepted != nil && r.SourceGroup == nil && r.Accepted.Ballot != proposal.Ballot {
		r.raiseDiscardedBallot(r.Accepted.Ballot)
	}
	r.clearSources()
	r.setAccepted(proposal, false)
	return true
}

// Learn records that proposal is chosen.
func (r *Record) Learn(proposal *Proposal) (isChanged bool) {
	if !proposal.Ballot.IsAbove(r.Committed.Ballot) {
		return false
	}
	r.Committed = *proposal
	if r.Displaced != nil && !r.Displaced.Ballot.IsAbove(proposal.Ballot) {
		r.Displaced, r.DisplacedSource = nil, nil
	}
	r.removeResolvedVotes()
	if r.Accepted != nil && !r.Accepted.Ballot.IsAbove(proposal.Ballot) {
		r.Accepted, r.Origin, r.IsInherited, r.SourceGroup, r.IsLegacy = nil, nil, false, nil, false
	}
	r.removeResolvedPromises()
	r.endResolvedAbstention()
	return true
}

// AttributeToDonor prepares r, which a member of donor sent, for a merge by a member of receiver.
func (r *Record) AttributeToDonor(donor, receiver placement.GroupID) {
	if donor == receiver {
		return
	}
	r.DiscardedCopy = nil // The receiver asks that group itself.
	if r.Accepted != nil && r.SourceGroup == nil && !r.IsLegacy {
		r.SourceGroup = &donor
	}
	if r.Displaced != nil && r.DisplacedSource == nil {
		if r.isSoleSource(&donor) {
			r.setDisplaced(nil, nil) // As if donor had accepted r.Accepted over r.Displaced.
		} else {
			r.DisplacedSource = &donor
		}
	}
}

// isSoleSource reports whether r holds a copy from group, which is nil for the votes of any group.
func (r *Record) isSoleSource(group *placement.GroupID) bool {
	return isSameGroup(r.SourceGroup, group)
}

func isSameGroup(a, b *placement.GroupID) bool { return a != nil && b != nil && *a == *b }

// isAboveFallback reports whether the fallback of r would hide a vote of source for proposal.
func (r *Record) isAboveFallback(proposal *Proposal, source *placement.GroupID) bool {
	return r.SourceGroup != nil && proposal != nil && !r.isSoleSource(source) &&
		proposal.Ballot.IsAbove(cmp.Or(r.Displaced, &r.Committed).Ballot)
}

// MergeSourceGroup clears r.SourceGroup if donor shows that another group may have voted for a
// proposal above the fallback of r, notes its other votes, and copies donor.IsLegacy for an equal value.
// All of that only makes a ballot keep a write, so donor needs no proof.
func (r *Record) MergeSourceGroup(donor *Record) (isChanged bool) {
	if donor.IsLegacy && !r.IsLegacy && r.hasAcceptedValue(donor.Accepted) {
		r.IsLegacy, isChanged = true, true
	}
	if r.isAboveFallback(donor.Accepted, donor.SourceGroup) || r.isAboveFallback(donor.Displaced, nil) {
		r.clearSources()
		isChanged = true
	}
	isChanged = r.noteVote(&donor.Committed, nil) || isChanged
	isChanged = r.noteVote(donor.Accepted, donor.SourceGroup) || isChanged
	isChanged = r.noteVote(donor.Displaced, donor.DisplacedSource) || isChanged
	return r.mergeDiscardedVotes(donor) || isChanged
}

func (r *Record) setDisplaced(proposal *Proposal, source *placement.GroupID) {
	if r.Displaced != nil {
		r.discardVote(r.Displaced.Ballot, r.DisplacedSource)
	}
	r.Displaced, r.DisplacedSource = proposal, source
}

// clearSources makes r.Accepted a possible vote.
func (r *Record) clearSources() {
	r.SourceGroup = nil
	r.setDisplaced(nil, nil)
}

// MergeProposal adds an uncommitted proposal, or nil, that a donor holds. source is the only group
// with votes for it, or nil.
func (r *Record) MergeProposal(proposal *Proposal, source *placement.GroupID) (isChanged bool) {
	switch {
	case proposal != nil && proposal.Ballot.IsAbove(r.GetLatest().Ballot):
		previous, previousSource := r.Accepted, r.SourceGroup
		r.SourceGroup = source
		r.setAccepted(proposal, true)
		if source == nil {
			r.clearSources()
		} else if !r.isSoleSource(previousSource) {
			r.setDisplaced(previous, previousSource)
		}
		r.noteVote(previous, previousSource)
	case !r.isAboveFallback(proposal, source):
		return r.noteVote(proposal, source)
	case proposal.Ballot == r.Accepted.Ballot:
		r.clearSources()
	default:
		r.setDisplaced(proposal, source)
	}
	return true
}

// Merge adds the proposals and promises of donor to r.
func (r *Record) Merge(donor *Record) (isChanged bool) {
	isChanged = r.Learn(&donor.Committed)
	isChanged = r.MergeProposal(donor.Accepted, donor.SourceGroup) || isChanged
	isChanged = r.MergeProposal(donor.Displaced, donor.DisplacedSource) || isChanged
	isChanged = r.mergeDiscardedVotes(donor) || isChanged
	isChanged = r.MergeUnconfirmed(donor.Unconfirmed) || isChanged
	for _, ballot := range donor.Promises {
		isChanged = r.addPromise(ballot) || isChanged
	}
	if donor.PinnedPromise.IsAbove(getMaxBallot(r.PinnedPromise, r.GetLatest().Ballot)) {
		r.PinnedPromise, isChanged = donor.PinnedPromise, true
	}
	return isChanged
}

func (r *Record) hasAcceptedValue(proposal *Proposal) bool {
	return r.Accepted != nil && r.Accepted.State.IsEqualExceptRevision(&proposal.State.Value)
}

func (r *Record) setAccepted(proposal *Proposal, isInherited bool) {
	r.DiscardedBallot = r.getDiscardedBallot()
	r.IsLegacy = r.IsLegacy && r.hasAcceptedValue(proposal)
	if r.Origin != nil && !r.Origin.State.IsEqualExceptRevision(&proposal.State.Value) {
		r.Origin = nil
	}
	r.Accepted, r.IsInherited = proposal, isInherited
	r.endResolvedAbstention()
	r.removeResolvedPromises()
}

func (r *Record) addPromise(ballot Ballot) (isChanged bool) {
	index, isPresent := slices.BinarySearchFunc(r.Promises, ballot, Ballot.Compare)
	if isPresent || !ballot.IsAbove(r.GetLatest().Ballot) {
		return false
	}
	r.Promises = slices.Insert(slices.Clip(r.Promises), index, ballot)
	if len(r.Promises) > maxPromiseCount {
		r.PinnedPromise, r.Promises = getMaxBallot(r.PinnedPromise, r.Promises[0]), r.Promises[1:]
	}
	return true
}

func (r *Record) removeResolvedPromises() {
	latest := r.GetLatest().Ballot
	for len(r.Promises) > 0 && !r.Promises[0].IsAbove(latest) {
		r.Promises = r.Promises[1:]
	}
	if !r.PinnedPromise.IsAbove(latest) {
		r.PinnedPromise = Ballot{}
	}
}
