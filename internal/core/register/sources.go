package register

import (
	"cmp"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// unknownRoundTripTime is assumed for a group that has not been measured.
	unknownRoundTripTime = 100 * time.Millisecond
	// Round trips are compared in steps of distanceStep. Ties depend on the key, which spreads
	// the load over groups at equal distance.
	distanceStep = 2 * time.Millisecond
	// maxCommonDelay bounds the delay that a read attributes to its own process or link.
	maxCommonDelay = 50 * time.Millisecond
	// The divisors reduce a delay that many replies of a member have, and one that few have.
	occasionalDelayDivisor = 2
	rareDelayDivisor       = 8
	// overdueDelay is assumed for a member that has missed a deadline of this read.
	overdueDelay = time.Second
)

// shareSources holds what one read knows of its nodes, and sends its calls. shareplan.go chooses
// the sources of shares, voterplan.go further voters, and hedge.go the deadlines.
type shareSources struct {
	path        string
	selection   ReadSelection
	environment ReadEnvironment
	clusterMap  *placement.Map
	layout      *placement.Layout
	primaries   [placement.StripeCount]sourceGroup
	handoffs    []*sourceGroup
	// neededCount is the number of shares to have received or pending.
	neededCount int
	// commonDelay is the delay of most members of both nearest groups. Farther groups would
	// have it too, so it is no reason to prefer them.
	commonDelay time.Duration
	tolerance   time.Duration
	// randomDelay is that of the environment, or 0 below minRandomDelay. Any member has it at times, so
	// the read then avoids only those whose delays are frequent.
	randomDelay time.Duration
	// longestReplyTime covers the calls since takeLongestReplyTime; 0 if none.
	longestReplyTime time.Duration
	// finishAt is the elapsed time at which the last awaited reply is expected.
	finishAt          time.Duration
	callCount         int
	hasAskedThirdSite bool
}

// sourceGroup is a read's state for one group that may hold a stripe.
type sourceGroup struct {
	// stripe is that of a primary group in the layout. heldStripe is that of the target of
	// the last listGroups, and differs if the group became primary after a handoff to it.
	stripe, heldStripe int
	group              placement.GroupID
	positions          placement.Positions
	roundTrip          time.Duration
	isMeasured         bool
	// failed members are not asked again until the next poll of all nodes.
	available, pending, failed placement.MemberSet
	pendingCounts              [placement.GroupSize]uint8
	// late members have a nonzero entry in delays. The persistent ones delay every reply, and
	// the overdue ones have missed a deadline of this read.
	late, persistent, overdue placement.MemberSet
	// frequent members are likely to delay their next reply.
	frequent placement.MemberSet
	// delays is nil until a member is late.
	delays *[placement.GroupSize]time.Duration
	// doubtful members lacked an item in a recent read, and lacking members do in this one.
	doubtful, lacking placement.MemberSet
	// abstained members are not asked for a vote until the next poll of all nodes.
	abstained placement.MemberSet
	// answered holds the members that have replied since the last poll.
	answered placement.MemberSet
	// awaited holds the pending members on which the read relies. They are expected at dueAt.
	awaited placement.MemberSet
	dueAt   time.Duration
	// searched holds the writes for which each member has sent all that it has.
	searched [placement.GroupSize][2]sharing.WriteID
	// degradedReads holds the latest degraded read of each share slot, or nil.
	degradedReads [placement.SharesPerStripe]*degradedRead
	// unresponsive members had failed or were pending at the last poll, and have not answered since.
	unresponsive placement.MemberSet
	// usedCombiners holds the pieces whose homes had supplied a share of the target at the last poll.
	usedCombiners sharing.SlotSet
}

func (s *shareSources) initializeSources(
	environment ReadEnvironment,
	clusterMap *placement.Map,
	layout *placement.Layout,
) {
	s.environment, s.clusterMap, s.layout, s.neededCount = environment, clusterMap, layout, placement.ShareThreshold
	s.tolerance = environment.GetTolerance()
	if delay := environment.GetRandomDelay(); delay >= minRandomDelay {
		s.randomDelay = delay
	}
	var late placement.MemberSet
	for stripe, group := range layout.Primaries {
		s.primaries[stripe] = sourceGroup{stripe: stripe, group: group, positions: layout.Positions[stripe]}
		s.measureGroup(&s.primaries[stripe])
		late |= s.primaries[stripe].late
	}
	if late.Count() <= placement.GroupSize/2 {
		return
	}
	groups := s.listGroups(nil)
	const majorityRank = placement.GroupSize/2 - 1
	s.commonDelay = min(groups[0].getRankedDelay(placement.AllMembers, majorityRank),
		groups[1].getRankedDelay(placement.AllMembers, majorityRank), maxCommonDelay)
	for _, source := range groups {
		for member := range source.late.All() {
			source.setDelay(member, s.discountDelay(source.delays[member]))
		}
	}
}

func (s *shareSources) discountDelay(delay time.Duration) time.Duration {
	if delay <= 2*s.commonDelay {
		return 0
	}
	return delay - s.commonDelay
}

func (s *shareSources) measureGroup(source *sourceGroup) {
	source.available, source.late, source.persistent, source.overdue, source.doubtful = 0, 0, 0, 0, 0
	source.frequent, source.roundTrip, source.delays = 0, 0, nil
	for member := range placement.AllMembers.All() {
		state := s.environment.GetPeerState(placement.NodeID{Group: source.group, Member: member})
		if state.IsAvailable {
			source.available = source.available.Add(member)
		}
		if delay := state.getReadDelay(); delay > 0 && (s.randomDelay == 0 || state.IsFrequent) {
			source.setDelay(member, s.discountDelay(delay))
		}
		if state.Typical > 0 {
			source.persistent = source.persistent.Add(member)
		}
		if state.IsFrequent {
			source.frequent = source.frequent.Add(member)
		}
		if state.MayLackItems {
			source.doubtful = source.doubtful.Add(member)
		}
		if state.RoundTripTime > 0 && (source.roundTrip == 0 || state.RoundTripTime < source.roundTrip) {
			source.roundTrip = state.RoundTripTime
		}
	}
	source.isMeasured = source.roundTrip > 0
	source.roundTrip = cmp.Or(source.roundTrip, unknownRoundTripTime)
}

func (g *sourceGroup) setDelay(member placement.MemberIndex, delay time.Duration) {
	if g.delays == nil {
		g.delays = new([placement.GroupSize]time.Duration)
	}
	if g.delays[member], g.late = delay, g.late.Remove(member); delay > 0 {
		g.late = g.late.Add(member)
	}
}

func (g *sourceGroup) getDelay(member placement.MemberIndex) time.Duration {
	if !g.late.Contains(member) {
		return 0
	}
	return g.delays[member]
}

// getRankedDelay returns the delay at index rank among those of members, from the shortest.
func (g *sourceGroup) getRankedDelay(members placement.MemberSet, rank int) time.Duration {
	if (members &^ g.late).Count() > rank {
		return 0
	}
	delays := make([]time.Duration, 0, placement.GroupSize)
	for member := range members.All() {
		delays = append(delays, g.getDelay(member))
	}
	slices.Sort(delays)
	return delays[rank]
}

func (g *sourceGroup) getDistance() time.Duration { return g.roundTrip.Truncate(distanceStep) }

func (g *sourceGroup) getUsableMembers() placement.MemberSet { return g.available &^ g.failed }

func (g *sourceGroup) getUsableVoters() placement.MemberSet {
	return g.getUsableMembers() &^ g.abstained
}

func (g *sourceGroup) getHomes(slots sharing.SlotSet) (homes placement.MemberSet) {
	for slot := range slots.All() {
		homes = homes.Add(g.positions[slot])
	}
	return homes
}

// hasSearched reports whether member has sent all that it has of writeID, or of any write if that is zero.
func (g *sourceGroup) hasSearched(member placement.MemberIndex, writeID sharing.WriteID) bool {
	if writeID == (sharing.WriteID{}) {
		return g.answered.Contains(member)
	}
	return slices.Contains(g.searched[member][:], writeID)
}

func (s *shareSources) compareGroups(a, b *sourceGroup) int {
	rotation := int(s.layout.Key[3])
	return cmp.Or(cmp.Compare(a.getDistance(), b.getDistance()),
		cmp.Compare((a.stripe+rotation)%placement.StripeCount, (b.stripe+rotation)%placement.StripeCount))
}

// listGroups returns the group that holds each stripe of target, nearest first.
// For a nil target these are the primary groups.
func (s *shareSources) listGroups(target *Value) (groups [placement.StripeCount]*sourceGroup) {
	for stripe := range groups {
		groups[stripe] = &s.primaries[stripe]
		if target == nil {
			groups[stripe].heldStripe = stripe
			continue
		}
		if holder := target.Locations[stripe].GetHolder(); holder != groups[stripe].group &&
			s.clusterMap.HasGroup(holder) {
			groups[stripe] = s.addGroup(holder, stripe)
		}
		groups[stripe].heldStripe = stripe
	}
	slices.SortFunc(groups[:], s.compareGroups)
	return groups
}

// addGroup returns the state of group, which it creates for stripe unless the read has one.
func (s *shareSources) addGroup(group placement.GroupID, stripe int) *sourceGroup {
	source := s.findGroup(group)
	if source == nil {
		source = &sourceGroup{stripe: stripe, group: group, positions: placement.GetPositions(s.layout.Key, group)}
		s.measureGroup(source)
		s.handoffs = append(s.handoffs, source)
	}
	return source
}

func (s *shareSources) findGroup(group placement.GroupID) *sourceGroup {
	if stripe, isPrimary := s.layout.FindStripe(group); isPrimary {
		return &s.primaries[stripe]
	}
	for _, source := range s.handoffs {
		if source.group == group {
			return source
		}
	}
	return nil
}

// askMembers sends request to members without relying on their replies.
func (s *shareSources) askMembers(source *sourceGroup, members placement.MemberSet, request *ReadRequest) {
	for member := range members.All() {
		source.pending = source.pending.Add(member)
		source.pendingCounts[member]++
		s.callCount++
		s.longestReplyTime = max(s.longestReplyTime, source.roundTrip)
		s.environment.Send(placement.NodeID{Group: source.group, Member: member}, request)
	}
}

func (s *shareSources) newRequest(target *Value) *ReadRequest {
	request := &ReadRequest{Key: s.layout.Key, Path: s.path, ReadSelection: s.selection}
	if target != nil {
		request.WriteID = target.WriteID
	}
	return request
}

// askAllNodes asks every available node that may hold state or a share of
// target and has no call pending.
func (s *shareSources) askAllNodes(target *Value, needsVotes bool) {
	request := s.newRequest(target)
	request.NeedsState, request.NeedsVote = target == nil, needsVotes
	primaries, holders := s.listGroups(nil), s.listGroups(target)
	for _, source := range append(primaries[:], holders[:]...) {
		s.measureGroup(source)
		source.failed, source.abstained = 0, 0
		source.supersedeDegradedReads()
		s.askMembers(source, source.available&^source.pending, request)
		source.awaited = source.pending
	}
}

// addStripe makes askShareHolders ask for one more stripe of shares.
func (s *shareSources) addStripe() { s.neededCount += placement.SharesPerStripe }

func (s *shareSources) endCall(node placement.NodeID) {
	source := s.findGroup(node.Group)
	if source.pendingCounts[node.Member]--; source.pendingCounts[node.Member] == 0 {
		source.pending, source.awaited = source.pending.Remove(node.Member), source.awaited.Remove(node.Member)
	}
	if source.overdue.Contains(node.Member) {
		source.overdue = source.overdue.Remove(node.Member)
		source.setDelay(node.Member, s.tolerance)
	}
}

func (s *shareSources) handleFailure(node placement.NodeID) {
	source := s.findGroup(node.Group)
	source.failed = source.failed.Add(node.Member)
}

// handleAbstention records that node is no voter of the layout. It can still supply shares.
func (s *shareSources) handleAbstention(node placement.NodeID) {
	source := s.findGroup(node.Group)
	source.abstained = source.abstained.Add(node.Member)
}

func (s *shareSources) handleReply(node placement.NodeID, request *ReadRequest, reply *ReadReply) {
	source := s.findGroup(node.Group)
	source.answered, source.unresponsive = source.answered.Add(node.Member), source.unresponsive.Remove(node.Member)
	if reply.LacksItem {
		source.lacking = source.lacking.Add(node.Member)
	}
	copy(source.searched[node.Member][:], reply.ListWriteIDs(request))
}

// awaitsVote reports whether the read relies on a pending call to a voter.
func (s *shareSources) awaitsVote() bool {
	for stripe := range s.primaries {
		if s.primaries[stripe].awaited != 0 {
			return true
		}
	}
	return false
}

func (s *shareSources) hasNewCall() bool { return s.longestReplyTime != 0 }

func (s *shareSources) takeLongestReplyTime() time.Duration {
	replyTime := s.longestReplyTime
	s.longestReplyTime = 0
	return replyTime
}
