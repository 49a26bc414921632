package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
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
	hasOrigin := r.Origin != nil
	var hasSourceMarks, hasMarkableAccept, hasDiscardedVotes bool // Only formats 5 to 8 set these.
	isAbstaining := r.IsAbstaining()                              // Format 5 lacks this flag.
	c.Flags(
		&r.IsInherited, &hasSignatures, &hasOrigin, &hasSourceMarks,
		&hasMarkableAccept, &hasDiscardedVotes, &isAbstaining,
	)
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
	if hasSourceMarks {
		skipSourceMarks(c)
	}
	if hasDiscardedVotes {
		skipDiscardedVotes(c)
	}
	if isAbstaining {
		codec.Optional(c, &r.Unconfirmed, (*Proposal).Code)
		c.Require(r.IsAbstaining() && r.Unconfirmed.Ballot.IsAbove(r.Committed.Ballot))
	}
}

// GetLatest returns the proposal with the highest ballot.
func (r *Record) GetLatest() *Proposal {
	if r.Accepted != nil {
		return r.Accepted
	}
	return &r.Committed
}

// ReportProposals sets the proposals of vote, a granted promise of r. hasItem reports the items of the voter.
func (r *Record) ReportProposals(vote *Vote, hasItem func(sharing.WriteID) bool) {
	if vote.IsAbstention = r.IsAbstaining(); vote.IsAbstention {
		return
	}
	if vote.Latest = r.GetLatest(); r.Accepted != nil {
		committed := &r.Committed.State
		vote.Committed = &Proposal{Ballot: r.Committed.Ballot, State: State{Value: committed.Value, History: committed.History}}
	}
	vote.HeldWrites = vote.Latest.State.selectUnprovenWrites(hasItem)
}

// RevokesWriteOf reports whether request is a chosen accept, one of whose writes a later commit of r shows as not saved.
func (r *Record) RevokesWriteOf(request *AcceptRequest) bool {
	return request.IsChosen && r.Committed.Ballot.IsAbove(request.Proposal.Ballot) &&
		r.Committed.State.RevokesWriteOf(&request.Proposal.State)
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
	r.setAccepted(proposal, false)
	return true
}

// Learn records that proposal is chosen.
func (r *Record) Learn(proposal *Proposal) (isChanged bool) {
	if !proposal.Ballot.IsAbove(r.Committed.Ballot) {
		return false
	}
	r.Committed = *proposal
	if r.Accepted != nil && !r.Accepted.Ballot.IsAbove(proposal.Ballot) {
		r.Accepted, r.Origin, r.IsInherited = nil, nil, false
	}
	r.removeResolvedPromises()
	r.endResolvedAbstention()
	return true
}

// MergeProposal adds an uncommitted proposal, or nil, that a donor holds.
func (r *Record) MergeProposal(proposal *Proposal) (isChanged bool) {
	if isChanged = proposal != nil && proposal.Ballot.IsAbove(r.GetLatest().Ballot); isChanged {
		r.setAccepted(proposal, true)
	}
	return isChanged
}

// Merge adds the proposals and promises of donor to r.
func (r *Record) Merge(donor *Record) (isChanged bool) {
	isChanged = r.Learn(&donor.Committed)
	isChanged = r.MergeProposal(donor.Accepted) || isChanged
	isChanged = r.MergeUnconfirmed(donor.Unconfirmed) || isChanged
	for _, ballot := range donor.Promises {
		isChanged = r.addPromise(ballot) || isChanged
	}
	if donor.PinnedPromise.IsAbove(getMaxBallot(r.PinnedPromise, r.GetLatest().Ballot)) {
		r.PinnedPromise, isChanged = donor.PinnedPromise, true
	}
	return isChanged
}

func (r *Record) setAccepted(proposal *Proposal, isInherited bool) {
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
