package membership

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Failure detection intervals, before the adaptive delay is added.
const (
	// frequentInterval applies to the ring successor and to non-members.
	frequentInterval = 150 * time.Millisecond
	// backgroundInterval applies to all other members.
	backgroundInterval = 3 * time.Second
	probeInterval      = 75 * time.Millisecond
	// probeTimeout is the longest with which a silent crash leads to a new epoch within 1 s. To exclude
	// a member that is only paused takes two rekeys, which wait for each pause of the other members.
	probeTimeout      = 600 * time.Millisecond
	disconnectTimeout = 40 * time.Millisecond
)

// A member that fails more than toleratedFailureCount times, each within
// failureMemory of the end of its last backoff, is excluded for a time that
// doubles from minBackoff to maxBackoff.
const (
	toleratedFailureCount = 2
	failureMemory         = 20 * time.Second
	minBackoff            = 500 * time.Millisecond
	maxBackoff            = 16 * time.Second
)

// peer is what the failure detector knows about another member index.
type peer struct {
	incarnation placement.Incarnation
	heartbeat   heartbeat // the latest
	heardAt     time.Duration
	isReachable bool
	// delay is of this peer's heartbeats, so one slow peer affects no other.
	delay delayEstimate

	isProbed      bool
	probedAt      time.Duration
	probeDeadline time.Duration
	// isOverdue is true if a missing heartbeat started the probe.
	isOverdue bool
	// isDisconnected is true from a connection reset until the next heartbeat.
	isDisconnected bool

	failureCount  int
	excludedUntil time.Duration
}

// detector decides which members this member hears. Its times are on a clock
// that stops while the process is not scheduled.
type detector struct {
	self  placement.MemberIndex
	now   time.Duration
	delay delayEstimate // of this process's timers
	peers [placement.GroupSize]peer
}

// selectPeers returns the reachable peers that satisfy isSelected.
func (d *detector) selectPeers(isSelected func(*peer) bool) (members placement.MemberSet) {
	for member := range placement.AllMembers.All() {
		if p := &d.peers[member]; p.isReachable && isSelected(p) {
			members = members.Add(member)
		}
	}
	return members
}

func (d *detector) getProbeInterval() time.Duration { return probeInterval + d.delay.value/2 }

// getDelay returns how late the heartbeats of p may be without a fault.
func (d *detector) getDelay(p *peer) time.Duration {
	return max(d.delay.value, p.delay.value, time.Duration(p.heartbeat.delayMilliseconds)*time.Millisecond)
}

// advanceTime moves the clock. lateness is omitted from it.
func (d *detector) advanceTime(elapsed, lateness time.Duration) {
	d.now += elapsed
	d.delay.applyDecay(elapsed)
	d.delay.addSample(lateness)
	for member := range d.peers {
		d.peers[member].delay.applyDecay(elapsed)
	}
}

// recordHeartbeat reports false for a duplicate or reordered heartbeat, and for
// a predecessor of a reachable incarnation.
func (d *detector) recordHeartbeat(member placement.MemberIndex, incarnation placement.Incarnation, h *heartbeat) bool {
	p := &d.peers[member]
	isSameLife := p.heartbeat.life == h.life
	if isSameLife && h.sequence <= p.heartbeat.sequence || p.isReachable && incarnation < p.incarnation {
		return false
	}
	if isSameLife && p.isReachable && p.heartbeat.isFrequent {
		p.delay.addSample(d.now - p.heardAt - frequentInterval)
	} else if isSameLife && p.isProbed {
		p.delay.addSample(d.now - p.probedAt)
	}
	p.incarnation, p.heartbeat, p.heardAt = incarnation, *h, d.now
	p.isReachable, p.isProbed, p.isOverdue = true, false, false
	if p.isDisconnected && isSameLife {
		// This heartbeat may have been sent before the crash, so probe again.
		d.startProbes(placement.MemberSet(0).Add(member), disconnectTimeout)
	}
	p.isDisconnected = false
	d.startProbes(h.suspects, probeTimeout)
	return true
}

func (d *detector) recordDisconnects(members placement.MemberSet) {
	for member := range members.All() {
		d.peers[member].isDisconnected = d.peers[member].isReachable
	}
	d.startProbes(members, disconnectTimeout)
}

// startProbes declares members unreachable unless they are heard within timeout.
func (d *detector) startProbes(members placement.MemberSet, timeout time.Duration) {
	for member := range members.All() {
		p := &d.peers[member]
		switch deadline := d.now + timeout + 3*d.getDelay(p); {
		case p.isProbed:
			p.probeDeadline = min(p.probeDeadline, deadline)
		case p.isReachable:
			p.isProbed, p.probedAt, p.probeDeadline = true, d.now, deadline
		}
	}
}

// getDeadline returns when the silence of the reachable peer p next matters.
func (d *detector) getDeadline(p *peer) time.Duration {
	switch {
	case p.isProbed:
		return p.probeDeadline
	case p.heartbeat.isFrequent:
		return p.heardAt + 2*frequentInterval + d.getDelay(p)
	default:
		return p.heardAt + backgroundInterval + 2*frequentInterval + d.getDelay(p)
	}
}

// expirePeers probes overdue peers, and drops those that ignored a probe or
// whose incarnation is below floors.
func (d *detector) expirePeers(floors *Incarnations) {
	for member := range placement.AllMembers.All() {
		switch p := &d.peers[member]; {
		case p.incarnation < floors[member]:
			*p = peer{}
		case !p.isReachable || d.now < d.getDeadline(p):
		case p.isProbed:
			p.isReachable, p.isProbed, p.isOverdue, p.isDisconnected = false, false, false, false
			if p.heartbeat.accepted.Contains(d.self) {
				d.recordFailure(p)
			}
		default:
			p.isOverdue = true
			d.startProbes(placement.MemberSet(0).Add(member), probeTimeout)
		}
	}
}

func (d *detector) recordFailure(p *peer) {
	if d.now > p.excludedUntil+failureMemory {
		p.failureCount = 0
	}
	p.failureCount++
	p.excludedUntil = d.now
	if excess := p.failureCount - toleratedFailureCount; excess > 0 {
		const maxShift = 16
		p.excludedUntil += min(minBackoff<<min(excess-1, maxShift), maxBackoff)
	}
}

// getAccepted returns this member and its reachable peers, without those that
// have a backoff, unless an active epoch needs them.
func (d *detector) getAccepted() placement.MemberSet {
	accepted := d.selectPeers(func(*peer) bool { return true }).Add(d.self)
	excluded := d.selectPeers(func(p *peer) bool { return d.now < p.excludedUntil })
	if remaining := accepted &^ excluded; remaining.Count() >= placement.MinActiveMemberCount {
		return remaining
	}
	return accepted
}
