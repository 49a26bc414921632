package register

import (
	"time"

	"sharevault/internal/placement"
)

// StrictQuorumTimeout is the least time for which an operation seeks a strict quorum, before it
// regards the silent members as unreachable and ends with an ordinary quorum.
const StrictQuorumTimeout = time.Second

// strictWait extends the rounds of one ballot from a write quorum to a strict one, unless the members
// that its groups lack are unreachable. Otherwise one liar and 3 late homes in each of two groups
// would be a strict read quorum that denies a write that a client has seen.
type strictWait struct {
	// round is the last one that has waited, and deadline the elapsed time at which it stops.
	round    *round
	deadline time.Duration
	// hasTimedOut also ends the wait of the next round, whose silent members are the same.
	hasTimedOut bool
}

// awaitsVotes reports whether the votes of current are no strict quorum, and a reply that is still
// due can add a group to it. current must have a write quorum. Fewer than 3 groups are worth the
// wait: a group that lacks only a liar and 2 other homes hides nothing.
func (w *strictWait) awaitsVotes(current *round) bool {
	// A group counts only with 7 votes of one epoch, because catch-up restores no others.
	var informed placement.VoterSet
	for stripe, counted := range current.tally.getVoters() {
		if counted.Count() >= placement.MinActiveMemberCount {
			informed[stripe] = current.granted[stripe]
		}
	}
	if current.layout.IsStrictWriteQuorum(informed) {
		return false
	}
	now := current.environment.GetElapsedTime()
	if w.round != current {
		w.round, w.deadline = current, now+StrictQuorumTimeout+2*current.environment.GetQueueingDelay()
	}
	if w.hasTimedOut = w.hasTimedOut || now >= w.deadline; w.hasTimedOut {
		return false
	}
	for stripe, reachable := range current.getReachableVoters() {
		due := current.pending[stripe] & reachable
		if due != 0 && !current.layout.IsStrictWriteGroup(stripe, informed[stripe]) &&
			current.layout.IsStrictWriteGroup(stripe, current.granted[stripe]|due) {
			return true
		}
	}
	return false
}
