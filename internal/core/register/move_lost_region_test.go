package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// lostRegionCounts classifies the placements of [moveHandoffsOfLostRegion].
type lostRegionCounts struct{ completeCount, omittedCount, blockedCount int }

// moveHandoffsOfLostRegion moves a secret whose stripes 0 and 1 were handed off for two further sites, which are then
// lost. It enumerates the holders and both targets, in the sites of remainingRegions. It fails if a stripe is omitted
// although the first target is in another site.
func moveHandoffsOfLostRegion(t *testing.T, remainingRegions string) (counts lostRegionCounts) {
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
			if clusterMap.Ranges[0] = targets; model.value.Locations.countLostStripes(clusterMap) > 0 {
				require.Equal(t, targets[0], holders[1], "a stripe of %v is omitted for the targets %v", holders, targets)
				counts.omittedCount++
			} else if model.breakAllCycles(t) {
				counts.completeCount++
			} else {
				counts.blockedCount++
			}
		}
	}
	return counts
}

func TestHandoffsOfALostRegionPassThroughAThirdRegionWithAllStripes(t *testing.T) {
	counts := moveHandoffsOfLostRegion(t, "aaabbbcc")
	require.Zero(t, counts.blockedCount)
	require.Positive(t, counts.completeCount)
}

func TestHandoffsOfALostRegionAwaitEachOthersRegion(t *testing.T) {
	counts := moveHandoffsOfLostRegion(t, "aaabbb")
	knownbugtest.ExpectSymptom(t, "lost-region-rebalance-fails-after-failover", counts.blockedCount > 0, "the placements are %+v", counts)
}

func TestHandoffOfALostRegionIsDiscardedToFreeItsSite(t *testing.T) {
	counts := moveHandoffsOfLostRegion(t, "aabb")
	require.Zero(t, counts.blockedCount)
	knownbugtest.ExpectSymptom(t, "rebalance-discards-stripe-of-whole-secret", counts.omittedCount > 0, "the placements are %+v", counts)
}
