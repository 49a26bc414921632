package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestMarginIndexDelaysEachListedKeyLonger(t *testing.T) {
	var index marginIndex
	unplaced, exhausted, fresh := placement.KeyID{1}, placement.KeyID{2}, placement.KeyID{3}
	index.setCounts(unplaced, MarginCounts{0: 1})
	index.setCounts(exhausted, MarginCounts{2: 1})
	index.setCounts(exhausted, MarginCounts{1: 1})
	index.setCounts(fresh, MarginCounts{})
	require.Equal(t, MarginCounts{1, 1, 0, 0}, index.getCounts())

	var listedAt []time.Duration
	for uptime := time.Duration(0); uptime < 8*minListingDelay; uptime += time.Second {
		if keys := index.takeListings(0, 10, uptime); len(keys) > 0 {
			require.Equal(t, []marginListing{{key: unplaced}}, keys)
			listedAt = append(listedAt, uptime)
		}
	}
	require.Equal(t, []time.Duration{0, minListingDelay, 3 * minListingDelay, 7 * minListingDelay}, listedAt)
	index.setCounts(unplaced, MarginCounts{})
	require.Equal(t, MarginCounts{0, 1, 0, 0}, index.getCounts())
}
