package status

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"sharevault/internal/placement"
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

// computeShareBound sets each MinShareCount. The stripes of a write are in 4 different
// sites, so the sum of the 4 lowest site bounds holds for every secret, wherever
// a handoff or a range move has put its stripes. A stripe in a removed group counts as none.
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
	r.MinShareCount = 0
	for _, bound := range slices.Sorted(maps.Values(siteBounds))[:min(stripeCount, len(siteBounds))] {
		r.MinShareCount += bound
	}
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
	if g.IsScanComplete {
		return queueBound, false
	}
	return max(min(queueBound, historyBound), 0), historyBound <= 0 && queueBound > 0 && reachableCount >= placement.MinActiveMemberCount
}

// DescribeShares returns a sentence that states MinShareCount, or that it is not known yet.
func (r *Report) DescribeShares() string {
	if r.UnverifiedGroupCount > 0 {
		return fmt.Sprintf("the number of shares is unknown until %d groups have checked their stripes", r.UnverifiedGroupCount)
	}
	return fmt.Sprintf("every secret has at least %d of %d shares on reachable nodes", r.MinShareCount, TotalShareCount)
}
