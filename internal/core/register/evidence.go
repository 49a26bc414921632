package register

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// evidence decides, from replies received after a read began, which values the
// read may return.
type evidence struct {
	selection  ReadSelection
	clusterMap *placement.Map
	layout     *placement.Layout
	answered   placement.VoterSet
	// terms holds the report that came with each of floors, and those of other nodes.
	terms suspension.Evidence
	// floors holds the lowest [ReadReply.GetReadFloor] of each voter.
	floors [placement.StripeCount][placement.GroupSize]Ballot
	// move is nil unless the key range can have substitutes.
	move *moveEvidence
	// candidates holds the reported proposals, highest ballot first.
	candidates []*candidate
	// hasStrictQuorumTimedOut is true once every node has been asked, and strictQuorumTimeout has passed since.
	hasStrictQuorumTimedOut bool
}

// candidate is a proposal that some node reported.
type candidate struct {
	ballot Ballot
	value  Value
	// history is nil unless the read needs it.
	history *History
	// selected is the version that the read asks for, or a zero value.
	selected *Value
	// isReplicated is true once a write quorum is known to have accepted the proposal irrevocably. Every
	// later read quorum then reports it, and it survives whatever an acknowledged write survives.
	isReplicated bool
	// isFresh is true once no other value can have been replicated under a higher ballot before the read began.
	isFresh bool
	// votes is allocated at the first vote.
	votes *tally
	// committers holds the voters that report the proposal as chosen, and acceptors those that report it as unfinished.
	committers, acceptors placement.VoterSet
	// sourceCommitters holds the substitutes in the source of a move that report the proposal as chosen.
	sourceCommitters placement.MemberSet
	// writeBacks holds each distinct whole proposal that a node sent with ballot and value.
	writeBacks []*AcceptRequest
	// writtenBackCount is the length of the prefix of writeBacks that has been sent.
	writtenBackCount int
	// check is the evidence of the items for the next write-back, or nil.
	check *itemCheck
}

// getState returns nil unless the read needs the history.
func (c *candidate) getState() *State {
	if c.history == nil {
		return nil
	}
	return &State{Value: c.value, History: *c.history}
}

// addCandidate keeps different values under one ballot apart, because one of them is a lie.
// history may be nil.
func (e *evidence) addCandidate(ballot Ballot, value *Value, history *History) *candidate {
	var ownHistory *History
	if e.selection.includesHistory() {
		ownHistory = new(*cmp.Or(history, &History{}))
	}
	index, _ := slices.BinarySearchFunc(e.candidates, ballot, func(c *candidate, ballot Ballot) int {
		return ballot.Compare(c.ballot)
	})
	for ; index < len(e.candidates) && e.candidates[index].ballot == ballot; index++ {
		if c := e.candidates[index]; c.value == *value && (ownHistory == nil || ownHistory.isEqual(c.history)) {
			return c
		}
	}
	isInitial := ballot == Ballot{} && *value == Value{} && (ownHistory == nil || ownHistory.isEqual(&History{}))
	added := &candidate{ballot: ballot, value: *value, history: ownHistory, isReplicated: isInitial}
	if added.selected = selectVersion(&added.value, ownHistory, e.selection.Version); added.selected == nil {
		added.selected = new(Value)
	}
	e.candidates = slices.Insert(e.candidates, index, added)
	return added
}

// hasReplicatedFrom reports whether a proposal at or above ballot is known to be replicated.
func (e *evidence) hasReplicatedFrom(ballot Ballot) bool {
	return slices.ContainsFunc(e.candidates, func(c *candidate) bool { return c.isReplicated && !ballot.IsAbove(c.ballot) })
}

func (e *evidence) addReply(node placement.NodeID, request *ReadRequest, reply *ReadReply) {
	e.addSubstituteReply(node, reply)
	stripe, isPrimary := e.layout.FindStripe(node.Group)
	if !isPrimary {
		return
	}
	committed := e.addCandidate(reply.CommittedBallot, &reply.Committed, reply.History)
	committed.committers[stripe] = committed.committers[stripe].Add(node.Member)
	e.updateChoice(committed)
	if !reply.Role.IsVoterOf(e.layout) {
		return
	}
	if reply.Accepted != nil {
		accepted := e.addCandidate(reply.Accepted.Ballot, &reply.Accepted.State.Value, &reply.Accepted.State.History)
		accepted.acceptors[stripe] = accepted.acceptors[stripe].Add(node.Member)
		if reply.Role.CanVoteIn(e.layout) {
			e.addVote(accepted, node, &reply.Voter)
		}
		if request.NeedsState {
			accepted.addWriteBack(&AcceptRequest{Path: request.Path, Proposal: *reply.Accepted, Certificate: reply.Certificate, Origin: reply.Origin})
		}
	}
	isFirst := e.terms.SetReport(e.clusterMap, node, reply.Role.Suspension) || !e.answered[stripe].Contains(node.Member)
	e.answered[stripe] = e.answered[stripe].Add(node.Member)
	if floor := &e.floors[stripe][node.Member]; isFirst || floor.IsAbove(reply.GetReadFloor()) {
		*floor = reply.GetReadFloor()
	}
}

// addVote records that node, a voter, has durably and irrevocably accepted accepted.
func (e *evidence) addVote(accepted *candidate, node placement.NodeID, voter *Voter) {
	if accepted.isReplicated || voter.Epoch.IsZero() {
		return
	}
	if accepted.votes == nil {
		accepted.votes = new(tally)
	}
	stripe, _ := e.layout.FindStripe(node.Group)
	accepted.votes.addVote(stripe, node.Member, voter)
	e.updateChoice(accepted)
}

// updateChoice believes a commit that two members of a group report. A single report counts as a
// vote: if it is true the proposal is chosen, and a liar could as well claim the vote.
func (e *evidence) updateChoice(c *candidate) {
	if isWitnessed(c.committers) {
		c.isReplicated = true
	}
	if c.isReplicated || c.votes == nil {
		return
	}
	voters := c.votes.getVoters()
	for stripe, members := range c.committers {
		voters[stripe] |= members
	}
	c.isReplicated = e.layout.IsWriteQuorum(voters)
}

// addWriteBack ignores a request without a certificate, which nodes would take for the reader's own proposal.
func (c *candidate) addWriteBack(request *AcceptRequest) {
	isKnown := slices.ContainsFunc(c.writeBacks, func(known *AcceptRequest) bool {
		return bytes.Equal(codec.Encode(known), codec.Encode(request))
	})
	if !isKnown && len(request.Certificate) > 0 {
		c.writeBacks = append(c.writeBacks, request)
	}
}

// isReturnable reports whether c is replicated, and no other value was replicated under a higher ballot
// before the read began. The write quorum of such a value intersects every read quorum.
func (e *evidence) isReturnable(c *candidate) bool {
	if c.isReplicated && !c.isFresh {
		c.isFresh = e.hasReadQuorum(c)
	}
	return c.isReplicated && c.isFresh
}

// hasReadQuorum reports whether a read quorum permits the value of c.
//
// A quorum that is not strict may meet a write quorum only in the liars of several groups. It therefore
// counts only if the other nodes do not answer, and never against a higher replicated proposal. It may
// miss a pair, so its voters must not be armed.
func (e *evidence) hasReadQuorum(c *candidate) bool {
	voters := e.getVotersAtOrBelow(c.ballot)
	if e.terms.PermitsRead(e.layout.Primaries, voters) {
		return true
	}
	isStrict, hasSharePositions := e.hasSubstitutedQuorum(voters, c.ballot)
	isHigher := func(other *candidate) bool { return other.isReplicated && other.ballot.IsAbove(c.ballot) }
	return isStrict || e.hasStrictQuorumTimedOut && (hasSharePositions || e.isUnarmedReadQuorum(e.layout, voters)) &&
		!slices.ContainsFunc(e.candidates, isHigher)
}

func (e *evidence) isUnarmedReadQuorum(layout *placement.Layout, voters placement.VoterSet) bool {
	return layout.IsReadQuorum(e.terms.SelectUnarmedVoters(layout.Primaries, voters))
}

func (e *evidence) getVotersAtOrBelow(limit Ballot) placement.VoterSet {
	voters := e.answered
	for stripe, members := range e.answered {
		for member := range members.All() {
			if e.floors[stripe][member].IsAbove(limit) {
				voters[stripe] = voters[stripe].Remove(member)
			}
		}
	}
	return voters
}
