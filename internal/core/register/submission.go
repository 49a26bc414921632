package register

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

const (
	// lateQuorumWait extends the wait for a delegate whose write quorum needs late members.
	lateQuorumWait = 2 * time.Second
	// minSubmitTimeout is the least wait for a delegate before the next is tried.
	minSubmitTimeout = 1200 * time.Millisecond
	// submitBallotCount ballots cover the wait for a delegate that has just started another ballot.
	submitBallotCount = 3
	// maxRelayDelay is the lateness above which a node is no relay. Clients disagree about a smaller
	// one, and their delegates then wait for each other, which costs more than the delay.
	maxRelayDelay = minSubmitTimeout / 4
	// maxRefusalCount is the number of refusals after which a command that cannot
	// have taken effect is given up.
	maxRefusalCount = placement.StripeCount
	// maxRelayCount is the number of relays that a client tries before each ballot of its own.
	maxRelayCount = 2
)

// submission passes one command to delegates, one after another, until one decides it.
//
// Clients reach a common delegate through a node, the relay. Those that agree on
// which nodes are available choose the same relay; safety does not depend on that. If relays
// fail or lie, the client is its own delegate.
type submission struct {
	environment Environment
	layout      *placement.Layout
	relayGroups []placement.GroupID
	request     SubmitRequest

	attemptCount, pendingCount, refusalCount int
	// relayCount counts the attempts through relays since the last local one.
	relayCount int
	relay      placement.NodeID
	sentAt     time.Duration
	// isLocal is true while an attempt at the client's own delegate is pending.
	isLocal bool
	// isReleased is true once a relay may have the signed command. It can pass the command to any
	// number of delegates at any time, so no refusal shows that the command has no effect.
	isReleased bool
	// hasUnknownAttempt is true if a finished local attempt may have applied the command.
	hasUnknownAttempt bool
	// decision is set once a delegate has decided the command.
	decision *SubmitReply
}

func newSubmission(
	environment Environment, clusterMap *placement.Map, layout *placement.Layout,
	path string, command *Command, floor Timestamp,
) *submission {
	return &submission{
		environment: environment, layout: layout, relayGroups: listRelayGroups(clusterMap, layout),
		request: SubmitRequest{Path: path, Command: *command, Nonce: environment.NewBallot(0), Floor: floor},
	}
}

// listRelayGroups returns the group from which ballots are fastest, if the map has round trips, and
// then the primary groups in an order that depends on the key.
func listRelayGroups(clusterMap *placement.Map, layout *placement.Layout) []placement.GroupID {
	groups := make([]placement.GroupID, 0, placement.StripeCount+1)
	if fastest, isFound := clusterMap.FindDelegateGroup(layout.Key); isFound {
		groups = append(groups, fastest)
	}
	for offset := range placement.StripeCount {
		primary := layout.Primaries[(int(layout.Key[2])+offset)%placement.StripeCount]
		if !slices.Contains(groups, primary) {
			groups = append(groups, primary)
		}
	}
	return groups
}

func (s *submission) sendToNextDelegate() {
	available := getAvailableVoters(s.environment, s.layout)
	if !s.layout.IsWriteQuorum(available) {
		s.refusalCount++
		return
	}
	s.pendingCount++
	s.sentAt = s.environment.GetElapsedTime()
	if s.relayCount >= maxRelayCount && s.mayPropose() {
		s.relayCount, s.isLocal = 0, true
		s.environment.SubmitLocally(LocalSubmission{&s.request})
		return
	}
	if !s.isReleased {
		s.request.Sign(s.environment.GetAuthenticator())
	}
	s.relayCount, s.isReleased, s.relay = s.relayCount+1, true, s.selectRelay(available)
	s.environment.Send(s.relay, &s.request)
}

func (s *submission) mayPropose() bool {
	return s.environment.GetAuthenticator().GetRights().MayPropose(s.request.Path)
}

// selectRelay tries s.relayGroups in turn; available must be a write quorum. In a group it prefers
// the spares, which do not serve the key's reads, and each later pass takes another member.
func (s *submission) selectRelay(available placement.VoterSet) placement.NodeID {
	if !s.environment.GetPeerState(s.relay).IsAvailable && s.attemptCount > 0 {
		s.attemptCount-- // New commands go to another member of that group, which has the same nearest worker.
	}
	for {
		passCount, group := s.attemptCount/len(s.relayGroups), s.relayGroups[s.attemptCount%len(s.relayGroups)]
		s.attemptCount++
		pace := measurePace(s.environment, group)
		// Other clients find the same nodes far too slow, so they still agree on the relay.
		candidates := pace.getPromptMembers(pace.roundTrip + maxRelayDelay)
		if stripe, isPrimary := s.layout.FindStripe(group); isPrimary && passCount > 0 {
			candidates = available[stripe]
		}
		if candidates.Count() < placement.MinActiveMemberCount {
			continue
		}
		positions := placement.GetPositions(s.layout.Key, group)
		for position := placement.GroupSize - 1 - passCount%placement.SpareCount; ; position-- {
			if candidates.Contains(positions[position]) {
				return placement.NodeID{Group: group, Member: positions[position]}
			}
		}
	}
}

// isSubmission reports whether call belongs to a [submission].
func isSubmission(call Call) bool { return call.GetType() == protocol.TypeSubmit }

// hasSent reports whether call belongs to s, and not to an earlier submission of its command.
func (s *submission) hasSent(call Call) bool {
	return call == &s.request || call == LocalSubmission{&s.request}
}

// handleReply records the reply to call, which is nil if the call failed.
func (s *submission) handleReply(node placement.NodeID, call Call, message codec.Message) {
	s.pendingCount--
	reply, _ := message.(*SubmitReply)
	if _, isLocal := call.(LocalSubmission); isLocal {
		s.handleLocalReply(reply)
		return
	}
	err := reply.verifyDecision(s.environment.GetAuthenticator(), &s.request)
	reportFalseEvidence(s.environment, node, err)
	switch {
	case err == nil:
		s.setDecision(reply)
	case reply != nil && reply.HasNoDelegate && s.pendingCount == 0 && s.decision == nil && s.mayPropose():
		s.relayCount = maxRelayCount
		s.sendToNextDelegate()
	}
}

func (s *submission) handleLocalReply(reply *SubmitReply) {
	switch s.isLocal = false; {
	case reply == nil || reply.Status == StatusIndeterminate:
		s.hasUnknownAttempt = true
	case reply.Status == StatusUnavailable:
		s.refusalCount++
	default:
		s.setDecision(reply)
	}
}

// setDecision keeps a definite result, which a later fence cannot undo.
func (s *submission) setDecision(reply *SubmitReply) {
	if s.decision == nil || s.decision.Status == StatusFenced {
		s.decision = reply
	}
}

func (s *submission) handleTick() {
	if s.isLocal {
		return // Its ballots have their own timeouts.
	}
	// Each further pending delegate competes with the others, so it doubles the wait.
	// The first two attempts leave time for a local one, in case both relays lie.
	doublingCount := min(max(s.pendingCount-maxRelayCount, 0), placement.StripeCount)
	_, roundTrip := measureRoundTrips(s.environment, s.layout)
	timeout := max(minSubmitTimeout, submitBallotCount*ballotRoundCount*roundTrip)
	timeout = (timeout + s.estimateQuorumWait() + 4*s.environment.GetQueueingDelay()) << doublingCount
	isOverdue := s.environment.GetElapsedTime()-s.sentAt > timeout
	if s.pendingCount == 0 || isOverdue || !s.environment.GetPeerState(s.relay).IsAvailable {
		s.sendToNextDelegate()
	}
}

// estimateQuorumWait returns the time that a delegate may need for late members without which it has no
// write quorum. A further delegate would only compete with it.
func (s *submission) estimateQuorumWait() time.Duration {
	var available, prompt placement.VoterSet
	for stripe, group := range s.layout.Primaries {
		pace := measurePace(s.environment, group)
		available[stripe], prompt[stripe] = pace.available, pace.getPromptMembers(pace.roundTrip+maxRelayDelay)
	}
	if s.layout.IsWriteQuorum(available) && !s.layout.IsWriteQuorum(prompt) {
		return lateQuorumWait
	}
	return 0
}

// mayHaveApplied reports whether an attempt without a decision may take effect.
func (s *submission) mayHaveApplied() bool { return s.isReleased || s.hasUnknownAttempt || s.isLocal }

// isRefused reports whether the command is given up without any effect.
func (s *submission) isRefused() bool {
	return s.refusalCount >= maxRefusalCount && !s.mayHaveApplied()
}
