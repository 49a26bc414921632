package admission

import "time"

const (
	// maxIdleOperationCount covers the reads that a gateway makes for itself, such as that of its tokens in each second.
	maxIdleOperationCount = 3
	// More completions than that within busyPeriod keep a limiter from being idle for idleDelay.
	busyPeriod = 500 * time.Millisecond
	idleDelay  = 6400 * time.Millisecond
)

// activityTracker finds the latest busy period.
type activityTracker struct {
	// periodEnds is a ring with the end of the busyPeriod after each of the latest completions.
	periodEnds [maxIdleOperationCount]time.Duration
	nextIndex  int
	busyUntil  time.Duration
}

func (a *activityTracker) addCompletion(now time.Duration) {
	if now < a.periodEnds[a.nextIndex] {
		a.busyUntil = now + idleDelay
	}
	a.periodEnds[a.nextIndex], a.nextIndex = now+busyPeriod, (a.nextIndex+1)%maxIdleOperationCount
}

// IsIdle reports whether at most maxIdleOperationCount operations are running, and at most as many have completed
// in each busyPeriod of the last idleDelay.
func (l *Limiter) IsIdle() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runningCount := l.lanes[ClassRead].runningCount + l.lanes[ClassWrite].runningCount
	return runningCount <= maxIdleOperationCount && time.Since(l.createdAt) >= l.activity.busyUntil
}
