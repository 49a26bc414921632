package membership

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// restartTracker attributes the rounds that slow disks prolong to the member whose restart, departure or return
// has caused them. Such a stall makes that member the suspect, and no other.
//
// Invariant: only what this member has heard from a peer itself, or missed, is charged to that peer, so a liar
// can excuse a stall only at its own expense. Nothing is excused from a new suspect until the next epoch,
// so restarts do not keep a stalled group from excluding every member in turn.
type restartTracker struct {
	// lives holds zero for an unreachable peer.
	lives [placement.GroupSize]LifeID
	// restarted are the peers of the latest change in lives, which was at restartedAt.
	restarted   placement.MemberSet
	restartedAt time.Duration
	// servedMembers is the list of the last epoch that has served, or empty if a suspect has been named since.
	servedMembers placement.MemberSet
	// restartFractions are the parts of [suspicion.stallFraction] that are charged to each member instead.
	restartFractions [placement.GroupSize]float64
}

func (m *Machine) recordRestarts() {
	var changed placement.MemberSet
	for member := range placement.AllMembers.All() {
		var life LifeID
		if p := &m.peers[member]; p.isReachable {
			life = p.heartbeat.life
		}
		if life != m.lives[member] {
			m.lives[member], changed = life, changed.Add(member)
		}
	}
	if changed != 0 {
		m.restarted, m.restartedAt = changed, m.now
	}
}

// chargeRestarts reports whether the latest restart explains elapsedFraction of a stall. It requests the
// exclusion of a member whose charges exceed the stall timeout.
func (m *Machine) chargeRestarts(elapsedFraction float64, saveAllowance time.Duration) (isExplained bool) {
	// A member outside both lists has caused no round.
	causes := m.restarted & (m.component | m.servedMembers) &^ m.attempt.getSuspect()
	if m.servedMembers == 0 || causes == 0 || m.now-m.restartedAt >= saveAllowance {
		return false
	}
	for member := range causes.All() {
		if m.restartFractions[member] += elapsedFraction; m.restartFractions[member] > 1 {
			m.requestedAttempt = m.attempt.getNextExclusion(member)
			break
		}
	}
	return true
}

// decayRestartFractions takes what the decay of [suspicion.stallFraction] has left over, so that a liar gains
// no time by causing both kinds of stall.
func (r *restartTracker) decayRestartFractions(decay float64) {
	for member, fraction := range r.restartFractions {
		r.restartFractions[member] = max(fraction-decay, 0)
	}
}
