package membership

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// No member can tell who stalls a round: in the key tree, honest members wait for each other, and a liar can
// send each a different heartbeat. The group therefore excludes one member after another, until it has an
// active epoch. The members agree on the suspect through a view synchronization, without a clock or an epoch.
//
// Invariant: the members outside an active epoch are fewer than attemptQuorum, so they start no attempt. While
// the group is stalled, no honest vote falls, so a liar cannot hold back the attempt that excludes it.
// model/suspicion.pml checks both.
const (
	attemptQuorum = placement.GroupSize - placement.MinActiveMemberCount + 1
	// attemptsPerCycle covers one attempt without a suspect, and then one for each member.
	attemptsPerCycle = placement.GroupSize + 1

	// These are the stall times that end an attempt without and with a suspect. Both double with each failed
	// cycle, and grow with the scheduling delay and the save level.
	ordinaryStallTimeout = 10 * time.Second
	suspectStallTimeout  = 3 * time.Second
	stallDelayFactor     = 10
	stallSaveFactor      = 6
	maxStallTimeoutShift = 4
	// stallDecayRatio lets a liar that permits brief epochs take at most a fifth of the time.
	stallDecayRatio = 4

	// A successful exclusion lasts for minExclusionTime, because the stall may have had another cause. Each
	// further one lasts exclusionFactor times as long, until the group has had no suspect for maxExclusionTime.
	minExclusionTime = 4 * time.Second
	maxExclusionTime = 512 * time.Second
	exclusionFactor  = 4
)

// attemptNumber counts the attempts of a group to form an active epoch.
type attemptNumber uint32

// getSuspect returns the member that attempt a excludes, or the empty set.
func (a attemptNumber) getSuspect() placement.MemberSet {
	return placement.MemberSet(1<<(a%attemptsPerCycle)) >> 1
}

func (a attemptNumber) getNextCycle() attemptNumber { return a - a%attemptsPerCycle + attemptsPerCycle }

// getNextExclusion returns the first attempt after a that excludes member.
func (a attemptNumber) getNextExclusion(member placement.MemberIndex) attemptNumber {
	offset := attemptNumber(member) + 1
	if offset <= a%attemptsPerCycle {
		return a.getNextCycle() + offset
	}
	return a - a%attemptsPerCycle + offset
}

// suspicion is this member's part in the choice of the suspect. It is not durable.
type suspicion struct {
	attempt attemptNumber
	// requestedAttempt is zero while this member wants no change.
	requestedAttempt attemptNumber
	attemptStartedAt time.Duration
	// suspectIncarnation is the highest that was known at attemptStartedAt.
	suspectIncarnation placement.Incarnation

	// stallFraction sums the time without an epoch, in units of the timeout that applied at that time.
	stallFraction      float64
	stallUpdatedAt     time.Duration
	failedAttemptCount int
	restartTracker

	// successfulOffset is the index in its cycle of the attempt that has ended a stall, or zero. The next
	// cycle starts its exclusions there.
	successfulOffset attemptNumber
	exclusionTime    time.Duration
}

func (s *suspicion) getAttemptVote() attemptNumber { return max(s.attempt, s.requestedAttempt) }

// getNthHighest returns zero if values, which it sorts, has fewer than n elements.
func getNthHighest[T attemptNumber | listCost | time.Duration](values []T, n int) T {
	if len(values) < n {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-n]
}

// followAttemptVotes enters the highest attempt that attemptQuorum members have reached or request. That can
// be an earlier one, so that a few members that are ahead rejoin the others.
func (m *Machine) followAttemptVotes() {
	votes := append(make([]attemptNumber, 0, placement.GroupSize), m.getAttemptVote())
	for member := range m.selectPeers(func(*peer) bool { return true }).All() {
		votes = append(votes, m.peers[member].heartbeat.attemptVote)
	}
	attempt := getNthHighest(votes, attemptQuorum)
	if attempt == m.attempt {
		return
	}
	if m.attempt.getSuspect() == 0 {
		if m.successfulOffset = 0; m.now-m.attemptStartedAt > maxExclusionTime {
			m.exclusionTime = 0
		}
	}
	m.attempt, m.attemptStartedAt, m.stallFraction = attempt, m.now, 0
	m.suspectIncarnation = m.getSuspectIncarnation()
	for suspect := range attempt.getSuspect().All() {
		m.restartFractions[suspect], m.servedMembers = 0, 0
	}
}

// updateAttemptVote runs after the component has been chosen for the current attempt.
func (m *Machine) updateAttemptVote() {
	saveAllowance := m.getSaveAllowance()
	elapsedFraction := float64(m.now-m.stallUpdatedAt) / float64(m.getStallTimeout(saveAllowance))
	m.stallUpdatedAt = m.now
	m.recordRestarts()
	if m.isEpochServing() {
		remainder := m.stallFraction - elapsedFraction/stallDecayRatio
		m.decayRestartFractions(max(-remainder, 0))
		m.stallFraction, m.failedAttemptCount, m.servedMembers = max(remainder, 0), 0, m.component
		m.reviewExclusion()
		return
	}
	// An attempt can fail only once enough members for an active epoch have reached it. A liar could otherwise
	// lead a few members through the attempts, and then make the others skip its own.
	arrived := m.selectPeers(func(p *peer) bool { return p.heartbeat.attemptVote >= m.attempt }).Add(m.self)
	if m.requestedAttempt > m.attempt || arrived.Count() < placement.MinActiveMemberCount {
		return
	}
	if m.chargeRestarts(elapsedFraction, saveAllowance) {
		return
	}
	if m.stallFraction += elapsedFraction; m.stallFraction > 1 {
		m.requestedAttempt = m.attempt + 1
		if m.attempt.getSuspect() == 0 {
			m.requestedAttempt = m.attempt + max(m.successfulOffset, 1)
		}
		m.failedAttemptCount++
	}
}

// reviewExclusion withdraws a request that a stall has caused. It requests the return of the suspect once its
// time is over or it has been replaced. A restart does not count, because a liar can claim one.
func (m *Machine) reviewExclusion() {
	if m.attempt.getSuspect() == 0 {
		m.requestedAttempt = 0
		return
	}
	if m.successfulOffset == 0 {
		m.successfulOffset = m.attempt % attemptsPerCycle
		m.exclusionTime = min(max(exclusionFactor*m.exclusionTime, minExclusionTime), maxExclusionTime)
	}
	if m.now-m.attemptStartedAt > m.exclusionTime || m.getSuspectIncarnation() > m.suspectIncarnation {
		m.requestedAttempt = m.attempt.getNextCycle()
	} else if m.requestedAttempt != m.attempt.getNextCycle() {
		m.requestedAttempt = 0
	}
}

func (m *Machine) getSuspectIncarnation() placement.Incarnation {
	for member := range m.attempt.getSuspect().All() {
		return m.peers[member].incarnation
	}
	return 0
}

// isEpochServing reports whether every member of the component has published its active epoch.
func (m *Machine) isEpochServing() bool {
	return m.hasActiveView() && m.isRoundCurrent() && m.component.Remove(m.self)&^m.selectPeers(func(p *peer) bool {
		return p.heartbeat.hasActiveView && p.heartbeat.promised == m.state.Promised
	}) == 0
}

// getSaveAllowance bounds the time that rounds spend on the slowest disk of the component. A liar cannot raise
// the second lowest cost, which bounds the disks of the list that honest members would choose without it.
func (m *Machine) getSaveAllowance() time.Duration {
	costs := append(make([]listCost, 0, placement.GroupSize), m.componentCost)
	level := m.getSaveLevel()
	for member := range m.selectPeers(func(*peer) bool { return true }).All() {
		p := &m.peers[member]
		if costs = append(costs, p.heartbeat.componentCost); m.component.Contains(member) {
			level = max(level, p.heartbeat.saveLevel)
		}
	}
	if level == 0 {
		return 0
	}
	secondLowestCost := getNthHighest(costs, max(len(costs)-1, 1))
	return stallSaveFactor * min(level, saveLevel(secondLowestCost/2)+toleratedLevelCount).getMaxDuration()
}

// getStallTimeout grows with the second highest delay, which a liar cannot raise.
func (m *Machine) getStallTimeout(saveAllowance time.Duration) time.Duration {
	delays := append(make([]time.Duration, 0, placement.GroupSize), m.delay.value)
	for member := range m.selectPeers(func(*peer) bool { return true }).All() {
		delays = append(delays, m.getDelay(&m.peers[member]))
	}
	timeout := suspectStallTimeout
	if m.attempt.getSuspect() == 0 {
		timeout = ordinaryStallTimeout
	}
	timeout += stallDelayFactor*getNthHighest(delays, 2) + saveAllowance
	return timeout << min(m.failedAttemptCount/attemptsPerCycle, maxStallTimeoutShift)
}
