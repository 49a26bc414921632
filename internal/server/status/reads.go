package status

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// Tolerance is the number of further sites, or else of further nodes, that can fail at once in the
// worst positions while an operation works for every key. Both are 0 if it already fails for one.
type Tolerance struct {
	SiteCount int `json:"sites"`
	NodeCount int `json:"nodes"`
}

func (t *Tolerance) lowerTo(other Tolerance) {
	t.SiteCount, t.NodeCount = min(t.SiteCount, other.SiteCount), min(t.NodeCount, other.NodeCount)
}

// availability is the result of one operation, in a key range or in all of them.
type availability struct {
	fraction  float64
	tolerance Tolerance
}

// combineRanges returns the mean fraction and the lowest tolerance of the key ranges of clusterMap.
func combineRanges(clusterMap *placement.Map, evaluateRange func(placement.RangeIndex) availability) availability {
	total := availability{tolerance: Tolerance{math.MaxInt, math.MaxInt}}
	for index := range clusterMap.Ranges {
		result := evaluateRange(placement.RangeIndex(index))
		total.fraction += result.fraction / placement.RangeCount // This is exact if every fraction is 1.
		total.tolerance.lowerTo(result.tolerance)
	}
	return total
}

// readSources are the groups that hold the stripes of a key range.
type readSources [placement.StripeCount]readCapacity

// evaluateReads returns what a client can read that reaches the reachable nodes.
func (r *Report) evaluateReads() availability {
	capacities := make([]readCapacity, len(r.clusterMap.Groups))
	lostGroupCounts := make([]int, len(r.clusterMap.Groups))
	for index := range r.Groups {
		group := &r.Groups[index]
		capacities[group.ID] = group.computeReadCapacity()
		_, lostGroupCounts[group.ID] = group.countLostStripes()
	}
	results := map[readSources]availability{}
	evaluateSources := func(sources readSources, lostCount int) availability {
		// The replies do not say which stripes of a finished move are still lost, so the best count as lost.
		slices.SortFunc(sources[:], func(a, b readCapacity) int { return compareSources(b, a) })
		clear(sources[:min(max(lostCount, 0), placement.StripeCount)])
		if _, isKnown := results[sources]; !isKnown {
			results[sources] = sources.evaluateReads()
		}
		return results[sources]
	}
	weakHandoffs, census := r.collectWeakHandoffs(capacities), suspension.NewCensus(r.clusterMap, r.GetMember)
	isArmed := r.getSuspensionState().IsArmed()
	total := combineRanges(r.clusterMap, func(index placement.RangeIndex) availability {
		isPermitted := census.PermitsRead(index)
		if !isPermitted && isArmed {
			return availability{}
		}
		var sources readSources
		var handoffs [placement.StripeCount]weakHandoff
		var lostCount, removedCount int
		for stripe, previous := range r.clusterMap.GetPreviousPrimaries(index) {
			group := r.clusterMap.Ranges[index][stripe]
			// During a move, a stripe is in either group.
			sources[stripe] = slices.MinFunc([]readCapacity{capacities[group], capacities[previous]}, compareSources)
			if !isPermitted && census.GetVoters(index)[stripe] == 0 {
				sources[stripe] = readCapacity{} // The other read quorum is 8 share positions of voters.
			}
			handoffs[stripe] = weakHandoffs[stripeID{index, group}]
			lostCount = max(lostCount, lostGroupCounts[group])
			if r.clusterMap.IsRemoved(previous) {
				removedCount++
			}
		}
		return evaluateWithHandoffs(sources, handoffs, func(sources readSources) availability {
			return evaluateSources(sources, lostCount-removedCount)
		})
	})
	total.tolerance.lowerTo(r.computeQuorumTolerance(census, total.tolerance.SiteCount))
	return total
}

// computeQuorumTolerance returns the losses, of at most maxSiteCount sites, after which census still permits a read
// of every key range.
func (r *Report) computeQuorumTolerance(census *suspension.Census, maxSiteCount int) (tolerance Tolerance) {
	// lossCounts has the fewest nodes of each site without which one of its groups no longer counts.
	lossCounts := map[int]int{}
	addGroup := func(group placement.GroupID, members placement.MemberSet) {
		site, lossCount := r.clusterMap.GetSite(group), members.Count()-placement.AcceptMemberCount+1
		if lossCount > 0 && (lossCounts[site] == 0 || lossCount < lossCounts[site]) {
			lossCounts[site] = lossCount
		}
	}
	for _, group := range r.Groups {
		addGroup(group.ID, census.GetCaughtUp(group.ID))
	}
	for index, primaries := range r.clusterMap.Ranges {
		for stripe, members := range census.GetVoters(placement.RangeIndex(index)) {
			addGroup(primaries[stripe], members)
		}
	}
	for _, move := range r.clusterMap.Moves {
		for _, group := range []placement.GroupID{move.From, r.clusterMap.Ranges[move.Range][move.Stripe]} {
			addGroup(group, census.SelectSubstitutes(move.Range, group))
		}
	}
	sites := slices.Sorted(maps.Keys(lossCounts))
	if !r.toleratesSites(census, sites, 0) {
		return Tolerance{}
	}
	for tolerance.SiteCount < maxSiteCount && r.toleratesSites(census, sites, tolerance.SiteCount+1) {
		tolerance.SiteCount++
	}
	// A read fails only once groups in one further site no longer count.
	sortedCounts := slices.Sorted(maps.Values(lossCounts))
	for _, lossCount := range sortedCounts[:min(tolerance.SiteCount+1, len(sortedCounts))] {
		tolerance.NodeCount += lossCount
	}
	tolerance.NodeCount = max(tolerance.NodeCount-1, 0)
	return tolerance
}

// toleratesSites reports whether census permits a read of every key range without any lostCount of sites.
func (r *Report) toleratesSites(census *suspension.Census, sites []int, lostCount int) bool {
	if lostCount == 0 {
		for index := range placement.RangeIndex(len(r.clusterMap.Ranges)) {
			if !census.PermitsRead(index) {
				return false
			}
		}
		return true
	}
	for index, site := range sites {
		if !r.toleratesSites(census.OmitSites(placement.SiteSet(0).Add(site)), sites[index+1:], lostCount-1) {
			return false
		}
	}
	return true
}

func compareSources(a, b readCapacity) int {
	order := cmp.Or(cmp.Compare(a.storedShareCount, b.storedShareCount), cmp.Compare(a.holderCount, b.holderCount))
	switch {
	case order != 0 || a.hasLostRetainedStripe == b.hasLostRetainedStripe:
		return order
	case a.hasLostRetainedStripe:
		return -1
	default:
		return 1
	}
}

// evaluateReads considers only the shares. [Report.computeQuorumTolerance] considers the votes.
func (s *readSources) evaluateReads() (result availability) {
	total := shareDistribution{0: 1}
	var minCounts []int
	storedCount, remainingCount := 0, 0
	for _, source := range s {
		shares := source.computeReadableShares()
		if total = total.addStripe(shares); !source.hasLostRetainedStripe {
			minCounts = append(minCounts, shares.getMinCount())
			storedCount, remainingCount = storedCount+source.storedShareCount, remainingCount+shares.getMinCount()
		}
	}
	slices.Sort(minCounts)
	for _, count := range slices.Backward(minCounts) {
		if remainingCount -= count; remainingCount >= RequiredShareCount {
			result.tolerance.SiteCount++
		}
	}
	// Any nodes are in at most as many sites.
	result.tolerance.NodeCount = max(storedCount-RequiredShareCount, result.tolerance.SiteCount)
	result.fraction = total.sumFrom(RequiredShareCount)
	return result
}

// estimateSecretCount extrapolates from the groups in which most members count their readable paths. It takes
// the median of each, which one liar cannot choose. It returns nil without such a group.
func (r *Report) estimateSecretCount() *uint64 {
	rangeCounts := r.clusterMap.CountRanges()
	var secretCount, rangeCount float64
	for index := range r.Groups {
		group := &r.Groups[index]
		var countsPerRange []float64
		for _, node := range group.selectNodes(func(node *Node) bool { return node.VoterRangeCount > 0 }) {
			countsPerRange = append(countsPerRange, float64(node.ReadablePathCount)/float64(node.VoterRangeCount))
		}
		if slices.Sort(countsPerRange); 2*len(countsPerRange) > placement.GroupSize {
			rangeCount += float64(rangeCounts[group.ID])
			secretCount += float64(rangeCounts[group.ID]) * countsPerRange[len(countsPerRange)/2]
		}
	}
	if rangeCount == 0 {
		return nil
	}
	return new(uint64(math.Round(secretCount / rangeCount * placement.RangeCount)))
}
