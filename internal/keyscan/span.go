// Package keyscan is the paged scan of nodes' keys that rebuild, refresh and rebalance share.
//
// A request names a [Span]. The node visits its keys in ascending order with [VisitPage], and
// replies with the [Position] at which the page ended. A page can end at any key, so its size
// and duration do not depend on the number of keys. Nodes keep no state between pages.
package keyscan

import (
	"encoding/binary"
	"fmt"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/replica"
)

// Position is the first 7 bytes of a key, or [End].
type Position uint64

const (
	// End follows the position of every key.
	End Position = 1 << 56

	positionsPerBucket = End / replica.BucketCount
	positionsPerRange  = End / placement.RangeCount
)

// GetPosition returns the position of key.
func GetPosition(key placement.KeyID) Position { return Position(binary.BigEndian.Uint64(key[:]) >> 8) }

// Code implements [codec.Message].
func (p *Position) Code(c *codec.Codec) { codec.Index(c, p, End+1) }

// Span selects the keys whose positions are at least Start and below End. The zero value is empty.
type Span struct {
	Start, End Position
	// Ranges, unless it is empty, restricts the span to these key ranges.
	Ranges []placement.RangeIndex
}

// SelectAll returns the span of all keys.
func SelectAll() Span { return Span{End: End} }

// IsEmpty reports whether no position remains.
func (s *Span) IsEmpty() bool { return s.Start >= s.End }

// Code implements [codec.Message].
func (s *Span) Code(c *codec.Codec) {
	s.Start.Code(c)
	s.End.Code(c)
	codec.List(c, &s.Ranges, func(index *placement.RangeIndex, c *codec.Codec) {
		codec.Index(c, index, placement.RangeCount)
	})
	c.Require(s.Start <= s.End && len(s.Ranges) <= placement.RangeCount)
}

// checkNext rejects a page that would make a scan loop or leave the span.
func (s *Span) checkNext(next Position) error {
	if next <= s.Start || next > s.End {
		return fmt.Errorf("page ended at position %#x, expected above %#x and at most %#x", next, s.Start, s.End)
	}
	return nil
}

// ScanPages calls fetchPage with the remainder of span until that is empty. fetchPage
// returns the position at which the node's page ended.
func ScanPages(span Span, fetchPage func(remainder Span) (next Position, err error)) error {
	for !span.IsEmpty() {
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
