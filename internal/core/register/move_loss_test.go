package register

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// moveModel applies the steps of [PlanMove] to one secret, and records the sites of each stripe of its write.
type moveModel struct {
	clusterMap *placement.Map
	value      Value
	sites      [placement.StripeCount]placement.SiteSet
	// hasEmptyStripe is true once a stripe has left a removed group.
	hasEmptyStripe bool
}

func (m *moveModel) startWrite(holders [placement.StripeCount]placement.GroupID) {
	m.value = Value{Version: 1, Locations: GetHomeLocations(holders)}
	for stripe, group := range holders {
		m.sites[stripe] = placement.SiteSet(0).Add(m.clusterMap.GetSite(group))
	}
}

func (m *moveModel) refreshInPlace() {
	var holders [placement.StripeCount]placement.GroupID
	for stripe, location := range m.value.Locations {
		holders[stripe] = location.GetHolder()
	}
	m.startWrite(holders)
}

// applySteps returns once a rebalance would stop waiting for the secret.
func (m *moveModel) applySteps(t *testing.T) {
	var key placement.KeyID
	for range 32 {
		switch step, command := PlanMove(m.clusterMap, key, &m.value); step {
		case MoveByCommand:
			site := m.clusterMap.GetSite(command.Target.PrimaryGroup)
			for stripe, sites := range m.sites {
				require.False(t, stripe != int(command.Stripe) && sites.Contains(site), "site %d receives a second stripe under %v", site, m.clusterMap.Ranges)
			}
			m.checkRegionLimit(t, command)
			m.hasEmptyStripe = m.hasEmptyStripe || m.clusterMap.IsRemoved(m.value.Locations[command.Stripe].GetHolder())
			command.Target.endHandoff()
			m.value.Locations[command.Stripe], m.sites[command.Stripe] = command.Target, m.sites[command.Stripe].Add(site)
		case MoveAfterRefresh:
			if RefreshAwaitsRebuild(m.clusterMap, key, &m.value) {
				return
			}
			require.False(t, m.hasEmptyStripe, "the refresh lacks a stripe under %v", m.clusterMap.Ranges)
			m.refreshInPlace()
		case MoveByRefresh:
			require.False(t, slices.ContainsFunc(m.clusterMap.Ranges[0][:], m.clusterMap.IsRemoved))
			m.startWrite(m.clusterMap.Ranges[0])
			m.hasEmptyStripe = false
		case MoveAfterReturn:
			require.True(t, AwaitsLostMove(m.clusterMap, key, &m.value), "the move stalls under %v with %+v", m.clusterMap.Ranges, m.value.Locations)
			return
		case MoveNone:
			return
		}
	}
	t.Fatalf("the steps do not end under %v with %+v", m.clusterMap.Ranges, m.value.Locations)
}

// checkRegionLimit fails if command takes the items of a stripe into a region that is full.
func (m *moveModel) checkRegionLimit(t *testing.T, command Command) {
	source, region := m.value.Locations[command.Stripe].GetHolder(), m.clusterMap.GetRegion(command.Target.PrimaryGroup)
	stripeCount := 1
	for _, location := range m.value.Locations {
		if holder := location.GetHolder(); !m.clusterMap.IsRemoved(holder) && m.clusterMap.GetRegion(holder) == region {
			stripeCount++
		}
	}
	if !m.clusterMap.IsRemoved(source) && m.clusterMap.GetRegion(source) != region && m.clusterMap.ExceedsRegionLimit(stripeCount) {
		t.Fatalf("region %s receives stripe %d of %+v under %v", region, command.Stripe, m.value.Locations, m.clusterMap.Ranges)
	}
}

// listAssignments returns each choice of primary groups in distinct sites.
func listAssignments(clusterMap *placement.Map) (assignments [][placement.StripeCount]placement.GroupID) {
	count := len(clusterMap.Groups)
	for number := range count * count * count * count {
		var groups [placement.StripeCount]placement.GroupID
		for stripe := range groups {
			groups[stripe], number = placement.GroupID(number%count), number/count
		}
		if locations := GetHomeLocations(groups); locations.HasDistinctSites(clusterMap) {
			assignments = append(assignments, groups)
		}
	}
	return assignments
}

// The stripes are in the groups 0 to 3. The test enumerates the primary groups at the time of the loss, and the
// target of the lost move.
func TestLostStripeReachesItsTargetUnderEveryAssignment(t *testing.T) {
	for _, lostGroups := range [][]placement.GroupID{{0, 6}, {0}, {6}, {1}, {4}} {
		clusterMap := &placement.Map{
			Sites:  []placement.Site{{Region: "a"}, {Region: "b"}, {Region: "c"}, {Region: "d"}, {Region: "e"}, {Region: "f"}},
			Groups: []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}, {Site: 5}, {Site: 0}},
		}
		for _, group := range lostGroups {
			clusterMap.Groups[group].State = placement.GroupRemoved
		}
		assignments := listAssignments(clusterMap)
		for _, targets := range assignments {
			clusterMap.Ranges = [][placement.StripeCount]placement.GroupID{targets}
			before := moveModel{clusterMap: clusterMap}
			before.startWrite([...]placement.GroupID{0, 1, 2, 3})
			before.applySteps(t)
			for group := range placement.GroupID(len(clusterMap.Groups)) {
				next, after := targets, before
				if stripe := slices.IndexFunc(next[:], clusterMap.IsRemoved); stripe >= 0 {
					next[stripe] = group
				}
				if clusterMap.IsRemoved(group) || !slices.Contains(assignments, next) {
					continue
				}
				clusterMap.Ranges[0] = next
				after.applySteps(t)
				for stripe, location := range after.value.Locations {
					require.False(t, clusterMap.IsRemoved(location.GetHolder()), "stripe %d stays in a removed group under %v", stripe, next)
					isLost := slices.Contains(lostGroups, placement.GroupID(stripe))
					require.True(t, !isLost || location.PrimaryGroup == clusterMap.Ranges[0][stripe], "no rebuild restores stripe %d under %v", stripe, next)
				}
			}
		}
	}
}
