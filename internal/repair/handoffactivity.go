package repair

import (
	"sync"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

const (
	// A group counts as slow until handoffQuietTime after the last write that handed off its stripe.
	handoffQuietTime = 3 * time.Second
	// maxReturnDeferral is the age at which a stripe returns even then, so that one client cannot
	// prevent all returns.
	maxReturnDeferral = 10 * time.Minute
)

// handoffActivity tells for which primary groups writers still hand off. Returns would load a group
// that they find slow, whatever the cause. The zero value is empty. It is safe for concurrent use.
type handoffActivity struct {
	mutex      sync.Mutex
	lastWrites map[placement.GroupID]time.Time
}

// getAge returns the distance of a write from now, because the writer's clock may be ahead.
func getAge(value *register.Value, now time.Time) time.Duration {
	return now.Sub(time.UnixMicro(int64(value.CreatedAt))).Abs()
}

// addWrite records a value whose stripe this group holds for primary. now is the wall time.
func (h *handoffActivity) addWrite(primary placement.GroupID, value *register.Value, now time.Time) {
	if getAge(value, now) >= handoffQuietTime {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastWrites == nil {
		h.lastWrites = map[placement.GroupID]time.Time{}
	}
	h.lastWrites[primary] = now
}

func (h *handoffActivity) isActive(primary placement.GroupID, now time.Time) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return now.Sub(h.lastWrites[primary]).Abs() < handoffQuietTime
}

// recordHandoff must precede the addition of key to the returns. The stripes of a map change are
// handed off without a slow group.
func (s *Scheduler) recordHandoff(key placement.KeyID) {
	stripe, isHeld := s.agent.Replica.GetStripe(key)
	record, err := s.agent.Replica.GetRecord(key)
	if _, isMoving := s.agent.Map.Get().FindMove(key.GetRange()); isHeld && err == nil && !isMoving {
		s.handoffs.addWrite(stripe.PrimaryGroup, &record.Committed.State.Value, s.runtime.GetWallTime())
	}
}

// isReturnDeferred reports whether the stripe of key waits until writers use primary again.
func (s *Scheduler) isReturnDeferred(key placement.KeyID, primary placement.GroupID) bool {
	now := s.runtime.GetWallTime()
	if _, isMoving := s.agent.Map.Get().FindMove(key.GetRange()); isMoving || !s.handoffs.isActive(primary, now) {
		return false
	}
	record, err := s.agent.Replica.GetRecord(key)
	return err == nil && getAge(&record.Committed.State.Value, now) < maxReturnDeferral
}
