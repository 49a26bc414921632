package repair

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// A step avoids the slow members that it does not need. Lateness only selects among equally valid plans, so a member
// that lies by its timing changes no result. See journal/repair-beside-slow-members.md.
const (
	// minTimedMemberCount members give an exchange a median that one of them cannot move.
	minTimedMemberCount = 3
	// Each reply moves a member's lateness by 1/latenessDivisor of their difference.
	latenessDivisor = 8
	// A member is slow if its lateness exceeds slowLatenessFactor times the group's median by minSlowLateness.
	slowLatenessFactor = 2
	minSlowLateness    = 10 * time.Millisecond
	// latenessLifetime lets steps ask a member again that they have avoided.
	latenessLifetime = 10 * time.Second
	// maxSlowMemberCount leaves some stripes that need no slow helper.
	maxSlowMemberCount = 2
)

// latenessTracker holds the mean time by which each member replies after the median of an exchange. It reads no clock.
// The zero value is empty. It is safe for concurrent use.
type latenessTracker struct {
	mutex   sync.Mutex
	members [placement.GroupSize]memberLateness
}

type memberLateness struct {
	mean       time.Duration
	measuredAt time.Time
}

func (l memberLateness) getMean(now time.Time) time.Duration {
	if now.Sub(l.measuredAt) > latenessLifetime {
		return 0
	}
	return l.mean
}

// exchangeTimer measures one exchange. Its tracker's mutex guards it.
type exchangeTimer struct {
	tracker    *latenessTracker
	members    placement.MemberSet
	replyCount int
	// medianAt is the time of the latest reply in the earlier half.
	medianAt time.Time
}

// startExchange returns the timer of the replies of members. It ignores the types whose replies may wait for a third member.
func (t *latenessTracker) startExchange(messageType protocol.Type, members placement.MemberSet) *exchangeTimer {
	isTimed := messageType == protocol.TypeInventory || messageType == protocol.TypeClaim || messageType == protocol.TypeContribute
	if !isTimed || members.Count() < minTimedMemberCount {
		members = 0
	}
	return &exchangeTimer{tracker: t, members: members}
}

// recordReply records the end of the call of member, whether or not it has failed.
func (e *exchangeTimer) recordReply(member placement.MemberIndex, now time.Time) {
	if !e.members.Contains(member) {
		return
	}
	e.tracker.mutex.Lock()
	defer e.tracker.mutex.Unlock()
	if e.replyCount++; e.replyCount <= (e.members.Count()+1)/2 {
		e.medianAt = now
	}
	mean := e.tracker.members[member].getMean(now)
	e.tracker.members[member] = memberLateness{mean: mean + (now.Sub(e.medianAt)-mean)/latenessDivisor, measuredAt: now}
}

// listSlowMembers returns up to maxSlowMemberCount of members, the slowest first.
func (t *latenessTracker) listSlowMembers(members placement.MemberSet, now time.Time) []placement.MemberIndex {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	getMean := func(member placement.MemberIndex) time.Duration { return t.members[member].getMean(now) }
	sorted := slices.SortedStableFunc(members.All(), func(first, second placement.MemberIndex) int {
		return cmp.Compare(getMean(second), getMean(first))
	})
	slowCount := 0
	for slowCount < min(maxSlowMemberCount, len(sorted)) &&
		getMean(sorted[slowCount]) > minSlowLateness+slowLatenessFactor*getMean(sorted[len(sorted)/2]) {
		slowCount++
	}
	return sorted[:slowCount]
}
