package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// The stripes are in the groups 0 to 3. Group 5 is in the site of group 1.
func TestStripesThatAwaitEachOtherMoveByRefresh(t *testing.T) {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}, {Site: 1}}
	value := Value{Version: 1, Locations: GetHomeLocations([placement.StripeCount]placement.GroupID{0, 1, 2, 3})}
	getStep := func(targets [placement.StripeCount]placement.GroupID) MoveStep {
		clusterMap := (&placement.Map{Sites: make([]placement.Site, len(groups)), Groups: groups, Ranges: [][placement.StripeCount]placement.GroupID{targets}}).CreateSuccessor()
		step, _ := PlanMove(clusterMap, placement.KeyID{}, &value)
		return step
	}
	for targets, expectedStep := range map[[placement.StripeCount]placement.GroupID]MoveStep{
		{0, 1, 2, 3}: MoveNone,
		{1, 0, 2, 3}: MoveByRefresh,
		{5, 0, 2, 3}: MoveByRefresh,
		{0, 2, 3, 1}: MoveByRefresh,
		{1, 0, 3, 2}: MoveByRefresh,
		{4, 0, 2, 3}: MoveByCommand,
		{1, 0, 4, 3}: MoveByCommand,
	} {
		require.Equal(t, expectedStep, getStep(targets), "the targets are %v", targets)
	}

	value.Locations[0] = StripeLocation{PrimaryGroup: 4, IsHandedOff: true, HandoffGroup: 0}
	require.Equal(t, MoveAfterReturn, getStep([placement.StripeCount]placement.GroupID{4, 0, 2, 3}), "stripe 0 is leaving the site that stripe 1 awaits")
}

// The stripes are in the groups 0 to 3, and each group has its own site. A lost move starts only after
// the unfinished move of its key range, so a stripe that can only await it must not hold that up.
func TestStripesBehindARemovedTargetAwaitTheLostMove(t *testing.T) {
	value := Value{Version: 1, Locations: GetHomeLocations([placement.StripeCount]placement.GroupID{0, 1, 2, 3})}
	for name, test := range map[string]struct {
		targets            [placement.StripeCount]placement.GroupID
		removed            placement.GroupID
		expectedIsAwaiting bool
	}{
		"cycle of 2":                    {[...]placement.GroupID{1, 0, 2, 3}, 0, true},
		"cycle of 3":                    {[...]placement.GroupID{1, 2, 0, 3}, 0, true},
		"cycle of 4":                    {[...]placement.GroupID{1, 2, 3, 0}, 0, true},
		"cycle beside a removed target": {[...]placement.GroupID{1, 0, 4, 3}, 4, true},
		"another stripe can move":       {[...]placement.GroupID{1, 0, 4, 3}, 0, false},
		"the lost move has started":     {[...]placement.GroupID{1, 4, 2, 3}, 0, false},
		"the blocker has no target":     {[...]placement.GroupID{1, 4, 2, 3}, 4, true},
	} {
		clusterMap := &placement.Map{
			Sites:  make([]placement.Site, placement.MaxSiteCount),
			Groups: []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}},
			Ranges: [][placement.StripeCount]placement.GroupID{test.targets},
		}
		clusterMap.Groups[test.removed].State = placement.GroupRemoved
		require.Equal(t, test.expectedIsAwaiting, AwaitsLostMove(clusterMap, placement.KeyID{}, &value), name)
	}
}
