package rebuild

import (
	"context"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// rangeResult is what the latest scan of a key range found.
type rangeResult struct {
	isWhole                       bool
	stripeCount, lostVersionCount int
	// hasOtherHolder is true if a stripe is outside the primary groups of the range.
	hasOtherHolder bool
}

// startPass returns the key ranges that no earlier pass found whole. In a large cluster, some
// stripe always awaits local repair, so a scan of all keys would never find all of them whole.
func (r *runner) startPass() (ranges []placement.RangeIndex) {
	if latest := r.liveMap.Get(); latest != r.Map {
		r.Map = latest
		clear(r.ranges[:]) // The earlier passes did not ask the groups that it adds.
	}
	r.updateReport(func(report *Report) {
		report.PassCount++
		report.Pass = Pass{IncompleteStripeCounts: map[Reason]int{}, UnavailableGroups: []placement.GroupID{}}
		for _, index := range r.Shard.ListRanges() {
			if result := &r.ranges[index]; result.isWhole {
				report.StripeCount += result.stripeCount
				report.LostVersionCount += result.lostVersionCount
			} else {
				ranges, *result = append(ranges, index), rangeResult{isWhole: true}
			}
		}
	})
	return ranges
}

// runPass scans the key ranges that may have an incomplete stripe, and rebuilds what it can.
func (r *runner) runPass(ctx context.Context) {
	ranges := r.startPass()
	scanner := &keyscan.Scanner[Entry]{
		GetMap: func() *placement.Map { return r.Map }, FetchPage: r.fetchPage,
		GetPosition: func(entry *Entry) keyscan.Position { return keyscan.GetPosition(entry.Key) },
	}
	scannedShare := float64(len(ranges)) / float64(len(r.Shard.ListRanges()))
	r.runJob(ctx, keyscan.NewJob(scanner, ranges, r.planWindow), func(progress *bulk.Progress) {
		r.updateReport(func(report *Report) {
			report.ScannedFraction = 1 - scannedShare*(1-progress.Fraction)
			report.RemainingTime = progress.EstimateRemainingTime()
		})
	})
}

func (r *runner) fetchPage(
	ctx context.Context, _ *placement.Map, node placement.NodeID, span keyscan.Span,
) ([]Entry, keyscan.Position, error) {
	var page Inventory
	err := r.callNode(ctx, node, &ListRequest{span, uint64(time.Since(r.lastLossTime).Microseconds())}, &page)
	if err == nil {
		r.lives.recordLife(node, page.LifeID)
	}
	return page.Entries, page.Next, err
}

// planWindow also records the groups with too few answers, whose keys the window may omit.
func (r *runner) planWindow(ctx context.Context, window *keyscan.Window[Entry]) ([]batch, error) {
	unavailable := window.ListUnavailableGroups()
	r.updateReport(func(report *Report) {
		for _, err := range window.Errors {
			report.LastError = err.Error()
		}
		report.UnavailableGroups = append(report.UnavailableGroups, unavailable...)
		slices.Sort(report.UnavailableGroups)
		report.UnavailableGroups = slices.Compact(report.UnavailableGroups)
		for _, index := range window.ListRanges() {
			r.ranges[index].isWhole = r.ranges[index].isWhole && len(unavailable) == 0
		}
	})
	lists := map[placement.NodeID]*Inventory{}
	for node, entries := range window.Entries {
		lists[node] = &Inventory{Entries: entries}
	}
	return r.createBatches(r.planPage(ctx, lists)), nil
}
