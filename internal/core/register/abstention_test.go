package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestAbstentionEndsOnlyWithACommitOrTheSameProposal(t *testing.T) {
	createProposal := func(time Timestamp, version uint64) *Proposal {
		return &Proposal{Ballot: Ballot{Time: time}, State: State{Value: Value{Version: version}}}
	}
	for name, testCase := range map[string]struct {
		change               func(*Record)
		isExpectedAbstaining bool
	}{
		"lower commit":         {func(r *Record) { r.Learn(createProposal(4, 1)) }, true},
		"higher accept":        {func(r *Record) { r.Accept(createProposal(6, 1)) }, true},
		"withdrawal":           {func(r *Record) { r.Withdraw(Ballot{Time: 5}) }, true},
		"other value":          {func(r *Record) { r.MergeProposal(createProposal(5, 2)) }, true},
		"the witnessed value":  {func(r *Record) { r.MergeProposal(createProposal(5, 1)) }, false},
		"commit of its ballot": {func(r *Record) { r.Learn(createProposal(5, 1)) }, false},
		"higher commit":        {func(r *Record) { r.Learn(createProposal(6, 2)) }, false},
	} {
		record := Record{Path: scenarioPath}
		require.True(t, record.MergeUnconfirmed(createProposal(5, 1)))
		require.False(t, record.MergeUnconfirmed(createProposal(3, 1)))
		require.False(t, record.Accept(createProposal(4, 1)), "the acceptor may have promised ballot 5")
		testCase.change(&record)
		require.Equal(t, testCase.isExpectedAbstaining, record.IsAbstaining(), name)
		require.False(t, testCase.isExpectedAbstaining && record.IsSettled(), name)
		checkRoundTrip(t, &record)
	}
}

// A write quorum of groups 0 to 2 has accepted a delete. All but a few of those voters then abstain, and
// group 3 has missed it.
func TestBallotWithAbstainersAdoptsTheProposalOfAWriteQuorum(t *testing.T) {
	for informedCount, isExpectedChosen := range map[int]bool{3: false, 4: true} {
		cluster := newScriptedCluster(t)
		accepted := &Proposal{Ballot: cluster.NewBallot(0), State: State{Value: Value{Version: 1, DeletedAt: 1}}}
		for node := range cluster.clusterMap.AllNodes() {
			switch {
			case node.Group == 3 || node.Member < placement.GroupSize-placement.WriteMemberCount:
			case int(node.Member) < informedCount:
				cluster.records[node] = Record{Accepted: accepted}
			default:
				cluster.records[node] = Record{Unconfirmed: accepted}
			}
		}
		proposer := NewProposer(cluster, cluster.clusterMap, scenarioPath, 0, func() []Command { return nil })
		cluster.runOperation(proposer)
		require.Equal(t, isExpectedChosen, proposer.GetResult().IsChosen, "%d informed members", informedCount)
		if isExpectedChosen {
			require.Equal(t, accepted.State.Value, proposer.GetResult().Proposal.State.Value)
		}
	}
}

// The groups 0 and 1 may lack a write of their former pair, in which the group 2 abstains.
func TestUnmergedGroupsAloneInformNoBallot(t *testing.T) {
	for unmerged, isExpectedInformed := range map[placement.StripeSet]bool{0b01: true, 0b11: false} {
		layout := &placement.Layout{Primaries: [placement.StripeCount]placement.GroupID{0, 1, 2, 3}}
		promises := round{layout: layout}
		for group := range placement.GroupID(placement.WriteGroupCount) {
			for member := range placement.AllMembers.All() {
				vote := &Vote{IsReady: true, IsGranted: true, IsAbstention: group == 2}
				vote.Role.Suspension.UnmergedStripes = unmerged
				promises.handleVote(placement.NodeID{Group: group, Member: member}, vote)
			}
		}
		require.Equal(t, isExpectedInformed, promises.hasInformedQuorum(promises.granted), unmerged)
	}
}
