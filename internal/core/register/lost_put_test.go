package register

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func (w *lateWrite) runRead() *ReaderResult {
	reader := NewReader(w, w.clusterMap, scenarioPath, true)
	w.runOperation(reader)
	return reader.GetResult()
}

// commitState runs a ballot that must be chosen, and returns its state.
func (w *lateWrite) commitState(t *testing.T, command Command) *State {
	t.Helper()
	result := w.runBallot(command)
	require.True(t, result.IsChosen, "command of kind %d", command.Kind)
	checkRoundTrip(t, &result.Proposal)
	return &result.Proposal.State
}

func makeSoftDelete(id uint64, retainedUntil Timestamp) Command {
	command := makePut(id, 30)
	command.Kind, command.Deletion, command.RetainedUntil = CommandDelete, DeletionSoft, retainedUntil
	return command
}

// expireVersions commits an expiry at a time after each retention of these tests.
func (w *lateWrite) expireVersions(t *testing.T) *State {
	t.Helper()
	const now = 2 * DefaultRetention
	w.wallTimes = [placement.StripeCount]Timestamp{now, now, now, now}
	defer clear(w.wallTimes[:])
	return w.commitState(t, Command{Kind: CommandExpire, IssuedAt: now, RetainedUntil: now})
}

// expectLostPut expects that a ballot commits the put of version as lost, and that version 1 stays readable by its
// number until a check-and-set replaces that put.
func (w *lateWrite) expectLostPut(t *testing.T, version uint64) {
	t.Helper()
	state := w.commitState(t, Command{Kind: CommandFence})
	require.True(t, state.IsLost && state.Version == version, "the latest value is %+v", state.Value)
	result := w.runRead()
	require.True(t, !result.IsAnswered && result.IsLost && result.UnreadableVersion == version, "the result is %+v", result)
	_, hasExpiry := w.expireVersions(t).FindNextExpiry()
	require.False(t, hasExpiry)
	w.expectFirstVersion(t)
	require.Equal(t, Outcome{StatusConflict, version}, w.writeSecret(t, makeCheckAndSet(7, 1), "third"))
	require.Equal(t, Outcome{StatusApplied, version + 1}, w.writeSecret(t, makeCheckAndSet(9, version), "third"))
	w.expectSecret(t, "the read", "third")
	require.Nil(t, w.commitState(t, Command{Kind: CommandFence}).FindVersion(1), "the version limit is 1")
}

func startLostWrite(t *testing.T, groupCount int) (*lateWrite, *ReaderResult) {
	t.Helper()
	w := startLateWrite(t)
	return w, w.loseAcceptedWrite(groupCount)
}

// loseAcceptedWrite has groupCount groups accept the write, and returns the result of a read that follows.
// The last three groups then return, one at a time, from snapshots that precede the write.
func (w *lateWrite) loseAcceptedWrite(groupCount int) *ReaderResult {
	snapshot := w.records[w.layout.GetNode(0, 0)]
	snapshot.Promises = nil
	w.deliverAccepts(groupCount)
	w.isLost = func(node placement.NodeID, request protocol.Request) bool {
		return node.Group == w.layout.Primaries[3] || request.GetType() != protocol.TypeRead
	}
	result := w.runRead()
	w.isLost = nil
	for _, stripe := range []int{2, 3, 1} {
		w.updateRecords(func(record *Record) { *record = snapshot }, stripe)
		w.restartGroups(stripe)
	}
	w.loseStripes(3)
	w.clock = 1000 // Each execution has drawn fewer ballots.
	return result
}

// A read has returned the write in only one of two executions with equal final states. Returning
// the acknowledged version as the latest in the other would therefore be a stale read in the first.
func TestLostPutOfTwoGroupsIsIndistinguishableFromOneThatWasRead(t *testing.T) {
	unchosen, refusedRead := startLostWrite(t, 2)
	require.False(t, refusedRead.IsAnswered)
	chosen, answeredRead := startLostWrite(t, 3)
	require.Equal(t, "second", string(answeredRead.Secret))
	require.Equal(t, chosen.records, unchosen.records)
	require.Equal(t, chosen.items, unchosen.items)

	unchosen.commitState(t, Command{Kind: CommandFence})
	isAnswered := unchosen.runRead().IsAnswered
	knownbugtest.ExpectSymptom(t, "lost-put-refuses-plain-reads", !isAnswered, "IsAnswered is %t", isAnswered)
	unchosen.expectLostPut(t, 2)
}

func TestLostPutIsNeverSettledAsApplied(t *testing.T) {
	w, _ := startLostWrite(t, 2)
	for range 2 {
		require.Equal(t, []Outcome{{StatusUnverified, 2}}, w.runBallot(w.command).Outcomes)
	}
	require.Equal(t, StatusApplied, w.writeSecret(t, makePut(9, 30), "third").Status)
	writer := NewCommandWriter(w, w.clusterMap, scenarioPath, w.command, 0)
	w.runOperation(writer)
	require.Equal(t, Outcome{StatusIndeterminate, 2}, writer.GetResult().Outcome)
}

// The writer pauses after a write quorum has accepted its put.
func TestWriterThatResumesAfterTheLossIsNotAcknowledged(t *testing.T) {
	for lostCount, isAcknowledged := range map[int]bool{0: true, 3: false} {
		w := startLateWrite(t)
		var confirmations []scriptedMessage
		w.isLost = func(node placement.NodeID, request protocol.Request) bool {
			accept, isAccept := request.(*AcceptRequest)
			if isAccept && accept.IsChosen {
				confirmations = append(confirmations, scriptedMessage{node, request})
			}
			return len(confirmations) > 0
		}
		paused := NewProposer(w, w.clusterMap, scenarioPath, 0, func() []Command { return []Command{w.command} })
		w.runOperation(paused)
		w.isLost = nil
		w.loseStripes(lostCount)
		w.commitState(t, Command{Kind: CommandFence})
		for _, message := range confirmations {
			if reply := w.serveRequest(message.node, message.request); !paused.IsDone() {
				paused.HandleReply(message.node, message.request.(Call), reply)
			}
		}
		require.True(t, paused.IsDone())
		require.Equal(t, isAcknowledged, paused.GetResult().IsChosen)
	}
}

func TestLostPutOverADeletedSecretBlocksNeitherReadsNorExpiry(t *testing.T) {
	w := startLateWrite(t)
	softDelete := makeSoftDelete(8, DefaultRetention)
	w.updateRecords(func(record *Record) { record.Committed.State.applyDelete(&softDelete) }, 0, 1, 2, 3)
	w.accept.Proposal.State = w.records[w.layout.GetNode(0, 0)].Committed.State
	w.accept.Proposal.State.Apply(&w.command)
	w.loseAcceptedWrite(2)

	state := w.commitState(t, Command{Kind: CommandFence})
	require.True(t, w.readSelection(ReadSelection{OmitsSecret: true}).IsAnswered, "the read of a listing")
	deleted := w.readSelection(ReadSelection{Version: 1})
	require.True(t, deleted.IsAnswered && deleted.Value.IsSoftDeleted() && deleted.Secret == nil, "the result is %+v", deleted)
	dueAt, _ := state.FindNextExpiry()
	require.Equal(t, softDelete.RetainedUntil, dueAt)
	require.False(t, w.expireVersions(t).HasWrites())
}

func TestDeletesApplyToALostPut(t *testing.T) {
	w, _ := startLostWrite(t, 2)
	require.True(t, w.commitState(t, makeSoftDelete(8, DefaultRetention)).IsSoftDeleted())
	w.expectSecret(t, "the read after the delete", "")
	w.expectFirstVersion(t)
	undelete := makePut(10, 30)
	undelete.Kind = CommandUndelete
	require.Equal(t, []Outcome{{StatusApplied, 2}}, w.runBallot(undelete).Outcomes)
	require.True(t, w.runRead().IsLost)

	state := w.commitState(t, makeSoftDelete(11, DefaultRetention))
	state = w.commitState(t, state.NewExpiry(math.MaxUint64))
	require.True(t, state.IsSoftDeleted(), "the voters' clocks are before the end of the retention")
	state.Apply(new(state.NewNextExpiry(math.MaxUint64)))
	state.Apply(new(state.NewNextExpiry(math.MaxUint64)))
	require.False(t, state.HasWrites(), "the end of the deletion also ends the predecessor")
}

func TestDestroyOfALostPutRestartsTheRetentionOfItsPredecessor(t *testing.T) {
	w, _ := startLostWrite(t, 2)
	destroy := makeDestroy(8, 2)
	destroy.IssuedAt = 5 * DefaultRetention
	dueAt, _ := w.commitState(t, destroy).FindNextExpiry()
	require.Equal(t, 6*DefaultRetention, dueAt)
	w.expectFirstVersion(t)
}

func TestErasingDeleteEndsALostPutAndItsPredecessor(t *testing.T) {
	w, _ := startLostWrite(t, 2)
	command := makePut(8, 30)
	command.Kind = CommandDelete
	result := w.runBallot(command)
	require.Equal(t, []Outcome{{StatusApplied, 2}}, result.Outcomes)
	require.False(t, result.Proposal.State.HasWrites())
	w.expectSecret(t, "the read", "")
}

// Both commands are in the unfinished state.
func TestDestroyedPredecessorIsNotRestored(t *testing.T) {
	w := startLateWrite(t)
	w.accept.Proposal.State.Apply(new(makeDestroy(8, 1)))
	w.loseAcceptedWrite(2)
	state := w.commitState(t, Command{Kind: CommandFence})
	require.True(t, state.IsLost)
	require.False(t, state.HasWrites())
}

func TestReadNamesTheVersionOfAnUnfinishedWriteWithoutItems(t *testing.T) {
	w, _ := startLostWrite(t, 2)
	liar, forged := w.layout.GetNode(0, 0), w.accept.Proposal
	forged.Ballot.Time++
	forged.State.Version++
	record := w.records[liar]
	record.Accepted = &forged
	w.records[liar] = record
	require.EqualValues(t, 2, w.runRead().UnreadableVersion)

	w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[3] }
	require.Zero(t, w.runRead().UnreadableVersion, "the absent group may have 4 shares")
}

func TestOnlyWitnessesOfACommitPreventTheMarkOfALostPut(t *testing.T) {
	for commitCount := range WitnessCount + 1 {
		w, _ := startLostWrite(t, 3)
		for position := range commitCount {
			for stripe := range placement.StripeCount {
				w.serveRequest(w.layout.GetNode(stripe, position), NewCommitNotice(scenarioPath, &w.accept.Proposal))
			}
		}
		state := w.commitState(t, Command{Kind: CommandFence})
		require.Equal(t, commitCount < WitnessCount, state.IsLost, "%d commits in each group", commitCount)
		w.expectFirstVersion(t)
	}
}

func TestBallotThatPausesAfterItsItemCheckCommitsNoLostWrite(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(placement.StripeCount)
	w.isLost = func(_ placement.NodeID, request protocol.Request) bool {
		if request.GetType() == protocol.TypeAccept {
			w.loseStripes(3)
			w.isLost = nil
		}
		return false
	}
	require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectLostPut(t, 2)
}

// leaveSevenShares leaves the late write its first stripe, and 3 shares of the second. The home of the
// fourth, a liar, still reports its item.
func (w *lateWrite) leaveSevenShares() {
	w.loseStripes(2)
	for position := placement.SharesPerStripe; position < placement.GroupSize; position++ {
		node := w.layout.GetNode(1, position)
		w.items[node] = slices.DeleteFunc(w.items[node], func(item Item) bool { return item.WriteID == w.command.WriteID })
	}
}

func TestReportOfOneMemberEndsNoPredecessor(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(placement.StripeCount)
	w.leaveSevenShares()
	result := w.runBallot(w.command)
	require.Equal(t, []Outcome{{StatusUnverified, 2}}, result.Outcomes)
	require.False(t, result.Proposal.State.IsLost, "the report may be true")
	w.expectSecret(t, "the read with the eighth share", "second")
	w.expireVersions(t)
	w.expectFirstVersion(t)
}

func TestLiarKeepsAPutWithSevenSharesUnverified(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(placement.StripeCount)
	w.leaveSevenShares()
	liar := w.layout.GetNode(1, placement.SharesPerStripe-1)
	w.isLost = func(node placement.NodeID, request protocol.Request) bool {
		return node == liar && request.GetType() == protocol.TypeRead
	}
	w.commitState(t, Command{Kind: CommandFence})
	result := w.runRead()
	require.False(t, result.IsAnswered)
	knownbugtest.ExpectSymptom(t, "liar-keeps-a-put-unverified", !result.IsLost, "the read was refused as lost")
	require.Equal(t, StatusApplied, w.writeSecret(t, makePut(9, 30), "third").Status)
	w.expectSecret(t, "the read", "third")
}

func TestPutStaysUnverifiedUntilItsHoldersAnswer(t *testing.T) {
	for lostCount, isLost := range map[int]bool{2: false, 3: true} {
		w := startLateWrite(t)
		w.deliverAccepts(placement.StripeCount)
		w.loseStripes(lostCount)
		w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[1] }
		state := w.expireVersions(t)
		require.True(t, !state.IsLost && state.Predecessors.IsUnverified, "%d lost stripes", lostCount)
		recheckAt, _ := state.FindNextExpiry()
		require.Equal(t, 2*DefaultRetention+recheckInterval, recheckAt, "%d lost stripes", lostCount)
		require.Equal(t, "first", string(w.readSelection(ReadSelection{Version: 1}).Secret))

		if w.isCutOff = nil; isLost {
			w.expectLostPut(t, 2)
			continue
		}
		require.Equal(t, []Outcome{{StatusApplied, 2}}, w.runBallot(w.command).Outcomes)
		w.expectSecret(t, "the read", "second")
		require.Zero(t, w.readSelection(ReadSelection{Version: 1}).Value, "the version limit is 1")
	}
}

// Only the first group holds the put, and the last is unavailable.
func TestDeleteDoesNotWaitForTheOmissionOfALostPut(t *testing.T) {
	w := startLateWrite(t)
	w.loseStripes(3)
	w.deliverAccepts(1)
	w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[3] }
	require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	require.True(t, w.commitState(t, makeSoftDelete(8, DefaultRetention)).HasWrite(makePut(1, 0).WriteID))
}

func TestAcknowledgedVersionOutlastsASeriesOfLostPuts(t *testing.T) {
	for _, limit := range []uint8{1, DefaultVersionCount, MaxVersionCount} {
		for _, isEachResolved := range []bool{false, true} {
			t.Run(fmt.Sprint(limit, isEachResolved), func(t *testing.T) {
				w := startLateWrite(t)
				const putCount = 2*MaxVersionCount + 3
				for id := range uint64(putCount) {
					put, proposal := makePut(100+id, 40), *new(w.records[w.layout.GetNode(0, 0)]).GetLatest()
					put.Policy.MaxVersions, put.Locations, proposal.Ballot = limit, w.command.Locations, w.NewBallot(0)
					proposal.State.Apply(&put)
					checkRoundTrip(t, &proposal)
					w.accept = &AcceptRequest{Path: scenarioPath, Proposal: proposal}
					if w.deliverAccepts(placement.StripeCount); isEachResolved {
						w.commitState(t, Command{Kind: CommandFence})
					}
				}
				state := w.commitState(t, Command{Kind: CommandFence})
				require.EqualValues(t, 1+putCount, state.Version)
				require.Equal(t, []sharing.WriteID{makePut(1, 0).WriteID}, listWriteIDs(state))
				w.expectFirstVersion(t)
			})
		}
	}
}

func listWriteIDs(state *State) (writeIDs []sharing.WriteID) {
	for value := range state.AllWrites() {
		writeIDs = append(writeIDs, value.WriteID)
	}
	return writeIDs
}

// The second put is acknowledged after the ballot of the third has adopted it.
func TestLostPutRestoresOnlyThePredecessorsThatNoCommitHasEnded(t *testing.T) {
	w := startLateWrite(t)
	second, third := w.accept.Proposal, makePut(3, 30)
	third.Locations, w.accept.Proposal.Ballot = w.command.Locations, w.NewBallot(0)
	w.accept.Proposal.State.Apply(&third)
	w.deliverAccepts(placement.StripeCount)
	w.updateRecords(func(record *Record) { record.Learn(&second) }, 0, 1, 2)
	require.Equal(t, []sharing.WriteID{w.command.WriteID}, listWriteIDs(w.commitState(t, Command{Kind: CommandFence})))
}

func TestBatchOfPutsKeepsOnlyTheAdoptedPredecessor(t *testing.T) {
	w := startLateWrite(t)
	w.commitState(t, w.command)
	proposer := NewProposer(w, w.clusterMap, scenarioPath, 0, nil)
	for id := range uint64(3 * MaxVersionCount) {
		proposer.commands = append(proposer.commands, makePut(100+id, 40))
	}
	state, _ := proposer.applyCommands(w.commitState(t, Command{Kind: CommandFence}))
	require.Len(t, state.Predecessors.Evicted, 1)
	require.Equal(t, w.command.WriteID, state.Predecessors.Evicted[0].WriteID)
}

// removePredecessors gives the committed state and the late proposal the fields of record format 8.
func (w *lateWrite) removePredecessors() {
	w.accept.Proposal.State.Predecessors = Predecessors{}
	w.updateRecords(func(record *Record) { record.Committed.State.Predecessors = Predecessors{} }, 0, 1, 2, 3)
}

func TestLostPutOfAnEarlierReleaseKeepsItsPredecessor(t *testing.T) {
	w := startLateWrite(t)
	w.removePredecessors()
	w.loseAcceptedWrite(2)
	w.expectLostPut(t, 2)
}

// Release 669c360 acknowledged a put before any commit.
func TestLostPutKeepsAFirstVersionThatHasNoCommit(t *testing.T) {
	w := startLateWrite(t)
	w.updateRecords(func(record *Record) {
		first := record.Committed
		first.State.Predecessors = Predecessors{}
		*record = Record{Accepted: &first}
	}, 0, 1, 2, 3)
	w.stopProposersAfterAccept(0)
	w.runBallot(w.command)
	w.isLost = nil
	w.loseStripes(3)
	w.expectLostPut(t, 2)
}

// A writer that meets another proposer submits its command with the limit of the committed version. An
// import writes by check-and-set, so its lost put supersedes that command, which must then be told so.
func TestCommandThatALostCheckAndSetSupersedesIsAnswered(t *testing.T) {
	w := startLateWrite(t)
	w.accept.Proposal.State.CheckedVersion = 2
	w.loseAcceptedWrite(2)
	put := makeCheckAndSet(9, 2)
	put.VersionLimit = 2
	result := w.runBallot(put)
	require.True(t, result.IsChosen)
	require.Equal(t, StatusSuperseded, result.Outcomes[0].Status)
	put.VersionLimit = result.Proposal.State.Version + 1
	require.Equal(t, Outcome{StatusApplied, 3}, w.writeSecret(t, put, "third"))
}

// The ballot that verifies the put is not committed, and the put then loses its items.
func TestPredecessorIsPinnedAgainAfterAVerification(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(placement.StripeCount)
	w.loseStripes(2)
	w.isCutOff = func(node placement.NodeID) bool { return node.Group == w.layout.Primaries[1] }
	require.True(t, w.commitState(t, Command{Kind: CommandFence}).Predecessors.IsUnverified)
	w.isCutOff = nil
	w.interruptFences(1)
	w.loseStripes(3)
	w.expectLostPut(t, 2)
}
