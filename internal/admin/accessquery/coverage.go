package accessquery

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// maxListedCount bounds the periods and the files that a report names.
const maxListedCount = 10

// interval is half open, in Unix microseconds.
type interval struct{ start, end int64 }

// isContinuedBy reports whether the node has logged nothing between s and next.
func (s *span) isContinuedBy(next *span) bool {
	if s.End.Chain == next.End.Chain {
		return s.Seal == msglog.SealRotated && next.SegmentIndex == s.SegmentIndex+1
	}
	return s.Seal == msglog.SealClosed && next.SegmentIndex == 0 && next.Predecessor != nil && *next.Predecessor == s.End
}

// listUncovered returns the parts of period in which a node with the given spans may have sent a share that they lack.
func listUncovered(spans []span, period interval) (uncovered []interval) {
	// A chain's ID starts with its time. Of several copies of a segment, the longest stays.
	slices.SortFunc(spans, func(a, b span) int {
		return cmp.Or(bytes.Compare(a.End.Chain[:], b.End.Chain[:]), cmp.Compare(a.SegmentIndex, b.SegmentIndex),
			cmp.Compare(b.End.BlockCount, a.End.BlockCount))
	})
	spans = slices.CompactFunc(spans, func(a, b span) bool {
		return a.End.Chain == b.End.Chain && a.SegmentIndex == b.SegmentIndex
	})
	var covered []interval
	for index, current := range spans {
		added := interval{int64(current.StartUnixMicroseconds), int64(current.EndUnixMicroseconds)}
		if index == 0 && current.incarnation == 1 && current.SegmentIndex == 0 && current.Predecessor == nil {
			added.start = math.MinInt64
		}
		if index+1 < len(spans) && current.isContinuedBy(&spans[index+1]) {
			added.end = max(added.end, int64(spans[index+1].StartUnixMicroseconds))
		}
		if !current.HasOmission {
			covered = append(covered, added)
		}
	}
	slices.SortFunc(covered, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	for _, current := range append(covered, interval{period.end, period.end}) {
		if end := min(current.start, period.end); period.start < end {
			uncovered = append(uncovered, interval{period.start, end})
		}
		period.start = max(period.start, current.end)
	}
	return uncovered
}

// canHideRead reports whether the given numbers of members of each group can hold a secret's threshold of shares.
func canHideRead(memberCounts []int) bool {
	shareCount := 0
	sorted := slices.Sorted(slices.Values(memberCounts))
	for _, count := range sorted[max(len(sorted)-placement.StripeCount, 0):] {
		shareCount += min(count, placement.SharesPerStripe)
	}
	return shareCount >= placement.ShareThreshold
}

// listBlindIntervals returns the parts of period in which a whole read could lack a record. One node that has
// crashed or died is no gap, because the other 7 nodes of each read have logged it.
func listBlindIntervals(clusterMap *placement.Map, spans map[placement.NodeID][]span, period interval) []interval {
	type change struct {
		group placement.GroupID
		delta int
	}
	changesByTime := map[int64][]change{}
	for node := range clusterMap.AllNodes() {
		for _, uncovered := range listUncovered(spans[node], period) {
			changesByTime[uncovered.start] = append(changesByTime[uncovered.start], change{node.Group, 1})
			changesByTime[uncovered.end] = append(changesByTime[uncovered.end], change{node.Group, -1})
		}
	}
	var blind []interval
	memberCounts, wasBlind := make([]int, len(clusterMap.Groups)), false
	for _, now := range slices.Sorted(maps.Keys(changesByTime)) {
		for _, current := range changesByTime[now] {
			memberCounts[current.group] += current.delta
		}
		if wasBlind {
			blind[len(blind)-1].end = now
		}
		isBlind := canHideRead(memberCounts)
		if isBlind && !wasBlind {
			blind = append(blind, interval{now, now})
		}
		wasBlind = isBlind
	}
	return blind
}

func (e *nodeEvidence) checkCoverage(options *Options, report *Report) {
	blind := listBlindIntervals(options.Map, e.spans, interval{options.Since.UnixMicro(), options.Until.UnixMicro()})
	for _, current := range blind[:min(len(blind), maxListedCount)] {
		report.addGap("from %s to %s, nodes that can hold %d shares have no complete log",
			formatTime(time.UnixMicro(current.start)), formatTime(time.UnixMicro(current.end)), placement.ShareThreshold)
	}
	if len(blind) > maxListedCount {
		report.addGap("the same holds in %d later periods", len(blind)-maxListedCount)
	}
	// An unreadable file matters only if other evidence does not replace it.
	if len(blind) > 0 {
		for _, err := range e.failures[:min(len(e.failures), maxListedCount)] {
			report.addGap("%v", err)
		}
	}
}
