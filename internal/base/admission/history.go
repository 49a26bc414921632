package admission

import "time"

// A class is shed once its queue reaches maxQueueingTime or maxQueueLength. Either of these shows sooner that its
// callers do not slow down:
//   - An operation has waited for minGrowthWait, and the backlog has grown by a tenth, and by minGrowth, in each of two
//     consecutive periods. The workers of a closed loop start sooner, and then add nothing.
//   - An operation has waited for maxSheddingWait, and callers have abandoned minAbandonmentCount in those periods.
const (
	maxQueueingTime     = 3 * time.Second
	maxQueueLength      = 1 << 13
	minGrowthWait       = time.Second
	growthDivisor       = 10
	minGrowth           = 8
	minAbandonmentCount = 8
	// Shedding ends sheddingTime after the last refusal. Until then, no operation waits for longer than maxSheddingWait.
	sheddingTime    = time.Second
	maxSheddingWait = 500 * time.Millisecond

	intervalLength      = 50 * time.Millisecond
	periodIntervalCount = 8
	intervalCount       = 2*periodIntervalCount + 1
)

type interval struct {
	// backlog counts the operations that ran or waited at the start.
	backlog int
	// abandonmentCount counts the operations whose contexts ended before they did, and completionCount the others.
	abandonmentCount, completionCount int
}

// loadHistory describes the behaviour of the callers in the last intervalCount intervals.
type loadHistory struct {
	// intervals is a ring, in which the current interval has the index intervalNumber % intervalCount.
	intervals      [intervalCount]interval
	intervalNumber int64
}

// advanceTime returns the number of intervals that have ended. backlog must not have changed since the last call.
func (h *loadHistory) advanceTime(now time.Duration, backlog int) int64 {
	elapsedCount := int64(now/intervalLength) - h.intervalNumber
	h.intervalNumber += elapsedCount
	for age := range int(min(elapsedCount, intervalCount)) {
		*h.getInterval(age) = interval{backlog: backlog}
	}
	return elapsedCount
}

// getInterval returns the interval that precedes the current one by age, which is below intervalCount.
func (h *loadHistory) getInterval(age int) *interval {
	return &h.intervals[(h.intervalNumber+intervalCount-int64(age))%intervalCount]
}

func (h *loadHistory) addOutcome(isAbandoned bool) {
	if isAbandoned {
		h.getInterval(0).abandonmentCount++
	} else {
		h.getInterval(0).completionCount++
	}
}

func (h *loadHistory) sumOutcomes() (completionCount, abandonmentCount int) {
	for _, counts := range h.intervals {
		completionCount, abandonmentCount = completionCount+counts.completionCount, abandonmentCount+counts.abandonmentCount
	}
	return completionCount, abandonmentCount
}

func (h *loadHistory) requiresShedding(longestWait time.Duration, queueLength int) bool {
	_, abandonmentCount := h.sumOutcomes()
	return longestWait >= maxQueueingTime || queueLength >= maxQueueLength ||
		longestWait >= minGrowthWait && h.hasGrownUntil(0) && h.hasGrownUntil(periodIntervalCount) ||
		longestWait >= maxSheddingWait && abandonmentCount >= minAbandonmentCount
}

// hasGrownUntil reports whether the backlog grew in the period that ended age intervals ago.
func (h *loadHistory) hasGrownUntil(age int) bool {
	before := h.getInterval(age + periodIntervalCount).backlog
	return h.getInterval(age).backlog >= before+max(before/growthDivisor, minGrowth)
}
