package rebalance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestDrainForcesNoThirdStripeIntoARegion(t *testing.T) {
	sites := []placement.Site{{Region: "a"}, {Region: "a"}, {Region: "a"}, {Region: "b"}, {Region: "b"}}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}})
	require.NoError(t, err)
	inLargeRegion, inSmallRegion := Selection{Groups: []placement.GroupID{0}}, Selection{Groups: []placement.GroupID{4}}
	require.ErrorContains(t, Change{Drained: inSmallRegion}.applyTo(clusterMap.CreateSuccessor()), "one region would hold 3")
	require.NoError(t, Change{Drained: inLargeRegion}.applyTo(clusterMap.CreateSuccessor()))
	require.ErrorContains(t, Change{Lost: inSmallRegion}.applyTo(clusterMap.CreateSuccessor()), "--exceed-region-limit")
	require.NoError(t, Change{Lost: inSmallRegion, ExceedsRegionLimit: true}.applyTo(clusterMap.CreateSuccessor()))
}
