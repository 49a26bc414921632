package register

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// lateWrite is a second put whose items are stored, and whose accepts have not left its client.
type lateWrite struct {
	*scriptedCluster
	layout  placement.Layout
	command Command
	accept  *AcceptRequest
}

func startLateWrite(t *testing.T) *lateWrite {
	t.Helper()
	c := newScriptedCluster(t)
	w := &lateWrite{scriptedCluster: c, layout: c.clusterMap.GetLayout(c.clusterMap.HashPath(scenarioPath)), command: makePut(2, 20)}
	c.writeSecret(t, makePut(1, 10), "first")
	c.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		if accept, isAccept := request.(*AcceptRequest); isAccept {
			w.accept = accept
		}
		return request.GetType() != protocol.TypeStore
	}
	split, err := sharing.SplitSecret(rand.NewChaCha8([32]byte{}), scenarioPath, w.command.WriteID, []byte("second"))
	require.NoError(t, err)
	writer := NewWriter(c, c.clusterMap, scenarioPath, w.command, split, false)
	c.runOperation(writer)
	w.command, c.isLost, c.epochChangeCounts = writer.GetResult().Command, nil, map[placement.GroupID]uint64{}
	return w
}

// loseStripes removes the late write's items from the last stripeCount groups, and ends their epochs.
func (w *lateWrite) loseStripes(stripeCount int) {
	for _, group := range w.layout.Primaries[placement.StripeCount-stripeCount:] {
		w.epochChangeCounts[group]++
		for member := range placement.AllMembers.All() {
			node := placement.NodeID{Group: group, Member: member}
			w.items[node] = slices.DeleteFunc(w.items[node], func(item Item) bool { return item.WriteID == w.command.WriteID })
		}
	}
}

// deliverAccepts delivers the accept to all members of the first groupCount groups.
func (w *lateWrite) deliverAccepts(groupCount int) {
	for _, group := range w.layout.Primaries[:groupCount] {
		for member := range placement.AllMembers.All() {
			w.serveRequest(placement.NodeID{Group: group, Member: member}, w.accept)
		}
	}
}

func (w *lateWrite) runBallot(command Command) *ProposerResult {
	proposer := NewProposer(w, w.clusterMap, scenarioPath, 0, func() []Command { return []Command{command} })
	w.runOperation(proposer)
	return proposer.GetResult()
}

func TestSettledWriteAppliesOnlyWithAllItsStripes(t *testing.T) {
	for lostCount, expected := range []Status{StatusApplied, StatusFenced, StatusFenced, StatusFenced, StatusFenced} {
		w := startLateWrite(t)
		w.loseStripes(lostCount)
		result := w.runBallot(w.command)
		require.True(t, result.IsChosen)
		require.Equal(t, expected, result.Outcomes[0].Status, "%d lost stripes", lostCount)
		w.expectSecret(t, "the read", map[Status]string{StatusApplied: "second", StatusFenced: "first"}[expected])
	}
}

func TestLaterBallotOmitsAnUnchosenWriteWithoutItems(t *testing.T) {
	w := startLateWrite(t)
	w.loseStripes(3)
	w.deliverAccepts(placement.StripeCount)
	w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[3] }
	require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen, "a ballot that cannot exclude that the write is chosen")
	w.isCutOff = nil
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectSecret(t, "the read", "first")
}

func TestLaterBallotKeepsAChosenWriteWithoutItems(t *testing.T) {
	for _, replacesSecret := range []bool{false, true} {
		w := startLateWrite(t)
		w.deliverAccepts(1)
		for member := range placement.AllMembers.All() {
			// The first write quorum of promises omits this group.
			w.serveRequest(placement.NodeID{Group: w.layout.Primaries[3], Member: member}, w.accept)
		}
		w.loseStripes(placement.StripeCount)
		if !replacesSecret {
			w.updateRecords(func(record *Record) { record.Committed.State.DeletedAt = 1 }, 0, 1, 2, 3)
		}
		proposer := NewProposer(w, w.clusterMap, scenarioPath, 0, func() []Command { return []Command{{Kind: CommandFence}} })
		w.runOperation(proposer)
		require.Empty(t, proposer.lostWrites, "replacesSecret is %t", replacesSecret)
		require.Equal(t, w.command.WriteID, proposer.reported.adopted.State.WriteID, "replacesSecret is %t", replacesSecret)
		if result := proposer.GetResult(); replacesSecret {
			require.Zero(t, result.Proposal)
			w.expectUnresolvedWrite(t, &w.accept.Proposal)
		} else {
			require.True(t, result.IsChosen)
			require.Equal(t, w.command.WriteID, result.Proposal.State.WriteID)
		}
	}
}

func TestReaderWritesBackOnlyAReadableWrite(t *testing.T) {
	for lostCount, expectsWriteBack := range map[int]bool{0: true, 3: false} {
		w := startLateWrite(t)
		w.deliverAccepts(2)
		w.loseStripes(lostCount)
		w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[3] }
		w.runOperation(NewReader(w, w.clusterMap, scenarioPath, true))
		require.Equal(t, expectsWriteBack, w.records[w.layout.GetNode(2, 0)].Accepted != nil, "%d lost stripes", lostCount)
	}
}

func TestLearnerNeedsAWriteQuorumOrWitnesses(t *testing.T) {
	w := startLateWrite(t)
	learner, proposal := Learner{Layout: w.layout}, &w.accept.Proposal
	vote := VoteReport{Proposal: proposal, Voter: Voter{Epoch: placement.Epoch{Number: 1}}, Role: Role{RangeVersion: w.layout.RangeVersion}}
	for stripe := range placement.WriteGroupCount {
		for _, member := range w.layout.Positions[stripe][:placement.WriteMemberCount] {
			require.Nil(t, learner.FindChosenProposal())
			learner.AddReport(stripe, member, &vote)
		}
	}
	require.Equal(t, proposal, learner.FindChosenProposal())

	learner = Learner{Layout: w.layout}
	commit := VoteReport{Proposal: proposal, IsCommitted: true}
	for stripe := range placement.StripeCount {
		learner.AddReport(stripe, 0, &commit)
	}
	require.Nil(t, learner.FindChosenProposal(), "one liar in each group")
	learner.AddReport(0, 1, &commit)
	require.Equal(t, proposal, learner.FindChosenProposal())
}

// copyProposal merges the record of a member of the first group into all members of groups, as a group recovery does.
func (w *lateWrite) copyProposal(groups ...placement.GroupID) {
	for _, group := range groups {
		donated := w.records[w.layout.GetNode(0, 0)]
		donated.AttributeToDonor(w.layout.Primaries[0], group)
		for member := range placement.AllMembers.All() {
			node := placement.NodeID{Group: group, Member: member}
			record := w.records[node]
			record.Merge(&donated)
			w.records[node] = record
		}
	}
}

func TestLaterBallotOmitsACopyOnlyOfAnUnrecoverableRefresh(t *testing.T) {
	for lostCount, isRecoverable := range []bool{true, true, true, false, false} {
		for copyCount := 1; copyCount < placement.StripeCount; copyCount++ {
			refresh, put := startLateRefresh(t, false), startLateWrite(t)
			for _, w := range []*lateWrite{refresh, put} {
				w.deliverAccepts(1)
				w.loseStripes(lostCount)
				w.copyProposal(w.layout.Primaries[placement.StripeCount-copyCount:]...)
				result := w.runBallot(Command{Kind: CommandFence})
				require.Equal(t, isRecoverable || w == refresh, result.IsChosen, "%d lost stripes, %d copies", lostCount, copyCount)
				require.Equal(t, isRecoverable, result.Proposal.State.HasWrite(w.command.WriteID))
			}
			if isRecoverable {
				put.expectSecret(t, "the read", "second")
			} else {
				refresh.expectFirstVersion(t)
				put.expectUnresolvedWrite(t, &put.accept.Proposal)
			}
		}
	}
}

// The last two groups may have voted before a rollback, and a read may have returned the write.
func TestLaterBallotWaitsForTheHoldersOfACopiedWrite(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(1)
	w.loseStripes(2)
	w.copyProposal(w.layout.Primaries[2:]...)
	w.isLost = func(node placement.NodeID, request protocol.Request) bool {
		return node.Group == w.layout.Primaries[1] && request.GetType() == protocol.TypeCheckItem
	}
	require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.isLost = nil
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectSecret(t, "the read", "second")
}

func TestLaterBallotOmitsACopyAndAdoptsTheProposalThatItDisplaced(t *testing.T) {
	w := startLateRefresh(t, false)
	earlier := w.records[w.layout.GetNode(0, 0)].Committed
	earlier.Ballot.Proposer++
	earlier.State.Fence++
	for node, record := range w.records {
		record.Merge(&Record{Accepted: &earlier})
		w.records[node] = record
	}
	w.loseStripes(3)
	w.deliverAccepts(placement.StripeCount)
	w.copyProposal(w.layout.Primaries[1:]...)
	result := w.runBallot(Command{Kind: CommandFence})
	require.True(t, result.IsChosen)
	require.Equal(t, earlier.State, result.Proposal.State)
	w.expectSecret(t, "the read", "first")
}

// The fallback must reach each vote outside the source group, in any order of donors and through a second copy.
func TestFallbackIsTheHighestVoteOutsideTheSourceGroup(t *testing.T) {
	const groupCount, timeCount = 3, 4
	for combination := range timeCount * timeCount * timeCount {
		times := [groupCount]Timestamp{Timestamp(combination % timeCount), Timestamp(combination / timeCount % timeCount), Timestamp(combination / timeCount / timeCount)}
		var record, secondCopy Record
		for group, ballotTime := range times {
			if ballotTime != 0 {
				record.Merge(&Record{Accepted: &Proposal{Ballot: Ballot{Time: ballotTime}}, SourceGroup: new(placement.GroupID(group))})
			}
		}
		secondCopy.Merge(&record)
		require.Equal(t, record, secondCopy, "ballot times %v", times)
		require.False(t, secondCopy.Merge(&record), "ballot times %v", times)
		sorted := slices.Sorted(slices.Values(times[:]))
		require.Equal(t, sorted[2], record.GetLatest().Ballot.Time, "ballot times %v", times)
		if sorted[1] == sorted[2] {
			require.Nil(t, record.GetFallback(), "ballot times %v", times)
			continue
		}
		require.Equal(t, sorted[1], record.GetFallback().Ballot.Time, "ballot times %v", times)
		record.Learn(record.GetFallback())
		require.Nil(t, record.Displaced, "ballot times %v", times)
	}
}

func TestFalseVoteOfASecondGroupCommitsNoCopyWithoutItems(t *testing.T) {
	w := startLateWrite(t)
	w.loseStripes(3)
	w.deliverAccepts(placement.StripeCount)
	w.copyProposal(w.layout.Primaries[2:]...)
	w.updateRecords(func(record *Record) { record.MergeProposal(&w.accept.Proposal, &w.layout.Primaries[1]) }, 2, 3)
	w.expectUnresolvedWrite(t, &w.accept.Proposal)
}

// The silent holders may have 4 of the 8 shares, and the dealer may have committed the refresh.
func TestLaterBallotWaitsForTheHoldersOfACopiedRefresh(t *testing.T) {
	w := startLateRefresh(t, false)
	w.deliverAccepts(1)
	w.loseStripes(2)
	w.copyProposal(w.layout.Primaries[2:]...)
	w.isLost = func(node placement.NodeID, request protocol.Request) bool {
		return node.Group == w.layout.Primaries[1] && request.GetType() == protocol.TypeCheckItem
	}
	require.Zero(t, w.runBallot(Command{Kind: CommandFence}).Proposal)
	w.isLost = nil
	require.True(t, w.runBallot(Command{Kind: CommandFence}).Proposal.State.HasWrite(w.command.WriteID))
}
