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
	require.Equal(t, []any{PhaseOpening, secondRegion, firstRegion}, []any{opening.Phase, opening.Sites, opening.Unmerged.GetSites()})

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
	state.Unmerged[0] = firstRegion
	for primaries, hasPair := range map[[placement.StripeCount]placement.GroupID]bool{
		{0, 1, 2, 3}: false, {0, 4, 2, 3}: true, {0, 5, 4, 1}: false,
	} {
		clusterMap.Ranges[0] = primaries
		report := state.CreateRangeReport(clusterMap, 0, 0)
		pair, canVote := report.GetPair()
		require.True(t, canVote, primaries)
		require.Equal(t, !hasPair, report.IsSuspended, primaries)
		require.Equal(t, hasPair, pair.Term != 0, primaries)
		require.Equal(t, pair, state.ApplyToMap(clusterMap).GetPair(0), primaries)
	}
}

func TestGroupsOfDifferentUnmergedSuspensionsAreAPair(t *testing.T) {
	const thirdRegion = 0b110000
	clusterMap := newTestMap(t, "aabbcc")
	state := newState(clusterMap, 6, PhaseActive, thirdRegion)
	state.Unmerged = UnmergedSets{}.addSuspension(firstRegion, secondRegion).addSuspension(secondRegion, thirdRegion)
	for primaries, hasPair := range map[[placement.StripeCount]placement.GroupID]bool{
		{0, 2, 4, 5}: true, {0, 1, 4, 5}: false, {2, 3, 4, 5}: false,
	} {
		clusterMap.Ranges[0] = primaries
		report := state.CreateRangeReport(clusterMap, primaries[0], 0)
		pair, _ := report.GetPair()
		require.Equal(t, hasPair, pair.Term != 0, primaries)
		require.Equal(t, !hasPair, report.IsSuspended, primaries)
		require.Equal(t, pair, state.ApplyToMap(clusterMap).GetPair(0), primaries)
	}
	require.Equal(t, UnmergedSets{thirdRegion, secondRegion}, state.Unmerged.addSuspension(thirdRegion, firstRegion))
	require.Equal(t, UnmergedSets{thirdRegion, firstRegion | secondRegion}, state.Unmerged.addSuspension(thirdRegion, 0b101))

	// Until the target has inherited, the remaining group and the source both lack the writes of their pair.
	clusterMap.Ranges[0] = [placement.StripeCount]placement.GroupID{0, 1, 4, 5}
	moving := clusterMap.CreateSuccessor()
	moving.StartMove(0, 1, 2)
	require.True(t, state.IsSuspendedIn(moving, 0, 0))
}
