package repair

import (
	"context"
	"sync"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

const (
	// readinessTimeout bounds the wait of scans for a member that is catching up. A scan
	// without its answers inspects and queues every key, so the wait lasts up to
	// fullGroupReadinessTimeout if no member is absent.
	readinessTimeout          = 20 * time.Second
	fullGroupReadinessTimeout = 2 * time.Minute
)

// readinessTracker holds how long scans have waited for each member since it last answered an
// inventory. The zero value is empty. It is safe for concurrent use.
type readinessTracker struct {
	mutex     sync.Mutex
	durations [placement.GroupSize]time.Duration
}

func (t *readinessTracker) markReady(members placement.MemberSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range members.All() {
		t.durations[member] = 0
	}
}

// addWait adds duration for each of members, and reports whether one of them is still below timeout.
func (t *readinessTracker) addWait(members placement.MemberSet, duration, timeout time.Duration) (mayWait bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range members.All() {
		t.durations[member] += duration
		mayWait = mayWait || t.durations[member] < timeout
	}
	return mayWait
}

// serveReadinessCheck serves an inventory before the catch-up has ended. It answers only the empty one of
// [Agent.waitForMembers], and only if the wait would be in vain.
func (s session) serveReadinessCheck(names []sharing.WriteName) ([]Holding, error) {
	if len(names) > 0 || s.IsCatchUpBlocked == nil || !s.IsCatchUpBlocked() {
		return nil, errNotReady
	}
	return nil, nil
}

// waitForMembers waits until every member of view has caught up, is blocked or has used up its timeout. The
// timeout spans epochs, so that a member that never catches up does not delay every scan.
func (a *Agent) waitForMembers(ctx context.Context, view *View) {
	s, timeout := session{Agent: a, view: view}, readinessTimeout
	if view.Members == placement.AllMembers {
		timeout = fullGroupReadinessTimeout
	}
	for checkedAt := a.Runtime.GetTime(); ; {
		inventoryContext, cancel := a.Runtime.WithTimeout(ctx, stepTimeout)
		_, answered := s.takeInventory(inventoryContext, new(memberBatches[sharing.WriteName]))
		cancel()
		now := a.Runtime.GetTime()
		if !s.isCurrent() || !a.readiness.addWait(view.Members&^answered, now.Sub(checkedAt), timeout) ||
			a.Runtime.SleepFor(ctx, idleInterval) != nil {
			return
		}
		checkedAt = now
	}
}
