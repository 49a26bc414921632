package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAlternativeMovesKeepTheSiteAndRegionConstraints(t *testing.T) {
	sites := []Site{{Region: "a"}, {Region: "b"}, {Region: "a"}, {Region: "c"}, {Region: "a"}, {Region: "c"}}
	groups := []Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 0}, {Site: 4}, {Site: 5}}
	clusterMap := &Map{Sites: sites, Groups: groups, Ranges: [][StripeCount]GroupID{{0, 1, 2, 3}}}
	require.Equal(t, []PlannedMove{{Stripe: 1, From: 1, To: 6}}, clusterMap.ListAlternativeMoves(0, 1))

	groups[6].State = GroupDraining
	require.Empty(t, clusterMap.ListAlternativeMoves(0, 1))
}
