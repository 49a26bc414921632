package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newSurvivalMap(t *testing.T, regions string) *Map {
	t.Helper()
	sites, groups := make([]Site, len(regions)), make([]Group, len(regions))
	for index, region := range regions {
		sites[index], groups[index].Site = Site{Name: fmt.Sprint(index), Region: string(region)}, index
	}
	clusterMap, err := NewMap(make([]byte, SaltSize), sites, groups)
	require.NoError(t, err)
	return clusterMap
}

func TestGoalRegionNeedsSitesOutsideEachRegion(t *testing.T) {
	for regions, expectedError := range map[string]string{
		"aabbcc": "", "abcdef": "", "aaabbcc": "",
		"abcde": "5 sites have an active group", "aabbc": "can store 3 of the 4", "aaabbb": "can store 2 of the 4",
		"aaaabbcc": `region "a" has 4 of the 8 sites`,
	} {
		clusterMap := newSurvivalMap(t, regions)
		if err := clusterMap.SetSurvivalGoal(GoalRegion); expectedError == "" {
			require.NoError(t, err, regions)
		} else {
			require.ErrorContains(t, err, expectedError, regions)
			require.Equal(t, GoalSite, clusterMap.GetSurvivalGoal())
		}
		require.NoError(t, clusterMap.Validate())
	}
}

func TestOnlyGoalRegionChangesTheMapFormat(t *testing.T) {
	clusterMap := newSurvivalMap(t, "aabbcc")
	require.NoError(t, clusterMap.SetSurvivalGoal(GoalSite))
	require.Empty(t, clusterMap.SurvivalGoal)
	require.Equal(t, MapFormatVersion, clusterMap.FormatVersion)
	require.Regexp(t, `would stop the writes of 4\d% of the secrets.\nThe goal "region"`,
		clusterMap.DescribeSurvivalGoal())
	require.ErrorContains(t, clusterMap.SetSurvivalGoal("zone"), `is "zone", expected "site" or "region"`)

	require.NoError(t, clusterMap.SetSurvivalGoal(GoalRegion))
	require.NoError(t, clusterMap.SetSurvivalGoal(GoalSite))
	require.Equal(t, GoalSite, clusterMap.SurvivalGoal, "workers must still disarm the nodes")
	require.Equal(t, survivalGoalFormatVersion, clusterMap.FormatVersion)
}

func TestPairIsTheOnlyQuorumOfItsKeys(t *testing.T) {
	clusterMap := newSurvivalMap(t, "aabbcc")
	clusterMap.Ranges[0] = [StripeCount]GroupID{0, 2, 1, 4}
	clusterMap.Ranges[1] = [StripeCount]GroupID{0, 2, 3, 4}
	suspended := clusterMap.WithSuspension(7, GroupSet{0b11})
	require.Zero(t, suspended.GetPair(1))
	require.Zero(t, clusterMap.GetPair(0))

	const seven, eight MemberSet = 1<<7 - 1, 1<<8 - 1
	layout := suspended.GetLayout(KeyID{})
	require.Equal(t, Pair{Term: 7, Suspended: 0b101}, layout.Pair)
	require.True(t, layout.IsWriteQuorum(VoterSet{0, eight, 0, eight}))
	require.False(t, layout.IsWriteQuorum(VoterSet{AllMembers, AllMembers, AllMembers, seven}))
	require.True(t, layout.IsPromiseQuorum(VoterSet{0, seven, 0, seven}))
	require.False(t, layout.IsPromiseQuorum(VoterSet{AllMembers, AllMembers, AllMembers, seven >> 1}))
}
