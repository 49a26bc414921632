package placement_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

// scenario is a cluster with its round trips.
type scenario struct {
	sites      []placement.Site
	groups     []placement.Group
	roundTrips placement.RoundTrips
}

func newScenario(
	sites []placement.Site,
	getGroupCount func(site int) int,
	getTime func(int, int) time.Duration,
) scenario {
	s := scenario{sites: sites, roundTrips: placement.NewRoundTrips(len(sites), getTime)}
	for site := range sites {
		s.groups = append(s.groups, slices.Repeat([]placement.Group{{Site: site}}, getGroupCount(site))...)
	}
	return s
}

// selectReferenceSites returns the sites of the reference topology that have groups in groupCounts.
func selectReferenceSites(groupCounts ...int) scenario {
	reference := topology.GetReference()
	var indexes []int
	var sites []placement.Site
	for index, count := range groupCounts {
		if count > 0 {
			indexes, sites = append(indexes, index), append(sites, reference.Sites[index])
		}
	}
	return newScenario(sites, func(site int) int { return groupCounts[indexes[site]] },
		func(first, second int) time.Duration {
			return reference.GetRoundTripTime(indexes[first], indexes[second])
		})
}

var referenceScenario = selectReferenceSites(slices.Repeat([]int{5}, 12)...)

// newGridScenario returns 64 sites in 8 regions, which lie on a grid of 4 by 2.
func newGridScenario() scenario {
	random := rand.New(rand.NewPCG(1, 1))
	var sites []placement.Site
	var x, y []float64
	for index := range placement.MaxSiteCount {
		sites = append(sites, placement.Site{Name: fmt.Sprint(index), Region: fmt.Sprint(index % 8)})
		x, y = append(x, float64(index%4*25+random.IntN(12))), append(y, float64(index%8/4*25+random.IntN(12)))
	}
	return newScenario(sites, func(int) int { return 2 }, func(first, second int) time.Duration {
		return time.Duration(2+math.Hypot(x[first]-x[second], y[first]-y[second])) * time.Millisecond
	})
}

var testSalt = slices.Repeat([]byte{7}, placement.SaltSize)

func (s scenario) createMap() (*placement.Map, error) {
	return placement.NewMapByDistance(testSalt, s.sites, s.groups, s.roundTrips)
}

var getReferenceMap = sync.OnceValues(referenceScenario.createMap)

// requireRegionRule checks one key range.
func requireRegionRule(t *testing.T, m *placement.Map, groups [placement.StripeCount]placement.GroupID) {
	counts := map[string]int{}
	for _, group := range groups {
		region := m.Sites[m.GetSite(group)].Region
		if counts[region]++; counts[region] > 2 {
			t.Fatalf("3 of the groups %v are in region %s", groups, region)
		}
	}
}

// requirePromises checks the load, the region rule, the write floor and the bounds of the threat model.
func requirePromises(t *testing.T, m *placement.Map) placement.Quality {
	t.Helper()
	require.NoError(t, m.Validate())
	require.Empty(t, m.PlanMoves())
	var counts []int
	for group, count := range m.CountRanges() {
		if m.Groups[group].State == placement.GroupActive {
			counts = append(counts, count)
		} else {
			require.Zero(t, count)
		}
	}
	require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1)
	for _, groups := range m.Ranges {
		requireRegionRule(t, m, groups)
	}
	comparison := m.CompareTarget()
	actual, uniform := comparison.Present, comparison.Uniform
	t.Logf("uniform %v, by distance %v", uniform, actual)
	require.LessOrEqual(t, actual.Write.P50, uniform.Write.P50*105/100)
	require.LessOrEqual(t, actual.Write.P99, uniform.Write.P99)
	require.LessOrEqual(t, actual.PairFraction, 1.25*uniform.PairFraction)
	require.LessOrEqual(t, actual.RegionFraction, 1.25*uniform.RegionFraction)
	return actual
}

// applyPlacement makes the moves in batches, and plans again after each as a resumed command does.
func applyPlacement(t *testing.T, m *placement.Map, roundTrips placement.RoundTrips) (moveCount int) {
	t.Helper()
	m.PlaceByDistance(roundTrips)
	expectedCount := len(m.PlanMoves())
	for plan := m.PlanMoves(); len(plan) > 0; plan = m.PlanMoves() {
		m.Version, m.Moves = m.Version+1, nil
		for _, move := range plan {
			if _, isMoving := m.FindMove(move.Range); !isMoving && len(m.Moves) < 128 {
				m.StartMove(move.Range, move.Stripe, move.To)
				requireRegionRule(t, m, m.Ranges[move.Range])
			}
		}
		moveCount += len(m.Moves)
		require.NoError(t, m.Validate())
		m.PlaceByDistance(roundTrips)
	}
	require.Equal(t, expectedCount, moveCount)
	t.Logf("%d moves", moveCount)
	return moveCount
}

func newQuantiles(p50, p99 int) placement.Quantiles {
	return placement.Quantiles{P50: time.Duration(p50) * time.Millisecond, P99: time.Duration(p99) * time.Millisecond}
}

func TestPlacementByDistanceLowersTheReadFloor(t *testing.T) {
	for name, testCase := range map[string]struct {
		scenario scenario
		limit    placement.Quantiles
	}{
		"reference":      {referenceScenario, newQuantiles(15, 43)},
		"4 sites":        {selectReferenceSites(1, 1, 0, 0, 1, 0, 0, 0, 1), newQuantiles(12, 34)},
		"6 sites":        {selectReferenceSites(1, 1, 0, 0, 1, 1, 0, 0, 1, 1), newQuantiles(24, 39)},
		"unequal groups": {selectReferenceSites(1, 2, 3, 2, 3, 2, 1, 2, 2, 2, 1, 3), newQuantiles(15, 43)},
		"64 sites":       {newGridScenario(), newQuantiles(30, 48)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, err := testCase.scenario.createMap()
			require.NoError(t, err)
			read := requirePromises(t, m).Read
			require.LessOrEqual(t, read.P50, testCase.limit.P50)
			require.LessOrEqual(t, read.P99, testCase.limit.P99)
		})
	}
}

func TestPlacementByDistanceIsDeterministic(t *testing.T) {
	t.Parallel()
	expected, err := getReferenceMap()
	require.NoError(t, err)
	actual, err := referenceScenario.createMap()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	write := actual.CompareTarget().Present.Write
	require.LessOrEqual(t, write.P50, 138*time.Millisecond)
	require.LessOrEqual(t, write.P99, 234*time.Millisecond)
}

func TestChangesKeepThePlacementWithFewMoves(t *testing.T) {
	setSiteState := func(state placement.GroupState) func(*placement.Map) {
		return func(m *placement.Map) {
			for _, group := range m.ListSiteGroups(5) {
				m.Groups[group].State = state
			}
		}
	}
	for name, testCase := range map[string]struct {
		change       func(*placement.Map)
		maxMoveCount int
	}{
		"adoption": {func(m *placement.Map) {
			uniform, _ := placement.NewMap(testSalt, m.Sites, m.Groups)
			*m = *uniform
		}, 560},
		"added group":   {func(m *placement.Map) { m.Groups = append(m.Groups, placement.Group{Site: 2}) }, 130},
		"drained group": {func(m *placement.Map) { m.Groups[7].State = placement.GroupDraining }, 130},
		"lost site":     {setSiteState(placement.GroupRemoved), 650},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			initial, err := getReferenceMap()
			require.NoError(t, err)
			m := initial.CreateSuccessor()
			testCase.change(m)
			require.LessOrEqual(t, applyPlacement(t, m, referenceScenario.roundTrips), testCase.maxMoveCount)
			require.Equal(t, newQuantiles(15, 43), requirePromises(t, m).Read)
		})
	}
}

func TestMeasurementNoiseCausesNoMove(t *testing.T) {
	t.Parallel()
	initial, err := getReferenceMap()
	require.NoError(t, err)
	random, reference := rand.New(rand.NewPCG(1, 2)), referenceScenario.roundTrips
	m := initial.CreateSuccessor()
	require.Zero(t, applyPlacement(t, m, placement.NewRoundTrips(len(reference), func(first, second int) time.Duration {
		return reference.Get(first, second) * time.Duration(90+random.IntN(21)) / 100
	})))
	require.Same(t, initial.Distance, m.Distance)

	// The sites 0 and 4 exchange their locations.
	locations := []int{4, 1, 2, 3, 0, 5, 6, 7, 8, 9, 10, 11}
	moved := placement.NewRoundTrips(len(reference), func(first, second int) time.Duration {
		return reference.Get(locations[first], locations[second])
	})
	require.NotEqual(t, newQuantiles(15, 43), m.EvaluateRanges(m.Ranges, moved).Read)
	require.Positive(t, applyPlacement(t, m, moved))
	require.Equal(t, newQuantiles(15, 43), requirePromises(t, m).Read)
}

func TestEvaluateRanges(t *testing.T) {
	// Sites on a line, at 0, 1, 10, 30 and 100 ms. The last one only has clients.
	positions := []int{0, 1, 10, 30, 100}
	sites := []placement.Site{{Region: "a"}, {Region: "a"}, {Region: "b"}, {Region: "c"}, {Region: "d"}}
	s := newScenario(sites, func(site int) int { return 1 - site/4 },
		func(first, second int) time.Duration {
			return time.Duration(positions[first]-positions[second]) * time.Millisecond
		})
	m, err := placement.NewMap(testSalt, s.sites, s.groups)
	require.NoError(t, err)
	require.Equal(t, placement.Quality{
		Read: newQuantiles(9, 90), FallbackRead: newQuantiles(10, 99), OutageRead: newQuantiles(10, 99),
		Write: newQuantiles(50, 298), RegionFraction: 1, PairFraction: 1,
	}, m.EvaluateRanges(m.Ranges, s.roundTrips))
}

func TestDistancePlanNeedsFormatVersion2(t *testing.T) {
	s := selectReferenceSites(1, 1, 1, 1)
	uniform, err := placement.NewMap(testSalt, s.sites, s.groups)
	require.NoError(t, err)
	document, err := json.Marshal(uniform)
	require.NoError(t, err)
	var fields map[string]any
	require.NoError(t, json.Unmarshal(document, &fields))
	// The signature of a map of version 1 covers exactly these fields.
	require.Len(t, fields, 6)
	require.EqualValues(t, 1, fields["format_version"])

	valid, err := s.createMap()
	require.NoError(t, err)
	require.Equal(t, 2, valid.FormatVersion)
	for expected, damage := range map[string]func(*placement.Map){
		"format version 1, expected 2": func(m *placement.Map) { m.FormatVersion = 1 },
		"format version 2, expected 1": func(m *placement.Map) { m.Distance = nil },
		"target of the placement":      func(m *placement.Map) { m.Distance.Target[3][0] = 9 },
		"expected a symmetric matrix":  func(m *placement.Map) { m.Distance.RoundTrips[1][0]++ },
		"expected a square matrix":     func(m *placement.Map) { m.ProposedRoundTrips = placement.RoundTrips{{0, 1}} },
	} {
		document, err := json.Marshal(valid)
		require.NoError(t, err)
		var m placement.Map
		require.NoError(t, json.Unmarshal(document, &m))
		require.NoError(t, m.Validate())
		damage(&m)
		require.ErrorContains(t, m.Validate(), expected)
	}
}
