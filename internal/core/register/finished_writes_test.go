package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// countItemChecks returns the number of item checks that run sends.
func (w *lateWrite) countItemChecks(run func()) (checkCount int) {
	w.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		if request.GetType() == protocol.TypeCheckItem {
			checkCount++
		}
		return false
	}
	run()
	w.isLost = nil
	return checkCount
}

// acceptLostPut has all groups accept a put without items, on top of the latest proposal.
func (w *lateWrite) acceptLostPut(id uint64) {
	put, proposal := makePut(id, 40), *new(w.records[w.layout.GetNode(0, 0)]).GetLatest()
	put.Locations, proposal.Ballot = w.command.Locations, w.NewBallot(0)
	proposal.State.Apply(&put)
	w.accept = &AcceptRequest{Path: scenarioPath, Proposal: proposal}
	w.deliverAccepts(placement.StripeCount)
}

func TestLostPutThatOneGroupHasCommittedKeepsItsPredecessor(t *testing.T) {
	configure := makePut(8, 30)
	configure.Kind = CommandConfigure
	for _, command := range []Command{{Kind: CommandFence}, makeSoftDelete(8, 3*DefaultRetention), configure} {
		w := startPartlyCommittedPut(t, 3)
		w.removeFirstWrite(0)
		state := w.commitState(t, command)
		require.True(t, state.Version == 2 && state.HasWrite(w.command.WriteID), "the put may be acknowledged")
		w.expectFirstVersion(t)
		w.expireVersions(t)
		w.expectFirstVersion(t)
		require.Equal(t, Outcome{StatusApplied, 3}, w.writeSecret(t, makeCheckAndSet(9, 2), "third"))
		w.expectSecret(t, "the read", "third")
		state = w.commitState(t, Command{Kind: CommandFence})
		require.Equal(t, []sharing.WriteID{makePut(9, 0).WriteID}, listWriteIDs(state))
		require.Equal(t, Predecessors{IsRecorded: true}, state.Predecessors)
	}
}

func TestSettlementAndDestroyOfALostCommitKeepItsPredecessor(t *testing.T) {
	for _, isDestroy := range []bool{false, true} {
		w := startPartlyCommittedPut(t, 3)
		command := w.command
		if isDestroy {
			command = makeDestroy(8, 2)
		}
		w.commitState(t, command)
		w.expectFirstVersion(t)
	}
}

func TestReadOfALostCommitRequestsABallot(t *testing.T) {
	w := startPartlyCommittedPut(t, 3)
	isRequested := false
	w.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		_, isSubmission := request.(*SubmitRequest)
		isRequested = isRequested || isSubmission
		return false
	}
	require.EqualValues(t, 2, w.runRead().UnreadableVersion)
	require.True(t, isRequested)
}

// Two groups have lost the put and a third is unavailable, which is within the rollback bound.
func TestEvictedVersionReturnsOnlyIfItsSuccessorIsCertainlyLost(t *testing.T) {
	for lostCount, isRestored := range map[int]bool{2: false, 3: true} {
		w := startPartlyCommittedPut(t, lostCount)
		w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[1] }
		require.Nil(t, w.commitState(t, Command{Kind: CommandFence}).FindVersion(1), "%d lost stripes", lostCount)
		w.isCutOff = nil
		state := w.commitState(t, Command{Kind: CommandFence})
		require.Equal(t, isRestored, state.FindVersion(1) != nil, "%d lost stripes", lostCount)
		require.False(t, state.MayRestoreWrite(makePut(1, 0).WriteID), "%d lost stripes", lostCount)
	}
}

func TestPredecessorOfAnUnprovenPutDoesNotExpire(t *testing.T) {
	for lostCount, isKept := range map[int]bool{2: false, 3: true} {
		w := startLateWrite(t)
		w.command.Policy.MaxVersions, w.accept.Proposal.State = 2, w.records[w.layout.GetNode(0, 0)].Committed.State
		w.accept.Proposal.State.Apply(&w.command)
		w.commitInFirstGroup(lostCount)
		w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[1] }
		require.NotNil(t, w.expireVersions(t).FindVersion(1), "%d lost stripes", lostCount)
		w.isCutOff = nil
		require.Equal(t, isKept, w.expireVersions(t).FindVersion(1) != nil, "%d lost stripes", lostCount)
	}
}

func TestErasedPredecessorOfALostCommitDoesNotReturn(t *testing.T) {
	w := startPartlyCommittedPut(t, 3)
	w.removeFirstWrite(0, 1, 2)
	state := w.commitState(t, Command{Kind: CommandFence})
	require.Empty(t, state.Retained)
	require.Equal(t, Predecessors{IsRecorded: true}, state.Predecessors)
}

func TestPinOfALostCommitEndsWhenItsItemsReturn(t *testing.T) {
	w := startPartlyCommittedPut(t, 0)
	items := map[placement.NodeID][]Item{}
	for node := range w.items {
		items[node] = append([]Item(nil), w.items[node]...)
	}
	w.loseStripes(3)
	recheckAt, _ := w.expireVersions(t).FindNextExpiry()
	require.Equal(t, 2*DefaultRetention+lostCommitRecheckInterval, recheckAt)
	earlyRecheckAt, _ := w.commitState(t, Command{Kind: CommandFence}).FindNextExpiry()
	require.Equal(t, recheckAt, earlyRecheckAt)
	w.items = items
	require.Empty(t, w.expireVersions(t).Retained)
	require.Equal(t, []Outcome{{StatusApplied, 2}}, w.runBallot(w.command).Outcomes)
	w.expectSecret(t, "the read", "second")
}

// A ballot sees the items of the put, but only one group has its commit.
func TestBallotKeepsTheNamesOfAPutThatOneGroupHasCommitted(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(placement.StripeCount)
	w.updateRecords(func(record *Record) { record.Learn(&w.accept.Proposal) }, 0)
	w.interruptFences(1)
	w.loseStripes(3)
	w.commitState(t, Command{Kind: CommandFence})
	w.expectFirstVersion(t)
}

func TestAcknowledgedVersionOutlastsASeriesOfLostCommits(t *testing.T) {
	for _, isLastCommitted := range []bool{false, true} {
		w := startPartlyCommittedPut(t, 3)
		for id := range uint64(2 * MaxVersionCount) {
			// The ballot of a put finishes the previous one, and asks no holder.
			w.stopProposersAfterAccept(0)
			put := makePut(100+id, 40)
			w.writeSecret(t, put, "lost")
			w.isLost = nil
			w.removeItems(put)
			if isLastCommitted || id < 2*MaxVersionCount-1 {
				w.updateRecords(func(record *Record) { record.Learn(record.GetLatest()) }, 0, 1, 2, 3)
			}
		}
		state := w.commitState(t, Command{Kind: CommandFence})
		require.EqualValues(t, 2+2*MaxVersionCount, state.Version)
		require.Equal(t, !isLastCommitted, state.IsLost)
		w.expectFirstVersion(t)
	}
}

// The second put is finished and has its items, so the loss of the third restores nothing below it.
func TestLostPutPinsNoVersionThatAnIntactCommitHasEvicted(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(placement.StripeCount)
	w.updateRecords(func(record *Record) { record.Learn(&w.accept.Proposal) }, 0)
	w.interruptFences(1)
	w.acceptLostPut(3)
	state := w.commitState(t, Command{Kind: CommandFence})
	require.True(t, state.IsLost)
	require.Equal(t, []sharing.WriteID{w.command.WriteID}, listWriteIDs(state))
}

func TestLostRefreshThatOneGroupHasCommittedIsReverted(t *testing.T) {
	for _, isRetained := range []bool{false, true} {
		w := startLateRefresh(t, isRetained)
		w.commitInFirstGroup(3)
		w.removeFirstWrite(0)
		w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[1] }
		require.True(t, w.commitState(t, Command{Kind: CommandFence}).HasWrite(w.command.WriteID), "the refresh may have 8 shares")
		w.isCutOff = nil
		require.False(t, w.commitState(t, Command{Kind: CommandFence}).HasWrite(w.command.WriteID))
		w.expectFirstVersion(t)
	}
}

func TestPromisesProveAWriteWithoutAnItemCheck(t *testing.T) {
	for _, w := range []*lateWrite{startLateWrite(t), startLateRefresh(t, false), startLateRefresh(t, true)} {
		w.commitState(t, w.command)
		require.Zero(t, w.countItemChecks(func() {
			require.Equal(t, Predecessors{IsRecorded: true}, w.commitState(t, makeSoftDelete(8, DefaultRetention)).Predecessors)
		}))
	}
}

func TestPutDoesNotWaitForTheHoldersOfAFinishedWrite(t *testing.T) {
	w := startPartlyCommittedPut(t, 3)
	require.Zero(t, w.countItemChecks(func() {
		require.Equal(t, Outcome{StatusApplied, 3}, w.writeSecret(t, makePut(9, 30), "third"))
	}))
}
