package placement

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// Indexes of the latency limits in [limits].
const (
	limitReadTail = iota
	limitReadMedian
	limitWriteTail
	limitWriteMedian
	latencyLimitCount
)

// violationCost is the energy of one sample beyond a limit.
const violationCost = 1 << 10

// latencyLimit permits sampleCount samples above microseconds.
type latencyLimit struct{ microseconds, sampleCount int32 }

// limits are the conditions that a search must meet.
type limits struct {
	latencies [latencyLimitCount]latencyLimit
	// readCost bounds the sum of [score.readCost].
	readCost int64
	// pairCount and regionCount bound the counts of [exposure].
	pairCount, regionCount int
}

// score sums the floors of all client sites for one or more key ranges.
type score struct {
	// readCost is the sum of the read floors, with the excess over the tail limit weighted by tailWeight.
	readCost int64
	// slowCounts holds the number of samples above each latency limit.
	slowCounts [latencyLimitCount]int32
}

// tailWeight keeps a lower mean from using up the samples that may exceed the tail limit.
const tailWeight = 20

func (s *score) replacePart(previous, next score) {
	s.readCost += next.readCost - previous.readCost
	for index := range s.slowCounts {
		s.slowCounts[index] += next.slowCounts[index] - previous.slowCounts[index]
	}
}

// objective is what a search minimizes within its limits.
type objective int

const (
	// minimizeNothing ends the search as soon as it meets the limits.
	minimizeNothing objective = iota
	minimizeReadCost
	minimizeMoves
)

// search anneals an assignment by swapping the groups of two stripes, which keeps each group's load.
// It uses only integers and a fixed seed, so every platform gets the same result.
type search struct {
	*geometry
	limits    limits
	objective objective
	// original is the assignment from which moves are counted, or nil.
	original, ranges [][StripeCount]GroupID
	// groupRanges holds the key ranges of each group.
	groupRanges [][]RangeIndex
	// scoresByRank caches the score of each set of sites by its rank in the combinatorial number system.
	scoresByRank []score
	total        score
	exposure     exposure
	moveCount    int
	// sampleCost is the read cost that counts as much as one sample beyond a limit.
	sampleCost int64
	// violationWeight is the number of moves that count as much as one sample of each client beyond a limit.
	violationWeight int64
}

func newSearch(g *geometry, bounds limits, start, original [][StripeCount]GroupID) *search {
	siteCount := len(g.siteRegions)
	s := &search{
		geometry: g, limits: bounds, original: original, ranges: slices.Clone(start),
		groupRanges:  make([][]RangeIndex, len(g.groupSites)),
		scoresByRank: make([]score, getSetRank([...]int{0, 1, 2, siteCount})),
		exposure:     exposure{pairLimit: bounds.pairCount, regionLimit: bounds.regionCount},
		sampleCost:   max(int64(bounds.latencies[limitReadTail].microseconds), 1),
	}
	s.exposure.addRanges(g, start)
	for index, groups := range start {
		s.total.replacePart(score{}, s.getScore(g.getSites(groups)))
		for _, group := range groups {
			s.groupRanges[group] = append(s.groupRanges[group], RangeIndex(index))
			s.moveCount += s.countMove(RangeIndex(index), group)
		}
	}
	return s
}

func getSetRank(sites [StripeCount]int) int {
	sites = sortFour(sites[0], sites[1], sites[2], sites[3])
	a, b, c, d := sites[0], sites[1], sites[2], sites[3]
	return a + b*(b-1)/2 + c*(c-1)*(c-2)/6 + d*(d-1)*(d-2)*(d-3)/24
}

func (s *search) getScore(sites [StripeCount]int) score {
	cached := &s.scoresByRank[getSetRank(sites)]
	if cached.readCost != 0 {
		return *cached
	}
	for _, client := range s.clientSites {
		times := s.sortRoundTrips(client, sites)
		read, write := times[1], getWriteFloor(times)
		cached.readCost += int64(read) + tailWeight*int64(max(read-s.limits.latencies[limitReadTail].microseconds, 0))
		for index, latency := range [latencyLimitCount]int32{read, read, write, write} {
			if latency > s.limits.latencies[index].microseconds {
				cached.slowCounts[index]++
			}
		}
	}
	return *cached
}

func (s *search) countMove(index RangeIndex, group GroupID) int {
	if s.original == nil || slices.Contains(s.original[index][:], group) {
		return 0
	}
	return 1
}

// getViolation returns 0 exactly if the assignment meets the limits.
func (s *search) getViolation() int64 {
	sampleCount := int64(s.exposure.excessCount * len(s.clientSites))
	for index, limit := range s.limits.latencies {
		sampleCount += int64(max(s.total.slowCounts[index]-limit.sampleCount, 0))
	}
	excessCost := max(s.total.readCost-s.limits.readCost, 0)
	return sampleCount*violationCost + (excessCost*violationCost+s.sampleCost-1)/s.sampleCost
}

func (s *search) getEnergy() int64 {
	switch s.objective {
	case minimizeReadCost:
		return 4*s.getViolation() + s.total.readCost*violationCost/s.sampleCost
	case minimizeMoves:
		return s.violationWeight*s.getViolation()/int64(len(s.clientSites)) + int64(s.moveCount)*violationCost
	default:
		return s.getViolation()
	}
}

// canReplace reports whether group may take stripe of a key range under the site and region constraints.
func (s *search) canReplace(index RangeIndex, stripe int, group GroupID) bool {
	site, regionCount := s.groupSites[group], 0
	for otherStripe, other := range s.getSites(s.ranges[index]) {
		switch {
		case otherStripe == stripe:
		case other == site:
			return false
		case s.siteRegions[other] == s.siteRegions[site]:
			regionCount++
		}
	}
	return regionCount < s.regionLimit
}

func (s *search) replaceGroup(index RangeIndex, stripe int, group GroupID) {
	sites := s.getSites(s.ranges[index])
	previous := s.getScore(sites)
	s.exposure.addSite(s.geometry, &sites, stripe, StripeCount, -1)
	sites[stripe] = s.groupSites[group]
	s.exposure.addSite(s.geometry, &sites, stripe, StripeCount, 1)
	s.total.replacePart(previous, s.getScore(sites))
	s.moveCount += s.countMove(index, group) - s.countMove(index, s.ranges[index][stripe])
	s.ranges[index][stripe] = group
}

// trySwap makes one random swap, and undoes it if the energy rises by more than tolerance.
func (s *search) trySwap(random *rand.Rand, tolerance int64) {
	first, firstStripe := RangeIndex(random.IntN(RangeCount)), random.IntN(StripeCount)
	firstGroup, secondGroup := s.ranges[first][firstStripe], s.ranges[random.IntN(RangeCount)][random.IntN(StripeCount)]
	if s.countMove(first, firstGroup) > 0 && random.IntN(2) == 0 {
		secondGroup = s.original[first][random.IntN(StripeCount)]
	}
	candidates := s.groupRanges[secondGroup]
	if firstGroup == secondGroup || len(candidates) == 0 || !s.canReplace(first, firstStripe, secondGroup) {
		return
	}
	position := random.IntN(len(candidates))
	second := candidates[position]
	secondStripe := slices.Index(s.ranges[second][:], secondGroup)
	if !s.canReplace(second, secondStripe, firstGroup) {
		return
	}
	energy := s.getEnergy()
	s.replaceGroup(first, firstStripe, secondGroup)
	s.replaceGroup(second, secondStripe, firstGroup)
	if s.getEnergy()-energy > tolerance {
		s.replaceGroup(second, secondStripe, secondGroup)
		s.replaceGroup(first, firstStripe, firstGroup)
		return
	}
	candidates[position] = first
	s.groupRanges[firstGroup][slices.Index(s.groupRanges[firstGroup], first)] = second
}

// runAnnealing lowers the temperature linearly to 0, and reports whether the result meets the limits.
func (s *search) runAnnealing(goal objective, stepCount int, temperature int64) (isFeasible bool) {
	s.objective = goal
	random := rand.New(rand.NewPCG(uint64(goal), uint64(s.violationWeight)))
	for step := stepCount; step > 0 && (goal != minimizeNothing || s.getViolation() > 0); step-- {
		// The number of trailing zeros is geometric, which gives the Metropolis rule in base 2.
		halvingCount := int64(bits.TrailingZeros64(random.Uint64()))
		s.trySwap(random, temperature*int64(step)*halvingCount/int64(stepCount))
	}
	return s.getViolation() == 0
}
