package register

import (
	"slices"

	"sharevault/internal/placement"
)

// evidence decides, from replies received after a read began, which values the
// read may return.
type evidence struct {
	layout   *placement.Layout
	answered placement.VoterSet
	// floors and latest hold each voter's first reply. A later reply is at a
	// ballot at least as high, or has lost a withdrawn promise.
	floors, latest [placement.StripeCount][placement.GroupSize]Ballot
	// candidates holds the reported proposals, highest ballot first.
	candidates []*candidate
}

// candidate is a proposal that some node reported.
type candidate struct {
	ballot   Ballot
	value    Value
	isChosen bool
	// isFresh is true once no higher ballot can have been chosen before the read began.
	isFresh bool
	// votes is allocated at the first vote.
	votes *tally
	// proposal is set if a node sent the whole state.
	proposal *Proposal
}

func (e *evidence) addCandidate(ballot Ballot, value *Value) *candidate {
	index, isPresent := slices.BinarySearchFunc(e.candidates, ballot, func(c *candidate, ballot Ballot) int {
		return ballot.Compare(c.ballot)
	})
	if !isPresent {
		e.candidates = slices.Insert(e.candidates, index, &candidate{ballot: ballot, value: *value})
	}
	return e.candidates[index]
}

func (e *evidence) addReply(node placement.NodeID, request *ReadRequest, reply *ReadReply) {
	e.addCandidate(reply.CommittedBallot, &reply.Committed).isChosen = true
	stripe, isPrimary := e.layout.FindStripe(node.Group)
	if !isPrimary || !reply.Role.IsVoterOf(e.layout) {
		return
	}
	latest := reply.CommittedBallot
	if reply.Accepted != nil {
		latest = reply.Accepted.Ballot
		accepted := e.addCandidate(latest, &reply.Accepted.State.Value)
		e.addVote(accepted, node, &reply.Voter)
		if request.NeedsState {
			accepted.proposal = reply.Accepted
		}
	}
	isFirst := !e.answered[stripe].Contains(node.Member)
	if isFirst {
		e.answered[stripe] = e.answered[stripe].Add(node.Member)
		e.latest[stripe][node.Member] = latest
	}
	if floor := &e.floors[stripe][node.Member]; isFirst || floor.IsAbove(reply.Floor) {
		*floor = reply.Floor
	}
}

// addVote records that node, a voter, has durably accepted accepted.
func (e *evidence) addVote(accepted *candidate, node placement.NodeID, voter *Voter) {
	if accepted.isChosen || voter.Epoch.IsZero() {
		return
	}
	if accepted.votes == nil {
		accepted.votes = new(tally)
	}
	stripe, _ := e.layout.FindStripe(node.Group)
	accepted.votes.addVote(stripe, node.Member, voter)
	accepted.isChosen = e.layout.IsAcceptQuorum(accepted.votes.getVoters())
}

// isReturnable reports whether c is chosen and no higher ballot was chosen
// before the read began. Such a ballot would have been promised by a write
// quorum, which intersects every read quorum, and accepted by an accept quorum,
// which intersects every write quorum.
func (e *evidence) isReturnable(c *candidate) bool {
	if c.isChosen && !c.isFresh {
		c.isFresh = e.layout.IsReadQuorum(e.getVotersAtOrBelow(&e.floors, c.ballot)) ||
			e.layout.IsWriteQuorum(e.getVotersAtOrBelow(&e.latest, c.ballot))
	}
	return c.isChosen && c.isFresh
}

func (e *evidence) getVotersAtOrBelow(ballots *[placement.StripeCount][placement.GroupSize]Ballot, limit Ballot) placement.VoterSet {
	voters := e.answered
	for stripe, members := range e.answered {
		for member := range members.All() {
			if ballots[stripe][member].IsAbove(limit) {
				voters[stripe] = voters[stripe].Remove(member)
			}
		}
	}
	return voters
}
