package register

import (
	"bytes"
	"slices"

	"sharevault/internal/placement"
)

// writeBackPollCount is the number of polls that a write-back takes: one fetches the whole proposal, and the next sends it.
const writeBackPollCount = 2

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
	// hasStrictQuorumTimedOut is true once every node has been asked, and StrictQuorumTimeout has passed since.
	hasStrictQuorumTimedOut bool
}

// candidate is a proposal that some node reported.
type candidate struct {
	ballot   Ballot
	value    Value
	isChosen bool
	// isReplicated is true once 3 groups are known to hold the proposal. It then survives the
	// rollback of one group that recovers while another is down.
	isReplicated bool
	// pollCount counts the polls of every node that have begun since the proposal was reported.
	pollCount int
	// isFresh is true once no higher ballot can have been chosen before the read began.
	isFresh bool
	// votes is allocated at the first vote.
	votes *tally
	// committers holds the voters that report the proposal as chosen.
	committers placement.VoterSet
	// writeBacks holds each distinct whole proposal that a node sent with ballot and value.
	writeBacks []*AcceptRequest
	// writtenBackCount is the length of the prefix of writeBacks that has been sent.
	writtenBackCount int
	// check is the evidence of the items for the next write-back, or nil.
	check *itemCheck
}

// addCandidate keeps different values under one ballot apart, because one of them is a lie.
func (e *evidence) addCandidate(ballot Ballot, value *Value) *candidate {
	index, _ := slices.BinarySearchFunc(e.candidates, ballot, func(c *candidate, ballot Ballot) int {
		return ballot.Compare(c.ballot)
	})
	for ; index < len(e.candidates) && e.candidates[index].ballot == ballot; index++ {
		if e.candidates[index].value == *value {
			return e.candidates[index]
		}
	}
	isInitial := ballot == Ballot{} && *value == Value{}
	added := &candidate{ballot: ballot, value: *value, isChosen: isInitial, isReplicated: isInitial}
	e.candidates = slices.Insert(e.candidates, index, added)
	return added
}

// isAboveCandidates reports whether no node has reported a proposal at or above ballot.
func (e *evidence) isAboveCandidates(ballot Ballot) bool {
	return len(e.candidates) > 0 && ballot.IsAbove(e.candidates[0].ballot)
}

func (e *evidence) addReply(node placement.NodeID, request *ReadRequest, reply *ReadReply) {
	stripe, isPrimary := e.layout.FindStripe(node.Group)
	if !isPrimary {
		return
	}
	committed := e.addCandidate(reply.CommittedBallot, &reply.Committed)
	committed.committers[stripe] = committed.committers[stripe].Add(node.Member)
	e.updateChoice(committed)
	if !reply.Role.IsVoterOf(e.layout) {
		return
	}
	latest := reply.CommittedBallot
	if reply.Accepted != nil {
		latest = reply.Accepted.Ballot
		accepted := e.addCandidate(latest, &reply.Accepted.State.Value)
		e.addVote(accepted, node, &reply.Voter)
		if request.NeedsState {
			accepted.addWriteBack(&AcceptRequest{Path: request.Path, Proposal: *reply.Accepted, Certificate: reply.Certificate})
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
		c.isChosen, c.isReplicated = true, true
	}
	if c.isReplicated || c.votes == nil {
		return
	}
	voters := c.votes.getAcceptVoters()
	for stripe, members := range c.committers {
		voters[stripe] |= members
	}
	c.isChosen = e.layout.IsAcceptQuorum(voters) || c.isChosen
	c.isReplicated = e.layout.IsReplicationQuorum(voters)
}

// addWriteBack ignores a request without a certificate, which nodes would take for the reader's own proposal.
func (c *candidate) addWriteBack(request *AcceptRequest) {
	isKnown := slices.ContainsFunc(c.writeBacks, func(known *AcceptRequest) bool {
		return known.Proposal.IsEqual(&request.Proposal) && bytes.Equal(known.Certificate, request.Certificate)
	})
	if !isKnown && len(request.Certificate) > 0 {
		c.writeBacks = append(c.writeBacks, request)
	}
}

// isReturnable reports whether c is chosen and no higher ballot was chosen
// before the read began. Such a ballot would have been promised by a write
// quorum, which intersects every read quorum, and accepted by an accept quorum,
// which intersects every write quorum. c must also be replicated, unless its write-back has timed out.
func (e *evidence) isReturnable(c *candidate) bool {
	if c.isChosen && !c.isFresh {
		c.isFresh = e.hasReadQuorum(c) || e.layout.IsWriteQuorum(e.getVotersAtOrBelow(&e.latest, c.ballot))
	}
	return c.isChosen && c.isFresh && (c.isReplicated || c.pollCount > writeBackPollCount)
}

// hasReadQuorum reports whether a read quorum has promised nothing above c.
//
// An ordinary quorum may meet a write quorum only in liars. It therefore counts only if the other
// nodes do not answer, and never against a higher chosen proposal.
func (e *evidence) hasReadQuorum(c *candidate) bool {
	voters := e.getVotersAtOrBelow(&e.floors, c.ballot)
	isHigherChoice := func(other *candidate) bool { return other.isChosen && other.ballot.IsAbove(c.ballot) }
	return e.layout.IsStrictReadQuorum(voters) ||
		e.hasStrictQuorumTimedOut && e.layout.IsReadQuorum(voters) && !slices.ContainsFunc(e.candidates, isHigherChoice)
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
