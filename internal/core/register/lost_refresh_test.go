package register

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// startLateRefresh returns a late write that refreshes version 1. If isRetained, version 2 is "third".
func startLateRefresh(t *testing.T, isRetained bool) *lateWrite {
	t.Helper()
	w := startLateWrite(t)
	if isRetained {
		w.writeSecret(t, makeRetainingPut(3, 15), "third")
	}
	proposal := w.records[w.layout.GetNode(0, 0)].Committed
	w.command.Kind, w.command.PreviousWriteID = CommandRefresh, makePut(1, 0).WriteID
	require.Equal(t, StatusApplied, proposal.State.Apply(&w.command).Status)
	proposal.Ballot = w.NewBallot(0)
	w.accept.Proposal = proposal
	return w
}

func makeDestroy(id, version uint64) Command {
	command := makePut(id, 30)
	command.Kind, command.Deletion, command.Versions = CommandDelete, DeletionDestroyed, []uint64{version}
	return command
}

func (w *lateWrite) expectFirstVersion(t *testing.T) {
	t.Helper()
	require.Equal(t, "first", string(w.readSelection(ReadSelection{Version: 1}).Secret))
	for node, record := range w.records {
		require.True(t, record.Committed.State.HasWrite(makePut(1, 0).WriteID), "node %v", node)
	}
}

// interruptFences has all voters accept count ballots without a commit.
func (w *lateWrite) interruptFences(count int) {
	w.stopProposersAfterAccept(0)
	for range count {
		w.runBallot(Command{Kind: CommandFence})
	}
	w.isLost = nil
}

// A put makes the refresh of the latest version a retained one.
func TestLostRefreshDoesNotReplaceARetainedVersion(t *testing.T) {
	for _, isRetained := range []bool{true, false} {
		for groupCount := 2; groupCount <= placement.StripeCount; groupCount++ {
			t.Run(fmt.Sprintf("retained %t, %d groups", isRetained, groupCount), func(t *testing.T) {
				w := startLateRefresh(t, isRetained)
				w.deliverAccepts(groupCount)
				w.loseStripes(3)

				result := w.runBallot(Command{Kind: CommandFence})
				require.Zero(t, result.Proposal)
				require.EqualValues(t, 1, result.BlockingVersion)
				require.Equal(t, StatusUnavailable, w.writeSecret(t, makeRetainingPut(4, 30), "fourth").Status)
				w.expectFirstVersion(t)

				require.Equal(t, StatusApplied, w.runBallot(makeDestroy(5, 1)).Outcomes[0].Status)
				if isRetained {
					w.expectSecret(t, "the read after the destroy", "third")
				}
				require.Equal(t, StatusApplied, w.writeSecret(t, makeRetainingPut(6, 30), "fifth").Status)
				w.expectSecret(t, "the read after the put", "fifth")
			})
		}
	}
}

func TestLostRefreshOfARetainedVersionBlocksItsPath(t *testing.T) {
	w := startLateRefresh(t, true)
	w.loseAcceptedWrite(2)
	result := w.runBallot(Command{Kind: CommandFence})
	knownbugtest.ExpectSymptom(t, "lost-refresh-blocks-readable-secret", result.BlockingVersion == 1,
		"BlockingVersion is %d", result.BlockingVersion)
	w.expectFirstVersion(t)
	w.expectSecret(t, "the read of the latest version", "third")
}

func TestLostRefreshIsNotCommittedIfPromisesOmitTheCommittedState(t *testing.T) {
	w := startLateRefresh(t, true)
	w.deliverAccepts(placement.StripeCount)
	w.interruptFences(2)
	w.loseStripes(3)
	require.EqualValues(t, 1, w.runBallot(Command{Kind: CommandFence}).BlockingVersion)
	w.expectFirstVersion(t)
}

func TestBallotCommitsALostRetainedRefreshOnlyWithWitnesses(t *testing.T) {
	w := startLateRefresh(t, true)
	w.deliverAccepts(placement.StripeCount)
	w.loseStripes(3)
	for position := range WitnessCount {
		require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen, "%d commits in each group", position)
		for stripe := range placement.StripeCount {
			w.serveRequest(w.layout.GetNode(stripe, position), NewCommitNotice(scenarioPath, &w.accept.Proposal))
		}
	}
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
}

func TestCommittedRefreshThatIsLostLaterBlocksNothing(t *testing.T) {
	for interruptedCount, expectsQuery := range []bool{false, false, true} {
		w, hasQueried := startLateRefresh(t, true), false
		require.Equal(t, StatusApplied, w.runBallot(w.command).Outcomes[0].Status)
		w.interruptFences(interruptedCount)
		w.loseStripes(placement.StripeCount)
		w.isLost = func(_ placement.NodeID, request protocol.Request) bool {
			hasQueried = hasQueried || request.GetType() == protocol.TypeRead
			return false
		}
		outcome := w.writeSecret(t, makeRetainingPut(4, 30), "fourth")
		require.Equal(t, Outcome{StatusApplied, 3}, outcome, "%d interrupted ballots", interruptedCount)
		require.Equal(t, expectsQuery, hasQueried, "%d interrupted ballots", interruptedCount)
	}
}

func TestBallotCommitsAnUnfinishedRetainedRefreshWithEightShares(t *testing.T) {
	w := startLateRefresh(t, true)
	w.deliverAccepts(2)
	w.loseStripes(2)
	result := w.runBallot(Command{Kind: CommandFence})
	require.True(t, result.IsChosen)
	require.True(t, result.Proposal.State.HasWrite(w.command.WriteID))
}

func TestBallotOmitsALostRefreshThatOneGroupHasAccepted(t *testing.T) {
	for _, isRetained := range []bool{true, false} {
		for copyCount := range placement.StripeCount {
			w := startLateRefresh(t, isRetained)
			w.deliverAccepts(1)
			w.loseStripes(3)
			w.copyProposal(w.layout.Primaries[placement.StripeCount-copyCount:]...)
			outcome := w.writeSecret(t, makeRetainingPut(4, 30), "fourth")
			require.Equal(t, StatusApplied, outcome.Status, "isRetained is %t, %d copies", isRetained, copyCount)
			w.expectFirstVersion(t)
		}
	}
}

// A read may have returned the put before two groups were rolled back together.
func TestBallotKeepsTheCopyOfAReadablePutAboveALostRefresh(t *testing.T) {
	w := startLateRefresh(t, false)
	put := makeRetainingPut(3, 30)
	w.dropMessagesAfterPrepare()
	w.writeSecret(t, put, "third")
	w.isLost, put.Locations = nil, w.command.Locations
	w.accept.Proposal.Ballot = w.NewBallot(0)
	w.accept.Proposal.State.Apply(&put)
	w.deliverAccepts(1)
	w.loseStripes(3)
	w.copyProposal(w.layout.Primaries[1:]...)
	require.Zero(t, w.runBallot(Command{Kind: CommandFence}).Proposal)
	require.True(t, w.runBallot(makeDestroy(5, 1)).IsChosen)
	w.expectSecret(t, "the read", "third")
}

func TestOneDestroyEndsSeveralLostWrites(t *testing.T) {
	for _, isRefresh := range []bool{false, true} {
		w, second := startLateRefresh(t, isRefresh), makeRetainingPut(7, 21)
		if second.Locations = w.command.Locations; isRefresh {
			second.Kind, second.PreviousWriteID = CommandRefresh, makePut(3, 0).WriteID
		}
		require.Equal(t, Outcome{StatusApplied, 2}, w.accept.Proposal.State.Apply(&second))
		w.loseAcceptedWrite(2)
		for version := uint64(1); version <= 2; version++ {
			require.Zero(t, w.runBallot(makeDestroy(10+version, version)).Proposal, "version %d", version)
		}
		destroy := makeDestroy(20, 1)
		destroy.Versions = []uint64{1, 2}
		require.True(t, w.runBallot(destroy).IsChosen, "isRefresh is %t", isRefresh)
		require.Equal(t, Outcome{StatusApplied, 3}, w.writeSecret(t, makeRetainingPut(21, 40), "fourth"))
	}
}

func TestBallotThatPausesAfterItsCheckCommitsNoLostRetainedRefresh(t *testing.T) {
	w := startLateRefresh(t, true)
	w.deliverAccepts(placement.StripeCount)
	w.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		if request.GetType() == protocol.TypeAccept {
			w.loseStripes(3)
			w.isLost = nil
		}
		return false
	}
	require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectFirstVersion(t)
}

func TestBallotNamesNoBlockingVersionAfterALaterCommit(t *testing.T) {
	w := startLateRefresh(t, true)
	w.deliverAccepts(placement.StripeCount)
	later := w.accept.Proposal
	later.Ballot.Time += 1000
	later.State.Apply(new(makeDestroy(5, 1)))
	w.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		if request.GetType() == protocol.TypeCheckItem {
			w.updateRecords(func(record *Record) { record.Learn(&later) }, 0, 1, 2, 3)
			w.removeItems(w.command)
		}
		return false
	}
	result := w.runBallot(Command{Kind: CommandFence})
	require.False(t, result.IsChosen)
	require.Zero(t, result.BlockingVersion)
}

func TestLearnerVerifiesEachUnfinishedRefresh(t *testing.T) {
	w := startLateRefresh(t, true)
	learner, chosen := Learner{Layout: w.layout}, &w.accept.Proposal
	listWriteIDs := func(committed State) (writeIDs []sharing.WriteID) {
		for _, value := range learner.ListUnverifiedWrites(chosen, &committed) {
			writeIDs = append(writeIDs, value.WriteID)
		}
		return writeIDs
	}
	previous := w.records[w.layout.GetNode(0, 0)].Committed.State
	require.Equal(t, []sharing.WriteID{chosen.State.WriteID, w.command.WriteID}, listWriteIDs(previous))
	require.Equal(t, []sharing.WriteID{chosen.State.WriteID}, listWriteIDs(chosen.State))
	for member := range placement.MemberIndex(WitnessCount) {
		learner.AddReport(0, member, &VoteReport{Proposal: chosen, IsCommitted: true})
	}
	require.Empty(t, listWriteIDs(previous))
}
