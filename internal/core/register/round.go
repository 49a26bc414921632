package register

import (
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// tickInterval is the period at which a write re-examines its pending calls.
	tickInterval = 100 * time.Millisecond
	// minVoteTimeout is the least wait for a vote before other members are asked.
	minVoteTimeout = 300 * time.Millisecond
	// unwitnessedRejectionTimeout is the further wait for a vote if no two members of a group have rejected.
	unwitnessedRejectionTimeout = time.Second
)

// GetVoteTimeout returns the wait for a vote before a write turns to other members.
func GetVoteTimeout(queueingDelay time.Duration) time.Duration {
	return minVoteTimeout + 2*queueingDelay
}

// round collects a promise quorum of votes for one prepare, or a write quorum for one accept.
type round struct {
	environment Environment
	layout      *placement.Layout
	call        Call
	// isPrepare is true if call is a [PrepareRequest], and isAttached if it travels with the stores of a put.
	isPrepare, isAttached bool
	tally                 tally
	// asked holds every voter that was sent the call, and pending those of them
	// whose reply is outstanding.
	asked, pending placement.VoterSet
	// granted holds the voters that have granted the call, also if tally has discarded their epoch.
	granted placement.VoterSet
	// rejected voters are at a higher ballot; failed ones cannot vote at present.
	rejected, failed placement.VoterSet
	// abstainers have granted a promise without reporting a proposal.
	abstainers placement.VoterSet
	// suspended holds the stripes that some granted vote has reported as suspended.
	suspended placement.StripeSet
	// distrusted voters were alone in reporting the newest epoch of their group.
	distrusted placement.VoterSet
	// isNarrow is true while the round relies on the nearest write quorum alone, at most until hedgeAt.
	isNarrow bool
	hedgeAt  time.Duration
	// askedAllAt is the elapsed time at which every voter was last asked.
	askedAllAt time.Duration
	// askedAt holds the elapsed time at which each voter was last sent the call.
	askedAt [placement.StripeCount][placement.GroupSize]time.Duration
}

func newRound(environment Environment, layout *placement.Layout, call Call) *round {
	_, isPrepare := call.(*PrepareRequest)
	return &round{
		environment: environment, layout: layout, call: call, isPrepare: isPrepare,
		askedAllAt: environment.GetElapsedTime(),
	}
}

// isQuorum reports whether the votes of voters end the round. A prepare also seeks the answers of a write
// quorum, so that a write without one is refused and not indeterminate, unless that needs further calls.
func (r *round) isQuorum(voters placement.VoterSet) bool {
	if r.isPrepare {
		return r.layout.IsPromiseQuorum(voters) && r.hasInformedQuorum(voters) &&
			(r.isAttached || r.layout.IsWriteQuorum(voters.Union(r.granted)))
	}
	return r.layout.IsWriteQuorum(voters)
}

// getQuorumMemberCount returns the number of votes with which a group counts toward the quorum.
func (r *round) getQuorumMemberCount() int {
	if r.isAttached {
		return placement.MinActiveMemberCount
	}
	return placement.WriteMemberCount
}

// markAsked records that a message containing the call was sent to a voter.
func (r *round) markAsked(stripe int, member placement.MemberIndex) {
	r.asked[stripe] = r.asked[stripe].Add(member)
	r.pending[stripe] = r.pending[stripe].Add(member)
	r.askedAt[stripe][member] = r.environment.GetElapsedTime()
}

// askVoters sends the call to further voters, in position order, until each
// group has memberCount votes that count or are pending. A voter whose vote is
// from another epoch than the rest is asked again, and a late one is not relied on.
func (r *round) askVoters(memberCount int) {
	counted := r.tally.getVoters()
	for stripe := range r.layout.Primaries {
		if r.layout.Pair.Suspended.Contains(stripe) {
			continue
		}
		expected := counted[stripe] | r.pending[stripe]
		excluded := expected | r.rejected[stripe] | r.failed[stripe]
		missingCount := memberCount - expected.Count()
		for position := 0; position < placement.GroupSize && missingCount > 0; position++ {
			node := r.layout.GetNode(stripe, position)
			if excluded.Contains(node.Member) {
				continue
			}
			if state := r.environment.GetPeerState(node); state.IsAvailable {
				r.markAsked(stripe, node.Member)
				if r.environment.Send(node, r.call); !state.IsLate() {
					missingCount--
				}
			}
		}
	}
}

// handleVote records the reply of node, which is nil if the call failed.
func (r *round) handleVote(node placement.NodeID, vote *Vote) {
	stripe, isPrimary := r.layout.FindStripe(node.Group)
	if !isPrimary {
		return
	}
	r.pending[stripe] = r.pending[stripe].Remove(node.Member)
	switch {
	case vote == nil || !vote.IsReady:
		r.failed[stripe] = r.failed[stripe].Add(node.Member)
	case vote.IsGranted:
		if vote.IsAbstention {
			r.abstainers[stripe] = r.abstainers[stripe].Add(node.Member)
		}
		r.suspended |= vote.Role.Suspension.SuspendedStripes | vote.Role.Suspension.UnmergedStripes
		r.granted[stripe] = r.granted[stripe].Add(node.Member)
		r.tally.addVote(stripe, node.Member, &vote.Voter)
		r.discardOlderVotes(stripe, false)
	default:
		r.rejected[stripe] = r.rejected[stripe].Add(node.Member)
	}
}

// discardOlderVotes handles a group whose votes span epochs. It discards all but the votes of the newest
// epoch, so that askVoters repeats the calls that were answered before the epoch changed. Until the round is
// overdue, it waits for a witness of that epoch or the last reply, and keeps enough votes of an older
// one. Those may lack the share positions of members that have since restarted.
func (r *round) discardOlderVotes(stripe int, isOverdue bool) {
	var epochs GroupMaximum[uint64]
	lowest := uint64(math.MaxUint64)
	for member := range r.tally.granted[stripe].All() {
		number := r.tally.votes[stripe][member].epoch.Number
		epochs.AddReport(member, number)
		lowest = min(lowest, number)
	}
	if lowest >= epochs.Highest || !isOverdue && r.pending[stripe] != 0 && epochs.Highest > epochs.Witnessed {
		return
	}
	if count := r.getQuorumMemberCount(); r.tally.getVoters()[stripe].Count() >= count &&
		(!isOverdue || getAvailableMembers(r.environment, r.layout.Primaries[stripe]).Count() < count) {
		return
	}
	// One member may lie about its epoch, so it has the others asked again only once.
	newest := epochs.Highest
	if r.distrusted[stripe].Contains(epochs.highestMember) {
		newest = epochs.Witnessed
	} else if epochs.Highest > epochs.Witnessed {
		r.distrusted[stripe] = r.distrusted[stripe].Add(epochs.highestMember)
	}
	for member := range r.tally.granted[stripe].All() {
		if number := r.tally.votes[stripe][member].epoch.Number; number != newest {
			r.tally.granted[stripe] = r.tally.granted[stripe].Remove(member)
			if number > newest {
				r.failed[stripe] = r.failed[stripe].Add(member)
			}
		}
	}
}

// excludeVoters removes the votes of voters, as if their calls had failed. It reports whether there was one.
func (r *round) excludeVoters(voters placement.VoterSet) (isChanged bool) {
	for stripe, members := range voters {
		isChanged = isChanged || r.tally.granted[stripe]&members != 0
		r.tally.granted[stripe] &^= members
		r.failed[stripe] |= members
	}
	return isChanged
}

// handleTick asks all remaining voters if the round is overdue or a pending
// voter has become unavailable.
func (r *round) handleTick() {
	available := getAvailableVoters(r.environment, r.layout)
	now := r.environment.GetElapsedTime()
	if r.isNarrow {
		r.hedgeNearestQuorum(now)
	}
	isOverdue := now-r.askedAllAt > GetVoteTimeout(r.environment.GetQueueingDelay())
	for stripe, pending := range r.pending {
		isOverdue = isOverdue || pending&^available[stripe] != 0
	}
	if isOverdue {
		r.askedAllAt, r.failed, r.isNarrow = now, placement.VoterSet{}, false
		for stripe := range r.layout.Primaries {
			r.discardOlderVotes(stripe, true)
		}
		r.askVoters(placement.GroupSize)
	}
}

// hasQuorum first tests the granted votes, a superset of those that count, because that is far cheaper.
func (r *round) hasQuorum() bool {
	return r.layout.IsPromiseQuorum(r.tally.granted) && r.isQuorum(r.tally.getVoters())
}

// awaitsNearestQuorum reports whether the votes that are cast or pending can still end a narrow round.
func (r *round) awaitsNearestQuorum() bool {
	r.isNarrow = r.isNarrow && r.pending != placement.VoterSet{} &&
		r.layout.IsWriteQuorum(r.tally.granted.Union(r.pending))
	return r.isNarrow
}

func (r *round) isRejected() bool { return r.rejected != placement.VoterSet{} }

// canPrecedeWriteQuorum reports whether the voters that have granted the prepare, and the available ones
// that have not rejected it, form a write quorum. Otherwise an accept would only leave the write indeterminate.
func (r *round) canPrecedeWriteQuorum() bool {
	if r.layout.IsWriteQuorum(r.granted) {
		return true
	}
	candidates := getAvailableVoters(r.environment, r.layout)
	for stripe := range candidates {
		candidates[stripe] = r.granted[stripe] | candidates[stripe]&^r.rejected[stripe]
	}
	return r.layout.IsWriteQuorum(candidates)
}

// askUnverifiedVoters reports whether a write quorum needs voters that have never answered this client, and
// sends them the prepare. The accept then waits until they have voted or count as unavailable. While all
// groups have granted the prepare, the quorum can omit one of them, and a put takes no further round trip.
func (r *round) askUnverifiedVoters() (isWaiting bool) {
	isAbsent := func(members placement.MemberSet) bool { return members.Count() < placement.MinActiveMemberCount }
	if !slices.ContainsFunc(r.granted[:], isAbsent) || r.layout.IsWriteQuorum(r.granted) {
		return false
	}
	verified, unverified := r.granted, placement.VoterSet{}
	for stripe, members := range getAvailableVoters(r.environment, r.layout) {
		for member := range (members &^ r.granted[stripe] &^ r.rejected[stripe]).All() {
			if r.environment.GetPeerState(r.getNode(stripe, member)).IsUnverified {
				unverified[stripe] = unverified[stripe].Add(member)
			} else {
				verified[stripe] = verified[stripe].Add(member)
			}
		}
	}
	if r.layout.IsWriteQuorum(verified) {
		return false
	}
	for stripe, members := range unverified {
		for member := range (members &^ r.asked[stripe]).All() {
			r.markAsked(stripe, member)
			r.environment.Send(r.getNode(stripe, member), r.call)
		}
	}
	return true
}

func (r *round) getNode(stripe int, member placement.MemberIndex) placement.NodeID {
	return placement.NodeID{Group: r.layout.Primaries[stripe], Member: member}
}

// canReachQuorum reports whether the votes so far and the available voters that
// have neither rejected nor failed form a quorum. That quorum may not depend on
// overdue voters, if those that have rejected could replace them in another ballot: a node
// whose disk has stalled stays available, and never votes.
func (r *round) canReachQuorum() bool {
	candidates, counted := getAvailableVoters(r.environment, r.layout), r.tally.getVoters()
	for stripe := range candidates {
		candidates[stripe] = counted[stripe] | candidates[stripe]&^r.rejected[stripe]&^r.failed[stripe]
	}
	if isReachable := r.isQuorum(candidates); !isReachable || !r.isRejected() {
		return isReachable
	}
	var prompt, responsive placement.VoterSet
	for stripe, overdue := range r.getOverdueVoters() {
		prompt[stripe] = candidates[stripe] &^ overdue
		responsive[stripe] = prompt[stripe] | r.rejected[stripe]
	}
	return r.isQuorum(prompt) || !r.isQuorum(responsive)
}

// getOverdueVoters returns the pending voters whose reply to this call, or to recent ones, has
// exceeded the vote timeout. The timeout is longer while a liar can have sent every rejection.
func (r *round) getOverdueVoters() (voters placement.VoterSet) {
	now, timeout := r.environment.GetElapsedTime(), GetVoteTimeout(r.environment.GetQueueingDelay())
	if !isWitnessed(r.rejected) {
		timeout += unwitnessedRejectionTimeout
	}
	for stripe, pending := range r.pending {
		for member := range pending.All() {
			state := r.environment.GetPeerState(placement.NodeID{Group: r.layout.Primaries[stripe], Member: member})
			if max(state.Typical, now-r.askedAt[stripe][member]-state.RoundTripTime) > timeout {
				voters[stripe] = voters[stripe].Add(member)
			}
		}
	}
	return voters
}
