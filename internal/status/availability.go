package status

import (
	"math"
	"slices"

	"sharevault/internal/placement"
)

// almostOne keeps a rare failure from being rounded away.
const almostOne = 1 - 1e-9

// Tolerance is the number of further sites, or else of further nodes, that can fail at once in the
// worst positions while an operation works for every key. Both are 0 if it already fails for one.
type Tolerance struct {
	SiteCount int `json:"sites"`
	NodeCount int `json:"nodes"`
}

func (t *Tolerance) lowerTo(other Tolerance) {
	t.SiteCount, t.NodeCount = min(t.SiteCount, other.SiteCount), min(t.NodeCount, other.NodeCount)
}

// Availability says what works for a client that reaches the reachable nodes.
type Availability struct {
	// The fractions are means over the key ranges. A range in which the result depends on a key's
	// member positions counts by the fraction of its keys. A write is a put.
	ReadableFraction float64   `json:"readable_fraction"`
	WritableFraction float64   `json:"writable_fraction"`
	ReadTolerance    Tolerance `json:"tolerable_losses_for_reads"`
	WriteTolerance   Tolerance `json:"tolerable_losses_for_writes"`
}

// rangeCapacity is all that the availability of a key range depends on.
type rangeCapacity struct {
	// sources hold the stripes of existing secrets.
	sources [placement.StripeCount]groupCapacity
	// writerCounts are those of the primary groups.
	writerCounts [placement.StripeCount]int
	// handoffSiteCount other sites can store a stripe, until handoffNodeCount of their nodes fail.
	handoffSiteCount, handoffNodeCount int
}

// computeAvailability sets r.Availability.
func (r *Report) computeAvailability() {
	unbounded := Tolerance{math.MaxInt, math.MaxInt}
	r.Availability = Availability{ReadTolerance: unbounded, WriteTolerance: unbounded}
	// The fixed order makes the rounding of the sums repeatable.
	results := map[rangeCapacity]Availability{}
	ranges := r.listRangeCapacities()
	for _, capacity := range ranges {
		result, isKnown := results[capacity]
		if !isKnown {
			result.ReadableFraction, result.ReadTolerance = capacity.evaluateReads()
			result.WritableFraction, result.WriteTolerance = capacity.evaluateWrites()
			results[capacity] = result
		}
		r.ReadableFraction += result.ReadableFraction / placement.RangeCount
		r.WritableFraction += result.WritableFraction / placement.RangeCount
		r.ReadTolerance.lowerTo(result.ReadTolerance)
		r.WriteTolerance.lowerTo(result.WriteTolerance)
	}
}

func (r *Report) listRangeCapacities() []rangeCapacity {
	clusterMap := r.clusterMap
	capacities, lostGroupCounts := make([]groupCapacity, len(clusterMap.Groups)), make([]int, len(clusterMap.Groups))
	// A key has one handoff group in a site, so the site's weakest active group counts.
	siteWriterCounts := map[int]int{}
	for index := range r.Groups {
		group := &r.Groups[index]
		capacities[group.ID] = group.computeCapacity()
		_, lostGroupCounts[group.ID] = group.countLostStripes()
		count, isKnown := siteWriterCounts[group.SiteIndex]
		isWeakest := !isKnown || capacities[group.ID].writerCount < count
		if isWeakest && clusterMap.Groups[group.ID].State == placement.GroupActive {
			siteWriterCounts[group.SiteIndex] = capacities[group.ID].writerCount
		}
	}
	ranges := make([]rangeCapacity, len(clusterMap.Ranges))
	for index, primaries := range clusterMap.Ranges {
		capacity := &ranges[index]
		var primarySites [placement.StripeCount]int
		var lostCount, removedCount int
		for stripe, previous := range clusterMap.GetPreviousPrimaries(placement.RangeIndex(index)) {
			group := primaries[stripe]
			primarySites[stripe], capacity.writerCounts[stripe] = clusterMap.GetSite(
				group,
			), capacities[group].writerCount
			// During a move, a stripe is in either group.
			capacity.sources[stripe] = slices.MinFunc(
				[]groupCapacity{capacities[group], capacities[previous]},
				compareSources,
			)
			lostCount = max(lostCount, lostGroupCounts[group])
			if clusterMap.IsRemoved(previous) {
				removedCount++
			}
		}
		// The replies do not say which stripes of a finished move are still lost, so the best count as lost.
		slices.SortFunc(capacity.sources[:], func(a, b groupCapacity) int { return compareSources(b, a) })
		clear(capacity.sources[:min(max(lostCount-removedCount, 0), placement.StripeCount)])
		for site, writerCount := range siteWriterCounts {
			if writerCount > 0 && !slices.Contains(primarySites[:], site) {
				capacity.handoffSiteCount++
				capacity.handoffNodeCount += writerCount - placement.SlotsPerStripe + 1
			}
		}
	}
	return ranges
}

func compareSources(a, b groupCapacity) int {
	if a.storedShareCount != b.storedShareCount {
		return a.storedShareCount - b.storedShareCount
	}
	return a.holderCount - b.holderCount
}

// evaluateReads needs no separate quorum: 8 shares come from 8 share positions or from 2 active groups.
func (c *rangeCapacity) evaluateReads() (fraction float64, tolerance Tolerance) {
	total := shareDistribution{0: 1}
	var minCounts []int
	storedCount := 0
	for _, source := range c.sources {
		shares := source.computeReadableShares()
		total, minCounts = total.addStripe(shares), append(minCounts, shares.getMinCount())
		storedCount += source.storedShareCount
	}
	slices.Sort(minCounts)
	remainingCount := total.getMinCount()
	for _, count := range slices.Backward(minCounts) {
		if remainingCount -= count; remainingCount >= RequiredShareCount {
			tolerance.SiteCount++
		}
	}
	tolerance.NodeCount = max(storedCount-RequiredShareCount, 0)
	return total.sumFrom(RequiredShareCount), tolerance
}

func (c *rangeCapacity) evaluateWrites() (fraction float64, tolerance Tolerance) {
	if !isAlwaysWritable(c.writerCounts, c.handoffSiteCount) {
		return c.computeWritableFraction(), Tolerance{}
	}
	// A write quorum spans 3 of the 4 sites, so it never tolerates the loss of two.
	toleratesSite := isAlwaysWritable(c.writerCounts, c.handoffSiteCount-1)
	for stripe := range c.writerCounts {
		counts := c.writerCounts
		counts[stripe] = 0
		toleratesSite = toleratesSite && isAlwaysWritable(counts, c.handoffSiteCount)
	}
	if toleratesSite {
		tolerance.SiteCount = 1
	}
	tolerance.NodeCount = c.countLossesUntilFailure(c.writerCounts, 0) - 1
	return 1, tolerance
}

func (c *rangeCapacity) computeWritableFraction() float64 {
	voters, groupCount := shareDistribution{0: 1}, 0
	for _, writerCount := range c.writerCounts {
		if writerCount > 0 {
			voters, groupCount = voters.addStripe(newShareDistribution(writerCount)), groupCount+1
		}
	}
	if groupCount < placement.WriteGroupCount || groupCount+c.handoffSiteCount < placement.StripeCount {
		return 0
	}
	// A write quorum intersects every set of RequiredShareCount share positions.
	return voters.sumFrom(TotalShareCount - RequiredShareCount + 1)
}

// countLossesUntilFailure returns the fewest losses, in the primary groups from firstStripe on and
// in the handoff sites, after which a put of some key fails.
func (c *rangeCapacity) countLossesUntilFailure(writerCounts [placement.StripeCount]int, firstStripe int) int {
	const impossible = math.MaxInt32
	switch {
	case !isAlwaysWritable(writerCounts, c.handoffSiteCount):
		return 0
	case firstStripe < placement.StripeCount:
	case isAlwaysWritable(writerCounts, 0):
		return impossible
	default:
		return c.handoffNodeCount
	}
	fewest := impossible
	for lossCount := range placement.SpareCount + 2 {
		fewest = min(fewest, lossCount+c.countLossesUntilFailure(writerCounts, firstStripe+1))
		writerCounts[firstStripe] = max(writerCounts[firstStripe]-1, 0)
	}
	return fewest
}

func isAlwaysWritable(writerCounts [placement.StripeCount]int, handoffSiteCount int) bool {
	var voters placement.VoterSet
	siteCount := handoffSiteCount
	for stripe, count := range writerCounts {
		voters[stripe] = placement.MemberSet(1<<count - 1)
		if count >= placement.SlotsPerStripe {
			siteCount++
		}
	}
	return siteCount >= placement.StripeCount && placement.IsWriteQuorumOfEveryKey(voters)
}

// estimateSecretCount extrapolates from the groups whose stripes are whole. It returns nil without one.
func (r *Report) estimateSecretCount() *uint64 {
	rangeCounts := r.clusterMap.CountRanges()
	var itemCount, rangeCount float64
	for index := range r.Groups {
		group := &r.Groups[index]
		if group.Problem != "" {
			continue
		}
		rangeCount += float64(rangeCounts[group.ID])
		// A member holds one item of a key, which bounds what a liar adds.
		maxItemCount := group.getMedianRecordCount()
		for _, node := range group.Nodes {
			if node != nil {
				itemCount += float64(min(node.ItemCount, maxItemCount))
			}
		}
	}
	if rangeCount == 0 {
		return nil
	}
	return new(uint64(math.Round(itemCount / placement.SlotsPerStripe / rangeCount * placement.RangeCount)))
}
