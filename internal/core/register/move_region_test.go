package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// newRangeMap returns a map of one key range, with one group in a site of each of regions.
func newRangeMap(regions string) *placement.Map {
	clusterMap := &placement.Map{Ranges: make([][placement.StripeCount]placement.GroupID, 1)}
	for site, region := range regions {
		clusterMap.Sites = append(clusterMap.Sites, placement.Site{Region: string(region)})
		clusterMap.Groups = append(clusterMap.Groups, placement.Group{Site: site})
	}
	return clusterMap
}

// moveToTargets requires that the secret reaches its targets.
func (m *moveModel) moveToTargets(t *testing.T) {
	m.applySteps(t)
	for stripe, location := range m.value.Locations {
		require.Equal(t, m.clusterMap.Ranges[0][stripe], location.GetHolder(), "the targets are %v", m.clusterMap.Ranges[0])
	}
}

// Group 4 holds stripe 1 for group 1, which is lost while stripe 0 moves from group 0 to group 5.
func TestMoveBesideALostPrimaryGroupKeepsTheRegionLimit(t *testing.T) {
	for _, regions := range []string{"bbacaa", "bbacaad", "bbacaac"} {
		model := moveModel{clusterMap: newRangeMap(regions)}
		model.startWrite([...]placement.GroupID{0, 4, 2, 3})
		model.value.Locations[1] = StripeLocation{PrimaryGroup: 1, IsHandedOff: true, HandoffGroup: 4}
		initialLocations := model.value.Locations
		model.clusterMap.Ranges[0] = [...]placement.GroupID{5, 1, 2, 3}
		model.clusterMap.Groups[1].State = placement.GroupRemoved
		model.applySteps(t)
		require.Equal(t, initialLocations, model.value.Locations, regions)

		model.clusterMap.Ranges[0][1] = 0
		model.moveToTargets(t)
	}
}

// The test enumerates the targets within the region limit, for holders of each distribution over the regions.
// The last two sites are in no target.
func TestEveryMoveKeepsTheRegionLimitAndEnds(t *testing.T) {
	clusterMap := newRangeMap("aaabbbccde")
	assignments := slices.DeleteFunc(listAssignments(clusterMap), func(groups [placement.StripeCount]placement.GroupID) bool {
		clusterMap.Ranges[0] = groups
		return slices.Max(groups[:]) >= 8 || clusterMap.CountRangesBeyondRegionLimit() > 0
	})
	for _, holders := range [][placement.StripeCount]placement.GroupID{{0, 1, 3, 4}, {0, 1, 3, 6}, {0, 3, 6, 7}} {
		for _, targets := range assignments {
			clusterMap.Ranges[0] = targets
			model := moveModel{clusterMap: clusterMap}
			model.startWrite(holders)
			model.moveToTargets(t)
		}
	}
}
