package keyscan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
)

// countPages scans a node whose pages cover pageWidth positions. It gives up after a million.
func countPages(pageWidth Position) (pageCount int, err error) {
	err = ScanPages(SelectAll(), func(remainder Span) (Position, error) {
		if pageCount++; pageCount == 1<<20 {
			return End, nil
		}
		return remainder.Start + pageWidth, nil
	})
	return pageCount, err
}

// A rebalance and a refresh scan each node through [ScanPages].
func TestLyingNodeCannotProlongAScanWithEmptyPages(t *testing.T) {
	pageCount, err := countPages(1)
	require.ErrorContains(t, err, "pages cover only")
	require.Equal(t, basePageCount, pageCount)
}

func TestScanOfASlowNodeFinishes(t *testing.T) {
	pageCount, err := countPages(positionsPerRange / rangePageCount)
	require.NoError(t, err)
	require.Equal(t, placement.RangeCount*rangePageCount, pageCount)
}

// The liar's empty pages advance like those of a slow node, and each can take the timeout of a call.
func TestLyingNodeProlongsAScanWithinItsPageLimit(t *testing.T) {
	pageCount, err := countPages(positionsPerRange / rangePageCount)
	knownbugtest.ExpectSymptom(t, "k32-liar-stalls-and-exhausts", err == nil && pageCount > basePageCount, "%d pages, error %v", pageCount, err)
}
