package status_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

const (
	// Each of the enumeratedSiteCount sites has one group with its index. The suspendedRegion has the sites 0 and 3.
	enumeratedSiteCount                   = 6
	suspendedRegion     placement.SiteSet = 0b001001
)

// suspensionPhase is the highest state of a cluster, and the one that the suspendedRegion knows.
type suspensionPhase struct {
	name            string
	highest, inside suspension.State
	// hasPairWrites is true if an acknowledged write may be only in the groups outside the suspendedRegion.
	hasPairWrites bool
}

func listSuspensionPhases(clusterMap *placement.Map) []suspensionPhase {
	armed := suspension.State{
		Term: 1, Phase: suspension.PhaseClosed, TopologyTerm: 1, Topology: suspension.PlanTopology(clusterMap),
	}
	createState := func(term placement.Term, phase suspension.Phase, sites placement.SiteSet) suspension.State {
		state := armed
		state.Term, state.Phase, state.Sites = term, phase, sites
		return state
	}
	phases := []suspensionPhase{{name: "unarmed"}, {name: "armed", highest: armed, inside: armed}}
	for _, state := range []suspension.State{
		createState(2, suspension.PhaseOpening, suspendedRegion), createState(2, suspension.PhaseActive, suspendedRegion),
		createState(3, suspension.PhaseClosing, suspendedRegion), createState(3, suspension.PhaseMerging, suspendedRegion),
	} {
		hasPairWrites := state.Phase != suspension.PhaseOpening
		phases = append(phases, suspensionPhase{state.Phase.String(), state, state, hasPairWrites},
			suspensionPhase{state.Phase.String() + ", unknown inside", state, armed, hasPairWrites})
	}
	// The sites 1 and 4 are a region too.
	overlapping := createState(4, suspension.PhaseActive, suspendedRegion)
	overlapping.Unmerged[0] = 0b010010
	phases = append(phases, suspensionPhase{"active beside an unmerged region", overlapping, overlapping, true})
	closed := createState(3, suspension.PhaseClosed, 1)
	return append(phases, suspensionPhase{name: "closed without site 0", highest: closed, inside: closed})
}

// rangeCase is a cluster with one key range.
type rangeCase struct {
	suspensionPhase
	clusterMap *placement.Map
	// isJoining is true if the target of the map's move has not inherited the votes.
	isJoining bool
	// hasSubstitutes is true if the map names the processes of the source and the target.
	hasSubstitutes bool
}

func (c *rangeCase) getState(group placement.GroupID) *suspension.State {
	if suspendedRegion.Contains(int(group)) {
		return &c.inside
	}
	return &c.highest
}

func (c *rangeCase) isVoter(stripe int, lost placement.SiteSet) bool {
	return !lost.Contains(int(c.clusterMap.Ranges[0][stripe])) && (!c.isJoining || stripe != int(c.clusterMap.Moves[0].Stripe))
}

// permitsRead counts the groups of primaries that isVoter accepts.
func (c *rangeCase) permitsRead(
	primaries [placement.StripeCount]placement.GroupID, lost placement.SiteSet, isVoter func(stripe int) bool,
) bool {
	evidence, voters := c.collectReports(primaries, lost, isVoter)
	return evidence.PermitsRead(primaries, voters)
}

// permitsSubstitutedRead counts the substitutes of the target outside lost, and those of the source if hasSource.
func (c *rangeCase) permitsSubstitutedRead(lost placement.SiteSet, hasSource bool) bool {
	if !c.hasSubstitutes || !hasSource {
		return false
	}
	primaries, stripe := c.clusterMap.Ranges[0], int(c.clusterMap.Moves[0].Stripe)
	evidence, voters := c.collectReports(primaries, lost, func(stripe int) bool { return c.isVoter(stripe, lost) })
	return !lost.Contains(int(primaries[stripe])) && evidence.PermitsSubstitutedRead(primaries, voters,
		suspension.Substitution{Stripe: stripe, Sources: placement.AllMembers, Targets: placement.AllMembers})
}

// collectReports does so as a reader does.
func (c *rangeCase) collectReports(
	primaries [placement.StripeCount]placement.GroupID, lost placement.SiteSet, isVoter func(stripe int) bool,
) (evidence suspension.Evidence, voters placement.VoterSet) {
	for node := range c.clusterMap.AllNodes() {
		if lost.Contains(int(node.Group)) {
			continue
		}
		report := c.getState(node.Group).CreateReport(c.clusterMap, node.Group)
		if stripe := slices.Index(primaries[:], node.Group); stripe >= 0 && isVoter(stripe) {
			report.IsSuspended = c.getState(node.Group).IsSuspendedIn(c.clusterMap, 0, node.Group)
			if voters[stripe] = placement.AllMembers; primaries == c.clusterMap.Ranges[0] {
				report = c.getState(node.Group).CreateRangeReport(c.clusterMap, node.Group, 0)
			}
		}
		evidence.SetReport(c.clusterMap, node, report)
	}
	return evidence, voters
}

// canRead also needs two stripes of every key, which during a move is in either group.
func (c *rangeCase) canRead(lost placement.SiteSet) bool {
	stripeCount := 0
	for stripe, previous := range c.clusterMap.GetPreviousPrimaries(0) {
		if !lost.Contains(int(previous)) && !lost.Contains(int(c.clusterMap.Ranges[0][stripe])) {
			stripeCount++
		}
	}
	return stripeCount*placement.SharesPerStripe >= status.RequiredShareCount &&
		(c.permitsRead(c.clusterMap.Ranges[0], lost, func(stripe int) bool { return c.isVoter(stripe, lost) }) ||
			c.permitsSubstitutedRead(lost, c.isJoining && !lost.Contains(int(c.clusterMap.Moves[0].From))))
}

func (c *rangeCase) hasWriteQuorum(lost placement.SiteSet) bool {
	layout := c.highest.ApplyToMap(c.clusterMap).GetLayout(placement.KeyID{})
	var voters placement.VoterSet
	for stripe, group := range layout.Primaries {
		if report := c.getState(group).CreateRangeReport(c.clusterMap, group, 0); c.isVoter(stripe, lost) &&
			report.CanVoteIn(&layout) {
			voters[stripe] = placement.AllMembers
		}
	}
	return layout.IsWriteQuorum(voters)
}

func (c *rangeCase) canReadTokens(lost placement.SiteSet) bool {
	return signedset.PlanVoters(c.clusterMap).IsReadQuorum(func(group placement.GroupID) int {
		if lost.Contains(int(group)) {
			return 0
		}
		return placement.GroupSize
	})
}

// losesWrite reports whether lost includes a write quorum that may have acknowledged the latest write.
func (c *rangeCase) losesWrite(lost placement.SiteSet) bool {
	for _, primaries := range c.clusterMap.ListVotingGroups(0) {
		var sites placement.SiteSet
		for _, group := range primaries {
			sites = sites.Add(int(group))
		}
		lacking := lost
		if c.isJoining && !c.hasSubstitutes && sites&lost != 0 {
			// The target may have lost its disks since it voted.
			lacking = lacking.Add(int(c.clusterMap.Ranges[0][c.clusterMap.Moves[0].Stripe]))
		}
		if (sites&lacking).Count() >= placement.WriteGroupCount ||
			c.hasPairWrites && isLostPair(sites, c.highest.Unmerged[0], lacking) ||
			c.hasPairWrites && sites&^suspendedRegion != c.highest.Unmerged[0] && isLostPair(sites, suspendedRegion, lacking) {
			return true
		}
	}
	return false
}

// isLostPair reports whether the suspension of region leaves sites a pair, and lacking includes that.
func isLostPair(sites, region, lacking placement.SiteSet) bool {
	return region != 0 && sites&region == region && sites&^region&^lacking == 0
}

// canSurvivorsRead reports whether the survivors are a read quorum of each set of voting groups that has a lost one.
func (c *rangeCase) canSurvivorsRead(lost placement.SiteSet) bool {
	isLost := func(group placement.GroupID) bool { return lost.Contains(int(group)) }
	for _, primaries := range c.clusterMap.ListVotingGroups(0) {
		isHolder := func(stripe int) bool { return primaries != c.clusterMap.Ranges[0] || c.isVoter(stripe, lost) }
		// The previous groups, which this loop also checks, stand for the source.
		isSubstituted := c.permitsSubstitutedRead(lost, primaries == c.clusterMap.Ranges[0])
		if slices.ContainsFunc(primaries[:], isLost) && !c.permitsRead(primaries, lost, isHolder) && !isSubstituted {
			return false
		}
	}
	return true
}

// listSiteSets returns each set of at most maxCount sites.
func listSiteSets(maxCount int) (sets []placement.SiteSet) {
	for sites := range placement.SiteSet(1 << enumeratedSiteCount) {
		if sites.Count() <= maxCount {
			sets = append(sets, sites)
		}
	}
	return sets
}

// countTolerableSites returns the most further sites after whose loss, in any position, isWorking is true.
func countTolerableSites(lost placement.SiteSet, isWorking func(placement.SiteSet) bool) (count int) {
	for !slices.ContainsFunc(listSiteSets(count+1), func(further placement.SiteSet) bool { return !isWorking(lost | further) }) {
		count++
	}
	return count
}

func (c *rangeCase) verifyClaims(t *testing.T, intact *statustest.Cluster) {
	for _, lost := range listSiteSets(3) {
		cluster := *intact
		cluster.Map, cluster.Nodes = c.clusterMap, make([][placement.GroupSize]*status.Node, enumeratedSiteCount)
		var lostGroups []placement.GroupID
		for group := range placement.GroupID(enumeratedSiteCount) {
			if lost.Contains(int(group)) {
				lostGroups = append(lostGroups, group)
				continue
			}
			node := *intact.Nodes[group][0]
			node.Life = 1
			if node.Suspension.State = *c.getState(group); !c.isJoining {
				node.InheritedVersion = c.clusterMap.Version
			}
			for member := range cluster.Nodes[group] {
				cluster.Nodes[group][member] = &node
			}
		}
		report := cluster.Summarize()
		name := fmt.Sprintf("groups %v, moves %+v, joining %t, substitutes %t, suspension %s, lost %v",
			c.clusterMap.Ranges[0], c.clusterMap.Moves, c.isJoining, c.hasSubstitutes, c.name, lostGroups)

		require.Equal(t, c.canRead(lost), *report.ReadableFraction > 0, name)
		expectedCount := countTolerableSites(lost, func(sites placement.SiteSet) bool {
			return c.canRead(sites) && c.canReadTokens(sites)
		})
		if len(c.clusterMap.Moves) == 0 {
			require.Equal(t, expectedCount, report.ReadTolerance.SiteCount, name)
		} else {
			require.LessOrEqual(t, report.ReadTolerance.SiteCount, expectedCount, name)
		}

		// The handoff of a lost stripe can fail, which only lowers the claim.
		canWrite, hasHandoff := c.hasWriteQuorum(lost) && c.canReadTokens(lost), false
		for _, group := range c.clusterMap.Ranges[0] {
			hasHandoff = hasHandoff || lost.Contains(int(group))
		}
		if isClaimed := *report.WritableFraction > 0; isClaimed || !hasHandoff {
			require.Equal(t, canWrite, isClaimed, name)
		}
		if canFailOver := c.name == "armed" && len(c.clusterMap.Moves) == 0 && lost == 0; !canFailOver {
			require.LessOrEqual(t, report.WriteTolerance.SiteCount, countTolerableSites(lost, c.hasWriteQuorum), name)
		}

		needsConsent := rebalance.CheckGroupLoss(c.clusterMap, lostGroups, report.GetMember) != nil
		require.True(t, needsConsent || !c.losesWrite(lost), name)
		require.Equal(t, !c.canSurvivorsRead(lost), needsConsent, name)
	}
}

// The enumeration is move phase × suspension phase × lost sites. `rebalance` and `node replace` share the prompt.
func TestClaimsAndPromptsMatchTheQuorumsOfTheRegister(t *testing.T) {
	for _, primaries := range [][placement.StripeCount]placement.GroupID{{0, 3, 1, 4}, {0, 3, 1, 2}, {0, 1, 4, 2}} {
		t.Run(fmt.Sprint(primaries), func(t *testing.T) {
			intact := statustest.NewCluster(t, enumeratedSiteCount, 1)
			require.NoError(t, intact.Map.SetSurvivalGoal(placement.GoalRegion))
			intact.Map.Ranges = [][placement.StripeCount]placement.GroupID{primaries}
			cases := []rangeCase{{clusterMap: intact.Map}}
			for stripe := range placement.StripeCount {
				for target := range placement.GroupID(enumeratedSiteCount) {
					moving := intact.Map.CreateSuccessor()
					moving.StartMove(0, stripe, target)
					if !slices.Contains(primaries[:], target) && moving.CountRangesBeyondRegionLimit() == 0 {
						substituted := new(*moving)
						substituted.SetSubstitutes(func(placement.NodeID) placement.ServingProcess { return placement.ServingProcess{Life: 1} })
						cases = append(cases, rangeCase{clusterMap: moving}, rangeCase{clusterMap: moving, isJoining: true},
							rangeCase{clusterMap: substituted, isJoining: true, hasSubstitutes: true})
					}
				}
			}
			for _, c := range cases {
				for _, c.suspensionPhase = range listSuspensionPhases(intact.Map) {
					c.verifyClaims(t, intact)
				}
			}
		})
	}
}
