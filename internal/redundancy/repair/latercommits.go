package repair

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// Invariant: a holder ends a write only by committing a state with a higher ballot that two members of one
// primary group have committed. That equals a late commit notice, so the replica's rules for successors and
// predecessors apply unchanged. Silence, an empty record and a lower ballot change nothing.
// model/erasure.pml checks this rule.

// askedMemberCount members of a group include two honest ones.
const askedMemberCount = register.WitnessCount + 1

// KnownCommit is the requester's committed ballot of one key.
type KnownCommit struct {
	Key    placement.KeyID
	Ballot register.Ballot
}

// CommitQuery asks a voter for its commits above Known. The reply is a [register.VoteQueryReply]. It shows the
// requester no more than a fence of the same path, which any node may ask a worker for.
type CommitQuery struct{ Known []KnownCommit }

// GetType implements [protocol.Request].
func (*CommitQuery) GetType() protocol.Type { return protocol.TypeQueryCommits }

// Code implements [codec.Message].
func (m *CommitQuery) Code(c *codec.Codec) {
	codec.List(c, &m.Known, func(known *KnownCommit, c *codec.Codec) {
		known.Key.Code(c)
		known.Ballot.Code(c)
	})
	c.Require(len(m.Known) <= register.MaxVoteQuerySize)
}

// HandleCommitQuery answers request.
func (a *Agent) HandleCommitQuery(request *CommitQuery) (*register.VoteQueryReply, error) {
	if !a.Replica.IsReady() {
		return nil, errNotReady
	}
	reply := &register.VoteQueryReply{Reports: make([]register.VoteReport, len(request.Known))}
	a.Gate.RunEach(len(request.Known), func(index int) {
		known := &request.Known[index]
		if record, err := a.Replica.GetRecord(known.Key); err == nil && record.Committed.Ballot.IsAbove(known.Ballot) {
			reply.Reports[index] = register.VoteReport{Proposal: &record.Committed, IsCommitted: true}
		}
	})
	return reply, nil
}

// listAskedVoters returns up to askedMemberCount reachable members of each primary group of a range. They start
// at this member's index, so that the connections between sites stay few, and this group as a whole asks every voter.
func (a *Agent) listAskedVoters(clusterMap *placement.Map, index placement.RangeIndex) (voters []placement.NodeID) {
	for _, group := range clusterMap.Ranges[index] {
		limit := len(voters) + askedMemberCount
		for offset := 0; offset < placement.GroupSize && len(voters) < limit && !clusterMap.IsRemoved(group); offset++ {
			member := placement.MemberIndex((int(a.Self.Member) + offset) % placement.GroupSize)
			if node := (placement.NodeID{Group: group, Member: member}); node != a.Self && a.IsReachable(node) {
				voters = append(voters, node)
			}
		}
	}
	return voters
}

// commitExchange is the [CommitQuery] to one voter. learners has an element for each key of request.
type commitExchange struct {
	node     placement.NodeID
	request  CommitQuery
	reply    register.VoteQueryReply
	learners []*register.Learner
}

// learnLaterCommits merges the witnessed commits of up to [register.MaxVoteQuerySize] keys, and returns the
// keys for which it has found none. It needs neither a worker nor a write quorum.
func (a *Agent) learnLaterCommits(ctx context.Context, keys []placement.KeyID) (unchanged []placement.KeyID) {
	clusterMap, learners, paths := a.Map.Get(), make([]register.Learner, len(keys)), make([]string, len(keys))
	var exchanges []*commitExchange
	a.Gate.RunEach(len(keys), func(index int) {
		key := keys[index]
		record, err := a.Replica.GetRecord(key)
		if err != nil || record.Path == "" {
			return
		}
		learners[index].Layout, paths[index] = clusterMap.GetLayout(key), record.Path
		for _, node := range a.listAskedVoters(clusterMap, key.GetRange()) {
			offset := slices.IndexFunc(exchanges, func(e *commitExchange) bool { return e.node == node })
			if offset < 0 {
				offset, exchanges = len(exchanges), append(exchanges, &commitExchange{node: node})
			}
			e := exchanges[offset]
			e.request.Known = append(e.request.Known, KnownCommit{Key: key, Ballot: record.Committed.Ballot})
			e.learners = append(e.learners, &learners[index])
		}
	})
	a.runCommitExchanges(ctx, exchanges)
	for index, key := range keys {
		proposal := learners[index].FindChosenProposal()
		if proposal == nil || a.Replica.MergeRecord(&register.Record{Path: paths[index], Committed: *proposal}) != nil {
			unchanged = append(unchanged, key)
		}
	}
	return unchanged
}

// runCommitExchanges passes the reported commits to the learners. It omits votes, which would need a check of items.
func (a *Agent) runCommitExchanges(ctx context.Context, exchanges []*commitExchange) {
	ctx, cancel := a.Runtime.WithTimeout(ctx, voteQueryTimeout)
	defer cancel()
	a.RunAll(len(exchanges), func(index int) {
		if e := exchanges[index]; a.Call(ctx, e.node, &e.request, &e.reply) != nil || len(e.reply.Reports) != len(e.learners) {
			e.reply.Reports = nil
		}
	})
	for _, e := range exchanges {
		for index := range e.reply.Reports {
			if report, learner := &e.reply.Reports[index], e.learners[index]; report.IsCommitted {
				stripe, _ := learner.Layout.FindStripe(e.node.Group)
				learner.AddReport(stripe, e.node.Member, report)
			}
		}
	}
}

func (s *Scheduler) hasWithheldKeys(*groupState) bool { return s.agent.Replica.HasWithheldKeys() }

// learnUndeletes lets a read-only client obtain the share of a holder that has missed an undelete within one read.
// The periodic comparisons take longer than its timeout.
func (s *Scheduler) learnUndeletes(ctx context.Context, _ *groupState) {
	s.agent.learnLaterCommits(ctx, s.agent.Replica.TakeWithheldKeys())
}
