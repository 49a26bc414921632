package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func (w *lateWrite) runRead() *ReaderResult {
	reader := NewReader(w, w.clusterMap, scenarioPath, true)
	w.runOperation(reader)
	return reader.GetResult()
}

// expectUnresolvedWrite expects that no ballot commits or omits the unfinished writes, of which highest
// is the last, until a check-and-set replaces that.
func (w *lateWrite) expectUnresolvedWrite(t *testing.T, highest *Proposal) {
	t.Helper()
	softDelete := makePut(8, 30)
	softDelete.Kind, softDelete.Deletion = CommandDelete, DeletionSoft
	for _, command := range []Command{{Kind: CommandFence}, w.command, softDelete, makeCheckAndSet(7, 1)} {
		require.Zero(t, w.runBallot(command).Proposal, "command of kind %d", command.Kind)
	}
	for node, record := range w.records {
		require.EqualValues(t, 1, record.Committed.State.Version, "node %v", node)
	}
	replacement := makeCheckAndSet(9, highest.State.Version)
	require.Equal(t, Outcome{StatusApplied, highest.State.Version + 1}, w.writeSecret(t, replacement, "third"))
	w.expectSecret(t, "the read", "third")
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
// the acknowledged version in the other would therefore be a stale read in the first.
func TestLostPutOfTwoGroupsIsIndistinguishableFromOneThatWasRead(t *testing.T) {
	unchosen, refusedRead := startLostWrite(t, 2)
	require.False(t, refusedRead.IsAnswered)
	chosen, answeredRead := startLostWrite(t, 3)
	require.Equal(t, "second", string(answeredRead.Secret))
	require.Equal(t, chosen.records, unchosen.records)
	require.Equal(t, chosen.items, unchosen.items)

	unchosen.runBallot(Command{Kind: CommandFence})
	result := unchosen.runRead()
	knownbugtest.ExpectSymptom(t, "put-without-items-replaces-acknowledged-version", !result.IsAnswered, "IsAnswered is %t", result.IsAnswered)
	unchosen.expectUnresolvedWrite(t, &unchosen.accept.Proposal)
}

func TestLostRefreshBlocksBallotsOfAReadableSecret(t *testing.T) {
	w := startLateWrite(t)
	state := w.records[w.layout.GetNode(0, 0)].Committed.State
	w.command.Kind, w.command.PreviousWriteID = CommandRefresh, state.WriteID
	require.Equal(t, Outcome{StatusApplied, 1}, state.Apply(&w.command))
	w.accept.Proposal.State = state
	w.loseAcceptedWrite(2)

	softDelete := makePut(8, 30)
	softDelete.Kind, softDelete.Deletion = CommandDelete, DeletionSoft
	for _, command := range []Command{{Kind: CommandFence}, softDelete} {
		result := w.runBallot(command)
		knownbugtest.ExpectSymptom(t, "lost-refresh-blocks-readable-secret", !result.IsChosen && !result.IsPreempted,
			"IsChosen is %t for a command of kind %d", result.IsChosen, command.Kind)
		w.expectSecret(t, "the read before the check-and-set", "first")
	}

	require.Equal(t, Outcome{StatusApplied, 2}, w.writeSecret(t, makeCheckAndSet(9, 1), "first"))
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectSecret(t, "the read after the check-and-set", "first")
}

// A listing needs a read of each path whose creation is unfinished.
func TestLostPutOverADeletedSecretBlocksReadsAndExpiry(t *testing.T) {
	w := startLateWrite(t)
	softDelete := Command{Kind: CommandDelete, Deletion: DeletionSoft, RetainedUntil: 1}
	w.updateRecords(func(record *Record) { record.Committed.State.applyDelete(&softDelete) }, 0, 1, 2, 3)
	deleted := w.records[w.layout.GetNode(0, 0)].Committed.State
	w.loseAcceptedWrite(2)

	expiry, read := w.runBallot(deleted.NewExpiry(deleted.RetainedUntil)), w.runRead()
	knownbugtest.ExpectSymptom(t, "lost-put-over-deleted-secret-blocks-listing", !expiry.IsChosen && !expiry.IsPreempted && !read.IsAnswered,
		"IsChosen is %t, and IsAnswered is %t", expiry.IsChosen, read.IsAnswered)

	destroy := makePut(8, 30)
	destroy.Kind, destroy.Deletion = CommandDelete, DeletionDestroyed
	require.Equal(t, []Outcome{{StatusApplied, 2}}, w.runBallot(destroy).Outcomes)
	w.expectSecret(t, "the read after the destroy", "")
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

func TestErasingDeleteEndsAnUnresolvedWrite(t *testing.T) {
	w, _ := startLostWrite(t, 2)
	command := makePut(8, 30)
	command.Kind = CommandDelete
	require.Equal(t, []Outcome{{StatusApplied, 2}}, w.runBallot(command).Outcomes)
	w.expectSecret(t, "the read", "")
}

func TestWriteWithoutItemsCommitsIfItReplacesNoSecret(t *testing.T) {
	w, _ := startLostWrite(t, 3)
	w.updateRecords(func(record *Record) { record.Committed.State.DeletedAt = 1 }, 0, 1, 2, 3)
	require.True(t, w.runBallot(Command{Kind: CommandFence}).Proposal.State.IsCurrent(w.command.WriteID))
}

func TestBallotRepeatsACommitWithoutItemsOnlyWithWitnesses(t *testing.T) {
	w, _ := startLostWrite(t, 3)
	for position := range WitnessCount {
		require.False(t, w.runBallot(Command{Kind: CommandFence}).IsChosen, "%d commits in each group", position)
		for stripe := range placement.StripeCount {
			w.serveRequest(w.layout.GetNode(stripe, position), NewCommitNotice(scenarioPath, &w.accept.Proposal))
		}
	}
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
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
	w.expectUnresolvedWrite(t, &w.accept.Proposal)
}
