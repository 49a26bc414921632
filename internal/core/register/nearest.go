package register

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// minReserveRoundTrip is the distance from which a further voter is cheaper than a hedge.
const minReserveRoundTrip = 5 * time.Millisecond

// voterGroup is the plan of an accept or a confirmation for one primary group.
type voterGroup struct {
	stripe int
	// prompt and late members are available. refusing ones are reachable, but have refused a recent vote.
	prompt, late, refusing placement.MemberSet
	roundTrip              time.Duration
}

func measureVoterGroup(environment Environment, layout *placement.Layout, stripe int) voterGroup {
	pace := measurePace(environment, layout.Primaries[stripe])
	group := voterGroup{stripe: stripe, roundTrip: pace.roundTrip}
	if layout.Pair.Suspended.Contains(stripe) {
		return voterGroup{stripe: stripe, roundTrip: unlimitedTime}
	}
	for member := range placement.AllMembers.All() {
		switch state := &pace.states[member]; {
		case state.IsRefusing:
			group.refusing = group.refusing.Add(member)
		case state.IsAvailable && state.IsLate():
			group.late = group.late.Add(member)
		case state.IsAvailable:
			group.prompt = group.prompt.Add(member)
		}
	}
	return group
}

// selectMembers returns the first memberCount prompt members in position order.
func (g *voterGroup) selectMembers(layout *placement.Layout, memberCount int) (members placement.MemberSet) {
	for _, member := range layout.Positions[g.stripe] {
		if g.prompt.Contains(member) && members.Count() < memberCount {
			members = members.Add(member)
		}
	}
	return members
}

// askNearestQuorum asks the nearest write quorum of prompt voters, and one more voter in the groups whose
// replies end the round. It also asks the late voters, which renews their estimates. If there is no such
// quorum, or needsAllGroups is true, it asks all groups. See journal/write-messages.md.
func (r *round) askNearestQuorum(needsAllGroups, asksRefusingVoters bool) {
	var groups [placement.StripeCount]voterGroup
	for index := range groups {
		// Equally near groups take turns by key.
		stripe := (index + int(r.layout.Key[3])) % placement.StripeCount
		groups[index] = measureVoterGroup(r.environment, r.layout, stripe)
		needsAllGroups = needsAllGroups || groups[index].roundTrip == 0
	}
	slices.SortStableFunc(groups[:], func(a, b voterGroup) int {
		return cmp.Compare(a.roundTrip.Truncate(distanceStep), b.roundTrip.Truncate(distanceStep))
	})
	var selected placement.VoterSet
	var quorumRoundTrip time.Duration
	for index := range groups {
		if group := &groups[index]; !r.layout.IsWriteQuorum(selected) {
			members := group.selectMembers(r.layout, placement.WriteMemberCount)
			if members.Count() == placement.WriteMemberCount {
				selected[group.stripe], quorumRoundTrip = members, group.roundTrip
			}
		}
	}
	r.isNarrow = !needsAllGroups && r.layout.IsWriteQuorum(selected)
	tolerance := r.environment.GetTolerance()
	for index := range groups {
		group := &groups[index]
		members := selected[group.stripe]
		switch {
		case members != 0 && quorumRoundTrip >= minReserveRoundTrip && group.roundTrip+tolerance >= quorumRoundTrip:
			members = group.selectMembers(r.layout, placement.WriteMemberCount+1)
		case !r.isNarrow || group.late != 0 && group.roundTrip < quorumRoundTrip:
			// A nearer group can still end the round sooner, if its late members answer in time.
			members = group.selectMembers(r.layout, placement.WriteMemberCount)
		}
		if members |= group.late; asksRefusingVoters {
			members |= group.refusing
		}
		for member := range members.All() {
			r.markAsked(group.stripe, member)
			r.environment.Send(r.getNode(group.stripe, member), r.call)
		}
	}
	if r.isNarrow {
		r.hedgeAt = r.askedAllAt + quorumRoundTrip + tolerance
		r.environment.SetTimer(min(r.hedgeAt-r.askedAllAt, tickInterval))
	}
}

// hedgeNearestQuorum asks all remaining voters once the nearest quorum is overdue.
func (r *round) hedgeNearestQuorum(now time.Duration) {
	if now < r.hedgeAt {
		r.environment.SetTimer(min(r.hedgeAt-now, tickInterval))
		return
	}
	r.isNarrow = false
	r.askVoters(placement.GroupSize)
}
