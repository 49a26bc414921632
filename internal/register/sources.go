package register

import (
	"cmp"
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// unknownRoundTripTime is assumed for a group that has not been measured.
const unknownRoundTripTime = 100 * time.Millisecond

// shareSources chooses the nodes that one read asks, nearest group first.
type shareSources struct {
	path        string
	environment Environment
	clusterMap  *placement.Map
	layout      *placement.Layout
	primaries   [placement.StripeCount]sourceGroup
	handoffs    []*sourceGroup
	// neededCount is the number of shares to have received or pending.
	neededCount int
	// longestRoundTrip covers the calls since takeLongestRoundTrip; 0 if none.
	longestRoundTrip time.Duration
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
	// late members are asked, but their shares are not relied on.
	late placement.MemberSet
	// abstained members are likewise not asked for a vote.
	abstained placement.MemberSet
	// answered holds the members that replied to a call without a write ID.
	answered placement.MemberSet
	// searched holds the writes for which each member has sent all that it has.
	searched [placement.GroupSize][2]sharing.WriteID
	// missingSlots holds the slots that the spares were asked to supply.
	missingSlots sharing.SlotSet
}

func (s *shareSources) initializeSources(environment Environment, clusterMap *placement.Map, layout *placement.Layout) {
	s.environment, s.clusterMap, s.layout, s.neededCount = environment, clusterMap, layout, placement.ShareThreshold
	for stripe, group := range layout.Primaries {
		s.primaries[stripe] = sourceGroup{stripe: stripe, group: group, positions: layout.Positions[stripe]}
		s.measureGroup(&s.primaries[stripe])
	}
}

func (s *shareSources) measureGroup(source *sourceGroup) {
	source.available, source.late, source.roundTrip = 0, 0, 0
	for member := range placement.AllMembers.All() {
		state := s.environment.GetPeerState(placement.NodeID{Group: source.group, Member: member})
		if state.IsAvailable {
			source.available = source.available.Add(member)
		}
		if state.IsLate() {
			source.late = source.late.Add(member)
		}
		if state.RoundTripTime > 0 && (source.roundTrip == 0 || state.RoundTripTime < source.roundTrip) {
			source.roundTrip = state.RoundTripTime
		}
	}
	source.isMeasured = source.roundTrip > 0
	source.roundTrip = cmp.Or(source.roundTrip, unknownRoundTripTime)
}

func (g *sourceGroup) getUsableMembers() placement.MemberSet { return g.available &^ g.failed }

func (g *sourceGroup) getUsableVoters() placement.MemberSet {
	return g.getUsableMembers() &^ g.abstained
}

// compareGroups orders groups by round trip in steps of 2 ms. Ties depend on the key,
// which spreads the load over groups at equal distance.
func (s *shareSources) compareGroups(a, b *sourceGroup) int {
	const step = 2 * time.Millisecond
	rotation := int(s.layout.Key[3])
	return cmp.Or(cmp.Compare(a.roundTrip/step, b.roundTrip/step),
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
		if holder := target.Locations[stripe].GetHolder(); holder != groups[stripe].group && s.clusterMap.HasGroup(holder) {
			if groups[stripe] = s.findGroup(holder); groups[stripe] == nil {
				groups[stripe] = &sourceGroup{stripe: stripe, group: holder, positions: placement.GetPositions(s.layout.Key, holder)}
				s.measureGroup(groups[stripe])
				s.handoffs = append(s.handoffs, groups[stripe])
			}
		}
		groups[stripe].heldStripe = stripe
	}
	slices.SortFunc(groups[:], s.compareGroups)
	return groups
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

func (s *shareSources) askMembers(source *sourceGroup, members placement.MemberSet, request *ReadRequest) {
	for member := range members.All() {
		source.pending = source.pending.Add(member)
		s.longestRoundTrip = max(s.longestRoundTrip, source.roundTrip)
		s.environment.Send(placement.NodeID{Group: source.group, Member: member}, request)
	}
}

func (s *shareSources) newRequest(target *Value) *ReadRequest {
	request := &ReadRequest{Key: s.layout.Key, Path: s.path}
	if target != nil {
		request.WriteID = target.WriteID
	}
	return request
}

// askShareHolders asks nodes until neededCount shares of target are received or
// pending. With a nil target, any write counts.
func (s *shareSources) askShareHolders(target *Value, received []Share) {
	request, missingCount := s.newRequest(target), s.neededCount
	var receivedSlots [placement.StripeCount]sharing.SlotSet
	for _, share := range received {
		if (target == nil || share.WriteID == target.WriteID) && !receivedSlots[share.Stripe].Contains(share.Slot) {
			receivedSlots[share.Stripe] = receivedSlots[share.Stripe].Add(share.Slot)
			missingCount--
		}
	}
	for _, source := range s.listGroups(target) {
		if missingCount > 0 {
			missingCount -= s.askStripe(source, request, receivedSlots[source.heldStripe], missingCount)
		}
	}
}

// askUnmeasuredGroups asks the share holders of each primary group without a round
// trip estimate, because it may be among the nearest. See journal/interfaces.md.
func (s *shareSources) askUnmeasuredGroups() {
	for stripe := range s.primaries {
		if source := &s.primaries[stripe]; !source.isMeasured && source.pending == 0 {
			s.askStripe(source, s.newRequest(nil), 0, placement.SharesPerStripe)
		}
	}
}

// askStripe asks for up to limit slots outside receivedSlots, and returns how
// many are pending at a responsive home. A slot whose home cannot supply it is asked of
// the spares. They may have to rebuild it first, so the caller also asks a farther
// group, and the faster answer ends the read.
func (s *shareSources) askStripe(source *sourceGroup, request *ReadRequest, receivedSlots sharing.SlotSet, limit int) (responsiveCount int) {
	usable := source.getUsableMembers()
	unsearched := usable &^ source.getSearchedMembers(request.WriteID)
	spares := placement.MemberSet(0)
	for _, member := range source.positions[placement.SlotsPerStripe:] {
		spares = spares.Add(member)
	}
	var homes placement.MemberSet
	pendingCount := 0
	var missingSlots sharing.SlotSet
	for slot := sharing.Slot(0); slot < placement.SharesPerStripe && pendingCount < limit; slot++ {
		switch home := source.positions[slot]; {
		case receivedSlots.Contains(slot):
			continue
		case unsearched.Contains(home):
			if homes = homes.Add(home); !source.late.Contains(home) {
				responsiveCount++
			}
		case usable.Contains(home) && request.WriteID == sharing.WriteID{}:
			responsiveCount++ // The home answered, and the path may have no secret.
		case usable.Count() >= placement.MinActiveMemberCount && !source.missingSlots.Contains(slot):
			missingSlots = missingSlots.Add(slot)
		case source.pending&spares == 0 || !source.missingSlots.Contains(slot):
			continue
		}
		pendingCount++
	}
	s.askMembers(source, homes&^source.pending, request)
	if missingSlots != 0 {
		source.missingSlots |= missingSlots
		s.askMembers(source, spares&usable, &ReadRequest{Key: request.Key, Path: s.path, WriteID: request.WriteID, MissingSlots: missingSlots})
	}
	return responsiveCount
}

func (g *sourceGroup) getSearchedMembers(writeID sharing.WriteID) placement.MemberSet {
	if writeID == (sharing.WriteID{}) {
		return g.answered
	}
	var members placement.MemberSet
	for member := range placement.AllMembers.All() {
		if slices.Contains(g.searched[member][:], writeID) {
			members = members.Add(member)
		}
	}
	return members
}

// askShareHoldersAgain repeats the first step of a read.
func (s *shareSources) askShareHoldersAgain() {
	for stripe := range s.primaries {
		s.primaries[stripe].answered, s.primaries[stripe].missingSlots = 0, 0
	}
	s.askShareHolders(nil, nil)
}

// askWriteQuorum asks voters, nearest group first, until those that answered or
// are pending form a write quorum.
func (s *shareSources) askWriteQuorum(answered placement.VoterSet) {
	request := s.newRequest(nil)
	var expected placement.VoterSet
	for _, source := range s.listGroups(nil) {
		members := answered[source.stripe] | source.pending
		if s.layout.IsWriteQuorum(expected) || (members|source.getUsableVoters()).Count() < placement.MinActiveMemberCount {
			continue
		}
		for position, member := range source.positions {
			isNeeded := position < placement.SharesPerStripe || members.Count() < placement.MinActiveMemberCount
			if isNeeded && source.getUsableVoters().Contains(member) {
				members = members.Add(member)
			}
		}
		s.askMembers(source, members&^answered[source.stripe]&^source.pending, request)
		expected[source.stripe] = members
	}
}

// askRemainingVoters asks every usable voter that has not answered and is not pending.
func (s *shareSources) askRemainingVoters(answered placement.VoterSet) {
	request := s.newRequest(nil)
	for _, source := range s.listGroups(nil) {
		s.askMembers(source, source.getUsableVoters()&^answered[source.stripe]&^source.pending, request)
	}
}

// askAllNodes asks every available node that may hold state or a share of
// target and has no call pending.
func (s *shareSources) askAllNodes(target *Value) {
	request := s.newRequest(target)
	request.NeedsState = target == nil
	primaries, holders := s.listGroups(nil), s.listGroups(target)
	for _, source := range append(primaries[:], holders[:]...) {
		s.measureGroup(source)
		source.failed, source.abstained, source.missingSlots = 0, 0, 0
		s.askMembers(source, source.available&^source.pending, request)
	}
}

// addStripe makes askShareHolders ask for one more stripe of shares.
func (s *shareSources) addStripe() { s.neededCount += placement.SharesPerStripe }

func (s *shareSources) endCall(node placement.NodeID) {
	source := s.findGroup(node.Group)
	source.pending = source.pending.Remove(node.Member)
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
	source.answered = source.answered.Add(node.Member)
	copy(source.searched[node.Member][:], reply.ListWriteIDs(request))
}

func (s *shareSources) hasPendingCall() bool {
	for stripe := range s.primaries {
		if s.primaries[stripe].pending != 0 {
			return true
		}
	}
	return false
}

func (s *shareSources) hasNewCall() bool { return s.longestRoundTrip != 0 }

func (s *shareSources) takeLongestRoundTrip() time.Duration {
	roundTrip := s.longestRoundTrip
	s.longestRoundTrip = 0
	return roundTrip
}
