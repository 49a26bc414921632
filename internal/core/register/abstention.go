package register

import "github.com/wayward-custody/sharevault/internal/core/placement"

// The signature of an expired or revoked key does not show when it was made. If a catch-up can neither
// confirm nor refute such a proposal, both simple choices are unsafe: a node that keeps it becomes the second
// witness of a liar, and one that drops it may forget its own vote. The node therefore stores the proposal
// apart, as [Record.Unconfirmed], and abstains for that key:
//
//   - It shows the proposal to no client, and is no witness of it.
//   - It counts toward no read quorum.
//   - Its promise reports no proposal, and counts only beside a strict read quorum of other promises.
//
// The proposal raises its floor, so the node asks a worker for a higher ballot, whose commit ends the abstention.
// model/abstention.pml checks these rules.

// IsAbstaining reports whether r may lack a vote of its acceptor.
func (r *Record) IsAbstaining() bool { return r.Unconfirmed != nil }

// MergeUnconfirmed makes r abstain until it has committed proposal or a higher one, or holds proposal on
// other evidence. proposal may be nil.
func (r *Record) MergeUnconfirmed(proposal *Proposal) (isChanged bool) {
	if proposal == nil || r.isResolved(proposal) || r.IsAbstaining() && !proposal.Ballot.IsAbove(r.Unconfirmed.Ballot) {
		return false
	}
	r.Unconfirmed = proposal
	return true
}

// isResolved reports whether r reports every vote that its acceptor may have cast up to proposal.
func (r *Record) isResolved(proposal *Proposal) bool {
	return !proposal.Ballot.IsAbove(r.Committed.Ballot) || r.Accepted != nil && r.Accepted.IsEqual(proposal)
}

func (r *Record) endResolvedAbstention() {
	if r.IsAbstaining() && r.isResolved(r.Unconfirmed) {
		r.Unconfirmed = nil
	}
}

// hasInformedQuorum reports whether the promises of voters, a promise quorum, show each proposal that a
// write quorum accepts under a lower ballot. Without this rule, 4 abstainers in each of two groups would
// block the ballot that ends their abstention.
func (r *round) hasInformedQuorum(voters placement.VoterSet) bool {
	var informed placement.VoterSet
	hasCurrentGroup := r.abstainers == placement.VoterSet{}
	for stripe, members := range voters {
		// Catch-up may not restore the promises of a smaller group.
		if members.Count() >= placement.MinActiveMemberCount {
			informed[stripe] = members &^ r.abstainers[stripe]
		}
		// Suspended groups alone may lack the proposals of their pair.
		hasCurrentGroup = hasCurrentGroup ||
			!r.suspended.Contains(stripe) && informed[stripe].Count() >= placement.AcceptMemberCount
	}
	return hasCurrentGroup && informed.IsStrictReadQuorum()
}

// excludeUnprovedVoters removes the promises of those of voters that do not count as abstentions. It reports whether
// there was one.
func (p *Proposer) excludeUnprovedVoters(voters placement.VoterSet) (isChanged bool) {
	for stripe := range voters {
		voters[stripe] &^= p.promises.abstainers[stripe]
	}
	p.unprovedVoters = p.unprovedVoters.Union(voters)
	return p.promises.excludeVoters(voters)
}

// countUnprovedAsAbstainers lets the excluded promises with an unproved proposal count as abstentions, and reports
// whether there was one. Any voter may abstain, so [round.hasInformedQuorum] keeps each proposal of a write quorum. One
// that only an accept quorum has can be lost, so this is only for a ballot that cannot reach a quorum otherwise.
func (p *Proposer) countUnprovedAsAbstainers() (isChanged bool) {
	promises := p.promises
	for stripe, members := range p.unprovedVoters {
		for member := range (members &^ promises.abstainers[stripe] &^ promises.tally.granted[stripe]).All() {
			promises.abstainers[stripe], isChanged = promises.abstainers[stripe].Add(member), true
			promises.tally.addVote(stripe, member, &p.grantedPromises[stripe][member].Voter)
		}
	}
	return isChanged
}
