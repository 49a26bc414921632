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
	w := startLateWrite(t)
	w.deliverAccepts(1)
	for member := range placement.AllMembers.All() {
		// The first write quorum of promises omits this group.
		w.serveRequest(placement.NodeID{Group: w.layout.Primaries[3], Member: member}, w.accept)
	}
	w.loseStripes(placement.StripeCount)
	w.expectLostPut(t, 2)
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
		for member := range placement.AllMembers.All() {
			node := placement.NodeID{Group: group, Member: member}
			record := w.records[node]
			record.Merge(&donated)
			w.records[node] = record
		}
	}
}

func TestLaterBallotKeepsThePredecessorOfAnUnrecoverableCopy(t *testing.T) {
	for lostCount, isRecoverable := range []bool{true, true, true, false, false} {
		for copyCount := 1; copyCount < placement.StripeCount; copyCount++ {
			refresh, put := startLateRefresh(t, false), startLateWrite(t)
			for _, w := range []*lateWrite{refresh, put} {
				w.deliverAccepts(1)
				w.loseStripes(lostCount)
				w.copyProposal(w.layout.Primaries[placement.StripeCount-copyCount:]...)
				state := w.commitState(t, Command{Kind: CommandFence})
				require.Equal(t, isRecoverable, state.HasWrite(w.command.WriteID), "%d lost stripes, %d copies", lostCount, copyCount)
			}
			if isRecoverable {
				put.expectSecret(t, "the read", "second")
			} else {
				refresh.expectSecret(t, "the read", "first")
				put.expectLostPut(t, 2)
			}
		}
	}
}

// The last two groups may have voted before a rollback, and a read may have returned the write.
func TestLaterBallotKeepsACopiedWriteWhoseHoldersAreSilent(t *testing.T) {
	w := startLateWrite(t)
	w.deliverAccepts(1)
	w.loseStripes(2)
	w.copyProposal(w.layout.Primaries[2:]...)
	w.isLost = func(node placement.NodeID, request protocol.Request) bool {
		return node.Group == w.layout.Primaries[1] && request.GetType() == protocol.TypeCheckItem
	}
	require.Len(t, listWriteIDs(w.commitState(t, Command{Kind: CommandFence})), 2)
	w.isLost = nil
	require.True(t, w.runBallot(Command{Kind: CommandFence}).IsChosen)
	w.expectSecret(t, "the read", "second")
}
