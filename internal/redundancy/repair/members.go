package repair

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// maxPlannedAbsence is how long repair waits for a drained member. It outlasts the reboot of a server.
	maxPlannedAbsence = 10 * time.Minute
	// maxNoticeAge bounds the time from a drain notice to the departure that it explains.
	maxNoticeAge = 15 * time.Second
	// maxPlannedAbsentCount keeps every stripe within local repair during a hold-off.
	maxPlannedAbsentCount = 2
	// readinessTimeout bounds the time for which a member that is catching up delays a scan that is not
	// urgent. fullGroupReadinessTimeout replaces it if no member is absent.
	readinessTimeout          = 20 * time.Second
	fullGroupReadinessTimeout = 2 * time.Minute
	// catchUpTimePerRecord extends fullGroupReadinessTimeout. It is twice what a replacement takes.
	catchUpTimePerRecord = 30 * time.Microsecond
)

// memberTimes is one row of a [memberTable].
type memberTimes struct {
	// noticeAt is the time of the member's last drain notice.
	noticeAt time.Time
	// bindAt is the end of the repair delay of an absent member.
	bindAt time.Time
	// deadBindAt replaces bindAt once the member's machine has ignored silentProbeCount probes in a row.
	deadBindAt       time.Time
	silentProbeCount int
	// unreadySince is the time of the first probe that the member failed after its last answer, or zero.
	unreadySince time.Time
}

// memberTable is all that repair knows about the members of its group. It performs no I/O and reads
// no clock. The zero value is empty. It is safe for concurrent use.
type memberTable struct {
	mutex sync.Mutex
	times [placement.GroupSize]memberTimes
	// recordCount is that of this member.
	recordCount atomic.Int64
	// epoch and members are those of the last view.
	epoch   placement.Epoch
	members placement.MemberSet
	// ready holds the members that have answered a probe in epoch. isProbed is true once a probe has ended.
	ready    placement.MemberSet
	isProbed bool
	// failureCount counts the departures without a drain notice that this life has seen.
	failureCount int
	// planned holds the absent members of the hold-off, which keeps their slots off the spares while they restart.
	planned placement.MemberSet
	// reported holds the members during whose present absence this member found another loss,
	// and informed the members that have confirmed its notice of that.
	reported, informed placement.MemberSet
}

// groupState is an immutable snapshot of a [memberTable].
type groupState struct {
	// view is nil between epochs, and while this member catches up.
	view *View
	// unready holds the members of view that have failed every probe in its epoch. It is empty until isProbed.
	unready  placement.MemberSet
	isProbed bool
	// awaitsReadiness is true while a member of unready is within its readiness timeout.
	awaitsReadiness bool
	// deferred holds the absent members whose slots no spare may take yet, until deferralEndAt at the latest.
	deferred      placement.MemberSet
	deferralEndAt time.Time
	// restarting holds those of deferred whose delay would be shorter if their machine were dead.
	restarting   placement.MemberSet
	failureCount int
}

// scanBasis identifies the members that can answer a scan. Each new basis needs a scan.
type scanBasis struct {
	epoch            placement.Epoch
	members, unready placement.MemberSet
}

// getBasis returns the zero basis if there is no view.
func (g *groupState) getBasis() scanBasis {
	if g.view == nil {
		return scanBasis{}
	}
	return scanBasis{epoch: g.view.Epoch, members: g.view.Members, unready: g.unready}
}

func (b scanBasis) getReadyMembers() placement.MemberSet { return b.members &^ b.unready }

// changesPlans reports whether a stripe can have another plan in g than in previous.
func (g *groupState) changesPlans(previous *groupState) bool {
	return g.getBasis() != previous.getBasis() || g.deferred != previous.deferred
}

// applyView returns the state in view at now. getDelay returns the repair delay for the remaining members.
func (t *memberTable) applyView(
	view *View, getDelay func(placement.MemberSet) time.Duration, now time.Time,
) *groupState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if view.Epoch != t.epoch {
		t.epoch, t.ready, t.isProbed = view.Epoch, 0, false
	}
	t.setMembers(view.Members, getDelay, now)
	state := &groupState{view: view, isProbed: t.isProbed, failureCount: t.failureCount}
	holdUntil := t.updateHoldOff(now)
	for member := range (placement.AllMembers &^ view.Members).All() {
		bindAt := t.times[member].bindAt
		if t.planned.Contains(member) && holdUntil.After(bindAt) {
			bindAt = holdUntil
		}
		if !now.Before(bindAt) {
			continue
		}
		if bindAt.Equal(t.times[member].bindAt) && t.times[member].deadBindAt.Before(bindAt) {
			state.restarting = state.restarting.Add(member)
		}
		if state.deferred = state.deferred.Add(member); bindAt.After(state.deferralEndAt) {
			state.deferralEndAt = bindAt
		}
	}
	if t.isProbed {
		state.unready = view.Members &^ t.ready
	}
	timeout := readinessTimeout
	if view.Members == placement.AllMembers {
		timeout = max(fullGroupReadinessTimeout, time.Duration(t.recordCount.Load())*catchUpTimePerRecord)
	}
	for member := range state.unready.All() {
		state.awaitsReadiness = state.awaitsReadiness || now.Sub(t.times[member].unreadySince) < timeout
	}
	return state
}

// setMembers starts the repair delay of each member that has left. A departure can shorten the delays of
// the other absent members, but never extends them. One without a drain notice ends the hold-off.
func (t *memberTable) setMembers(
	members placement.MemberSet, getDelay func(placement.MemberSet) time.Duration, now time.Time,
) {
	previous, remaining := t.members, members
	if previous == 0 {
		// This node has just started, so the absent members are probably starting too.
		previous, remaining = placement.AllMembers, placement.AllMembers
	}
	for member := range (members &^ previous).All() {
		t.times[member].noticeAt = time.Time{}
	}
	departed := previous &^ members
	if t.members, t.planned = members, (t.planned|departed)&^members; departed == 0 {
		return
	}
	bindAt, deadBindAt := now.Add(getDelay(remaining)), now.Add(getDelay(0))
	if remaining != members {
		deadBindAt = bindAt // The machines of a site boot at different speeds.
	}
	for member := range (placement.AllMembers &^ members).All() {
		times := &t.times[member]
		if departed.Contains(member) || bindAt.Before(times.bindAt) {
			times.bindAt = bindAt
		}
		if departed.Contains(member) {
			times.deadBindAt, times.silentProbeCount = deadBindAt, 0
		}
		if departed.Contains(member) && now.Sub(times.noticeAt) > maxNoticeAge {
			if t.planned = 0; remaining == members {
				t.failureCount++
			}
		}
	}
}

// updateHoldOff returns the end of the hold-off, and ends it if that has passed or too many members are absent.
func (t *memberTable) updateHoldOff(now time.Time) (holdUntil time.Time) {
	for member := range t.planned.All() {
		if endAt := t.times[member].noticeAt.Add(maxPlannedAbsence); holdUntil.IsZero() || endAt.Before(holdUntil) {
			holdUntil = endAt
		}
	}
	if t.planned.Count() > maxPlannedAbsentCount || !now.Before(holdUntil) {
		t.planned = 0
	}
	return holdUntil
}

// recordProbe records which members of view answered a probe.
func (t *memberTable) recordProbe(view *View, answered placement.MemberSet, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if view.Epoch != t.epoch {
		return
	}
	t.ready, t.isProbed = t.ready|answered, true
	for member := range view.Members.All() {
		if times := &t.times[member]; t.ready.Contains(member) {
			times.unreadySince = time.Time{}
		} else if times.unreadySince.IsZero() {
			times.unreadySince = now
		}
	}
}

// addNotice records that member is about to stop. An absent member cannot extend its hold-off.
func (t *memberTable) addNotice(member placement.MemberIndex, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.planned.Contains(member) {
		t.times[member].noticeAt = now
	}
}

func (t *memberTable) getPlannedMembers() placement.MemberSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.planned
}

// endHoldOff ends the wait for absent, also if the table has yet to see their departure.
func (t *memberTable) endHoldOff(absent placement.MemberSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range absent.All() {
		t.times[member].noticeAt = time.Time{}
	}
	if t.planned&absent != 0 {
		t.planned = 0
	}
}

// reportLoss ends the wait for absent, on this member and by a [lossNotice] on the others.
func (t *memberTable) reportLoss(absent placement.MemberSet) {
	t.endHoldOff(absent)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if absent&^t.reported != 0 {
		t.reported, t.informed = t.reported|absent, 0
	}
}

// reportMissingItems ends the hold-off if the drained members do not explain that a stripe lacks missingCount items.
func (t *memberTable) reportMissingItems(missingCount int) {
	if planned := t.getPlannedMembers(); missingCount > planned.Count() {
		t.reportLoss(planned)
	}
}

// isReported reports whether this member has found a loss during the present absence of each of absent.
func (t *memberTable) isReported(absent placement.MemberSet) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return absent&^t.reported == 0
}

// getLossNotice returns the notice in a view of members, and those of them that have yet to confirm it.
func (t *memberTable) getLossNotice(members placement.MemberSet) (notice lossNotice, recipients placement.MemberSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reported &^= members; t.reported == 0 {
		return lossNotice{}, 0
	}
	return lossNotice{t.reported}, members &^ t.informed
}

func (t *memberTable) markInformed(notice lossNotice, members placement.MemberSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.reported&^notice.members == 0 {
		t.informed |= members
	}
}
