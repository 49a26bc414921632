// Package suspension defines the states by which a cluster keeps writing without a region or two sites, and the
// evidence that a read needs under them. It performs no I/O.
//
// While two primary groups of a key are suspended, the other two, the pair, are its write quorum. A [State] is
// installed once 8 members of each group hold it at one instant, except in a tolerable set of sites. Any 3 sites
// of 2 regions are no such set, so they include one that holds each installed state.
//
// docs/reference/failover.md specifies the protocol, and model/suspension*.pml check it.
package suspension

import (
	"cmp"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Phase orders the states of one term. A phase follows the installation of the previous one.
type Phase uint8

// A term runs through one of these sequences: announcing, arming and closed; opening and active; or closing, merging
// and closed.
const (
	// PhaseAnnouncing keeps the previous topology, under which a higher term can still open a suspension until
	// this phase is installed. Reads must not use the next topology before that.
	PhaseAnnouncing Phase = iota
	// PhaseArming changes the topology.
	PhaseArming
	// PhaseOpening fences the readers of the suspended groups. No vote of a pair counts.
	PhaseOpening
	// PhaseActive makes each pair the only quorum of its keys.
	PhaseActive
	// PhaseClosing ends the quorums of the pairs. No vote of a pair counts.
	PhaseClosing
	// PhaseMerging restores the quorums of 3 groups, while the suspended groups merge the records of the pairs.
	PhaseMerging
	// PhaseClosed suspends only the sites that were absent, which leave no pair.
	PhaseClosed
	phaseCount
)

func (p Phase) String() string {
	return [phaseCount]string{"announcing", "arming", "opening", "active", "closing", "merging", "closed"}[p]
}

// IsFirst reports whether p can start a term. It is then installed only on nodes without a higher promise.
func (p Phase) IsFirst() bool { return p.ChangesTopology() || p.IsFenced() }

// ChangesTopology reports whether p is installed only on all groups, and no suspension follows it.
func (p Phase) ChangesTopology() bool { return p == PhaseAnnouncing || p == PhaseArming }

// IsFenced reports whether the keys with a pair have no write quorum in p.
func (p Phase) IsFenced() bool { return p == PhaseOpening || p == PhaseClosing }

// State is comparable. Its zero value is that of a cluster that has never had the goal [placement.GoalRegion].
type State struct {
	Term  placement.Term
	Phase Phase
	// Sites holds the sites whose groups in Topology are suspended.
	Sites placement.SiteSet
	// Unmerged is zero if Sites is.
	Unmerged UnmergedSets
	// AbsentSites, in [PhaseClosing] and [PhaseMerging], holds those of Sites and Unmerged that do not merge, and
	// stay suspended.
	AbsentSites placement.SiteSet
	// TopologyTerm is the term that set Topology. Both are zero if no suspension can open.
	TopologyTerm placement.Term
	Topology     Topology
	// NextTopology is that of the successor in [PhaseAnnouncing], and otherwise zero.
	NextTopology Topology
}

// Code implements [codec.Message].
func (s *State) Code(c *codec.Codec) {
	if codec.Uint(c, &s.Term); s.Term == 0 {
		return
	}
	// A state without unmerged sites has the encoding of format 1, and any other adds phaseCount to its phase.
	tag := s.Phase
	if s.Unmerged.GetSites() != 0 {
		tag += phaseCount
	}
	if codec.Index(c, &tag, 2*phaseCount); s.Phase != tag%phaseCount {
		s.Phase = tag % phaseCount // Only a decoding writes to s.
	}
	if tag >= phaseCount {
		for index := range s.Unmerged {
			codec.Uint(c, &s.Unmerged[index])
		}
		c.Require(s.Unmerged.GetSites() != 0)
	}
	codec.Uint(c, &s.Sites)
	codec.Uint(c, &s.AbsentSites)
	codec.Uint(c, &s.TopologyTerm)
	if s.Topology.Code(c); s.Phase == PhaseAnnouncing {
		s.NextTopology.Code(c)
	}
}

// IsAbove reports whether s supersedes other.
func (s *State) IsAbove(other *State) bool {
	// Two workers choose equal terms with negligible probability. Their nodes still converge.
	return cmp.Or(cmp.Compare(s.Term, other.Term), cmp.Compare(s.Phase, other.Phase),
		cmp.Compare(s.Sites, other.Sites), cmp.Compare(s.AbsentSites, other.AbsentSites),
		slices.Compare(s.Unmerged[:], other.Unmerged[:])) > 0
}

// IsSameAs reports whether other, which may be nil, equals s.
func (s *State) IsSameAs(other *State) bool { return other != nil && *s == *other }

// IsArmed reports whether reads need a confirmation.
func (s *State) IsArmed() bool { return s.TopologyTerm != 0 }

// IsOpen reports whether s has pairs, or leads to them.
func (s *State) IsOpen() bool { return s.Phase == PhaseOpening || s.Phase == PhaseActive }

// GetSuccessor returns the state that follows the installation of s in its term, if there is one.
func (s *State) GetSuccessor() (next State, hasSuccessor bool) {
	switch next = *s; {
	case s.Term == 0, s.Phase == PhaseActive, s.Phase == PhaseClosed:
		return next, false
	case s.Phase.IsFenced():
		next.Phase++
	case s.Phase == PhaseAnnouncing:
		next = State{Phase: PhaseArming, Topology: s.NextTopology}
		next.SetTerm(s.Term)
	default:
		next.Phase, next.Sites, next.Unmerged, next.AbsentSites = PhaseClosed, s.AbsentSites, UnmergedSets{}, 0
	}
	return next, true
}

// GetFinalTopology returns the topology at the end of the term of s.
func (s *State) GetFinalTopology() Topology {
	if s.Phase == PhaseAnnouncing {
		return s.NextTopology
	}
	return s.Topology
}

// GetSuspendedSites returns the sites that may lack acknowledged writes of a pair.
//
// Invariant: every other group of a key range has each write of its pairs. A site leaves this set only by a merge.
func (s *State) GetSuspendedSites() placement.SiteSet { return s.Sites | s.Unmerged.GetSites() }

// IsSuspended reports whether group is in [State.GetSuspendedSites].
func (s *State) IsSuspended(clusterMap *placement.Map, group placement.GroupID) bool {
	return s.Topology.HasGroupIn(clusterMap, group, s.GetSuspendedSites())
}

// IsSuspendedIn is [State.IsSuspended] for one key range. An earlier suspension counts only if it has left that a pair.
// If the key range has since moved out of those sites, the heir has the writes of that pair, and so 3 groups do.
func (s *State) IsSuspendedIn(clusterMap *placement.Map, index placement.RangeIndex, group placement.GroupID) bool {
	for _, sites := range s.Unmerged {
		if !s.Topology.HasGroupIn(clusterMap, group, sites) {
			continue
		}
		for _, primaries := range clusterMap.ListVotingGroups(index) {
			if s.Topology.selectStripes(clusterMap, primaries, sites).Count() >= placement.SuspendedStripeCount {
				return true
			}
		}
	}
	return s.Topology.HasGroupIn(clusterMap, group, s.Sites)
}

// GetSuspendedStripes returns the stripes whose element of primaries, the present or previous groups of a key range,
// [State.IsSuspendedIn] it.
func (s *State) GetSuspendedStripes(
	clusterMap *placement.Map, index placement.RangeIndex, primaries [placement.StripeCount]placement.GroupID,
) (stripes placement.StripeSet) {
	for stripe, group := range primaries {
		if s.IsSuspendedIn(clusterMap, index, group) {
			stripes |= 1 << stripe
		}
	}
	return stripes
}

// GetOmittedStripes returns the stripes that the quorums of primaries omit if they are two.
func (s *State) GetOmittedStripes(
	clusterMap *placement.Map, primaries [placement.StripeCount]placement.GroupID,
) placement.StripeSet {
	omitted := s.Topology.selectStripes(clusterMap, primaries, s.Sites)
	for _, sites := range s.Unmerged {
		omitted = placement.SelectOmittedStripes(omitted, s.Topology.selectStripes(clusterMap, primaries, sites))
	}
	return omitted
}

// MayHavePair reports whether the two stripes of pair among primaries may be a pair in the highest installed state, if
// that is s or precedes it.
func (s *State) MayHavePair(
	clusterMap *placement.Map, primaries [placement.StripeCount]placement.GroupID, pair placement.StripeSet,
) bool {
	return (s.IsOpen() || s.Phase == PhaseClosing) &&
		(s.Topology.selectStripes(clusterMap, primaries, s.Sites)&^pair).Count() == placement.SuspendedStripeCount
}

// ApplyToMap returns clusterMap with the pairs of s.
func (s *State) ApplyToMap(clusterMap *placement.Map) *placement.Map {
	if s.Phase != PhaseActive {
		return clusterMap
	}
	var unmerged []placement.GroupSet
	for _, sites := range s.Unmerged {
		unmerged = append(unmerged, s.Topology.SelectGroups(clusterMap, sites))
	}
	return clusterMap.WithSuspension(s.Term, s.Topology.SelectGroups(clusterMap, s.Sites), unmerged...)
}

// Topology holds the groups that install states, and the regions of their sites. It does not follow the cluster
// map by itself, so that processes with different maps agree on the quorums.
type Topology struct {
	Groups placement.GroupSet
	// Regions numbers the region of each site from 1. It is 0 for a site without an element of Groups.
	Regions [placement.MaxSiteCount]uint8
}

// Code implements [codec.Message].
func (t *Topology) Code(c *codec.Codec) {
	for index := range t.Groups {
		codec.Uint(c, &t.Groups[index])
	}
	c.Array(t.Regions[:])
}

// PlanTopology returns the topology for the goal and the groups of clusterMap, or zero if it needs none.
func PlanTopology(clusterMap *placement.Map) (topology Topology) {
	if clusterMap.SurvivalGoal != placement.GoalRegion {
		return Topology{}
	}
	var regions []string
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		if clusterMap.IsRemoved(group) {
			continue
		}
		region := clusterMap.GetRegion(group)
		if !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
		topology.Groups.AddGroup(group)
		topology.Regions[clusterMap.GetSite(group)] = uint8(1 + slices.Index(regions, region))
	}
	if topology.GetSites().Count() <= 2*placement.SuspendedStripeCount {
		return Topology{} // Two sites would be no minority.
	}
	return topology
}

// GetSites returns the sites of t.
func (t *Topology) GetSites() (sites placement.SiteSet) {
	for site, region := range t.Regions {
		if region != 0 {
			sites = sites.Add(site)
		}
	}
	return sites
}

// GetRegionSites returns the sites of t in the region of site.
func (t *Topology) GetRegionSites(site int) (sites placement.SiteSet) {
	for other, region := range t.Regions {
		if region != 0 && region == t.Regions[site] {
			sites = sites.Add(other)
		}
	}
	return sites
}

// IsTolerable reports whether sites are a minority of those of t, and are at most two or in one region. Such a
// set may be suspended, and may miss a state. Two of them never cover all sites, so installations intersect.
func (t *Topology) IsTolerable(sites placement.SiteSet) bool {
	allSites := t.GetSites()
	if sites &= allSites; 2*sites.Count() >= allSites.Count() {
		return false
	}
	for site := range t.Regions {
		if sites.Contains(site) {
			return sites.Count() <= placement.SuspendedStripeCount || sites&^t.GetRegionSites(site) == 0
		}
	}
	return true
}

// IsInMap reports whether clusterMap has each group of t.
func (t *Topology) IsInMap(clusterMap *placement.Map) bool {
	return t.SelectGroups(clusterMap, t.GetSites()) == t.Groups
}

// HasGroupIn reports whether group is one of t, and clusterMap has it in sites.
func (t *Topology) HasGroupIn(clusterMap *placement.Map, group placement.GroupID, sites placement.SiteSet) bool {
	return t.Groups.Contains(group) && sites.Contains(clusterMap.GetSite(group))
}

func (t *Topology) selectStripes(
	clusterMap *placement.Map, primaries [placement.StripeCount]placement.GroupID, sites placement.SiteSet,
) (stripes placement.StripeSet) {
	for stripe, group := range primaries {
		if t.HasGroupIn(clusterMap, group, sites) {
			stripes |= 1 << stripe
		}
	}
	return stripes
}

// SelectGroups returns the groups of t that clusterMap has in sites.
func (t *Topology) SelectGroups(clusterMap *placement.Map, sites placement.SiteSet) (groups placement.GroupSet) {
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		if t.HasGroupIn(clusterMap, group, sites) {
			groups.AddGroup(group)
		}
	}
	return groups
}

// SelectSites returns the sites in which some group of t satisfies isSelected.
func (t *Topology) SelectSites(
	clusterMap *placement.Map, isSelected func(placement.GroupID) bool,
) (sites placement.SiteSet) {
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		if t.Groups.Contains(group) && isSelected(group) {
			sites = sites.Add(clusterMap.GetSite(group))
		}
	}
	return sites
}

// SelectMissingSites returns the sites at which a state is not installed if the groups of isMissing lack it. Those
// include each removed group.
//
// A removed group that still runs may confirm an earlier state, so it counts. But if the removed groups alone are
// not tolerable, nothing could be installed again, and a site then needs only its remaining groups. Two
// installations still intersect, because a site without a remaining group is always missing.
func (t *Topology) SelectMissingSites(clusterMap *placement.Map, isMissing func(placement.GroupID) bool) placement.SiteSet {
	if t.IsTolerable(t.SelectSites(clusterMap, clusterMap.IsRemoved)) {
		return t.SelectSites(clusterMap, isMissing)
	}
	remaining := t.SelectSites(clusterMap, func(group placement.GroupID) bool { return !clusterMap.IsRemoved(group) })
	return t.GetSites()&^remaining | t.SelectSites(clusterMap, func(group placement.GroupID) bool {
		return !clusterMap.IsRemoved(group) && isMissing(group)
	})
}

// CountMaxStripes returns the most primary groups of one key range that t has in sites.
func (t *Topology) CountMaxStripes(clusterMap *placement.Map, sites placement.SiteSet) (maxCount int) {
	groups := t.SelectGroups(clusterMap, sites)
	for _, primaries := range clusterMap.Ranges {
		maxCount = max(maxCount, groups.SelectStripes(primaries).Count())
	}
	return maxCount
}

// IncludesHolder reports whether a site of current, or more than lostCount of heard, are outside each tolerable set.
func (t *Topology) IncludesHolder(current, heard placement.SiteSet, lostCount int) bool {
	for first, region := range t.Regions {
		for second := 0; second <= first && region != 0; second++ {
			missing := placement.SiteSet(0).Add(first).Add(second)
			if first == second {
				missing = t.GetRegionSites(first)
			}
			if current&^missing == 0 && (heard&^missing).Count() <= lostCount {
				return false
			}
		}
	}
	return true
}
