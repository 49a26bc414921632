package suspension

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const firstRegion, secondRegion placement.SiteSet = 0b000011, 0b001100

func TestOnlyABlockedMergeGivesWayToAnotherSuspension(t *testing.T) {
	clusterMap := newTestMap(t, "aabbcc")
	observed := Observation{DownSites: secondRegion, FailedSites: secondRegion, AbsentSites: secondRegion, IsRequired: true}
	merging := newState(clusterMap, 3, PhaseMerging, firstRegion)
	_, isNeeded := merging.PlanTerm(clusterMap, &observed)
	require.False(t, isNeeded, "a worker that alone lacks the second region must let the merge finish")

	observed.IsMergeBlocked = true
	_, isNeeded = newState(clusterMap, 3, PhaseClosing, firstRegion).PlanTerm(clusterMap, &observed)
	require.False(t, isNeeded, "the closing is not installed")
	opening, isNeeded := merging.PlanTerm(clusterMap, &observed)
	require.True(t, isNeeded)
	require.Equal(t, []any{PhaseOpening, secondRegion, firstRegion}, []any{opening.Phase, opening.Sites, opening.UnmergedSites})

	opening.SetTerm(4)
	var decoded State
	require.NoError(t, codec.Decode(codec.Encode(&opening), &decoded))
	require.Equal(t, opening, decoded)

	active, _ := opening.GetSuccessor()
	closing, isNeeded := active.PlanTerm(clusterMap, &Observation{DownSites: 1, FailedSites: 1, AbsentSites: 1})
	require.True(t, isNeeded)
	closing.SetTerm(5)
	merged, _ := closing.GetSuccessor()
	require.Equal(t, (firstRegion|secondRegion)&^1, merged.GetMergingSites())
	closed, _ := merged.GetSuccessor()
	require.Equal(t, placement.SiteSet(1), closed.GetSuspendedSites())
}

func TestTwoUnmergedGroupsAreNoPair(t *testing.T) {
	clusterMap := newTestMap(t, "aabbcc")
	state := newState(clusterMap, 4, PhaseActive, secondRegion)
	state.UnmergedSites = firstRegion
	for primaries, hasPair := range map[[placement.StripeCount]placement.GroupID]bool{
		{0, 1, 2, 3}: false, {0, 4, 2, 3}: true, {0, 5, 4, 1}: false,
	} {
		clusterMap.Ranges[0] = primaries
		report := state.CreateRangeReport(clusterMap, 0, 0)
		pair, canVote := report.GetPair()
		require.True(t, canVote && report.IsSuspended, primaries)
		require.Equal(t, hasPair, pair.Term != 0, primaries)
		require.Equal(t, pair, state.ApplyToMap(clusterMap).GetPair(0), primaries)
	}
}
