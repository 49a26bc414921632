package status

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// TotalShareCount is the number of shares of a write.
	TotalShareCount = placement.StripeCount * placement.SharesPerStripe
	// RequiredShareCount is the number of shares that a read combines.
	RequiredShareCount = TotalShareCount / 2
)

// scanResult is a group's state when its scan was complete.
type scanResult struct {
	minShareCount int
	// startTimes is 0 at each member that was unreachable.
	startTimes [placement.GroupSize]uint64
}

// ScanHistory remembers the last complete scan of each group. The zero value is
// empty. It is safe for concurrent use.
type ScanHistory struct {
	mutex   sync.Mutex
	results map[placement.GroupID]scanResult
}

// RefineReport raises the share bounds of the groups in report that have no
// complete scan, and records the scans of the others.
func (h *ScanHistory) RefineReport(report *Report) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	report.computeShareBound(h.results)
	if h.results == nil {
		h.results = map[placement.GroupID]scanResult{}
	}
	for _, group := range report.Groups {
		if !group.IsScanComplete {
			continue
		}
		result := scanResult{minShareCount: group.MinShareCount}
		for member, node := range group.Nodes {
			if node != nil {
				result.startTimes[member] = node.StartUnixMicroseconds
			}
		}
		h.results[group.ID] = result
	}
}

// computeShareBound sets each MinShareCount. A stripe in a removed group counts as none.
func (r *Report) computeShareBound(previousScans map[placement.GroupID]scanResult) {
	siteBounds, stripeCount := map[int]int{}, placement.StripeCount
	r.UnverifiedGroupCount = 0
	for index := range r.Groups {
		group := &r.Groups[index]
		_, lostGroupCount := group.countLostStripes()
		stripeCount = min(stripeCount, max(placement.StripeCount-lostGroupCount, 0))
		var isUnverified bool
		if group.MinShareCount, isUnverified = group.computeShareBound(previousScans[group.ID]); isUnverified {
			r.UnverifiedGroupCount++
		}
		if bound, isPresent := siteBounds[group.SiteIndex]; !isPresent || group.MinShareCount < bound {
			siteBounds[group.SiteIndex] = group.MinShareCount
		}
	}
	r.MinShareCount = r.sumLowestBounds(siteBounds, stripeCount)
}

// sumLowestBounds returns the lowest sum of the bounds of stripeCount sites that can hold the stripes of
// one write, wherever a handoff or a range move has put them.
func (r *Report) sumLowestBounds(siteBounds map[int]int, stripeCount int) (sum int) {
	regionLimit, stripeCounts := r.getMostStripesInRegion(), map[string]int{}
	sites := slices.SortedFunc(maps.Keys(siteBounds), func(a, b int) int { return siteBounds[a] - siteBounds[b] })
	for _, site := range sites {
		if region := r.clusterMap.Sites[site].Region; stripeCount > 0 && stripeCounts[region] < regionLimit {
			stripeCounts[region]++
			stripeCount--
			sum += siteBounds[site]
		}
	}
	return sum
}

// getMostStripesInRegion returns the region limit of a put, or more if the stripes of a key range can
// exceed that, as they do until the ranges have moved to a new region.
func (r *Report) getMostStripesInRegion() int {
	if len(r.clusterMap.Ranges) == 0 {
		return placement.StripeCount
	}
	limit := getRegionLimit(r.clusterMap)
	for index, primaries := range r.clusterMap.Ranges {
		previous := r.clusterMap.GetPreviousPrimaries(placement.RangeIndex(index))
		for _, reference := range append(primaries[:], previous[:]...) {
			region, stripeCount := r.clusterMap.GetRegion(reference), 0
			for stripe, group := range primaries {
				if r.clusterMap.GetRegion(group) == region || r.clusterMap.GetRegion(previous[stripe]) == region {
					stripeCount++
				}
			}
			limit = max(limit, stripeCount)
		}
	}
	return limit
}

// countLostStripes returns the highest counts of the members, which all have the same records.
func (g *Group) countLostStripes() (stripeCount uint64, maxGroupCount int) {
	for _, node := range g.Nodes {
		if node != nil {
			stripeCount, maxGroupCount = max(stripeCount, node.LostStripeCount), max(maxGroupCount, int(node.MaxLostGroupCount))
		}
	}
	return stripeCount, maxGroupCount
}

// computeShareBound returns a lower bound on the shares of each stripe of g. After a
// complete scan, every incomplete stripe is in a repair queue. Otherwise previous
// applies: a member holds at most one slot of a stripe, so each that has restarted
// since then, or is unreachable, costs at most one share.
func (g *Group) computeShareBound(previous scanResult) (bound int, isUnverified bool) {
	queueBound, historyBound, reachableCount := placement.SharesPerStripe, previous.minShareCount, 0
	for member, node := range g.Nodes {
		if node != nil {
			reachableCount++
			queueBound = min(queueBound, placement.SharesPerStripe-int(node.MaxMissingShareCount))
		}
		if node == nil || node.StartUnixMicroseconds != previous.startTimes[member] {
			historyBound--
		}
	}
	if g.UndecodableRetainedCount > 0 {
		queueBound = 0 // The nodes do not report the remaining shares of such a stripe.
	}
	if g.IsScanComplete {
		return queueBound, false
	}
	return max(min(queueBound, historyBound), 0), historyBound <= 0 && queueBound > 0 && reachableCount >= placement.MinActiveMemberCount
}

// IsShareCountKnown is false if MinShareCount is low only for lack of replies or scans.
func (r *Report) IsShareCountKnown() bool {
	return r.UnverifiedGroupCount == 0 && !r.LacksReplies()
}

// LacksReplies reports whether too few nodes have answered for any figure about the cluster.
func (r *Report) LacksReplies() bool {
	return r.ReachableNodeCount == 0 || r.Service != nil && r.ReadableFraction == nil
}

// DescribeShares returns a sentence that states MinShareCount, or that it is not known yet.
func (r *Report) DescribeShares() string {
	if r.ReachableNodeCount == 0 {
		return "the number of shares is unknown, because no node answers"
	}
	if r.LacksReplies() {
		return "the number of shares is unknown, because too few nodes answer"
	}
	if r.UnverifiedGroupCount > 0 {
		return fmt.Sprintf("the number of shares is unknown until %d groups have checked their stripes", r.UnverifiedGroupCount)
	}
	return fmt.Sprintf("every secret has at least %d of %d shares on reachable nodes", r.MinShareCount, TotalShareCount)
}
