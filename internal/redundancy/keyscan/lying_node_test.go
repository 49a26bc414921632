package keyscan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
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
