package admission

import "time"

const (
	intervalLength = 25 * time.Millisecond
	// intervalCount intervals span maxLatency.
	intervalCount = int(maxLatency / intervalLength)
	// peakLifetime is the time after which a [recentPeak] is forgotten.
	peakLifetime = 2 * time.Second
)

type outcomeCounts struct {
	completionCount, timeoutCount, refusalCount int
	// growthCount is 1 for each interval in which the backlog has set a record.
	growthCount int
}

// loadHistory describes the recent outcomes, and the backlog: the operations that run or wait.
type loadHistory struct {
	// intervals is a ring whose newest element is that of the interval with the number current.
	intervals [intervalCount]outcomeCounts
	current   int

	// peakCompletions is that of periods of maxLatency.
	peakBacklog, peakCompletions recentPeak
}

// recentPeak is the highest of some numbers, which was last reached at reachedAt.
type recentPeak struct {
	value     int
	reachedAt time.Duration
}

func (p *recentPeak) addValue(now time.Duration, value int, mayExpire bool) {
	if value >= p.value || mayExpire && now-p.reachedAt > peakLifetime {
		p.value, p.reachedAt = value, now
	}
}

func (h *loadHistory) advanceTime(now time.Duration) {
	next := int(now / intervalLength)
	for number := max(h.current, next-intervalCount) + 1; number <= next; number++ {
		h.intervals[number%intervalCount] = outcomeCounts{}
	}
	if h.current != next {
		h.current = next
		h.peakCompletions.addValue(now, h.sumIntervals(maxLatency).completionCount, true)
	}
}

// getInterval returns the interval that precedes the current one by age.
func (h *loadHistory) getInterval(age int) *outcomeCounts {
	return &h.intervals[(h.current+intervalCount-age)%intervalCount]
}

// sumIntervals covers the last period, which is at most maxLatency.
func (h *loadHistory) sumIntervals(period time.Duration) (sum outcomeCounts) {
	for age := range int(period / intervalLength) {
		sum.completionCount += h.getInterval(age).completionCount
		sum.timeoutCount += h.getInterval(age).timeoutCount
		sum.refusalCount += h.getInterval(age).refusalCount
		sum.growthCount += h.getInterval(age).growthCount
	}
	return sum
}

func (h *loadHistory) addBacklog(now time.Duration, backlog int, hasQueue bool) {
	if backlog > h.peakBacklog.value {
		h.getInterval(0).growthCount = 1
	}
	h.peakBacklog.addValue(now, backlog, !hasQueue)
}

// isBacklogGrowing reports whether the current interval, and growthCount recent ones in all, have set a record.
func (h *loadHistory) isBacklogGrowing(growthCount int) bool {
	return h.getInterval(0).growthCount > 0 && h.sumIntervals(maxLatency).growthCount >= growthCount
}

// estimateWork returns the operations that end in period at the recent peak rate, which a pause does not lower.
func (h *loadHistory) estimateWork(period time.Duration) int {
	return int(time.Duration(h.peakCompletions.value) * period / maxLatency)
}
