package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// startPartlyCommittedPut returns a put that is not acknowledged, because only the first group has its commit.
// lostCount other groups have lost their stripes.
func startPartlyCommittedPut(t *testing.T, lostCount int) *lateWrite {
	t.Helper()
	w := startLateWrite(t)
	w.deliverAccepts(placement.StripeCount)
	for position := range placement.GroupSize {
		w.serveRequest(w.layout.GetNode(0, position), NewCommitNotice(scenarioPath, &w.accept.Proposal))
	}
	w.restartGroups(1, 2, 3)
	w.loseStripes(lostCount)
	return w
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

func TestLostPutThatOneGroupHasCommittedEndsItsPredecessor(t *testing.T) {
	w := startPartlyCommittedPut(t, 3)
	state := w.commitState(t, Command{Kind: CommandFence})
	knownbugtest.ExpectSymptom(t, "partly-committed-put-ends-predecessor", state.FindVersion(1) == nil,
		"the retained versions are %+v", state.Retained)
}
