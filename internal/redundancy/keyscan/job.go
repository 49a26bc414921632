package keyscan

import (
	"context"
	"slices"
	"strconv"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// maxFirstWindowBytes bounds the pages that the first windows of all parts may draw at once. A request for a whole
// part saves round trips in a small cluster, but draws a page from every node: 4.7 GB from 600.
const maxFirstWindowBytes = 200 << 20

// NewJob returns a job whose pages are the windows of ranges, which must be ascending. planWindow returns the
// items of a window; after an error, the job's retry repeats that window. The caller sets ProcessItem.
func NewJob[Entry, Item any](
	scanner *Scanner[Entry], ranges []placement.RangeIndex,
	planWindow func(ctx context.Context, window *Window[Entry]) ([]Item, error),
) *bulk.Job[Item] {
	// A window of a large cluster lies in one key range, and so occupies only 4 groups.
	partCount := min(len(scanner.GetMap().Groups)/placement.StripeCount, bulk.ConcurrentPartCount, len(ranges))
	firstWidth := End
	if partCount*len(scanner.GetMap().Groups)*placement.GroupSize*MaxPageSize > maxFirstWindowBytes {
		firstWidth = positionsPerRange
	}
	listPages := func(ctx context.Context, part int, cursor string, emit func(bulk.Page[Item]) error) error {
		remainder := SelectRanges(ranges[part*len(ranges)/partCount : (part+1)*len(ranges)/partCount])
		if position, err := strconv.ParseUint(cursor, 16, 64); err == nil {
			remainder.Start = Position(position)
		}
		// The width of a request bounds the entries that nodes send beyond the end of its window.
		for width := firstWidth; !remainder.IsEmpty(); {
			end := min(remainder.Start+width, remainder.End)
			window := scanner.scanWindow(ctx, Span{remainder.Start, end, remainder.Ranges})
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			items, err := planWindow(ctx, window)
			if err != nil {
				return err
			}
			remainder.Start, width = window.End, min(2*(window.End-window.Start), End)
			remainder.skipUnselectedRanges()
			page := bulk.Page[Item]{
				Items: items, Next: strconv.FormatUint(uint64(remainder.Start), 16),
				Fraction: 1 - remainder.CountRanges()/float64(len(remainder.Ranges)),
			}
			if err := emit(page); err != nil {
				return err
			}
		}
		return nil
	}
	return &bulk.Job[Item]{PartCount: partCount, ListPages: listPages}
}

// skipUnselectedRanges moves the start of s to its first selected position, if it has one.
func (s *Span) skipUnselectedRanges() {
	if index, _ := slices.BinarySearch(s.Ranges, s.Start.GetRange()); index < len(s.Ranges) {
		s.Start = max(s.Start, Position(s.Ranges[index])*positionsPerRange)
	}
}
