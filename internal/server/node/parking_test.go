package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
)

func TestParkingOutlastsARekeyWithStarvedMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		parked := parkedRequests{runtime: timing.System}
		var isServed atomic.Bool
		parked.serveOrPark(func() bool { return false }, func() { isServed.Store(true) })
		time.Sleep(2 * time.Second)
		require.False(t, isServed.Load())
		parked.releaseRequests()
		require.True(t, isServed.Load())
	})
}

func TestFullParkingQueueKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = maxParkedCount + 2
		parked := parkedRequests{runtime: timing.System}
		var served []int
		for index := range requestCount {
			parked.serveOrPark(func() bool { return false }, func() { served = append(served, index) })
		}
		parked.releaseRequests()
		require.Len(t, served, requestCount)
		require.True(t, slices.IsSorted(served), "the first requests served are %v", served[:4])

		parked.serveOrPark(func() bool { return false }, func() { served = nil })
		require.NotNil(t, served, "a request was not parked after the next epoch")
		parked.releaseRequests()
	})
}
