package admission

import "time"

// maxIdleOperationCount covers the reads that a gateway makes for itself, such as that of its tokens in each second.
const maxIdleOperationCount = 3

// IsIdle reports whether at most maxIdleOperationCount operations are running, and at most as many have completed
// in the busiest window of the last intervalCount intervals.
func (l *Limiter) IsIdle() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceTime(time.Since(l.createdAt))
	completionCount, _ := l.history.peakWindow.sumCompletions()
	runningCount := l.lanes[ClassRead].runningCount + l.lanes[ClassWrite].runningCount
	return max(completionCount, runningCount) <= maxIdleOperationCount
}
