package repair

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// learningInterval is the unit of the delays between the vote queries for a pending write, and
	// maxLearningDelay the longest delay in that unit.
	learningInterval = time.Second
	maxLearningDelay = 32
	voteQueryTimeout = 2 * time.Second
)

// learnDueCommits commits the chosen writes whose commit notice never came, while no worker does
// so by a ballot. Only a committed write is repaired onto spares, and lets its predecessor be erased.
// An inherited write does not wait for a worker: an earlier release may have acknowledged it.
func (s *Scheduler) learnDueCommits(ctx context.Context, _ *groupState) {
	if !s.agent.Replica.IsReady() {
		s.pending.ages = nil
		return
	}
	writes, _ := s.agent.Replica.ListPendingWrites(s.agent.Replica.GetTime() - minPendingAge)
	if s.agent.HasWorker() {
		writes = slices.DeleteFunc(writes, func(write replica.PendingWrite) bool { return !write.IsInherited })
	}
	ages := make(map[sharing.WriteName]uint, len(writes))
	var due []sharing.WriteName
	for _, write := range writes {
		age := s.pending.ages[write.WriteName] + 1
		if ages[write.WriteName] = age; bits.OnesCount(age) == 1 || age%maxLearningDelay == 0 {
			due = append(due, write.WriteName)
		}
	}
	s.pending.ages = ages
	for names := range slices.Chunk(due, register.MaxVoteQuerySize) {
		s.agent.LearnCommits(ctx, names)
	}
}

// voterQuery is the exchange with one voter. learners has an element for each name of request.
type voterQuery struct {
	node     placement.NodeID
	request  register.VoteQuery
	reply    register.VoteQueryReply
	learners []*register.Learner
}

// chosenWrite is a proposal that the reports of its voters prove chosen.
type chosenWrite struct {
	path     string
	proposal *register.Proposal
	// checked has an element for each write whose items the commit needs.
	checked []*writeCopies
}

// writeCopies holds the reports of the holders of one write, by stripe.
type writeCopies [placement.StripeCount]stripeCopy

// isUnverified reports whether a read obtains too few shares from w, if one member of each group has lied.
func (w *writeCopies) isUnverified() bool {
	shareCount := 0
	for stripe := range w {
		fingerprint, isFound := w[stripe].findFingerprint()
		if !isFound {
			continue
		}
		stripeShareCount := placement.SharesPerStripe
		for position := range w[stripe] {
			stripeShareCount = min(stripeShareCount, register.CountShares(stripe, w[stripe].getSlots(fingerprint, position)))
		}
		shareCount += stripeShareCount
	}
	return shareCount < placement.ShareThreshold
}

// LearnCommits asks the voters of names, and commits the proposals that their reports prove chosen.
// A write that no witnesses have committed also needs 8 shares, because its commit ends the previous one.
func (a *Agent) LearnCommits(ctx context.Context, names []sharing.WriteName) {
	var writes []chosenWrite
	var batch describeBatch
	for _, learner := range a.queryVotes(ctx, names) {
		record, err := a.Replica.GetRecord(learner.Layout.Key)
		write := chosenWrite{path: record.Path, proposal: learner.FindChosenProposal()}
		if write.proposal == nil || err != nil || write.path == "" {
			continue
		}
		for _, value := range learner.ListUnverifiedWrites(write.proposal, &record.Committed.State) {
			write.checked = append(write.checked, a.addHolderQueries(&batch, learner.Layout.Key, value))
		}
		writes = append(writes, write)
	}
	ctx, cancel := a.Runtime.WithTimeout(ctx, voteQueryTimeout)
	defer cancel()
	a.runDescribeBatch(ctx, &batch)
	for _, write := range writes {
		if slices.ContainsFunc(write.checked, (*writeCopies).isUnverified) {
			continue
		}
		if a.OnLearnedCommit != nil {
			a.OnLearnedCommit(write.path, write.proposal)
		}
		_ = a.Replica.HandleCommit(register.NewCommitNotice(write.path, write.proposal)) // The write stays pending.
	}
}

// addHolderQueries adds the reachable holders of value to batch, and returns the destination of their reports.
func (a *Agent) addHolderQueries(batch *describeBatch, key placement.KeyID, value *register.Value) *writeCopies {
	copies := new(writeCopies)
	for stripe := range copies {
		group := value.Locations[stripe].GetHolder()
		for position, member := range placement.GetPositions(key, group) {
			if node := (placement.NodeID{Group: group, Member: member}); node == a.Self || a.Map.HasGroup(group) && a.IsReachable(node) {
				batch.addName(node, sharing.WriteName{Key: key, WriteID: value.WriteID}, &copies[stripe][position])
			}
		}
	}
	return copies
}

// queryVotes returns a learner with the reports of the voters for each of names.
func (a *Agent) queryVotes(ctx context.Context, names []sharing.WriteName) []*register.Learner {
	learners, queries := a.createVoteQueries(names)
	ctx, cancel := a.Runtime.WithTimeout(ctx, voteQueryTimeout)
	defer cancel()
	a.RunAll(len(queries), func(index int) {
		if q := queries[index]; q.node == a.Self {
			q.reply = *a.Replica.HandleVoteQuery(&q.request)
		} else if !a.IsReachable(q.node) || a.Call(ctx, q.node, &q.request, &q.reply) != nil {
			q.reply.Reports = nil
		}
	})
	for _, q := range queries {
		for index, learner := range q.learners[:min(len(q.learners), len(q.reply.Reports))] {
			stripe, _ := learner.Layout.FindStripe(q.node.Group)
			learner.AddReport(stripe, q.node.Member, &q.reply.Reports[index])
		}
	}
	return learners
}

func (a *Agent) createVoteQueries(names []sharing.WriteName) (learners []*register.Learner, queries []*voterQuery) {
	queriesByNode := map[placement.NodeID]*voterQuery{}
	for _, name := range names {
		learner := &register.Learner{Layout: a.Map.Get().GetLayout(name.Key)}
		learners = append(learners, learner)
		for _, group := range learner.Layout.Primaries {
			for member := range placement.AllMembers.All() {
				node := placement.NodeID{Group: group, Member: member}
				q := queriesByNode[node]
				if q == nil {
					q = &voterQuery{node: node}
					queriesByNode[node], queries = q, append(queries, q)
				}
				q.request.Names, q.learners = append(q.request.Names, name), append(q.learners, learner)
			}
		}
	}
	return learners, queries
}
