package register

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// makeEarlierPut returns a proposal between the committed and the late one, whose write has no items.
func (w *lateWrite) makeEarlierPut() *Proposal {
	earlier := w.accept.Proposal
	earlier.Ballot, earlier.State.WriteID = w.records[w.layout.GetNode(0, 0)].Committed.Ballot, makePut(3, 15).WriteID
	earlier.Ballot.Proposer += 2
	return &earlier
}

// updateRecords applies update to the record of each member of the primary groups of stripes.
func (w *lateWrite) updateRecords(update func(*Record), stripes ...int) {
	for _, stripe := range stripes {
		for position := range placement.GroupSize {
			node := w.layout.GetNode(stripe, position)
			record := w.records[node]
			update(&record)
			w.records[node] = record
		}
	}
}

// acceptEarlierPut has the groups of stripes accept proposal as if that preceded their promises to the late write.
func (w *lateWrite) acceptEarlierPut(t *testing.T, proposal *Proposal, stripes ...int) {
	t.Helper()
	w.updateRecords(func(record *Record) {
		promises := record.Promises
		record.Promises = nil
		require.True(t, record.Accept(proposal))
		record.Promises = promises
	}, stripes...)
}

// restartGroups merges the records of all groups into the groups of stripes, one after the other.
func (w *lateWrite) restartGroups(stripes ...int) {
	for _, stripe := range stripes {
		for donorStripe, donor := range w.layout.Primaries {
			donated := w.records[w.layout.GetNode(donorStripe, 0)]
			donated.AttributeToDonor(donor, w.layout.Primaries[stripe])
			w.updateRecords(func(record *Record) {
				record.Merge(&donated)
				record.MergeSourceGroup(&donated)
			}, stripe)
		}
	}
}

// loseTwoWrites has the first group alone accept the late write, and the second an earlier one of the same kind.
// Neither is readable. The groups of restarts then recover.
func (w *lateWrite) loseTwoWrites(t *testing.T, isEarlierVoteLost bool, restarts []int) {
	t.Helper()
	if earlier := w.makeEarlierPut(); isEarlierVoteLost {
		w.updateRecords(func(record *Record) { record.MergeProposal(earlier, &w.layout.Primaries[1]) }, 0, 1, 2, 3)
	} else {
		w.acceptEarlierPut(t, earlier, 1)
	}
	w.loseStripes(3)
	w.deliverAccepts(1)
	w.restartGroups(restarts...)
}

func TestBallotOmitsTwoRefreshesButNotTwoPuts(t *testing.T) {
	for _, isEarlierVoteLost := range []bool{false, true} {
		for _, restarts := range [][]int{{}, {2}, {2, 3}, {1, 2, 3}, {0, 1, 2, 3}, {3, 2, 1, 0, 3, 2, 1}} {
			t.Run(fmt.Sprint(isEarlierVoteLost, restarts), func(t *testing.T) {
				w := startLateRefresh(t, false)
				w.loseTwoWrites(t, isEarlierVoteLost, restarts)
				require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
				w.expectFirstVersion(t)

				w = startLateWrite(t)
				w.loseTwoWrites(t, isEarlierVoteLost, restarts)
				w.expectUnresolvedWrite(t, &w.accept.Proposal)
			})
		}
	}
}

// The first group alone accepts both refreshes, and returns from a snapshot between them.
func TestBallotOmitsARestoredVoteBelowACopyFromItsOwnGroup(t *testing.T) {
	w := startLateRefresh(t, false)
	w.acceptEarlierPut(t, w.makeEarlierPut(), 0)
	snapshot := w.records[w.layout.GetNode(0, 0)]
	snapshot.Promises = nil
	w.loseStripes(3)
	w.deliverAccepts(1)
	w.copyProposal(w.layout.Primaries[2:]...)
	w.updateRecords(func(record *Record) { *record = snapshot }, 0)
	w.restartGroups(0, 1)
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectSecret(t, "the read", "first")
}

func TestBallotAdoptsASignedFallbackOfOneVoter(t *testing.T) {
	w := startLateRefresh(t, false)
	node := w.layout.GetNode(1, 0)
	record := w.records[node]
	earlier := record.Committed
	earlier.Ballot.Proposer++
	earlier.State.Fence++
	record.MergeProposal(&earlier, nil)
	w.records[node] = record
	w.loseStripes(3)
	w.deliverAccepts(placement.StripeCount)
	w.copyProposal(w.layout.Primaries[1:]...)
	result := w.runBallot(Command{Kind: CommandFence})
	require.True(t, result.IsChosen)
	require.Equal(t, earlier.State, result.Proposal.State)
}

func TestUnprovedDisplacedProposalOfADonorRemovesTheFallback(t *testing.T) {
	record := Record{Accepted: makeProposal(5), IsInherited: true, SourceGroup: new(placement.GroupID(1))}
	donor := record
	require.False(t, record.MergeSourceGroup(&donor))
	donor.Displaced = makeProposal(4)
	require.True(t, record.MergeSourceGroup(&donor))
	require.Nil(t, record.GetFallback())
}

func TestAcceptRemovesADisplacedVote(t *testing.T) {
	record := Record{Accepted: makeProposal(5), IsInherited: true, SourceGroup: new(placement.GroupID(1)), Displaced: makeProposal(4)}
	require.True(t, record.Accept(makeProposal(5)))
	require.Nil(t, record.SourceGroup)
	require.Nil(t, record.Displaced)
}

// Three groups choose the earlier put, which then loses its items.
func TestBallotKeepsAChosenPutBelowALatePut(t *testing.T) {
	for _, rollbacks := range [][]int{{}, {1}, {1, 2}, {2, 1, 0}, {3, 2, 1}} {
		w := startLateWrite(t)
		snapshot, earlier := w.records[w.layout.GetNode(0, 0)], w.makeEarlierPut()
		snapshot.Promises = nil
		w.acceptEarlierPut(t, earlier, 0, 1, 2)
		w.loseStripes(3)
		w.deliverAccepts(1)
		for _, stripe := range rollbacks {
			w.updateRecords(func(record *Record) { *record = snapshot }, stripe)
			w.restartGroups(stripe)
		}
		require.Zero(t, w.runBallot(Command{Kind: CommandFence}).Proposal, "rollbacks %v", rollbacks)
	}
}

// loseThreeWrites has each of the first three groups accept a write of its own.
func (w *lateWrite) loseThreeWrites(t *testing.T) {
	t.Helper()
	earlier, earliest := w.makeEarlierPut(), w.makeEarlierPut()
	earliest.Ballot.Proposer--
	earliest.State.WriteID = makePut(4, 12).WriteID
	w.acceptEarlierPut(t, earlier, 1)
	w.acceptEarlierPut(t, earliest, 2)
	w.loseStripes(3)
	w.deliverAccepts(1)
}

func TestBallotOmitsThreeRefreshesWithoutItems(t *testing.T) {
	w := startLateRefresh(t, false)
	w.loseThreeWrites(t)
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectFirstVersion(t)
}

func TestNoneOfThreeLatePutsCommitsWithoutItems(t *testing.T) {
	w := startLateWrite(t)
	w.loseThreeWrites(t)
	w.restartGroups(2, 3)
	w.expectUnresolvedWrite(t, &w.accept.Proposal)
}

func TestPutOfOneGroupWithoutItemsBlocksItsPathAfterARestart(t *testing.T) {
	w := startLateWrite(t)
	w.loseStripes(3)
	w.deliverAccepts(1)
	w.restartGroups(1, 2)
	result := w.runBallot(Command{Kind: CommandFence})
	knownbugtest.ExpectSymptom(t, "displaced-put-without-items-blocks-path", !result.IsChosen && !result.IsPreempted, "IsChosen is %t", result.IsChosen)
	require.EqualValues(t, 2, w.runRead().UnreadableVersion)
	w.expectUnresolvedWrite(t, &w.accept.Proposal)
}

func TestBallotSkipsAVoteOnlyWithAWriteQuorumOfOtherPromises(t *testing.T) {
	w := startLateRefresh(t, false)
	w.loseStripes(3)
	w.deliverAccepts(1)
	w.isLost = func(node placement.NodeID, request protocol.Request) bool {
		return node.Group == w.layout.Primaries[3] && request.GetType() == protocol.TypePrepare
	}
	require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
}

// Three groups choose a fence, and the first of them then accepts the late refresh.
func TestBallotKeepsAChosenFenceBelowALostRefresh(t *testing.T) {
	for _, rollbacks := range [][]int{{}, {1}, {1, 2}, {2, 1, 0}, {3, 2, 1}} {
		w := startLateRefresh(t, false)
		snapshot := w.records[w.layout.GetNode(0, 0)]
		snapshot.Promises = nil
		earlier := snapshot.Committed
		earlier.Ballot.Proposer++
		earlier.State.Fence++
		w.accept.Proposal.State.Fence++
		w.acceptEarlierPut(t, &earlier, 0, 1, 2)
		w.loseStripes(3)
		w.deliverAccepts(1)
		for _, stripe := range rollbacks {
			w.updateRecords(func(record *Record) { *record = snapshot }, stripe)
			w.restartGroups(stripe)
		}
		require.Equal(t, earlier.State, w.runBallot(Command{Kind: CommandFence}).Proposal.State, "rollbacks %v", rollbacks)
	}
}
