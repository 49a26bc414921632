package register

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// commitQuery reads the committed state of each voter. The promise of a voter that has accepted two proposals
// since its last commit names only the latest write of that state.
type commitQuery struct {
	request   ReadRequest
	startedAt time.Duration
	pending   placement.VoterSet
	// committers holds the voters that report each write as committed.
	committers map[sharing.WriteID]placement.VoterSet
	// highestCommit is the highest committed ballot that any voter reports.
	highestCommit Ballot
}

func (p *Proposer) startCommitQuery() {
	p.commitQuery = &commitQuery{
		request: ReadRequest{
			Key: p.layout.Key, Path: p.prepare.Path, ReadSelection: ReadSelection{NeedsHistory: true, OmitsSecret: true},
		},
		startedAt: p.environment.GetElapsedTime(), pending: getAvailableVoters(p.environment, p.layout),
		committers: map[sharing.WriteID]placement.VoterSet{},
	}
	for stripe, members := range p.commitQuery.pending {
		for member := range members.All() {
			p.environment.Send(placement.NodeID{Group: p.layout.Primaries[stripe], Member: member}, &p.commitQuery.request)
		}
	}
}

// handleCommitReport records the reply of node to p.commitQuery. message is nil if the call failed.
func (p *Proposer) handleCommitReport(node placement.NodeID, message codec.Message) {
	query := p.commitQuery
	stripe, _ := p.layout.FindStripe(node.Group)
	query.pending[stripe] = query.pending[stripe].Remove(node.Member)
	reply, _ := message.(*ReadReply)
	if reply == nil || reply.History == nil {
		return
	}
	query.highestCommit = getMaxBallot(query.highestCommit, reply.CommittedBallot)
	committed := State{Value: reply.Committed, History: *reply.History}
	for value := range committed.AllWrites() {
		committers := query.committers[value.WriteID]
		committers[stripe] = committers[stripe].Add(node.Member)
		query.committers[value.WriteID] = committers
	}
}

func (p *Proposer) awaitsCommitQuery() bool {
	query := p.commitQuery
	return query != nil && query.pending != placement.VoterSet{} &&
		p.environment.GetElapsedTime()-query.startedAt <= GetVoteTimeout(p.environment.GetQueueingDelay())
}

// isCommitWitnessed reports whether two members of a group have shown writeID in their committed states.
func (p *Proposer) isCommitWitnessed(writeID sharing.WriteID) bool {
	var committers placement.VoterSet
	if p.commitQuery != nil {
		committers = p.commitQuery.committers[writeID]
	}
	for stripe := range p.grantedPromises {
		for member := range placement.AllMembers.All() {
			if vote := p.grantedPromises[stripe][member]; vote != nil && vote.showsCommit(writeID) {
				committers[stripe] = committers[stripe].Add(member)
			}
			if isWitnessed(committers) {
				return true
			}
		}
	}
	return false
}

// showsCommit reports whether the promise v shows writeID in the committed state of its sender.
func (v *Vote) showsCommit(writeID sharing.WriteID) bool {
	if v.CommittedWriteID == nil {
		return v.Latest.State.HasWrite(writeID)
	}
	return *v.CommittedWriteID == writeID || v.Committed != nil && v.Committed.State.HasWrite(writeID)
}
