package suspension

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// newTestMap returns a map with the goal "region", and one site with one group for each letter of regions.
func newTestMap(t *testing.T, regions string) *placement.Map {
	t.Helper()
	sites, groups := make([]placement.Site, len(regions)), make([]placement.Group, len(regions))
	for index, region := range regions {
		sites[index], groups[index].Site = placement.Site{Name: fmt.Sprint(index), Region: string(region)}, index
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	clusterMap.SurvivalGoal = placement.GoalRegion
	return clusterMap
}

func newState(clusterMap *placement.Map, term placement.Term, phase Phase, sites placement.SiteSet) *State {
	return &State{Term: term, Phase: phase, Sites: sites, TopologyTerm: 1, Topology: PlanTopology(clusterMap)}
}

func TestTolerableSetsLeaveACommonSiteAndAConfirmingOne(t *testing.T) {
	for _, regions := range []string{"aabbcc", "aaabbbccc", "aaaabbbb", "aaaabc", "abcde"} {
		topology := PlanTopology(newTestMap(t, regions))
		var tolerable []placement.SiteSet
		for sites := range placement.SiteSet(1 << len(regions)) {
			if topology.IsTolerable(sites) {
				tolerable = append(tolerable, sites)
			}
		}
		for _, first := range tolerable {
			isInOneRegion := false
			for site := range regions {
				isInOneRegion = isInOneRegion || first&^topology.GetRegionSites(site) == 0
			}
			require.True(t, first.Count() < ConfirmingSiteCount || isInOneRegion, "%s: sites %b", regions, first)
			require.False(t, topology.IncludesHolder(first, first, 0), "%s: sites %b", regions, first)
			for _, second := range tolerable {
				require.NotEqual(t, topology.GetSites(), first|second, "%s: sites %b and %b", regions, first, second)
			}
		}
	}
	require.Zero(t, PlanTopology(newTestMap(t, "abcd")))
}

func TestPermitsRead(t *testing.T) {
	clusterMap := newTestMap(t, "aaabbbccc")
	primaries := [placement.StripeCount]placement.GroupID{0, 1, 3, 6}
	clusterMap.Ranges[0] = primaries
	unarmed, closed := new(State), newState(clusterMap, 1, PhaseClosed, 0)
	active, merging := newState(clusterMap, 2, PhaseActive, 0b11), newState(clusterMap, 3, PhaseMerging, 0b11)
	reopened, rearmed := newState(clusterMap, 4, PhaseOpening, 0b1001000), newState(clusterMap, 2, PhaseClosed, 0)
	rearmed.TopologyTerm = 2
	testCases := []struct {
		name     string
		states   map[placement.GroupID]*State
		expected bool
	}{
		{"two unarmed groups", map[placement.GroupID]*State{0: unarmed, 1: unarmed}, true},
		{"one group is armed", map[placement.GroupID]*State{0: closed, 1: unarmed}, false},
		{"two groups of two regions", map[placement.GroupID]*State{0: closed, 3: closed}, false},
		{"a third site in the same region", map[placement.GroupID]*State{0: closed, 1: closed, 2: closed}, false},
		{"a third site in another region", map[placement.GroupID]*State{0: closed, 1: closed, 4: closed}, true},
		{"an unarmed third site", map[placement.GroupID]*State{0: closed, 1: closed, 4: unarmed}, false},
		{"a third site of another topology", map[placement.GroupID]*State{0: rearmed, 1: rearmed, 4: closed}, false},
		{"a later term in the third site", map[placement.GroupID]*State{0: closed, 1: closed, 4: active}, false},
		{"two suspended groups", map[placement.GroupID]*State{0: merging, 1: merging, 4: merging}, false},
		{"one current group", map[placement.GroupID]*State{0: closed, 3: merging, 4: active}, true},
		{"three groups", map[placement.GroupID]*State{0: closed, 1: closed, 3: reopened}, true},
		{"the active pair", map[placement.GroupID]*State{3: active, 6: active}, true},
		{"the former pair", map[placement.GroupID]*State{3: merging, 6: merging}, false},
		{"one group", map[placement.GroupID]*State{3: active, 4: active, 7: active}, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var terms Evidence
			var voters placement.VoterSet
			for group, state := range testCase.states {
				for member := range placement.MemberIndex(placement.AcceptMemberCount) {
					report := state.CreateRangeReport(clusterMap, group, 0)
					terms.SetReport(clusterMap, placement.NodeID{Group: group, Member: member}, report)
					if stripe, isPrimary := clusterMap.FindStripe(placement.KeyID{}, group); isPrimary {
						voters[stripe] = voters[stripe].Add(member)
					}
				}
			}
			require.Equal(t, testCase.expected, terms.PermitsRead(primaries, voters))
		})
	}
}

func TestOneInformedMemberSpoilsAConfirmationOfFour(t *testing.T) {
	clusterMap := newTestMap(t, "aabbcc")
	closed, opening := newState(clusterMap, 1, PhaseClosed, 0), newState(clusterMap, 2, PhaseOpening, 0b11)
	primaries, voters := [placement.StripeCount]placement.GroupID{0, 1, 2, 3}, placement.VoterSet{0b1111, 0b1111}
	var terms Evidence
	setReport := func(group placement.GroupID, member placement.MemberIndex, state *State) {
		terms.SetReport(clusterMap, placement.NodeID{Group: group, Member: member},
			state.CreateReport(clusterMap, group))
	}
	for _, group := range []placement.GroupID{0, 1, 4} {
		for member := range voters[0].All() {
			setReport(group, member, closed)
		}
	}
	setReport(4, 0, opening)
	require.False(t, terms.PermitsRead(primaries, voters))
	setReport(4, 4, closed)
	require.True(t, terms.PermitsRead(primaries, voters), "one liar must not block reads")
}

func TestPlanTerm(t *testing.T) {
	clusterMap := newTestMap(t, "aaabbbccc")
	const regionA, twoOfA, firstOfB placement.SiteSet = 0b111, 0b011, 0b1000
	observeFailure := func(sites placement.SiteSet) Observation {
		return Observation{DownSites: sites, FailedSites: sites, AbsentSites: sites, AreAllGroupsUp: sites == 0}
	}
	closed, active := newState(clusterMap, 1, PhaseClosed, 0), newState(clusterMap, 2, PhaseActive, twoOfA)
	announcing, arming := newState(clusterMap, 2, PhaseAnnouncing, 0), newState(clusterMap, 2, PhaseArming, 0)
	testCases := []struct {
		name     string
		state    *State
		observed Observation
		expected string
	}{
		{"a new cluster", new(State), observeFailure(0), "announcing 0 0"},
		{"a new cluster without a site", new(State), observeFailure(1), ""},
		{"a failed region during an announcement", announcing, observeFailure(regionA), ""},
		{"a failed region during the arming", arming, observeFailure(regionA), ""},
		{"one failed site", closed, observeFailure(1), ""},
		{"a brief outage", closed, Observation{DownSites: regionA, AbsentSites: regionA}, ""},
		{"a failed region", closed, observeFailure(regionA), "opening 111 0"},
		{"a region and a site", closed, observeFailure(regionA | firstOfB), ""},
		{"a lasting outage", active, observeFailure(twoOfA), ""},
		{"the rest of the region", active, observeFailure(regionA), "opening 111 0"},
		{"a return that another worker has not seen", active, Observation{IsRequired: true}, ""},
		{"a return", active, observeFailure(0), "closing 11 0"},
		{"the return of one site", active, observeFailure(1), "closing 11 1"},
		{"an outage of other sites", active, observeFailure(1 | firstOfB), "closing 11 1"},
		{"an outage during the merge", newState(clusterMap, 3, PhaseMerging, regionA), observeFailure(twoOfA),
			"opening 111 0"},
		{"a site that stays down", newState(clusterMap, 3, PhaseClosed, 1), observeFailure(1), ""},
		{"its return", newState(clusterMap, 3, PhaseClosed, 1), observeFailure(0), "closing 1 0"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			actual := ""
			if first, isNeeded := testCase.state.PlanTerm(clusterMap, &testCase.observed); isNeeded {
				actual = fmt.Sprintf("%v %b %b", first.Phase, first.Sites, first.AbsentSites)
			}
			require.Equal(t, testCase.expected, actual)
		})
	}
}

func TestTopologyChangesOnlyAfterItsAnnouncement(t *testing.T) {
	clusterMap := newTestMap(t, "aabbcc")
	closed := newState(clusterMap, 1, PhaseClosed, 0)
	siteMap := clusterMap.CreateSuccessor()
	require.NoError(t, siteMap.SetSurvivalGoal(placement.GoalSite))
	for _, nextMap := range []*placement.Map{siteMap, newTestMap(t, "aabbccc")} {
		first, isNeeded := closed.PlanTerm(nextMap, &Observation{AreAllGroupsUp: true})
		require.True(t, isNeeded)
		first.SetTerm(2)
		var decoded State
		require.NoError(t, codec.Decode(codec.Encode(&first), &decoded))
		require.Equal(t, first, decoded)
		require.Equal(t, Report{TopologyTerm: 1, Term: 2, Phase: PhaseAnnouncing, Region: 1},
			first.CreateReport(nextMap, 0))

		arming, _ := first.GetSuccessor()
		require.Equal(t, PlanTopology(nextMap), arming.Topology)
		require.Equal(t, nextMap != siteMap, arming.TopologyTerm == 2)
		require.Equal(t, nextMap != siteMap, arming.IsArmed())
	}
}

func TestWitnessedRegisterIgnoresOneMember(t *testing.T) {
	clusterMap := newTestMap(t, "aabbcc")
	honest := Register{Promise: 3, State: *newState(clusterMap, 2, PhaseActive, 0b11)}
	forged := Register{Promise: 9, State: *newState(clusterMap, 9, PhaseClosed, 0)}
	require.Equal(t, honest, (&GroupRegisters{&honest, &forged, nil, &honest}).GetWitnessed())
	require.Equal(t, Register{Promise: 3}, (&GroupRegisters{&honest, &forged}).GetWitnessed())
}

func TestStatusRoundTrip(t *testing.T) {
	state := newState(newTestMap(t, "aabbcc"), 1<<40, PhaseClosing, 0b11)
	state.AbsentSites = 1
	expected := Status{Replica: Replica{Register{1 << 41, *state}, MergeMark{5, 6, 9}, 4}, Life: 7, MapVersion: 8,
		IsReady: true}
	var actual Status
	require.NoError(t, codec.Decode(codec.Encode(&expected), &actual))
	require.Equal(t, expected, actual)
}
