package admission

import "time"

// A class is shed once its queue reaches maxQueueingTime or maxQueueLength. From a wait of minSheddingWait, either of
// these shows sooner that its callers do not slow down:
//   - The backlog has grown by a tenth, and by minGrowth, in each of two consecutive periods. The workers of a closed
//     loop start sooner, and then add nothing.
//   - Callers have abandoned minAbandonmentCount operations in those periods.
const (
	maxQueueingTime     = 3 * time.Second
	maxQueueLength      = 1 << 13
	minSheddingWait     = 500 * time.Millisecond
	growthDivisor       = 10
	minGrowth           = 8
	minAbandonmentCount = 8
	// Shedding ends sheddingTime after the last refusal.
	sheddingTime = time.Second

	intervalLength      = 50 * time.Millisecond
	periodIntervalCount = 8
	intervalCount       = 2*periodIntervalCount + 1
)

type interval struct {
	// backlog counts the operations that ran or waited at the start.
	backlog int
	// abandonmentCount counts the operations whose contexts ended before they did.
	abandonmentCount int
}

// loadHistory describes the behaviour of the callers in the last intervalCount intervals.
type loadHistory struct {
	// intervals is a ring, in which the current interval has the index intervalNumber % intervalCount.
	intervals      [intervalCount]interval
	intervalNumber int64
}

// advanceTime reports whether now is in a new interval. backlog must not have changed since the last call.
func (h *loadHistory) advanceTime(now time.Duration, backlog int) bool {
	elapsedCount := int64(now/intervalLength) - h.intervalNumber
	h.intervalNumber += elapsedCount
	for age := range int(min(elapsedCount, intervalCount)) {
		*h.getInterval(age) = interval{backlog: backlog}
	}
	return elapsedCount > 0
}

// getInterval returns the interval that precedes the current one by age, which is below intervalCount.
func (h *loadHistory) getInterval(age int) *interval {
	return &h.intervals[(h.intervalNumber+intervalCount-int64(age))%intervalCount]
}

func (h *loadHistory) addAbandonment() { h.getInterval(0).abandonmentCount++ }

func (h *loadHistory) requiresShedding(longestWait time.Duration, queueLength int) bool {
	if longestWait >= maxQueueingTime || queueLength >= maxQueueLength {
		return true
	}
	abandonmentCount := 0
	for _, counts := range h.intervals {
		abandonmentCount += counts.abandonmentCount
	}
	return longestWait >= minSheddingWait &&
		(abandonmentCount >= minAbandonmentCount || h.hasGrownUntil(0) && h.hasGrownUntil(periodIntervalCount))
}

// hasGrownUntil reports whether the backlog grew in the period that ended age intervals ago.
func (h *loadHistory) hasGrownUntil(age int) bool {
	before := h.getInterval(age + periodIntervalCount).backlog
	return h.getInterval(age).backlog >= before+max(before/growthDivisor, minGrowth)
}
