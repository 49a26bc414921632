package signedset

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVersionTimeFollowsNoFastSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fast := time.Now()
		correct := fast.Add(-60 * 24 * time.Hour)
		for _, siteTimes := range [][]time.Time{{correct, fast}, {correct, correct, fast}, {correct, correct, correct, fast}} {
			clock := newClock(siteTimes, fast)
			require.WithinDuration(t, correct, clock.GetRange(fast).SiteTime, maxSiteSkew)
		}
	})
}
