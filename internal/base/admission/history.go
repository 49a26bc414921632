package admission

import (
	"math/bits"
	"time"
)

const (
	intervalLength = 50 * time.Millisecond
	// The throughput is the highest of any windowIntervalCount consecutive intervals among the
	// last intervalCount, so a pause of the process or of the cluster does not lower it.
	intervalCount       = 128
	windowIntervalCount = 10
	windowLength        = windowIntervalCount * intervalLength
	// A peak backlog that is not reached for peakLifetime is replaced by the current one.
	peakLifetime = 2 * time.Second
)

// intervalCounts describes the operations that ended in one interval.
type intervalCounts struct {
	completionCounts [classCount]int
	// abandonmentCount counts the operations whose contexts ended first.
	abandonmentCount int
}

func (c *intervalCounts) addCounts(other intervalCounts, sign int) {
	for class, count := range other.completionCounts {
		c.completionCounts[class] += sign * count
	}
	c.abandonmentCount += sign * other.abandonmentCount
}

func (c *intervalCounts) sumCompletions() (count, cost int) {
	for class, classTotal := range c.completionCounts {
		count, cost = count+classTotal, cost+classTotal*classCosts[class]
	}
	return count, cost
}

// loadHistory describes the recent throughput, and the backlog: the operations that run or wait.
type loadHistory struct {
	// intervals is a ring, in which the current interval has the index intervalNumber % intervalCount.
	intervals      [intervalCount]intervalCounts
	intervalNumber int64
	// latestWindow sums the complete intervals of the latest window. peakWindow is the window whose
	// completions have the highest cost, peakWindowCost.
	latestWindow, peakWindow intervalCounts
	peakWindowCost           int

	peakBacklog   int
	peakReachedAt time.Duration
	// Bit i of growthMask is set if the backlog exceeded peakBacklog i intervals ago.
	growthMask uint64
}

// advanceTime reports whether now is in a new interval.
func (h *loadHistory) advanceTime(now time.Duration) bool {
	elapsedCount := int64(now/intervalLength) - h.intervalNumber
	if elapsedCount <= 0 {
		return false
	}
	h.intervalNumber += elapsedCount
	h.growthMask <<= elapsedCount
	for age := range int(min(elapsedCount, intervalCount)) {
		*h.getInterval(age) = intervalCounts{}
	}
	h.latestWindow, h.peakWindow, h.peakWindowCost = intervalCounts{}, intervalCounts{}, 0
	for age := intervalCount - 1; age > 0; age-- {
		h.latestWindow.addCounts(*h.getInterval(age), 1)
		if expiredAge := age + windowIntervalCount; expiredAge < intervalCount {
			h.latestWindow.addCounts(*h.getInterval(expiredAge), -1)
		}
		if _, cost := h.latestWindow.sumCompletions(); cost > h.peakWindowCost {
			h.peakWindow, h.peakWindowCost = h.latestWindow, cost
		}
	}
	return true
}

// getInterval returns the interval that precedes the current one by age, which is below intervalCount.
func (h *loadHistory) getInterval(age int) *intervalCounts {
	return &h.intervals[(h.intervalNumber+intervalCount-int64(age))%intervalCount]
}

// addBacklog records the backlog at an arrival.
func (h *loadHistory) addBacklog(now time.Duration, backlog int) {
	if backlog > h.peakBacklog {
		h.growthMask |= 1
	}
	if backlog >= h.peakBacklog || now-h.peakReachedAt > peakLifetime {
		h.peakBacklog, h.peakReachedAt = backlog, now
	}
}

// hasGrownFor reports whether the backlog has set a peak in this interval, and in two thirds of those
// in the last period.
func (h *loadHistory) hasGrownFor(period time.Duration) bool {
	count := int(period / intervalLength)
	return h.growthMask&1 != 0 && 3*bits.OnesCount64(h.growthMask&(1<<count-1)) >= 2*count
}

// estimateCost returns the cost of the operations that complete in period.
func (h *loadHistory) estimateCost(period time.Duration) int {
	return int(time.Duration(h.peakWindowCost) * period / windowLength)
}
