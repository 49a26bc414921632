package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// moveHandoffsOfLostRegion moves a secret whose stripes 0 and 1 were handed off for two further sites, which are then
// lost. It enumerates the holders and both targets, in the sites of remainingRegions. Each placement must keep
// all stripes until the second target is known, and then reach the targets.
func moveHandoffsOfLostRegion(t *testing.T, remainingRegions string) {
	clusterMap := newRangeMap(remainingRegions + "zz")
	lostGroups := []placement.GroupID{placement.GroupID(len(remainingRegions)), placement.GroupID(len(remainingRegions) + 1)}
	assignments := slices.DeleteFunc(listAssignments(clusterMap), func(groups [placement.StripeCount]placement.GroupID) bool {
		clusterMap.Ranges[0] = groups
		return slices.Max(groups[:]) >= lostGroups[0] || clusterMap.CountRangesBeyondRegionLimit() > 0
	})
	for _, group := range lostGroups {
		clusterMap.Groups[group].State = placement.GroupRemoved
	}
	for _, holders := range assignments {
		for _, targets := range assignments {
			if !slices.Equal(holders[2:], targets[2:]) {
				continue
			}
			model := moveModel{clusterMap: clusterMap}
			model.startWrite(holders)
			for stripe, lost := range lostGroups {
				model.value.Locations[stripe] = StripeLocation{
					PrimaryGroup: lost, IsHandedOff: true, HandoffGroup: holders[stripe], OtherSites: model.sites[stripe],
				}
			}
			clusterMap.Ranges[0] = [...]placement.GroupID{targets[0], lostGroups[1], targets[2], targets[3]}
			model.applySteps(t)
			require.Zero(t, model.value.Locations.countLostStripes(clusterMap), "a stripe of %v is omitted for the targets %v", holders, targets)
			clusterMap.Ranges[0] = targets
			model.applySteps(t)
			// A rebuild has nothing to restore, so a refresh that awaits it can follow.
			if RefreshAwaitsRebuild(clusterMap, placement.KeyID{}, &model.value) {
				model.refreshInPlace()
			}
			require.False(t, model.hasEmptyStripe)
			model.moveToTargets(t)
		}
	}
}

func TestHandoffsOfALostRegionReachTheirTargetsWithAllStripes(t *testing.T) {
	for _, remainingRegions := range []string{"aabb", "aaabbb", "aaabbbcc"} {
		t.Run(remainingRegions, func(t *testing.T) { moveHandoffsOfLostRegion(t, remainingRegions) })
	}
}
