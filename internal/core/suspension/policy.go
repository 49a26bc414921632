package suspension

import "github.com/wayward-custody/sharevault/internal/core/placement"

// Observation is what a worker knows of the groups. It may be wrong, which costs availability only.
type Observation struct {
	// DownSites have a group of the topology without 8 caught-up members, other than a removed one without key ranges.
	// FailedSites have had one for some time.
	DownSites, FailedSites placement.SiteSet
	// AbsentSites are those of DownSites in which such a group is not removed.
	AbsentSites placement.SiteSet
	// AreAllGroupsUp covers the groups of the cluster map that are not removed.
	AreAllGroupsUp bool
	// IsRequired is true if some worker has recently needed a suspension.
	IsRequired bool
	// IsMergeBlocked is true if a group whose merge the state awaits cannot reach the donors of some key range.
	IsMergeBlocked bool
}

// IsRequired reports whether some key range has two groups in the failed sites, and they can be suspended.
func (s *State) IsRequired(clusterMap *placement.Map, observed *Observation) bool {
	return s.IsArmed() && s.Topology.IsTolerable(observed.FailedSites) &&
		s.Topology.CountMaxStripes(clusterMap, observed.FailedSites) >= placement.SuspendedStripeCount
}

// PlanTerm returns the first state of a term that should follow s, without its terms, if one should.
// Any result is safe if s is the highest state of a quorum that has promised that term.
func (s *State) PlanTerm(clusterMap *placement.Map, observed *Observation) (first State, isNeeded bool) {
	first = State{Sites: s.Sites, Unmerged: s.Unmerged, TopologyTerm: s.TopologyTerm, Topology: s.Topology}
	if next := PlanTopology(clusterMap); s.Sites == 0 && next != s.GetFinalTopology() && observed.AreAllGroupsUp {
		first.Phase, first.NextTopology = PhaseAnnouncing, next
		return first, true
	}
	if !s.IsArmed() || s.Phase.ChangesTopology() || !s.Topology.IsTolerable(observed.DownSites) {
		return State{}, false
	}
	isRequired, isOpen := s.IsRequired(clusterMap, observed), s.IsOpen()
	// Sites that fail within seconds of each other share a term.
	if sites := s.Sites | observed.DownSites; isRequired && s.Topology.IsTolerable(sites) {
		return s.planOpening(sites), !isOpen || observed.FailedSites&^s.Sites != 0
	}
	// Only an installed closing has ended the pairs of s. A merge that can still finish comes first, because the key
	// ranges that await it get no pair.
	if isRequired && s.Phase == PhaseMerging && observed.IsMergeBlocked {
		return s.planOpening(observed.DownSites), true
	}
	first.Phase, first.AbsentSites = PhaseClosing, s.GetSuspendedSites()&observed.AbsentSites
	switch {
	case s.Sites == 0,
		s.Topology.CountMaxStripes(clusterMap, s.Sites&observed.DownSites) >= placement.SuspendedStripeCount:
		return State{}, false
	case isOpen:
		// A suspension that is in the way of a required one closes at once.
		return first, !observed.IsRequired || isRequired && first.AbsentSites != s.Sites
	case s.Phase == PhaseClosed:
		return first, first.AbsentSites != s.Sites
	default:
		return first, first.AbsentSites&observed.FailedSites&^s.AbsentSites != 0
	}
}

func (s *State) planOpening(sites placement.SiteSet) State {
	return State{
		Phase: PhaseOpening, Sites: sites, Unmerged: s.Unmerged.addSuspension(s.Sites, sites),
		TopologyTerm: s.TopologyTerm, Topology: s.Topology,
	}
}

// GetMergingSites returns the sites whose merge precedes the successor of s.
func (s *State) GetMergingSites() placement.SiteSet {
	if s.Phase != PhaseMerging {
		return 0
	}
	return s.GetSuspendedSites() &^ s.AbsentSites
}

// SetTerm completes a result of [State.PlanTerm].
func (s *State) SetTerm(term placement.Term) {
	if s.Term = term; s.Phase == PhaseArming && s.Topology != (Topology{}) {
		s.TopologyTerm = term
	}
}
