package register

import (
	"time"

	"sharevault/internal/placement"
)

const (
	// minSubmitTimeout is the least wait for a delegate before the next is tried.
	minSubmitTimeout = 1200 * time.Millisecond
	// maxRefusalCount is the number of refusals after which a command that cannot
	// have taken effect is given up.
	maxRefusalCount = placement.StripeCount
)

// submission passes one command to the delegates of a key, one after another,
// until one decides it. Clients that agree on which nodes are available choose
// the same delegate; safety does not depend on that.
type submission struct {
	environment Environment
	layout      *placement.Layout
	request     SubmitRequest

	attemptCount, pendingCount, refusalCount int
	delegate                                 placement.NodeID
	sentAt                                   time.Duration
	// hasUnknownAttempt is true if a finished attempt may have applied the command.
	hasUnknownAttempt bool
	// decision is set once a delegate has decided the command.
	decision *SubmitReply
}

// sendToNextDelegate tries the groups in an order that depends on the key. In a
// group it prefers the spares, which do not serve the key's reads.
func (s *submission) sendToNextDelegate() {
	available := getAvailableVoters(s.environment, s.layout)
	if !s.layout.IsWriteQuorum(available) {
		s.refusalCount++
		return
	}
	for {
		stripe := (int(s.layout.Key[2]) + s.attemptCount) % placement.StripeCount
		s.attemptCount++
		if available[stripe].Count() < placement.MinActiveMemberCount {
			continue
		}
		for position := placement.GroupSize - 1; ; position-- {
			if s.delegate = s.layout.GetNode(stripe, position); available[stripe].Contains(s.delegate.Member) {
				s.pendingCount++
				s.sentAt = s.environment.GetElapsedTime()
				s.environment.Send(s.delegate, &s.request)
				return
			}
		}
	}
}

// handleReply records the reply of a delegate, which is nil if the call failed.
func (s *submission) handleReply(reply *SubmitReply) {
	s.pendingCount--
	switch {
	case reply == nil || reply.Status == StatusIndeterminate:
		s.hasUnknownAttempt = true
	case reply.Status == StatusUnavailable:
		s.refusalCount++
	default:
		s.decision = reply
	}
}

func (s *submission) handleTick() {
	// Each further pending delegate competes with the others, so it doubles the wait.
	timeout := (minSubmitTimeout + 4*s.environment.GetQueueingDelay()) << min(max(s.pendingCount-1, 0), placement.StripeCount)
	isOverdue := s.environment.GetElapsedTime()-s.sentAt > timeout
	if s.pendingCount == 0 || isOverdue || !s.environment.GetPeerState(s.delegate).IsAvailable {
		s.sendToNextDelegate()
	}
}

// mayHaveApplied reports whether an attempt without a decision may take effect.
func (s *submission) mayHaveApplied() bool { return s.hasUnknownAttempt || s.pendingCount > 0 }

// isRefused reports whether the command is given up without any effect.
func (s *submission) isRefused() bool {
	return s.refusalCount >= maxRefusalCount && !s.mayHaveApplied()
}
