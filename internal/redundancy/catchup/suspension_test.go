package catchup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// newSuspensionFixture returns 3 regions of 2 groups, of which the first two are suspended. Key range 0 has the
// groups 0 to 3.
func newSuspensionFixture(t *testing.T) (*placement.Map, *suspension.State) {
	t.Helper()
	sites, groups := make([]placement.Site, 6), make([]placement.Group, 6)
	for index := range sites {
		sites[index], groups[index].Site = placement.Site{Name: fmt.Sprint(index), Region: fmt.Sprint(index / 2)}, index
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	require.NoError(t, clusterMap.SetSurvivalGoal(placement.GoalRegion))
	clusterMap.Ranges[0] = [placement.StripeCount]placement.GroupID{0, 1, 2, 3}
	return clusterMap, &suspension.State{
		Term: 2, Phase: suspension.PhaseActive, Sites: 0b11, TopologyTerm: 1,
		Topology: suspension.PlanTopology(clusterMap),
	}
}

// createGroupEvidence has a letter for each group: c is current, r has restarted, s is known to be a
// snapshot, w is wiped, and - is absent.
func createGroupEvidence(groups string, replica suspension.Replica) []groupEvidence {
	evidence := make([]groupEvidence, len(groups))
	for group, letter := range groups {
		for member := range placement.AllMembers.All() {
			if letter != '-' {
				evidence[group].addDonor(member, DonorStatus{IsComplete: letter != 'w', IsReady: letter == 'c',
					Suspension: replica, Disk: DiskState{IsRestored: letter == 's'}})
			}
		}
	}
	return evidence
}

func TestRecoveryLearnsTheStateOutsideEachTolerableSet(t *testing.T) {
	clusterMap, state := newSuspensionFixture(t)
	for groups, expectedGroups := range map[string][]placement.GroupID{
		"--rccc": nil, "rrrrrr": nil, "rrrrr-": nil, "ccr---": {3, 4, 5}, "--rcc-": {0, 1, 5}, "--rrrr": {0, 1},
	} {
		gap := findStateGap(clusterMap, state, createGroupEvidence(groups, suspension.Replica{}))
		require.Equal(t, expectedGroups, gap.AbsentGroups, groups)
	}
}

func TestSuspendedGroupsRestoreNoGroupOfTheirPair(t *testing.T) {
	clusterMap, _ := newSuspensionFixture(t)
	evidence := createGroupEvidence("ccr-cc", suspension.Replica{})
	require.Zero(t, findRangeGap(clusterMap, 0, clusterMap.Ranges[0], 0, evidence))
	require.Equal(t, []placement.GroupID{3},
		findRangeGap(clusterMap, 0, clusterMap.Ranges[0], 0b11, evidence).AbsentGroups)
}

// Only its partner has the writes of the pair, however current the suspended groups are.
func TestGroupOfAPairWaitsForItsPartner(t *testing.T) {
	clusterMap, active := newSuspensionFixture(t)
	clusterMap.Ranges = clusterMap.Ranges[:1]
	service := New(Options{Replica: newTestService(t).Replica, Map: placement.NewLiveMap(clusterMap), Self: placement.NodeID{Group: 2}})
	replica := suspension.Replica{Register: suspension.Register{State: *active}, Merged: createMergeMark(clusterMap, active)}
	for groups, expected := range map[string]EvidenceGap{
		"--wccc": {}, "ccw-cc": {AbsentGroups: []placement.GroupID{3}, LacksDisks: true},
		"ccr-cc": {AbsentGroups: []placement.GroupID{3}, LacksDisks: true},
		"--rrcc": {AbsentGroups: []placement.GroupID{0, 1}, LacksDisks: true},
	} {
		gap, err := service.findGap(clusterMap, active, createGroupEvidence(groups, replica))
		require.NoError(t, err)
		require.Equal(t, expected, gap, groups)
	}
}

func TestLossOfAllDisksThatKnowAFailoverNeedsAnOperator(t *testing.T) {
	clusterMap, state := newSuspensionFixture(t)
	for groups, expected := range map[string]bool{"ccwwcc": true, "ccwrcc": false} {
		evidence := createGroupEvidence(groups, suspension.Replica{})
		require.Zero(t, findRangeGap(clusterMap, 0, clusterMap.Ranges[0], 0, evidence), groups)
		require.Equal(t, expected, findRangeGap(clusterMap, 0, clusterMap.Ranges[0], 0b11, evidence).LacksDisks, groups)
	}
	for groups, expected := range map[string]bool{"ccwwww": true, "ccrwww": false} {
		gap := findStateGap(clusterMap, state, createGroupEvidence(groups, suspension.Replica{}))
		require.Equal(t, EvidenceGap{LacksDisks: expected}, gap, groups)
	}
}

func TestPartnerRestoresAGroupOnlyAfterItsMergeInTheActiveTerm(t *testing.T) {
	clusterMap, active := newSuspensionFixture(t)
	closing := *active
	closing.Term, closing.Phase = 3, suspension.PhaseClosing
	testCases := []struct {
		name, groups string
		state        *suspension.State
		mergedTerm   placement.Term
		expected     bool
	}{
		{"merged", "--rccc", active, 2, true},
		{"merged in an earlier term", "--rccc", active, 1, false},
		{"both have restarted", "--rrcc", active, 2, false},
		{"closing", "--rccc", &closing, 3, false},
	}
	for _, testCase := range testCases {
		replica := suspension.Replica{
			Register: suspension.Register{State: *testCase.state},
			Merged:   suspension.MergeMark{Term: testCase.mergedTerm},
		}
		actual := isRestoredByPartner(clusterMap, testCase.state, 0, clusterMap.Ranges[0], 2, createGroupEvidence(testCase.groups, replica))
		require.Equal(t, testCase.expected, actual, testCase.name)
	}
}

func TestPartnerRestoresNoKeyRangeThatWasMovingDuringItsMerge(t *testing.T) {
	finished, active := newSuspensionFixture(t)
	finished.Version, finished.JoinVersions = 6, make([][placement.StripeCount]uint64, len(finished.Ranges))
	finished.JoinVersions[0][3] = 5
	moving := *finished
	moving.Version, moving.Moves = 5, []placement.Move{{Range: 0, Stripe: 3, From: 4}}
	for mergedMap, expected := range map[*placement.Map]bool{&moving: false, finished: true} {
		evidence := createGroupEvidence("--rccc", suspension.Replica{
			Register: suspension.Register{State: *active}, Merged: createMergeMark(mergedMap, active),
		})
		require.Equal(t, expected, isRestoredByPartner(finished, active, 0, finished.Ranges[0], 2, evidence), mergedMap.Version)
	}
}

// Without LacksDisks, the prompt of a forced recovery states that a loss needs two restored sites.
func TestGapLacksDisksIfOneRollbackLosesAWrite(t *testing.T) {
	clusterMap, _ := newSuspensionFixture(t)
	const letters = "crw-"
	for _, suspended := range []placement.StripeSet{0, 0b1, 0b11} {
		quorums := []placement.StripeSet{0b0111, 0b1011, 0b1101, 0b1110}
		if suspended == 0b11 {
			quorums = append(quorums, 0b1100)
		}
		for combination := range 1 << (2 * placement.StripeCount) {
			var groups string
			var current, restarted placement.StripeSet
			for stripe := range placement.StripeCount {
				letter := letters[combination>>(2*stripe)&3]
				if groups += string(letter); letter == 'c' {
					current |= 1 << stripe
				} else if letter == 'r' {
					restarted |= 1 << stripe
				}
			}
			gap := findRangeGap(clusterMap, 0, clusterMap.Ranges[0], suspended, createGroupEvidence(groups, suspension.Replica{}))
			if len(gap.AbsentGroups) > 0 {
				expected := slices.ContainsFunc(quorums, func(quorum placement.StripeSet) bool {
					return quorum&current == 0 && (quorum&restarted).Count() <= 1
				})
				require.True(t, gap.LacksDisks || !expected, "%s with the suspended stripes %b", groups, suspended)
				require.True(t, !gap.LacksDisks || expected || current.Count() == 1, "%s with the suspended stripes %b", groups, suspended)
			}
		}
	}
}

func TestGapLacksDisksIfOneRollbackHidesASuspension(t *testing.T) {
	clusterMap, state := newSuspensionFixture(t)
	for groups, expected := range map[string]bool{"ccr---": true, "rr----": true, "ccrr--": false, "--rrrr": false} {
		gap := findStateGap(clusterMap, state, createGroupEvidence(groups, suspension.Replica{}))
		require.NotEmpty(t, gap.AbsentGroups, groups)
		require.Equal(t, expected, gap.LacksDisks, groups)
	}
}

// The target may have been a pair with group 3, and have lost its disks and the map since.
func TestInheritanceNeedsThePartnerOfTheTarget(t *testing.T) {
	initial, state := newSuspensionFixture(t)
	clusterMap, all := initial.CreateSuccessor(), placement.AllMembers
	clusterMap.StartMove(0, 2, 4)
	isMissing := func(donors placement.VoterSet) bool {
		_, isMissing := findMissingPartner(clusterMap, state, 0, donors)
		return isMissing
	}
	require.True(t, isMissing(placement.VoterSet{all, all, all, 0}))
	require.False(t, isMissing(placement.VoterSet{0, all, all, all}))
	clusterMap.Groups[3].State = placement.GroupRemoved
	require.False(t, isMissing(placement.VoterSet{all, all, all, 0}))
}

func TestReturningGroupMergesTwoOthersUnlessOneIsCurrent(t *testing.T) {
	clusterMap, state := newSuspensionFixture(t)
	state.Phase = suspension.PhaseMerging
	for unmerged, expected := range map[placement.SiteSet]rangeMerge{
		0:      {donors: []placement.GroupID{2, 3}, neededCount: 1},
		0b0100: {donors: []placement.GroupID{2, 3}, neededCount: 1},
		0b0110: {donors: []placement.GroupID{3}, neededCount: 1},
		0b1100: {donors: []placement.GroupID{1, 2, 3}, neededCount: 2},
	} {
		state.Unmerged[0] = unmerged
		merge, isNeeded := planRangeMerge(clusterMap, state, 0, 0)
		require.True(t, isNeeded)
		require.Equal(t, expected, merge)
	}
}

func TestRecoveryWaitsBesideTwoGroupsWithFullDisks(t *testing.T) {
	clusterMap, _ := newSuspensionFixture(t)
	evidence := createGroupEvidence("rccc", suspension.Replica{})
	for _, group := range []placement.GroupID{2, 3} {
		for member := range placement.SpareCount + 1 {
			evidence[group].statuses[member].HasVolatileGenerations = true
		}
	}
	gap := findRangeGap(clusterMap, 0, clusterMap.Ranges[0], 0, evidence)
	knownbugtest.ExpectSymptom(t, "restarted-sites-wait-for-a-down-site", !gap.IsZero(), "beside 3 current groups, the gap is %+v", gap)
}

func TestGroupRecoversInAFailoverWhileAKeyRangeMoves(t *testing.T) {
	testCases := []struct {
		name, groups           string
		stripe                 int
		source, target, self   placement.GroupID
		isInherited, isAllowed bool
	}{
		{"partner of source and target", "--wccc", 3, 3, 4, 2, false, true},
		{"source", "--cwcc", 3, 3, 4, 3, false, true},
		{"target", "--ccwc", 3, 3, 4, 4, false, true},
		{"absent source", "--r-cc", 3, 3, 4, 2, true, false},
		{"absent target", "--rc-c", 3, 3, 4, 2, true, false},
		{"suspended source", "--rccc", 0, 0, 4, 2, true, true},
		{"suspended source, and a target that may have lost votes", "--rccc", 0, 0, 4, 2, false, false},
		{"suspended target", "--rccc", 0, 4, 0, 2, false, true},
	}
	for _, testCase := range testCases {
		initial, active := newSuspensionFixture(t)
		initial.Ranges = initial.Ranges[:1]
		initial.Ranges[0][testCase.stripe] = testCase.source
		moving := initial.CreateSuccessor()
		moving.StartMove(0, testCase.stripe, testCase.target)
		service := New(Options{Replica: newTestService(t).Replica, Map: placement.NewLiveMap(moving), Self: placement.NodeID{Group: testCase.self}})
		mark := createMergeMark(moving, active)
		for _, mark.MoveMapVersion = range []uint64{moving.Version, 0} {
			evidence := createGroupEvidence(testCase.groups, suspension.Replica{Register: suspension.Register{State: *active}, Merged: mark})
			for member := range placement.GroupSize {
				if testCase.isInherited {
					evidence[testCase.target].statuses[member].InheritedVersion = moving.Version
				}
			}
			gap, err := service.findGap(moving, active, evidence)
			require.NoError(t, err)
			require.Equal(t, testCase.isAllowed && mark.MoveMapVersion != 0, gap.IsZero(), "%s with %+v", testCase.name, mark)
		}
	}
}

func TestGroupMergesItsPartnersOfBothSetsOfAMove(t *testing.T) {
	initial, active := newSuspensionFixture(t)
	moving := initial.CreateSuccessor()
	moving.StartMove(0, 3, 4)
	for group, expected := range map[placement.GroupID][]placement.GroupID{2: {3, 4}, 3: {2}, 4: {2}} {
		merges := planMoveMerges(moving, active, group)
		require.Len(t, merges, 1)
		require.ElementsMatch(t, expected, merges[0].donors)
		require.Equal(t, len(expected), merges[0].neededCount)
	}
	require.Empty(t, planMoveMerges(moving, active, 0))
}

// A write can be on the groups 0, 2 and 4. The target 4 may have lost it, and group 2 may have been rolled back.
func TestRecoveryCountsATargetOnlyAsAnHeirOrASubstitute(t *testing.T) {
	initial, _ := newSuspensionFixture(t)
	moving := initial.CreateSuccessor()
	moving.StartMove(0, 1, 4)
	moving.SetSubstitutes(func(placement.NodeID) placement.ServingProcess { return placement.ServingProcess{Life: 1} })
	for process, expectedGroups := range map[placement.ServingProcess][]placement.GroupID{
		{Life: 1}: nil, {Life: 2, InheritedVersion: moving.Version}: nil, {Life: 2}: {0},
	} {
		evidence := createGroupEvidence("-crccc", suspension.Replica{})
		for member := range placement.GroupSize {
			status := &evidence[4].statuses[member]
			status.Life, status.InheritedVersion = process.Life, process.InheritedVersion
		}
		require.Equal(t, expectedGroups, findRangeGap(moving, 0, moving.Ranges[0], 0, evidence).AbsentGroups, "%+v", process)
	}
}
