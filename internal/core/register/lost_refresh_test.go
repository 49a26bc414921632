package register

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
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
		require.True(t, !w.GetPeerState(node).IsAvailable || record.Committed.State.HasWrite(makePut(1, 0).WriteID), "node %v", node)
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

// expectRevertedRefresh expects that the next ballot gives version 1 its first write again.
func (w *lateWrite) expectRevertedRefresh(t *testing.T) {
	t.Helper()
	committed := w.records[w.layout.GetNode(0, 0)].Committed.State
	state := w.commitState(t, Command{Kind: CommandFence})
	require.Equal(t, committed.Value, state.Value)
	require.Equal(t, committed.Retained, state.Retained)
	w.expectFirstVersion(t)
}

// A put makes the refresh of the latest version a retained one.
func TestLostRefreshDoesNotReplaceARetainedVersion(t *testing.T) {
	for _, isRetained := range []bool{true, false} {
		for groupCount := 1; groupCount <= placement.StripeCount; groupCount++ {
			t.Run(fmt.Sprintf("retained %t, %d groups", isRetained, groupCount), func(t *testing.T) {
				w := startLateRefresh(t, isRetained)
				w.deliverAccepts(groupCount)
				w.loseStripes(3)
				require.Equal(t, StatusApplied, w.writeSecret(t, makeRetainingPut(4, 30), "fourth").Status)
				w.expectFirstVersion(t)
				w.expectSecret(t, "the read after the put", "fourth")
			})
		}
	}
}

func TestLostRefreshChangesNothingForClients(t *testing.T) {
	for _, isLegacy := range []bool{false, true} {
		for isRetained, latest := range map[bool]string{false: "first", true: "third"} {
			w := startLateRefresh(t, isRetained)
			if isLegacy {
				w.removePredecessors()
			}
			w.loseAcceptedWrite(2)
			w.expectSecret(t, "the read before a ballot", latest)
			w.expectRevertedRefresh(t)
			w.expectSecret(t, "the read after a ballot", latest)
			require.Equal(t, StatusUnverified, w.runBallot(w.command).Outcomes[0].Status)
			require.True(t, w.commitState(t, makeSoftDelete(8, DefaultRetention)).IsSoftDeleted())
		}
	}
}

func TestLostRefreshIsRevertedAfterInterruptedBallots(t *testing.T) {
	w := startLateRefresh(t, true)
	w.deliverAccepts(placement.StripeCount)
	w.interruptFences(2)
	w.loseStripes(3)
	w.expectRevertedRefresh(t)
}

func TestLostRefreshOfARefreshIsReverted(t *testing.T) {
	w := startLateRefresh(t, false)
	refreshed := w.commitState(t, w.command).Value
	proposal := Proposal{State: *w.commitState(t, Command{Kind: CommandFence}), Ballot: w.NewBallot(0)}
	second := makePut(5, 40)
	second.Kind, second.PreviousWriteID, second.IssuedAt = CommandRefresh, w.command.WriteID, 77
	second.Locations = w.command.Locations
	proposal.State.Apply(&second)
	w.accept = &AcceptRequest{Path: scenarioPath, Proposal: proposal}
	w.deliverAccepts(placement.StripeCount)
	require.Equal(t, refreshed, w.commitState(t, Command{Kind: CommandFence}).Value)
}

// A second refresh would replace the source, or an unfinished refresh that is acknowledged later.
func TestUnfinishedRefreshIsNotRefreshed(t *testing.T) {
	w := startLateRefresh(t, false)
	w.deliverAccepts(placement.StripeCount)
	for index, expected := range []Status{StatusFenced, StatusApplied} {
		second := makePut(5+uint64(index), 40+Timestamp(index))
		second.Kind, second.PreviousWriteID = CommandRefresh, w.command.WriteID
		require.Equal(t, expected, w.writeSecret(t, second, "first").Status)
	}
}

func TestBallotRevertsALostRetainedRefreshDespiteWitnesses(t *testing.T) {
	for commitCount := range WitnessCount + 1 {
		w := startLateRefresh(t, true)
		w.deliverAccepts(placement.StripeCount)
		w.loseStripes(3)
		for position := range commitCount {
			for stripe := range placement.StripeCount {
				w.serveRequest(w.layout.GetNode(stripe, position), NewCommitNotice(scenarioPath, &w.accept.Proposal))
			}
		}
		isKept := w.commitState(t, Command{Kind: CommandFence}).HasWrite(w.command.WriteID)
		require.False(t, isKept, "%d commits in each group", commitCount)
		w.expectFirstVersion(t)
	}
}

func TestCommittedRefreshThatIsLostLaterBlocksNothing(t *testing.T) {
	for interruptedCount := range 3 {
		w := startLateRefresh(t, true)
		require.Equal(t, StatusApplied, w.runBallot(w.command).Outcomes[0].Status)
		w.interruptFences(interruptedCount)
		w.loseStripes(placement.StripeCount)
		outcome := w.writeSecret(t, makeRetainingPut(4, 30), "fourth")
		require.Equal(t, Outcome{StatusApplied, 3}, outcome, "%d interrupted ballots", interruptedCount)
	}
}

func TestRefreshThatNeedsTheReportOfOneMemberIsReverted(t *testing.T) {
	w := startLateRefresh(t, false)
	w.deliverAccepts(placement.StripeCount)
	w.leaveSevenShares()
	w.expectRevertedRefresh(t)
}

// removeFirstWrite removes the items of version 1 from the groups of stripes, as new disks would.
func (w *lateWrite) removeFirstWrite(stripes ...int) {
	for _, stripe := range stripes {
		for position := range placement.GroupSize {
			node := w.layout.GetNode(stripe, position)
			w.items[node] = slices.DeleteFunc(w.items[node], func(item Item) bool { return item.WriteID == makePut(1, 0).WriteID })
		}
	}
}

// The second group is unavailable. It may have 4 shares of the refresh, and may have erased the source.
func TestRefreshWithAnAbsentHolderIsRevertedOnlyToASourceThatNoCommitErases(t *testing.T) {
	for _, hasEmptyGroup := range []bool{false, true} {
		w := startLateRefresh(t, false)
		w.deliverAccepts(placement.StripeCount)
		w.loseStripes(2)
		w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[1] }
		if !hasEmptyGroup {
			w.expectRevertedRefresh(t)
			continue
		}
		w.removeFirstWrite(3)
		require.Zero(t, w.runBallot(Command{Kind: CommandFence}).Proposal)
		w.isCutOff = nil
		require.True(t, w.commitState(t, Command{Kind: CommandFence}).HasWrite(w.command.WriteID))
	}
}

func TestRefreshWithEightSharesIsKeptIfItsSourceIsLost(t *testing.T) {
	w := startLateRefresh(t, false)
	w.deliverAccepts(placement.StripeCount)
	w.leaveSevenShares()
	w.removeFirstWrite(1, 2, 3)
	require.True(t, w.commitState(t, Command{Kind: CommandFence}).HasWrite(w.command.WriteID))
}

func TestBallotCommitsAnUnfinishedRetainedRefreshWithEightShares(t *testing.T) {
	w := startLateRefresh(t, true)
	w.deliverAccepts(2)
	w.loseStripes(2)
	result := w.runBallot(Command{Kind: CommandFence})
	require.True(t, result.IsChosen)
	require.True(t, result.Proposal.State.HasWrite(w.command.WriteID))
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
	w.commitState(t, Command{Kind: CommandFence})
	w.expectFirstVersion(t)
	w.expectSecret(t, "the read", "third")
}

func TestOneBallotResolvesSeveralLostWrites(t *testing.T) {
	for _, isRefresh := range []bool{false, true} {
		w, second := startLateRefresh(t, isRefresh), makeRetainingPut(7, 21)
		if second.Locations = w.command.Locations; isRefresh {
			second.Kind, second.PreviousWriteID = CommandRefresh, makePut(3, 0).WriteID
		}
		require.Equal(t, Outcome{StatusApplied, 2}, w.accept.Proposal.State.Apply(&second))
		w.loseAcceptedWrite(2)
		require.Equal(t, !isRefresh, w.commitState(t, Command{Kind: CommandFence}).IsLost)
		if w.expectFirstVersion(t); isRefresh {
			w.expectSecret(t, "the read", "third")
		}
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
	w.expectRevertedRefresh(t)
}

func TestBallotRevertsNoRefreshThatALaterCommitHasErased(t *testing.T) {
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
	require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
}

func TestLearnerVerifiesEachUnfinishedRefresh(t *testing.T) {
	w := startLateRefresh(t, true)
	learner, chosen := Learner{Layout: w.layout}, &w.accept.Proposal
	listUnverifiedIDs := func(committed State) (writeIDs []sharing.WriteID) {
		for _, value := range learner.ListUnverifiedWrites(chosen, &committed) {
			writeIDs = append(writeIDs, value.WriteID)
		}
		return writeIDs
	}
	previous := w.records[w.layout.GetNode(0, 0)].Committed.State
	require.Equal(t, []sharing.WriteID{chosen.State.WriteID, w.command.WriteID}, listUnverifiedIDs(previous))
	require.Equal(t, []sharing.WriteID{chosen.State.WriteID}, listUnverifiedIDs(chosen.State))
	for member := range placement.MemberIndex(WitnessCount) {
		learner.AddReport(0, member, &VoteReport{Proposal: chosen, IsCommitted: true})
	}
	require.Empty(t, listUnverifiedIDs(previous))
}
