package bulk

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Shard is one of several equal sets of key ranges, for one process of a job. The zero value has all key ranges.
// It implements the flag value "I/N", in which I counts from 1.
type Shard struct{ index, count int }

// Set parses "I/N".
func (s *Shard) Set(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > placement.RangeCount {
		return fmt.Errorf("shard is %q, expected I/N with 1 <= I <= N <= %d", text, placement.RangeCount)
	}
	*s = Shard{index: number - 1, count: count}
	return nil
}

func (s *Shard) String() string { return fmt.Sprintf("%d/%d", s.index+1, max(s.count, 1)) }

// Type names the value in the usage of a flag.
func (*Shard) Type() string { return "I/N" }

// ContainsRange reports whether s has the key range index.
func (s *Shard) ContainsRange(index placement.RangeIndex) bool {
	return int(index)*s.count/placement.RangeCount == s.index
}

// ListRanges returns the key ranges of s in ascending order.
func (s *Shard) ListRanges() (ranges []placement.RangeIndex) {
	for index := range placement.RangeIndex(placement.RangeCount) {
		if s.ContainsRange(index) {
			ranges = append(ranges, index)
		}
	}
	return ranges
}
