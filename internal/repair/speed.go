package repair

import (
	"slices"
	"sync"
	"time"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
)

const (
	// A reply is late if it takes longer than lateFactor times the median of its round, plus lateMargin.
	lateFactor = 2
	lateMargin = 20 * time.Millisecond
	// minRoundSize members make the median independent of a slow one.
	minRoundSize = 3
	// A member is slow after slowRoundCount late replies in a row, and until one is on time.
	slowRoundCount = 4
)

// roundSpeeds compares the members that received similar requests at the same time.
type roundSpeeds struct{ measured, late placement.MemberSet }

func (r *roundSpeeds) Code(c *codec.Codec) {
	codec.Index(c, &r.measured, placement.AllMembers+1)
	codec.Index(c, &r.late, placement.AllMembers+1)
}

// callDurations holds the duration of the call to each member in one round, or 0 without one.
type callDurations [placement.GroupSize]time.Duration

// compareSpeeds compares the members that were called.
func (durations *callDurations) compareSpeeds(members placement.MemberSet) (speeds roundSpeeds) {
	for member := range members.All() {
		if durations[member] == 0 {
			members = members.Remove(member)
		}
	}
	if members.Count() < minRoundSize {
		return speeds
	}
	sorted := make([]time.Duration, 0, placement.GroupSize)
	for member := range members.All() {
		sorted = append(sorted, durations[member])
	}
	slices.Sort(sorted)
	for member := range members.All() {
		if durations[member] > lateFactor*sorted[(len(sorted)-1)/2]+lateMargin {
			speeds.late = speeds.late.Add(member)
		}
	}
	speeds.measured = members
	return speeds
}

// speedTracker finds the members that steps should not wait for. A wrong result costs only
// time. It is safe for concurrent use.
type speedTracker struct {
	mutex      sync.Mutex
	lateCounts [placement.GroupSize]int
}

func (t *speedTracker) recordRound(speeds roundSpeeds) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range speeds.measured.All() {
		t.lateCounts[member]++
		if !speeds.late.Contains(member) {
			t.lateCounts[member] = 0
		}
	}
}

func (t *speedTracker) getSlowMembers() (slow placement.MemberSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member, lateCount := range t.lateCounts {
		if lateCount >= slowRoundCount {
			slow = slow.Add(placement.MemberIndex(member))
		}
	}
	return slow
}

// slowKeys holds the keys of a scan that cannot do without a slow helper. Each set of 3 helpers
// is the only one for some slot, so a fifth of the keys need any given member. They get steps
// of their own, which also measure that member again. It is safe for concurrent use.
type slowKeys struct {
	mutex sync.Mutex
	keys  []placement.KeyID
}

// takeTasks removes the tasks that have slow helpers from tasks, and marks their findings as
// complete. A stripe that lacks several items is not postponed.
func (k *slowKeys) takeTasks(tasks []*stripeTask, slow placement.MemberSet) []*stripeTask {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.DeleteFunc(tasks, func(task *stripeTask) bool {
		orders := task.plan.Orders
		if len(orders) != 1 || task.finding.MissingCount > 1 || orders[0].getHelperMembers()&slow == 0 {
			return false
		}
		k.keys, task.finding.IsComplete = append(k.keys, task.status.Key), true
		return true
	})
}

// takeKeys returns the keys of one inventory if there are at least minCount.
func (k *slowKeys) takeKeys(minCount int) (keys []placement.KeyID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if len(k.keys) >= minCount {
		count := min(len(k.keys), maxInspectionSize)
		keys, k.keys = k.keys[:count:count], k.keys[count:]
	}
	return keys
}

func (k *slowKeys) countKeys() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.keys)
}
