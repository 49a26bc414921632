package register

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Any promise quorum is a Paxos quorum, so a ballot may choose one whose members do not hold an unverified put. That
// put was then neither acknowledged nor read: a group that loses its vote copies the proposal before it promises.
// Every copy therefore counts as a vote.

// omitPut continues the ballot without the promises that hold writeID, if the others can form a quorum.
func (p *Proposer) omitPut(writeID sharing.WriteID) (isOmitted bool) {
	if omitted := p.selectOmittedVoters(); !p.addOmittedVoters(&omitted, writeID) {
		return false
	}
	p.omittedWrites = append(p.omittedWrites, writeID)
	p.recountPromises()
	return true
}

// addOmittedVoters adds the voters whose promise holds writeID to omitted, unless that leaves no quorum.
func (p *Proposer) addOmittedVoters(omitted *placement.VoterSet, writeID sharing.WriteID) (isChanged bool) {
	extended, remaining := *omitted, placement.VoterSet{}
	for stripe := range p.grantedPromises {
		for member := range (placement.AllMembers &^ omitted[stripe]).All() {
			switch vote := p.grantedPromises[stripe][member]; {
			case vote != nil && vote.Latest.State.IsCurrent(writeID):
				extended[stripe] = extended[stripe].Add(member)
			case vote != nil || p.awaitsAbsentVoters:
				remaining[stripe] = remaining[stripe].Add(member)
			}
		}
	}
	if isChanged = extended != *omitted && p.layout.IsPromiseQuorum(remaining); isChanged {
		*omitted = extended
	}
	return isChanged
}

// selectOmittedVoters starts from no voter, because a late promise can end the omission of a write.
func (p *Proposer) selectOmittedVoters() (omitted placement.VoterSet) {
	for _, writeID := range p.omittedWrites {
		p.addOmittedVoters(&omitted, writeID)
	}
	return omitted
}

// recountPromises counts only the promises that hold no omitted write.
func (p *Proposer) recountPromises() {
	omitted := p.selectOmittedVoters()
	p.reported = reportedProposals{}
	for stripe, group := range p.layout.Primaries {
		for member := range (placement.AllMembers &^ omitted[stripe]).All() {
			if vote := p.grantedPromises[stripe][member]; vote != nil {
				p.reported.addPromise(stripe, placement.NodeID{Group: group, Member: member}, vote)
				p.promises.tally.addVote(stripe, member, &vote.Voter)
			}
		}
	}
	p.promises.excludeVoters(omitted)
}
