package suspension

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// CurrentMemberCount caught-up members of a group include 3 of any 7 that acknowledged a write, and so 2 honest ones.
const CurrentMemberCount = placement.MinActiveMemberCount - 1

// Member is what a caught-up node reports to an observer.
type Member struct {
	State *State
	// InheritedVersion is the map version up to which the node has the votes of the key ranges that its group joined.
	InheritedVersion uint64
	// InheritedRanges holds, in order, further moving key ranges whose votes the node has.
	InheritedRanges []placement.RangeIndex
	// Life identifies the node's process.
	Life uint64
}

// Census applies the rules of a read to one poll of all nodes. A site that is cut off does not know of its own
// suspension, so no result depends on a state that other sites have not confirmed. It is not safe for concurrent use.
type Census struct {
	clusterMap *placement.Map
	groups     []groupCensus
	terms      Evidence
	// lostSites count as absent.
	lostSites placement.SiteSet
}

type groupCensus struct {
	caughtUp placement.MemberSet
	members  [placement.GroupSize]Member
}

// NewCensus calls getMember for each node of clusterMap outside its removed groups. That returns nil unless the node
// has answered and has caught up.
func NewCensus(clusterMap *placement.Map, getMember func(placement.NodeID) *Member) *Census {
	c := &Census{clusterMap: clusterMap, groups: make([]groupCensus, len(clusterMap.Groups))}
	for node := range clusterMap.AllNodes() {
		if member, group := getMember(node), &c.groups[node.Group]; member != nil {
			group.caughtUp, group.members[node.Member] = group.caughtUp.Add(node.Member), *member
			c.terms.SetReport(clusterMap, node, member.State.CreateReport(clusterMap, node.Group))
		}
	}
	return c
}

// IsArmed reports whether some node knows that a suspension can open.
func (c *Census) IsArmed() bool { return c.terms.IsArmed() }

// OmitSites returns c as if the nodes of sites had not answered. The result must not be used concurrently with c.
func (c *Census) OmitSites(sites placement.SiteSet) *Census {
	remaining := *c
	remaining.lostSites |= sites
	remaining.terms.groups = slices.DeleteFunc(slices.Clone(c.terms.groups),
		func(reports *groupReports) bool { return sites.Contains(reports.site) })
	return &remaining
}

// GetCaughtUp returns the members of group that have answered and have caught up.
func (c *Census) GetCaughtUp(group placement.GroupID) placement.MemberSet {
	if c.lostSites.Contains(c.clusterMap.GetSite(group)) {
		return 0
	}
	return c.groups[group].caughtUp
}

// selectHeirs returns the caught-up members of group that have the votes of a key range that it joined at joinVersion.
func (c *Census) selectHeirs(index placement.RangeIndex, group placement.GroupID, joinVersion uint64) placement.MemberSet {
	members := c.GetCaughtUp(group)
	if joinVersion == 0 {
		return members
	}
	for member := range members.All() {
		report := &c.groups[group].members[member]
		if _, hasRange := slices.BinarySearch(report.InheritedRanges, index); !hasRange && report.InheritedVersion < joinVersion {
			members = members.Remove(member)
		}
	}
	return members
}

// GetVoters returns the members whose votes count for a key range. The source of a move has none, and its target
// none until it has inherited.
func (c *Census) GetVoters(index placement.RangeIndex) (voters placement.VoterSet) {
	for stripe, group := range c.clusterMap.Ranges[index] {
		voters[stripe] = c.selectHeirs(index, group, c.clusterMap.GetJoinVersion(index, stripe))
	}
	return voters
}

// SelectSubstitutes returns the caught-up members of group that are [placement.Substitutes] of a key range.
func (c *Census) SelectSubstitutes(index placement.RangeIndex, group placement.GroupID) placement.MemberSet {
	members := c.GetCaughtUp(group)
	for member := range members.All() {
		node := placement.NodeID{Group: group, Member: member}
		if !c.clusterMap.IsSubstitute(index, node, c.groups[group].members[member].Life) {
			members = members.Remove(member)
		}
	}
	return members
}

// PermitsRead reports whether the voters of a key range, or else those and the substitutes of its move, are a strict
// read quorum with the evidence that it needs.
func (c *Census) PermitsRead(index placement.RangeIndex) bool {
	primaries, voters := c.clusterMap.Ranges[index], c.GetVoters(index)
	if c.findHolders(index, primaries, voters, 0).CountFewest() > 0 {
		return true
	}
	move, isMoving := c.clusterMap.FindMove(index)
	if !isMoving {
		return false
	}
	substitution := Substitution{
		Stripe: int(move.Stripe), Sources: c.SelectSubstitutes(index, move.From),
		Targets: c.SelectSubstitutes(index, primaries[move.Stripe]),
	}
	present, _ := substitution.GetVoters(voters)
	c.setRangeReports(index, primaries, present)
	return c.terms.PermitsSubstitutedRead(primaries, voters, substitution)
}

// FindHolders returns those of primaries, an element of [placement.Map.ListVotingGroups], that have each write that
// they recorded, whichever disks are restored or lost elsewhere.
func (c *Census) FindHolders(index placement.RangeIndex, primaries [placement.StripeCount]placement.GroupID) Holders {
	var current placement.VoterSet
	var substituted placement.StripeSet
	move, isMoving := c.clusterMap.FindMove(index)
	for stripe, group := range primaries {
		joinVersion := c.clusterMap.GetJoinVersion(index, stripe)
		isMovingStripe := isMoving && int(move.Stripe) == stripe
		if isMovingStripe && group == move.From {
			joinVersion = move.FromJoinVersion
		}
		members := c.selectHeirs(index, group, joinVersion)
		// Of a target that has not inherited, only the substitutes are known to have lost no vote.
		if isMovingStripe && group != move.From && members.Count() < CurrentMemberCount {
			members, substituted = members|c.SelectSubstitutes(index, group), 1<<stripe
		}
		if members.Count() >= CurrentMemberCount {
			current[stripe] = members
		}
	}
	return c.findHolders(index, primaries, current, substituted)
}

func (c *Census) findHolders(
	index placement.RangeIndex, primaries [placement.StripeCount]placement.GroupID, voters placement.VoterSet,
	substituted placement.StripeSet,
) Holders {
	c.setRangeReports(index, primaries, voters)
	return c.terms.findHolders(primaries, voters, substituted)
}

func (c *Census) setRangeReports(
	index placement.RangeIndex, primaries [placement.StripeCount]placement.GroupID, voters placement.VoterSet,
) {
	// Only two groups alone depend on the pair of the key range. No confirmation does, so these reports can remain.
	if c.IsArmed() && selectAnswered(voters).Count() == placement.AcceptGroupCount {
		for stripe, group := range primaries {
			for member := range voters[stripe].All() {
				report := c.groups[group].members[member].State.CreateRangeReport(c.clusterMap, group, index)
				if primaries != c.clusterMap.Ranges[index] {
					report.SuspendedStripes = 0 // They are not the stripes of primaries.
				}
				c.terms.SetReport(c.clusterMap, placement.NodeID{Group: group, Member: member}, report)
			}
		}
	}
}
