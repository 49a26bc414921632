package placement

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// SurvivalGoal is the largest failure domain through whose outage a cluster keeps writing.
type SurvivalGoal string

const (
	// GoalSite answers a read from any 8 shares, and writes without one site. It is the default.
	GoalSite SurvivalGoal = "site"
	// GoalRegion also writes without one region or any two sites, and confirms each read in a third site.
	// It is not the default, because a cut-off region then refuses reads. See journal/region-failover.md.
	GoalRegion SurvivalGoal = "region"
)

// Validate accepts the empty goal, which means [GoalSite]. The text of the error follows the key that holds g.
func (g SurvivalGoal) Validate() error {
	if g != "" && g != GoalSite && g != GoalRegion {
		return fmt.Errorf("is %q, expected %q or %q", g, GoalSite, GoalRegion)
	}
	return nil
}

// GetSurvivalGoal returns the goal of m, which is never empty.
func (m *Map) GetSurvivalGoal() SurvivalGoal {
	if m.SurvivalGoal == "" {
		return GoalSite
	}
	return m.SurvivalGoal
}

// SetSurvivalGoal changes the goal of a modifiable map.
func (m *Map) SetSurvivalGoal(goal SurvivalGoal) error {
	if err := goal.Validate(); err != nil {
		return fmt.Errorf("survival goal %w", err)
	}
	if goal == GoalRegion {
		if err := m.CheckRegionSurvival(); err != nil {
			return fmt.Errorf("survival goal %q: %w", goal, err)
		}
		m.SurvivalGoal = GoalRegion
	} else if m.SurvivalGoal != "" {
		m.SurvivalGoal = GoalSite
	}
	m.FormatVersion = m.getFormatVersion()
	return nil
}

// CheckRegionSurvival returns an error unless the sites outside each region are a majority, and can store a put.
func (m *Map) CheckRegionSurvival() (violations error) {
	var regions []string
	siteCounts, totalCount, capacity := map[string]int{}, 0, 0
	for index, site := range m.Sites {
		if m.CountActiveGroups(index) == 0 {
			continue
		}
		if !slices.Contains(regions, site.Region) {
			regions = append(regions, site.Region)
		}
		totalCount++
		if siteCounts[site.Region]++; siteCounts[site.Region] <= maxPrimariesPerRegion {
			capacity++
		}
	}
	for _, region := range regions {
		siteCount := siteCounts[region]
		if stripeCount := capacity - min(siteCount, maxPrimariesPerRegion); stripeCount < StripeCount {
			violations = errors.Join(violations, fmt.Errorf(
				"the sites outside region %q can store %d of the %d stripes of a put, at most %d in one region",
				region, stripeCount, StripeCount, maxPrimariesPerRegion))
		} else if 2*siteCount >= totalCount {
			violations = errors.Join(violations, fmt.Errorf(
				"region %q has %d of the %d sites, expected fewer than half", region, siteCount, totalCount))
		}
	}
	if violations == nil && totalCount < StripeCount+SuspendedStripeCount {
		return fmt.Errorf("%d sites have an active group, expected at least %d",
			totalCount, StripeCount+SuspendedStripeCount)
	}
	return violations
}

// SuspendedStripeCount is the number of suspended primary groups with which the other two, the pair, are a quorum.
const SuspendedStripeCount = 2

// Invariant: the pair intersects each quorum of WriteGroupCount groups. A violation fails compilation.
const _ = uint(WriteGroupCount - SuspendedStripeCount - 1)

// GroupSet is a set of groups.
type GroupSet [MaxGroupCount / 64]uint64

// Contains reports whether group is in s.
func (s *GroupSet) Contains(group GroupID) bool { return s[group/64]&(1<<(group%64)) != 0 }

// AddGroup adds group to s.
func (s *GroupSet) AddGroup(group GroupID) { s[group/64] |= 1 << (group % 64) }

// SelectStripes returns the stripes whose element of primaries is in s.
func (s *GroupSet) SelectStripes(primaries [StripeCount]GroupID) (stripes StripeSet) {
	for stripe, group := range primaries {
		if s.Contains(group) {
			stripes |= 1 << stripe
		}
	}
	return stripes
}

// StripeSet is a set of stripe indexes.
type StripeSet uint8

// Contains reports whether stripe is in s.
func (s StripeSet) Contains(stripe int) bool { return s&(1<<stripe) != 0 }

// Count returns the number of stripes in s.
func (s StripeSet) Count() int { return bits.OnesCount8(uint8(s)) }

// Count returns the number of sites in s.
func (s SiteSet) Count() int { return bits.OnesCount64(uint64(s)) }

// Term orders the suspension states of a cluster. Package suspension defines them.
type Term uint64

// Pair is the active suspension of two primary groups of a key. The zero value means that there is none.
type Pair struct {
	Term      Term
	Suspended StripeSet
}

// ActiveSuspension is an estimate of a process, and no part of the cluster map. Votes count only if they confirm it.
type ActiveSuspension struct {
	term     Term
	groups   GroupSet
	unmerged []GroupSet
}

// WithSuspension returns a copy of m whose layouts have the pairs that the suspension of groups in term leaves.
// Each of unmerged holds the groups of an earlier suspension, which may lack the writes of its pairs.
func (m *Map) WithSuspension(term Term, groups GroupSet, unmerged ...GroupSet) *Map {
	derived := *m
	derived.Suspension = &ActiveSuspension{term: term, groups: groups, unmerged: unmerged}
	return &derived
}

// GetPair returns the pair of a key range under the arguments of [Map.WithSuspension].
func (m *Map) GetPair(index RangeIndex) Pair {
	if m.Suspension == nil || m.IsMovingInto(index, m.Suspension.groups.Contains) {
		return Pair{}
	}
	stripes := m.Suspension.groups.SelectStripes(m.Ranges[index])
	for earlier := range m.Suspension.unmerged {
		stripes = SelectOmittedStripes(stripes, m.Suspension.unmerged[earlier].SelectStripes(m.Ranges[index]))
	}
	if stripes.Count() == SuspendedStripeCount {
		return Pair{Term: m.Suspension.term, Suspended: stripes}
	}
	return Pair{}
}

// SelectOmittedStripes returns suspended, or 0 if the others are no pair because an earlier one has omitted them.
//
// Invariant: a pair intersects each earlier pair that its groups have not merged.
func SelectOmittedStripes(suspended, unmerged StripeSet) StripeSet {
	if (unmerged &^ suspended).Count() >= StripeCount-SuspendedStripeCount {
		return 0
	}
	return suspended
}

// IsMovingInto reports whether a key range has an unfinished move to a suspended group from one that is not.
// Such a range has no pair. Until the new group has inherited the votes, a client with the previous map can read
// from the previous group and the other suspended one, which a pair does not intersect.
func (m *Map) IsMovingInto(index RangeIndex, isSuspended func(GroupID) bool) bool {
	move, isMoving := m.FindMove(index)
	return isMoving && isSuspended(m.Ranges[index][move.Stripe]) && !isSuspended(move.From)
}

// isQuorum reports whether both groups of p have minMemberCount of voters.
func (p Pair) isQuorum(voters VoterSet, minMemberCount int) bool {
	for stripe, members := range voters {
		if !p.Suspended.Contains(stripe) && members.Count() < minMemberCount {
			return false
		}
	}
	return true
}

// ListSiteNames returns the names of those of sites that m has.
func (m *Map) ListSiteNames(sites SiteSet) (names []string) {
	for index, site := range m.Sites {
		if sites.Contains(index) {
			names = append(names, site.Name)
		}
	}
	return names
}

// FindWorstRegion returns the region that has two or more primary groups of the most key ranges, and their number.
func (m *Map) FindWorstRegion() (region string, rangeCount int) {
	rangeCounts := map[string]int{}
	for _, primaries := range m.Ranges {
		for stripe, group := range primaries {
			name := m.GetRegion(group)
			isFirst := !slices.ContainsFunc(primaries[:stripe],
				func(other GroupID) bool { return m.GetRegion(other) == name })
			if !isFirst || m.countInRegion(primaries, group) < SuspendedStripeCount {
				continue
			}
			if rangeCounts[name]++; rangeCounts[name] > rangeCount {
				region, rangeCount = name, rangeCounts[name]
			}
		}
	}
	return region, rangeCount
}

// DescribeSurvivalGoal returns lines that state what the outage of a region stops, and what the goal of m costs.
func (m *Map) DescribeSurvivalGoal() string {
	const cost = "each read also asks a third site, so the median read is slower; two sites or one region alone " +
		"answer no read; and during a failover a write survives the rollback of one group instead of two"
	if m.SurvivalGoal == GoalRegion {
		return fmt.Sprintf("Survival goal %q: writes resume without a region or any two sites.\nIn exchange, %s.\n",
			GoalRegion, cost)
	}
	region, rangeCount := m.FindWorstRegion()
	text := fmt.Sprintf("Survival goal %q: the outage of region %q would stop the writes of %.0f%% of the secrets.\n",
		GoalSite, region, float64(100*rangeCount)/float64(len(m.Ranges)))
	if rangeCount == 0 {
		text = fmt.Sprintf("Survival goal %q: the outage of two sites would stop the writes of some secrets.\n",
			GoalSite)
	}
	if m.CheckRegionSurvival() != nil {
		return text
	}
	return text + fmt.Sprintf("The goal %q keeps them. In exchange, %s.\n", GoalRegion, cost)
}
