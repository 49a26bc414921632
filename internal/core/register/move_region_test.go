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

// breakAllCycles reports whether the secret reaches its targets. After each break it restores the
// targets, as the placement by distance does.
func (m *moveModel) breakAllCycles(t *testing.T) (isComplete bool) {
	targets := m.clusterMap.Ranges[0]
	for range placement.StripeCount {
		m.clusterMap.Ranges[0] = targets
		m.applySteps(t)
		if ListCyclicStripes(m.clusterMap, placement.KeyID{}, &m.value) == nil {
			return true
		}
		move, isFound := PlanCycleBreak(m.clusterMap, placement.KeyID{}, &m.value)
		if !isFound {
			return false
		}
		m.clusterMap.Ranges[0][move.Stripe] = move.To
		require.Zero(t, m.clusterMap.CountRangesBeyondRegionLimit())
		m.applySteps(t)
	}
	t.Fatalf("the cycle breaks do not end under %v with %+v", targets, m.value.Locations)
	return false
}

// Group 4 holds stripe 1 for group 1, which is lost while stripe 0 moves from group 0 to group 5.
func TestMoveBesideALostPrimaryGroupKeepsTheRegionLimit(t *testing.T) {
	for regions, expectedIsComplete := range map[string]bool{"bbacaa": false, "bbacaad": true, "bbacaac": true} {
		model := moveModel{clusterMap: newRangeMap(regions)}
		model.startWrite([...]placement.GroupID{0, 4, 2, 3})
		model.value.Locations[1] = StripeLocation{PrimaryGroup: 1, IsHandedOff: true, HandoffGroup: 4}
		initialLocations := model.value.Locations
		model.clusterMap.Ranges[0] = [...]placement.GroupID{5, 1, 2, 3}
		model.clusterMap.Groups[1].State = placement.GroupRemoved
		model.applySteps(t)
		require.Equal(t, initialLocations, model.value.Locations, regions)

		model.clusterMap.Ranges[0][1] = 0
		require.Equal(t, expectedIsComplete, model.breakAllCycles(t), regions)
		require.Equal(t, expectedIsComplete, model.value.Locations != initialLocations, regions)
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
			require.True(t, model.breakAllCycles(t), "the holders are %v, and the targets %v", holders, targets)
			for stripe, location := range model.value.Locations {
				require.Equal(t, targets[stripe], location.GetHolder())
			}
		}
	}
}
