package accessquery

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/audit"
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

// getOpeningTime returns the time at which the node has started the chain of s. It can have served from then on.
func (s *span) getOpeningTime() int64 {
	return int64(min(s.End.Chain.GetStartUnixMicroseconds(), s.StartUnixMicroseconds))
}

// findLossStart returns the earliest time that loss can concern. Without a time from the operator, that is the last
// visible break of the sorted spans, or else any time, because a restored disk has valid links.
func findLossStart(spans []span, loss audit.DeclaredLoss) int64 {
	if loss.Since != 0 {
		return int64(loss.Since)
	}
	for index, current := range slices.Backward(spans) {
		isBroken := current.Seal != msglog.SealClosed && current.EndUnixMicroseconds < loss.DeclaredAt
		if index+1 < len(spans) {
			isBroken = !current.isContinuedBy(&spans[index+1])
		}
		if isBroken && current.StartUnixMicroseconds <= loss.DeclaredAt {
			return int64(current.StartUnixMicroseconds)
		}
	}
	return math.MinInt64
}

// listCovered returns the intervals in which a node has sent no share but those of its sorted spans.
//
// Invariant: each time is uncovered unless one of these kinds of evidence covers it.
//   - A segment that has, and dates, each read.
//   - The short delay before such a segment, whose reads are in its first block.
//   - The time before a life that names the end of a closed one, or that is the node's first, unless an operator
//     has declared a loss in it.
func listCovered(spans []span, losses []audit.DeclaredLoss) (covered []interval) {
	for index, current := range spans {
		start, openedAt := int64(current.StartUnixMicroseconds), current.getOpeningTime()
		isLinked := current.incarnation == 1 && current.SegmentIndex == 0 && current.Predecessor == nil
		previousEnd := int64(math.MinInt64)
		if index > 0 {
			isLinked, previousEnd = spans[index-1].isContinuedBy(&current), int64(spans[index-1].EndUnixMicroseconds)
		}
		switch {
		case current.SegmentIndex > 0 && isLinked:
			openedAt = previousEnd
		case current.SegmentIndex > 0:
			openedAt = start
		// A clock that has stepped in either segment may have misdated the stop or the start.
		case isLinked && !current.HasOmission && (index == 0 || !spans[index-1].HasOmission):
			stopped := interval{previousEnd, openedAt}
			for _, loss := range losses {
				if int64(loss.DeclaredAt) > previousEnd {
					stopped.end = min(stopped.end, findLossStart(spans, loss))
				}
			}
			covered = append(covered, stopped)
		}
		if start-openedAt <= recordDelay.Microseconds() {
			start = min(start, openedAt)
		}
		if !current.HasOmission {
			covered = append(covered, interval{start, int64(current.EndUnixMicroseconds)})
		}
	}
	return slices.DeleteFunc(covered, func(current interval) bool { return current.start >= current.end })
}

// listUncovered returns the parts of period in which a node with the given spans may have sent a share that they lack.
func listUncovered(spans []span, losses []audit.DeclaredLoss, period interval) (uncovered []interval) {
	// A chain's ID starts with its time. Of several copies of a segment, the longest stays.
	slices.SortFunc(spans, func(a, b span) int {
		return cmp.Or(bytes.Compare(a.End.Chain[:], b.End.Chain[:]), cmp.Compare(a.SegmentIndex, b.SegmentIndex),
			cmp.Compare(b.End.BlockCount, a.End.BlockCount))
	})
	spans = slices.CompactFunc(spans, func(a, b span) bool {
		return a.End.Chain == b.End.Chain && a.SegmentIndex == b.SegmentIndex
	})
	covered := listCovered(spans, losses)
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
func (e *nodeEvidence) listBlindIntervals(period interval) []interval {
	clusterMap := e.options.Map
	type change struct {
		group placement.GroupID
		delta int
	}
	changesByTime := map[int64][]change{}
	for node := range clusterMap.AllNodesWithRemoved() {
		servingPeriod, losses := period, e.history.Losses[node]
		if removedAt, isDated := e.history.RemovalTimes[node.Group]; isDated && clusterMap.IsRemoved(node.Group) {
			servingPeriod.end = min(period.end, int64(removedAt))
		}
		if e.isHistoryIncomplete {
			losses = []audit.DeclaredLoss{{Since: 1, DeclaredAt: math.MaxInt64}}
		}
		for _, uncovered := range listUncovered(e.spans[node], losses, servingPeriod) {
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
	for node := range e.spans {
		if !options.Map.HasGroup(node.Group) {
			report.addGap("the logs have a group that the cluster map of %d groups lacks; pass the latest map", len(options.Map.Groups))
			break
		}
	}
	blind := e.listBlindIntervals(interval{options.Since.UnixMicro(), options.Until.UnixMicro()})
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
