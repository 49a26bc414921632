package register

import (
	"time"

	"sharevault/internal/placement"
)

// StrictQuorumTimeout is the least time for which an operation seeks a strict quorum, before it
// regards the silent members as unreachable and ends with an ordinary quorum.
const StrictQuorumTimeout = time.Second

// confirmation delays the result of a chosen ballot until a strict write quorum knows of it, or
// the members that its groups lack are unreachable. Otherwise one liar and 3 late homes in each
// of two groups would be a strict read quorum that denies an acknowledged write.
type confirmation struct {
	// request is the accept with the commit. A higher promise can be withdrawn, so a rejection would
	// prove nothing of a member that awaits the commit notice.
	request            AcceptRequest
	pending, confirmed placement.VoterSet
	deadline           time.Duration
}

// getInformedVoters returns the voters that have promised, accepted or confirmed the ballot. A group
// counts only with 7 votes of one epoch and phase, because catch-up restores no others.
func (p *Proposer) getInformedVoters() (informed placement.VoterSet) {
	promised, accepted := p.promises.tally.getVoters(), p.accepts.tally.getVoters()
	for stripe := range informed {
		if max(promised[stripe].Count(), accepted[stripe].Count()) < placement.MinActiveMemberCount {
			continue
		}
		if informed[stripe] = promised[stripe] | accepted[stripe]; p.confirmation != nil {
			informed[stripe] |= p.confirmation.confirmed[stripe]
		}
	}
	return informed
}

// startConfirmation asks the reachable members that informed lacks.
func (p *Proposer) startConfirmation(informed placement.VoterSet) {
	c := &confirmation{
		request:  AcceptRequest{Path: p.prepare.Path, Proposal: p.result.Proposal, Origin: p.origin, IsChosen: true},
		deadline: p.environment.GetElapsedTime() + StrictQuorumTimeout + 2*p.environment.GetQueueingDelay(),
	}
	p.confirmation = c
	for stripe, members := range p.getReachableVoters() {
		if informed[stripe] == 0 {
			continue
		}
		c.pending[stripe] = members &^ informed[stripe]
		for member := range c.pending[stripe].All() {
			p.environment.Send(placement.NodeID{Group: p.layout.Primaries[stripe], Member: member}, &c.request)
		}
	}
}

func (p *Proposer) getReachableVoters() (voters placement.VoterSet) {
	for stripe, group := range p.layout.Primaries {
		for member := range placement.AllMembers.All() {
			state := p.environment.GetPeerState(placement.NodeID{Group: group, Member: member})
			if state.IsAvailable || state.IsRefusing {
				voters[stripe] = voters[stripe].Add(member)
			}
		}
	}
	return voters
}

// handleVote records the reply of member, which is nil if the call failed.
func (c *confirmation) handleVote(stripe int, member placement.MemberIndex, vote *Vote) {
	c.pending[stripe] = c.pending[stripe].Remove(member)
	if vote != nil && vote.IsReady && (vote.IsGranted || vote.Floor.IsAbove(c.request.Proposal.Ballot)) {
		c.confirmed[stripe] = c.confirmed[stripe].Add(member)
	}
}

// isConfirmed reports whether the informed voters are a strict quorum, or no reply that is still due
// can add a group to it. Fewer than 3 groups are worth the wait: a group that lacks only a liar and
// 2 other homes hides nothing.
func (p *Proposer) isConfirmed() bool {
	informed := p.getInformedVoters()
	if p.layout.IsStrictWriteQuorum(informed) || p.environment.GetElapsedTime() >= p.confirmation.deadline {
		return true
	}
	for stripe, reachable := range p.getReachableVoters() {
		expected := informed[stripe] | p.confirmation.pending[stripe]&reachable
		if informed[stripe] == 0 {
			expected = p.accepts.tally.granted[stripe] | p.accepts.pending[stripe]&reachable
		}
		if !p.layout.IsStrictWriteGroup(stripe, informed[stripe]) && p.layout.IsStrictWriteGroup(stripe, expected) {
			return false
		}
	}
	return true
}
