package placement

import (
	"math"
	"slices"
	"sort"
)

// maxExposurePercent bounds the key ranges of which a pair of sites, or a region, has 8 shares, relative
// to the largest such count in the uniform placement of the same groups. The threat model states it.
const maxExposurePercent = 125

// tailPermille is the part of the reads that may exceed the tail limit. It is half of the 1% that
// the 99th percentile ignores, so that uneven traffic does not tip that percentile over the limit.
// A target with few moves may use more: a search seldom meets a limit that the optimum only just meets.
const tailPermille, tolerantTailPermille = 5, 8

// tolerancePercent is the distance from the optimum that is not worth moves.
const tolerancePercent = 3

// writeMedianPercent bounds the rise of the median write floor that a lower read floor is worth.
const writeMedianPercent = 5

// Length, initial temperatures and weights of the annealing runs.
const (
	stepCount           = 1 << 20
	latencyTemperature  = violationCost / 4
	movementTemperature = violationCost / 8
	minViolationWeight  = 4
	maxViolationWeight  = 512
)

// optimum is the best assignment that the search finds without regard to moves, and the limits that it meets.
type optimum struct {
	*geometry
	ranges [][StripeCount]GroupID
	limits limits
}

// getUniformRanges returns a uniform assignment to the active groups that does not depend on the salt.
func getUniformRanges(m *Map) [][StripeCount]GroupID {
	uniform := &Map{Salt: make([]byte, SaltSize), Sites: m.Sites, Groups: m.Groups}
	uniform.Ranges = assignRanges(uniform)
	return planBalance(uniform).ranges
}

// findOptimum minimizes the tail of the read floor, then its mean, and then the median of the write floor.
// It does not raise the tail of the write floor above that of the uniform placement.
func findOptimum(m *Map, roundTrips RoundTrips) optimum {
	best := optimum{geometry: newGeometry(m, roundTrips), ranges: getUniformRanges(m)}
	uniform, counts := best.collectSamples(best.ranges, noSite), best.countExposure(best.ranges)
	sampleCount := int32(len(uniform.reads))
	tailCount := sampleCount * tailPermille / 1000
	best.limits = limits{
		latencies: [...]latencyLimit{
			limitReadTail:    {uniform.reads[sampleCount-tailCount-1], tailCount},
			limitReadMedian:  {uniform.reads.getPercentile(50), sampleCount / 2},
			limitWriteTail:   {uniform.writes.getPercentile(99), sampleCount / 100},
			limitWriteMedian: {uniform.writes.getPercentile(50) * (100 + writeMedianPercent) / 100, sampleCount / 2},
		},
		readCost:    math.MaxInt64,
		pairCount:   slices.Max(counts.pairCounts[:]) * maxExposurePercent / 100,
		regionCount: slices.Max(counts.regionCounts[:]) * maxExposurePercent / 100,
	}
	best.lowerLimit(limitReadTail, slices.Compact(uniform.reads))
	s := newSearch(best.geometry, best.limits, best.ranges, nil)
	if s.runAnnealing(minimizeReadCost, 2*stepCount, latencyTemperature) ||
		s.runAnnealing(minimizeNothing, stepCount, 0) {
		best.ranges = s.ranges
	}
	best.ranges = best.findFasterWrites(uniform.writes.getPercentile(50))
	return best
}

// findFasterWrites returns an assignment with the read floor of o whose median write floor is at most
// microseconds, or else o.ranges.
func (o optimum) findFasterWrites(microseconds int32) [][StripeCount]GroupID {
	bounds := o.getTolerantLimits()
	bounds.latencies[limitReadTail] = o.limits.latencies[limitReadTail]
	bounds.latencies[limitReadMedian].microseconds = o.collectSamples(o.ranges, noSite).reads.getPercentile(50)
	bounds.latencies[limitWriteMedian].microseconds = microseconds
	bounds.readCost = newSearch(o.geometry, bounds, o.ranges, nil).total.readCost * 101 / 100
	if s := newSearch(o.geometry, bounds, o.ranges, nil); s.runAnnealing(minimizeNothing, stepCount, 0) {
		return s.ranges
	}
	return o.ranges
}

// lowerLimit finds by bisection the lowest of candidates that a search meets as the latency limit index.
func (o *optimum) lowerLimit(index int, candidates latencies) {
	count, _ := slices.BinarySearch(candidates, o.limits.latencies[index].microseconds)
	sort.Search(count, func(position int) bool {
		bounds := o.limits
		bounds.latencies[index].microseconds = candidates[position]
		s := newSearch(o.geometry, bounds, o.ranges, nil)
		isFeasible := s.runAnnealing(minimizeNothing, stepCount, latencyTemperature)
		if isFeasible {
			o.ranges, o.limits = s.ranges, bounds
		}
		return isFeasible
	})
}

// getTolerantLimits returns limits that the optimum meets, and so does each assignment nearly as good.
func (o optimum) getTolerantLimits() limits {
	bounds, best := o.limits, o.collectSamples(o.ranges, noSite)
	bounds.latencies[limitReadMedian].microseconds = best.reads.getPercentile(50)
	for _, index := range []int{limitReadTail, limitReadMedian} {
		bounds.latencies[index].microseconds += bounds.latencies[index].microseconds * tolerancePercent / 100
	}
	bounds.latencies[limitReadTail].sampleCount = int32(len(best.reads) * tolerantTailPermille / 1000)
	total := newSearch(o.geometry, bounds, o.ranges, nil).total
	// The median stays as far from its next value as that of the optimum, up to 2% of the samples.
	median := &bounds.latencies[limitReadMedian]
	median.sampleCount = max(total.slowCounts[limitReadMedian], int32(len(best.reads))*48/100)
	bounds.readCost = total.readCost * (100 + tolerancePercent) / 100
	return bounds
}

// findNearestTarget returns a balanced assignment that is nearly as good as best, with few moves from m.Ranges.
func findNearestTarget(m *Map, best optimum) [][StripeCount]GroupID {
	balanced := planBalance(m).ranges
	bounds := best.getTolerantLimits()
	s := newSearch(best.geometry, bounds, balanced, m.Ranges)
	if s.getViolation() == 0 {
		return balanced
	}
	if s.reduceMoves() {
		return s.ranges
	}
	matched := matchRanges(m.Ranges, best.ranges)
	if s = newSearch(best.geometry, bounds, matched, m.Ranges); s.reduceMoves() {
		return s.ranges
	}
	return matched
}

// reduceMoves raises the cost of a violation until the limits are met, so the most useful moves come first.
func (s *search) reduceMoves() (isFeasible bool) {
	for s.violationWeight = minViolationWeight; s.violationWeight <= maxViolationWeight; s.violationWeight *= 2 {
		if s.runAnnealing(minimizeMoves, stepCount, movementTemperature) {
			return true
		}
	}
	return false
}

// matchRanges orders sets so that many of them have groups in common with the element of ranges at their index.
func matchRanges(ranges, sets [][StripeCount]GroupID) [][StripeCount]GroupID {
	matched, isMatched := make([][StripeCount]GroupID, len(ranges)), make([]bool, len(ranges))
	sets = slices.Clone(sets)
	for minCount := StripeCount; minCount >= 0; minCount-- {
		for index, groups := range ranges {
			position := slices.IndexFunc(sets, func(set [StripeCount]GroupID) bool {
				return !isMatched[index] && countCommonGroups(groups, set) >= minCount
			})
			if position >= 0 {
				matched[index], isMatched[index] = sets[position], true
				sets = slices.Delete(sets, position, position+1)
			}
		}
	}
	return matched
}

func countCommonGroups(first, second [StripeCount]GroupID) (count int) {
	for _, group := range first {
		if slices.Contains(second[:], group) {
			count++
		}
	}
	return count
}
