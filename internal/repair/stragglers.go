package repair

import (
	"sync"
	"time"

	"sharevault/internal/placement"
)

const (
	// A member has finished its own scan once it has asked for no contribution for minIdleTime.
	minIdleTime = time.Second
	// An owner is a straggler once minFinishedCount members have finished. A liar that pretends to
	// be idle thus receives further orders only at the end of a repair.
	minFinishedCount = 3
	// maxStragglerSpeedup bounds the rate of an owner that wrongly counts others as idle.
	maxStragglerSpeedup = 3
)

// finishTracker finds the members that have finished their repairs in an epoch. The slowest owner
// would set the end of a repair, so it makes them the targets of its keys where they are spares. A
// wrong result costs only time. The zero value is empty. It is safe for concurrent use.
type finishTracker struct {
	mutex       sync.Mutex
	epoch       placement.Epoch
	requestedAt [placement.GroupSize]time.Time
	// finished only grows in an epoch, because a member works again for the stragglers.
	finished placement.MemberSet
}

// recordRequest records that member rebuilds items in epoch.
func (t *finishTracker) recordRequest(epoch placement.Epoch, member placement.MemberIndex, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.epoch != epoch {
		t.epoch, t.finished = epoch, 0
		clear(t.requestedAt[:])
	}
	t.requestedAt[member] = now
}

// getFinishedMembers returns no members unless self is a straggler.
func (t *finishTracker) getFinishedMembers(
	epoch placement.Epoch, self placement.MemberIndex, now time.Time,
) placement.MemberSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	idle := t.getIdleMembersLocked(self, now)
	if t.epoch != epoch || (t.finished|idle).Count() < minFinishedCount {
		return 0
	}
	t.finished |= idle
	return t.finished
}

func (t *finishTracker) getIdleMembersLocked(self placement.MemberIndex, now time.Time) (idle placement.MemberSet) {
	for member := range placement.AllMembers.Remove(self).All() {
		if requestedAt := t.requestedAt[member]; !requestedAt.IsZero() && now.Sub(requestedAt) >= minIdleTime {
			idle = idle.Add(member)
		}
	}
	return idle
}

// getStragglerSpeedup returns the factor by which self may exceed its part of the group's pace, because
// the owners that are idle at now do not use theirs. Without an absent member, owners are not the targets.
func (t *finishTracker) getStragglerSpeedup(view *View, self placement.MemberIndex, now time.Time) float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.epoch != view.Epoch || view.Members == placement.AllMembers {
		return 1
	}
	activeCount := (view.Members &^ t.getIdleMembersLocked(self, now)).Count()
	return min(float64(view.Members.Count())/float64(activeCount), maxStragglerSpeedup)
}
