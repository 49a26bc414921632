package register

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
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
		for donorStripe := range w.layout.Primaries {
			donated := w.records[w.layout.GetNode(donorStripe, 0)]
			w.updateRecords(func(record *Record) { record.Merge(&donated) }, stripe)
		}
	}
}

// loseTwoWrites has the first group alone accept the late write, and the second an earlier one of the same kind.
// Neither is readable. The groups of restarts then recover.
func (w *lateWrite) loseTwoWrites(t *testing.T, isEarlierVoteLost bool, restarts []int) {
	t.Helper()
	if earlier := w.makeEarlierPut(); isEarlierVoteLost {
		w.updateRecords(func(record *Record) { record.MergeProposal(earlier) }, 0, 1, 2, 3)
	} else {
		w.acceptEarlierPut(t, earlier, 1)
	}
	w.loseStripes(3)
	w.deliverAccepts(1)
	w.restartGroups(restarts...)
}

func TestTwoLostWritesBlockNoBallot(t *testing.T) {
	for _, isEarlierVoteLost := range []bool{false, true} {
		for _, restarts := range [][]int{{}, {2}, {2, 3}, {1, 2, 3}, {0, 1, 2, 3}, {3, 2, 1, 0, 3, 2, 1}} {
			t.Run(fmt.Sprint(isEarlierVoteLost, restarts), func(t *testing.T) {
				w := startLateRefresh(t, false)
				w.loseTwoWrites(t, isEarlierVoteLost, restarts)
				require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
				w.expectFirstVersion(t)

				w = startLateWrite(t)
				w.loseTwoWrites(t, isEarlierVoteLost, restarts)
				w.expectLostPut(t, 2)
			})
		}
	}
}

// The first group alone accepts both writes, and returns from a snapshot between them.
func TestRestoredVoteBelowACopyFromItsOwnGroupBlocksNoBallot(t *testing.T) {
	refresh, put := startLateRefresh(t, false), startLateWrite(t)
	for _, w := range []*lateWrite{refresh, put} {
		w.acceptEarlierPut(t, w.makeEarlierPut(), 0)
		snapshot := w.records[w.layout.GetNode(0, 0)]
		snapshot.Promises = nil
		w.loseStripes(3)
		w.deliverAccepts(1)
		w.copyProposal(w.layout.Primaries[2:]...)
		w.updateRecords(func(record *Record) { *record = snapshot }, 0)
		w.restartGroups(0, 1)
	}
	require.True(t, refresh.runBallot(Command{Kind: CommandFence}).IsChosen)
	refresh.expectSecret(t, "the read", "first")
	put.expectLostPut(t, 2)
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
		w.expectLostPut(t, 2)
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

func TestBallotRevertsThreeRefreshesWithoutItems(t *testing.T) {
	w := startLateRefresh(t, false)
	w.loseThreeWrites(t)
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectFirstVersion(t)
}

func TestThreeLostPutsBlockNoBallot(t *testing.T) {
	for _, restarts := range [][]int{{}, {2, 3}} {
		w := startLateWrite(t)
		w.loseThreeWrites(t)
		w.restartGroups(restarts...)
		w.expectLostPut(t, 2)
	}
}

func TestPutOfOneGroupWithoutItemsBlocksNoBallotAfterARestart(t *testing.T) {
	w := startLateWrite(t)
	w.loseStripes(3)
	w.deliverAccepts(1)
	w.restartGroups(1, 2)
	require.EqualValues(t, 2, w.runRead().UnreadableVersion)
	w.expectLostPut(t, 2)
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
		state := w.commitState(t, Command{Kind: CommandFence})
		require.Equal(t, earlier.State.Value, state.Value, "rollbacks %v", rollbacks)
		require.Equal(t, earlier.State.Fence, state.Fence, "rollbacks %v", rollbacks)
	}
}
