package suspension

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestRangeThatMovesIntoASuspensionHasNoPair(t *testing.T) {
	for name, testCase := range map[string]struct {
		move    placement.Move
		hasPair bool
	}{
		"into the suspension":       {placement.Move{Stripe: 0, From: 5}, false},
		"inside the suspension":     {placement.Move{Stripe: 0, From: 2}, true},
		"outside the suspension":    {placement.Move{Stripe: 3, From: 5}, true},
		"move of a different range": {placement.Move{Range: 1, From: 5}, true},
	} {
		clusterMap := newTestMap(t, "aaabbbccc")
		clusterMap.Ranges[0] = [placement.StripeCount]placement.GroupID{0, 1, 3, 6}
		clusterMap.Moves = []placement.Move{testCase.move}
		state := newState(clusterMap, 2, PhaseActive, 0b111)
		report := state.CreateRangeReport(clusterMap, 3, 0)
		pair, canVote := report.GetPair()
		require.Equal(t, testCase.hasPair, canVote, name)
		require.Equal(t, testCase.hasPair, pair != placement.Pair{}, name)
		require.Equal(t, pair, state.ApplyToMap(clusterMap).GetPair(0), name)
	}
}

// Group 0 can recover from the source 4 alone, under the previous map. Group 1, the target, is unmerged like group 0.
func TestRangeCastsNoVoteWhileOnlyItsPreviousGroupsHaveAPair(t *testing.T) {
	initial := newTestMap(t, "aabbcc")
	initial.Ranges[0] = [placement.StripeCount]placement.GroupID{0, 4, 2, 3}
	moving := initial.CreateSuccessor()
	moving.StartMove(0, 1, 1)
	for phase, expected := range map[Phase]bool{PhaseOpening: false, PhaseActive: false, PhaseClosing: false, PhaseMerging: true} {
		state := newState(moving, 4, phase, secondRegion)
		state.Unmerged[0] = firstRegion
		report := state.CreateRangeReport(moving, 0, 0)
		pair, canVote := report.GetPair()
		require.Equal(t, expected, canVote, phase)
		require.Zero(t, pair, phase)
	}
}
