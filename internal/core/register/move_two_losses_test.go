package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// createMapWithTwoLosses has one group in each of 7 sites, of which 5 and 6 are removed.
func createMapWithTwoLosses(primaries [placement.StripeCount]placement.GroupID) *placement.Map {
	clusterMap := &placement.Map{
		Sites: make([]placement.Site, 7), Ranges: [][placement.StripeCount]placement.GroupID{primaries},
	}
	for site := range clusterMap.Sites {
		clusterMap.Groups = append(clusterMap.Groups, placement.Group{Site: site})
	}
	clusterMap.Groups[5].State, clusterMap.Groups[6].State = placement.GroupRemoved, placement.GroupRemoved
	return clusterMap
}

func TestSecretWithTwoLostStripesIsRefreshedBeforeEitherMoves(t *testing.T) {
	clusterMap := createMapWithTwoLosses([...]placement.GroupID{0, 4, 2, 3})
	value := &Value{Version: 1, Locations: Locations{
		{IsHandedOff: true, HandoffGroup: 5, OtherSites: 1 << 5}, {PrimaryGroup: 6},
		{PrimaryGroup: 2, OtherSites: 1 << 4}, {PrimaryGroup: 3},
	}}
	step, _ := PlanMove(clusterMap, placement.KeyID{}, value)
	require.Equal(t, MoveAfterRefresh, step)
	require.False(t, RefreshAwaitsRebuild(clusterMap, placement.KeyID{}, value))

	value.Locations[2].OtherSites = 0
	step, _ = PlanMove(clusterMap, placement.KeyID{}, value)
	require.Equal(t, MoveByCommand, step)
}

func TestRefreshAwaitsTheRebuildOfTheFirstOfTwoLostStripes(t *testing.T) {
	value := &Value{Version: 1, Locations: Locations{
		{OtherSites: 1 << 5}, {PrimaryGroup: 6}, {PrimaryGroup: 2}, {PrimaryGroup: 4, OtherSites: 1 << 3},
	}}
	clusterMap := createMapWithTwoLosses([...]placement.GroupID{0, 6, 2, 3})
	require.True(t, RefreshAwaitsRebuild(clusterMap, placement.KeyID{}, value))
}
