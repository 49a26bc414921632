package register

import "github.com/wayward-custody/sharevault/internal/core/placement"

// startConfirmation begins the last round of a chosen ballot. It delays the result until a write
// quorum has stored the commit, so that any read quorum can return an acknowledged write without
// further votes. It also asks the homes outside their epoch, because they answer reads.
func (p *Proposer) startConfirmation() {
	request := &AcceptRequest{Path: p.prepare.Path, Proposal: p.result.Proposal, Origin: p.origin, IsChosen: true}
	p.confirmations = newRound(p.environment, p.layout, request)
	p.confirmations.askNearestQuorum(p.needsAllGroups(), true)
	if p.origin != nil {
		p.confirmations.askVoters(placement.GroupSize) // A notice has no origin, so a voter could deny it.
	}
}

// handleConfirmation records the reply of node, which is nil if the call failed. A voter with a later
// commit rejects the accept, but confirms, unless that commit revokes a write of the proposal.
func (p *Proposer) handleConfirmation(node placement.NodeID, vote *Vote) {
	if vote != nil && vote.Floor.IsAbove(p.prepare.Ballot) && !vote.RevokesWrite {
		vote = &Vote{Voter: vote.Voter, IsReady: vote.IsReady, IsGranted: true}
	}
	p.confirmations.handleVote(node, vote)
}
