package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// startPartlyCommittedPut returns a put that is not acknowledged, because only the first group has its commit.
// lostCount other groups have lost their stripes.
func startPartlyCommittedPut(t *testing.T, lostCount int) *lateWrite {
	t.Helper()
	w := startLateWrite(t)
	w.commitInFirstGroup(lostCount)
	return w
}

// commitInFirstGroup is startPartlyCommittedPut for any late write.
func (w *lateWrite) commitInFirstGroup(lostCount int) {
	w.deliverAccepts(placement.StripeCount)
	for position := range placement.GroupSize {
		w.serveRequest(w.layout.GetNode(0, position), NewCommitNotice(scenarioPath, &w.accept.Proposal))
	}
	w.restartGroups(1, 2, 3)
	w.loseStripes(lostCount)
}

func TestCommittedPutIsSettledOnlyWithItsItems(t *testing.T) {
	for lostCount, expected := range map[int]Status{0: StatusApplied, 2: StatusApplied, 3: StatusIndeterminate} {
		w := startPartlyCommittedPut(t, lostCount)
		// The first ballot ends the predecessors of the put.
		for range 2 {
			writer := NewCommandWriter(w, w.clusterMap, scenarioPath, w.command, 0)
			w.runOperation(writer)
			require.Equal(t, Outcome{expected, 2}, writer.GetResult().Outcome, "%d lost stripes", lostCount)
		}
	}
}

// Under a version limit of 1, the second put of the batch evicts the first.
func TestPutThatItsBatchEvictedIsSettledOnlyWithTheItemsOfTheBatch(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		for lostCount, expected := range map[int]Status{0: StatusApplied, 3: StatusUnverified} {
			w, evicted := startLateWrite(t), makePut(3, 20)
			proposer := NewProposer(w, w.clusterMap, scenarioPath, 0, nil)
			proposer.commands = []Command{evicted, w.command}
			w.accept.Proposal.State, _ = proposer.applyCommands(new(w.records[w.layout.GetNode(0, 0)].Committed.State))
			if isCommitted {
				w.commitInFirstGroup(lostCount)
			} else {
				w.deliverAccepts(placement.StripeCount)
				w.loseStripes(lostCount)
			}
			for range 2 {
				require.Equal(t, []Outcome{{expected, 2}}, w.runBallot(evicted).Outcomes,
					"isCommitted is %t, %d lost stripes", isCommitted, lostCount)
			}
		}
	}
}
