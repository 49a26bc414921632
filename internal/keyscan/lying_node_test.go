package keyscan

import (
	"errors"
	"testing"

	"sharevault/internal/knownbugtest"
)

// A rebalance and a refresh scan each node through [ScanPages]. The liar ends each page after one position.
func TestLyingNodeProlongsAScanWithEmptyPages(t *testing.T) {
	const maxPageCount = 1 << 20
	errPageLimit, pageCount := errors.New("test has reached maxPageCount"), 0
	err := ScanPages(SelectAll(), func(remainder Span) (Position, error) {
		if pageCount++; pageCount == maxPageCount {
			return 0, errPageLimit
		}
		return remainder.Start + 1, nil
	})
	knownbugtest.ExpectSymptom(t, "k32-liar-stalls-and-exhausts", errors.Is(err, errPageLimit), "%d pages, error %v", pageCount, err)
}
