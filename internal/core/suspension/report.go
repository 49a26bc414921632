package suspension

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Report is what a vote or a reply to a read says of the sender's state. It is zero unless that is armed.
type Report struct {
	TopologyTerm, Term placement.Term
	Phase              Phase
	// Region is that of the sender in the topology, or 0 if that lacks its group.
	Region uint8
	// IsSuspended is true if the sender's group is, in the key range of the request if there is one.
	IsSuspended bool
	// SuspendedStripes is the result of [State.GetOmittedStripes] for the key range of the request, if there is one, or
	// else that of findPairOfSourceAlone.
	SuspendedStripes placement.StripeSet
	// UnmergedStripes holds the other stripes of that key range whose groups may lack the writes of a pair.
	UnmergedStripes placement.StripeSet
}

// Code implements [codec.Message].
func (r *Report) Code(c *codec.Codec) {
	if codec.Uint(c, &r.TopologyTerm); !r.IsArmed() {
		return
	}
	codec.Uint(c, &r.Term)
	codec.Index(c, &r.Phase, phaseCount)
	codec.Uint(c, &r.Region)
	c.Bool(&r.IsSuspended)
	codec.Index(c, &r.SuspendedStripes, 1<<placement.StripeCount)
	codec.Index(c, &r.UnmergedStripes, 1<<placement.StripeCount)
}

// CreateReport returns the report of a member of group for no key range.
func (s *State) CreateReport(clusterMap *placement.Map, group placement.GroupID) Report {
	if !s.IsArmed() {
		return Report{}
	}
	report := Report{TopologyTerm: s.TopologyTerm, Term: s.Term, Phase: s.Phase}
	if s.Topology.Groups.Contains(group) {
		report.Region = s.Topology.Regions[clusterMap.GetSite(group)]
		report.IsSuspended = s.IsSuspended(clusterMap, group)
	}
	return report
}

// CreateRangeReport returns the report of a member of group for a key range.
func (s *State) CreateRangeReport(
	clusterMap *placement.Map, group placement.GroupID, index placement.RangeIndex,
) Report {
	report := s.CreateReport(clusterMap, group)
	if s.Sites != 0 {
		report.SuspendedStripes = s.GetOmittedStripes(clusterMap, clusterMap.Ranges[index])
		sourceOmitted := s.findPairOfSourceAlone(clusterMap, index)
		report.SuspendedStripes |= sourceOmitted
		report.IsSuspended = s.IsSuspendedIn(clusterMap, index, group)
		report.UnmergedStripes = s.GetSuspendedStripes(clusterMap, index, clusterMap.Ranges[index]) &^ report.SuspendedStripes
		isSuspended := func(group placement.GroupID) bool { return s.Topology.HasGroupIn(clusterMap, group, s.Sites) }
		if s.Phase == PhaseActive && (sourceOmitted != 0 || clusterMap.IsMovingInto(index, isSuspended)) {
			report.Phase = PhaseOpening // The pair of this range gets no vote.
		}
	}
	return report
}

// findPairOfSourceAlone returns the omitted stripes of the previous groups of a key range, if its source is in their
// pair, and the present groups have none because the target is unmerged. Otherwise it returns 0.
//
// Invariant: while a group can recover from its partner alone, it votes only in the quorums of a pair.
func (s *State) findPairOfSourceAlone(clusterMap *placement.Map, index placement.RangeIndex) placement.StripeSet {
	move, isMoving := clusterMap.FindMove(index)
	if !isMoving || s.GetOmittedStripes(clusterMap, clusterMap.Ranges[index]) != 0 {
		return 0
	}
	omitted := s.GetOmittedStripes(clusterMap, clusterMap.GetPreviousPrimaries(index))
	if omitted.Count() != placement.SuspendedStripeCount || omitted.Contains(int(move.Stripe)) {
		return 0
	}
	return omitted
}

// IsArmed reports whether a suspension may have opened since the sender last learned a state.
func (r *Report) IsArmed() bool { return r.TopologyTerm != 0 }

// GetPair returns the pair in whose quorums the sender votes, or zero for quorums of 3 groups.
// If canVote is false, its vote counts in none.
func (r *Report) GetPair() (pair placement.Pair, canVote bool) {
	switch {
	case r.SuspendedStripes.Count() != placement.SuspendedStripeCount:
		return placement.Pair{}, true
	case r.Phase == PhaseActive:
		return placement.Pair{Term: r.Term, Suspended: r.SuspendedStripes}, true
	default:
		return placement.Pair{}, !r.Phase.IsFenced()
	}
}

// CanVoteIn reports whether the sender's vote counts toward the quorums of layout.
func (r *Report) CanVoteIn(layout *placement.Layout) bool {
	pair, canVote := r.GetPair()
	return canVote && pair == layout.Pair
}

// ConfirmingSiteCount sites of two regions are no tolerable set.
const ConfirmingSiteCount = placement.SuspendedStripeCount + 1

// Evidence holds the reports that nodes have sent since a read began. The zero value is empty, and takes no
// memory while no report is armed.
type Evidence struct{ groups []*groupReports }

type groupReports struct {
	group   placement.GroupID
	site    int
	reports [placement.GroupSize]Report
}

// IsArmed reports whether some report has been armed.
func (e *Evidence) IsArmed() bool { return len(e.groups) > 0 }

func (e *Evidence) findGroup(group placement.GroupID) *groupReports {
	for _, reports := range e.groups {
		if reports.group == group {
			return reports
		}
	}
	return nil
}

// SetReport replaces the report of node. If that has changed, the caller must discard the node's earlier votes.
func (e *Evidence) SetReport(clusterMap *placement.Map, node placement.NodeID, report Report) (isChanged bool) {
	reports := e.findGroup(node.Group)
	if reports == nil && !report.IsArmed() {
		return false
	}
	if reports == nil {
		reports = &groupReports{group: node.Group, site: clusterMap.GetSite(node.Group)}
		e.groups = append(e.groups, reports)
	}
	isChanged, reports.reports[node.Member] = reports.reports[node.Member] != report, report
	return isChanged
}

// hasQuorum reports whether isCounted accepts the reports of 4 of members. Two of them are among any 8.
func (g *groupReports) hasQuorum(members placement.MemberSet, isCounted func(*Report) bool) bool {
	count := 0
	for member := range members.All() {
		if isCounted(&g.reports[member]) {
			count++
		}
	}
	return count >= placement.AcceptMemberCount
}

// PermitsRead reports whether voters include a strict read quorum that intersects each write quorum from before
// the read, pairs included. The report of each voter must have been set with its vote.
func (e *Evidence) PermitsRead(primaries [placement.StripeCount]placement.GroupID, voters placement.VoterSet) bool {
	if !e.IsArmed() {
		return voters.IsStrictReadQuorum()
	}
	return e.findHolders(primaries, voters, 0).CountFewest() > 0
}

// selectAnswered returns the stripes that have the members of a strict read quorum.
func selectAnswered(voters placement.VoterSet) (answered placement.StripeSet) {
	for stripe, members := range voters {
		if members.Count() >= placement.AcceptMemberCount {
			answered |= 1 << stripe
		}
	}
	return answered
}

// findHolders returns the groups with 4 of voters. It examines the reports only as far as they decide whether
// [Holders.CountFewest] is 0. The groups of substituted may lack the writes of a pair, whatever they report.
func (e *Evidence) findHolders(
	primaries [placement.StripeCount]placement.GroupID, voters placement.VoterSet, substituted placement.StripeSet,
) Holders {
	answered := selectAnswered(voters)
	if answered.Count() != placement.AcceptGroupCount {
		return Holders{Groups: answered, MaybeSuspended: answered} // Three groups intersect each pair.
	}
	var unarmed, active placement.StripeSet
	for stripe, members := range voters {
		if !answered.Contains(stripe) {
			continue
		}
		switch reports := e.findGroup(primaries[stripe]); {
		case reports == nil || reports.hasQuorum(members, func(report *Report) bool { return !report.IsArmed() }):
			unarmed |= 1 << stripe
		case substituted.Contains(stripe):
		case e.hasCurrentQuorum(reports, members):
			return Holders{Groups: answered, MaybeSuspended: answered &^ (1 << stripe)}
		case reports.hasQuorum(members, func(report *Report) bool {
			pair, _ := report.GetPair()
			return pair.Term != 0 && pair.Suspended&answered == 0
		}):
			active |= 1 << stripe
		}
	}
	// No suspension opens before all groups are armed. One closes only after 8 members of a group of the pair have left it.
	if unarmed == answered || active == answered {
		return Holders{Groups: answered}
	}
	return Holders{Groups: answered, MaybeSuspended: answered}
}

// SelectUnarmedVoters returns those of voters that may count toward a read quorum that is not strict, which can
// miss a pair. A liar that claims to be armed removes only itself.
func (e *Evidence) SelectUnarmedVoters(
	primaries [placement.StripeCount]placement.GroupID, voters placement.VoterSet,
) placement.VoterSet {
	for stripe, members := range voters {
		reports := e.findGroup(primaries[stripe])
		for member := range members.All() {
			if reports != nil && reports.reports[member].IsArmed() {
				voters[stripe] = voters[stripe].Remove(member)
			}
		}
	}
	return voters
}

// hasCurrentQuorum reports whether 4 of members are not suspended in a term above which none was installed.
func (e *Evidence) hasCurrentQuorum(reports *groupReports, members placement.MemberSet) bool {
	var previous Report
	for member := range members.All() {
		claim := reports.reports[member]
		isCurrent := func(report *Report) bool {
			return report.TopologyTerm == claim.TopologyTerm && report.Term >= claim.Term && !report.IsSuspended
		}
		if claim.IsArmed() && claim != previous && reports.hasQuorum(members, isCurrent) && e.isConfirmed(&claim) {
			return true
		}
		previous = claim
	}
	return false
}

// isConfirmed reports whether 3 sites of 2 regions have the topology of claim, and no higher term.
func (e *Evidence) isConfirmed(claim *Report) bool {
	var sites placement.SiteSet
	var lastRegion uint8
	hasTwoRegions := false
	for _, reports := range e.groups {
		index := slices.IndexFunc(reports.reports[:], func(first Report) bool {
			return first.Region != 0 && reports.hasQuorum(placement.AllMembers, func(report *Report) bool {
				return report.Region == first.Region && report.TopologyTerm == claim.TopologyTerm &&
					report.Term <= claim.Term
			})
		})
		if index >= 0 {
			region := reports.reports[index].Region
			hasTwoRegions = hasTwoRegions || sites != 0 && region != lastRegion
			sites, lastRegion = sites.Add(reports.site), region
		}
	}
	return hasTwoRegions && sites.Count() >= ConfirmingSiteCount
}
