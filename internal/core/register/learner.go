package register

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// MaxVoteQuerySize bounds the names of a [VoteQuery], so that the largest states fit in one reply.
const MaxVoteQuerySize = 64

// VoteQuery asks a voter, on behalf of a node without a commit notice, for its proposals of writes.
type VoteQuery struct{ Names []sharing.WriteName }

// GetType implements [protocol.Request].
func (*VoteQuery) GetType() protocol.Type { return protocol.TypeQueryVotes }

// Code implements [codec.Message].
func (m *VoteQuery) Code(c *codec.Codec) {
	codec.List(c, &m.Names, (*sharing.WriteName).Code)
	c.Require(len(m.Names) <= MaxVoteQuerySize)
}

// VoteQueryReply has one element for each name.
type VoteQueryReply struct{ Reports []VoteReport }

// Code implements [codec.Message].
func (m *VoteQueryReply) Code(c *codec.Codec) {
	codec.List(c, &m.Reports, (*VoteReport).Code)
	c.Require(len(m.Reports) <= MaxVoteQuerySize)
}

// VoteReport is a voter's committed proposal of one write, or else its own durable and irrevocable vote for one.
type VoteReport struct {
	// Proposal is nil if the voter has neither.
	Proposal    *Proposal
	IsCommitted bool
	// Voter and Role are set for a vote.
	Voter Voter
	Role  Role
}

// Code implements [codec.Message].
func (m *VoteReport) Code(c *codec.Codec) {
	codec.Optional(c, &m.Proposal, (*Proposal).Code)
	c.Bool(&m.IsCommitted)
	m.Voter.Code(c)
	m.Role.Code(c)
}

// Learner finds a chosen proposal in the reports of the voters of one key.
type Learner struct {
	Layout     placement.Layout
	candidates []*learnerCandidate
}

type learnerCandidate struct {
	proposal   *Proposal
	votes      tally
	committers placement.VoterSet
}

// AddReport records the report of the voter at member of stripe.
func (l *Learner) AddReport(stripe int, member placement.MemberIndex, report *VoteReport) {
	if report.Proposal == nil {
		return
	}
	index := slices.IndexFunc(l.candidates, func(c *learnerCandidate) bool { return c.proposal.IsEqual(report.Proposal) })
	if index < 0 {
		index, l.candidates = len(l.candidates), append(l.candidates, &learnerCandidate{proposal: report.Proposal})
	}
	if c := l.candidates[index]; report.IsCommitted {
		c.committers[stripe] = c.committers[stripe].Add(member)
	} else if report.Role.CanVoteIn(&l.Layout) {
		c.votes.addVote(stripe, member, &report.Voter)
	}
}

// FindChosenProposal returns a proposal that witnesses have committed or that a write quorum has
// accepted, or nil. An accept quorum does not suffice: a commit erases the previous version, so
// it must survive every fault that an acknowledged write survives. See also [Learner.ListUnverifiedWrites].
func (l *Learner) FindChosenProposal() *Proposal {
	for _, c := range l.candidates {
		voters := c.votes.getVoters()
		for stripe, members := range c.committers {
			voters[stripe] |= members // As in a read, a single commit counts as a vote.
		}
		if isWitnessed(c.committers) || l.Layout.IsWriteQuorum(voters) {
			return c.proposal
		}
	}
	return nil
}

// ListUnverifiedWrites returns the writes of which the caller must verify 8 shares before it commits chosen, the
// result of [Learner.FindChosenProposal], over its own committed state.
func (l *Learner) ListUnverifiedWrites(chosen *Proposal, committed *State) (writes []*Value) {
	for value := range chosen.State.AllWrites() {
		isWitnessedWrite := slices.ContainsFunc(l.candidates, func(c *learnerCandidate) bool {
			return isWitnessed(c.committers) && c.proposal.State.HasWrite(value.WriteID)
		})
		isUnfinishedRefresh := value.RefreshedAt != 0 && !committed.HasWrite(value.WriteID)
		endsPredecessors := value == &chosen.State.Value && !chosen.State.Predecessors.IsUnverified
		if !isWitnessedWrite && (endsPredecessors || isUnfinishedRefresh) {
			writes = append(writes, value)
		}
	}
	return writes
}
