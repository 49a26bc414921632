// Package keyscan is the paged scan of nodes' keys that rebuild, refresh and rebalance share.
//
// A request names a [Span]. The node visits its keys in ascending order with [VisitPage], and
// replies with the [Position] at which the page ended. A page can end at any key, so its size
// and duration do not depend on the number of keys. Nodes keep no state between pages.
// A [Scanner] joins the pages of all nodes into windows, which [NewJob] passes to the driver of bulk jobs.
package keyscan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// ErrSlowNode reports a node that needs too many pages, or far longer than its group.
var ErrSlowNode = errors.New("the scan of the node is too slow")

// Position is the first 7 bytes of a key, or [End].
type Position uint64

const (
	// End follows the position of every key.
	End Position = 1 << 56

	positionsPerBucket = End / replica.BucketCount
	positionsPerRange  = End / placement.RangeCount
)

// A scan of one node may take basePageCount pages, plus rangePageCount for each key range that it has
// passed. A full node needs about 20 for each of its ranges, of which it has one in 15.
const (
	basePageCount  = 4096
	rangePageCount = 256
)

// GetPosition returns the position of key.
func GetPosition(key placement.KeyID) Position { return Position(binary.BigEndian.Uint64(key[:]) >> 8) }

// GetRange returns the key range of p, or the number of key ranges for [End].
func (p Position) GetRange() placement.RangeIndex { return placement.RangeIndex(p / positionsPerRange) }

// Code implements [codec.Message].
func (p *Position) Code(c *codec.Codec) { codec.Index(c, p, End+1) }

// Span selects the keys whose positions are at least Start and below End. The zero value is empty.
type Span struct {
	Start, End Position
	// Ranges, unless it is empty, restricts the span to these key ranges. It is ascending.
	Ranges []placement.RangeIndex
}

// SelectAll returns the span of all keys.
func SelectAll() Span { return Span{End: End} }

// SelectRanges returns the span of ranges, which must be ascending and not empty.
func SelectRanges(ranges []placement.RangeIndex) Span {
	first, last := Position(ranges[0]), Position(ranges[len(ranges)-1])
	return Span{Start: first * positionsPerRange, End: (last + 1) * positionsPerRange, Ranges: ranges}
}

// GetRangeFraction returns the part of the key range index that lies from Start to End.
func (s *Span) GetRangeFraction(index placement.RangeIndex) float64 {
	start, end := max(s.Start, Position(index)*positionsPerRange), min(s.End, Position(index+1)*positionsPerRange)
	return float64(max(start, end)-start) / float64(positionsPerRange)
}

// ListRanges returns those of Ranges that lie at least in part from Start to End.
func (s *Span) ListRanges() []placement.RangeIndex {
	return slices.DeleteFunc(slices.Clone(s.Ranges), func(index placement.RangeIndex) bool {
		return s.GetRangeFraction(index) == 0
	})
}

// CountRanges returns the sum of [Span.GetRangeFraction] over Ranges.
func (s *Span) CountRanges() (count float64) {
	for _, index := range s.Ranges {
		count += s.GetRangeFraction(index)
	}
	return count
}

func (s *Span) containsPosition(position Position) bool {
	return s.Start <= position && position < s.End && s.containsRange(position.GetRange())
}

func (s *Span) containsRange(index placement.RangeIndex) bool {
	_, isFound := slices.BinarySearch(s.Ranges, index)
	return isFound || len(s.Ranges) == 0
}

// IsEmpty reports whether no position remains.
func (s *Span) IsEmpty() bool { return s.Start >= s.End }

// Code implements [codec.Message].
func (s *Span) Code(c *codec.Codec) {
	s.Start.Code(c)
	s.End.Code(c)
	CodeRanges(c, &s.Ranges)
	c.Require(s.Start <= s.End)
}

// CodeRanges codes an ascending list of key ranges.
func CodeRanges(c *codec.Codec, ranges *[]placement.RangeIndex) {
	codec.List(c, ranges, func(index *placement.RangeIndex, c *codec.Codec) {
		codec.Index(c, index, placement.RangeCount)
	})
	c.Require(len(*ranges) <= placement.RangeCount && slices.IsSorted(*ranges))
}

// checkNext rejects a page that would make a scan loop or leave the span.
func (s *Span) checkNext(next Position) error {
	if next <= s.Start || next > s.End {
		return fmt.Errorf("page ended at position %#x, expected above %#x and at most %#x", next, s.Start, s.End)
	}
	return nil
}

// ScanPages calls fetchPage with the remainder of span until that is empty. fetchPage
// returns the position at which the node's page ended. The scan fails if the node needs more pages
// than an honest one can.
func ScanPages(span Span, fetchPage func(remainder Span) (next Position, err error)) error {
	for start, pageCount := span.Start, 0; !span.IsEmpty(); pageCount++ {
		if limit := basePageCount + rangePageCount*int((span.Start-start)/positionsPerRange); pageCount >= limit {
			return fmt.Errorf("%w: %d pages cover only the positions from %#x to %#x", ErrSlowNode, pageCount, start, span.Start)
		}
		next, err := fetchPage(span)
		if err != nil {
			return err
		}
		if err := span.checkNext(next); err != nil {
			return err
		}
		span.Start = next
	}
	return nil
}
