package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

// The stripes are in the groups 0 to 3. Group 5 is in the site of group 1.
func TestListCyclicStripes(t *testing.T) {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}, {Site: 1}}
	value := Value{Version: 1, Locations: GetHomeLocations([placement.StripeCount]placement.GroupID{0, 1, 2, 3})}
	listStripes := func(targets [placement.StripeCount]placement.GroupID) []int {
		clusterMap := (&placement.Map{Groups: groups, Ranges: [][placement.StripeCount]placement.GroupID{targets}}).CreateSuccessor()
		return ListCyclicStripes(clusterMap, placement.KeyID{}, &value)
	}
	for targets, expectedStripes := range map[[placement.StripeCount]placement.GroupID][]int{
		{0, 1, 2, 3}: nil,
		{1, 0, 2, 3}: {0, 1},
		{5, 0, 2, 3}: {0, 1},
		{0, 2, 3, 1}: {1, 2, 3},
		{1, 0, 3, 2}: {0, 1, 2, 3},
		{4, 0, 2, 3}: nil,
		{1, 0, 4, 3}: nil,
	} {
		require.Equal(t, expectedStripes, listStripes(targets), "the targets are %v", targets)
	}

	value.Locations[0] = StripeLocation{PrimaryGroup: 4, IsHandedOff: true, HandoffGroup: 0}
	require.Nil(t, listStripes([placement.StripeCount]placement.GroupID{4, 0, 2, 3}), "stripe 0 is leaving the site that stripe 1 awaits")
}
