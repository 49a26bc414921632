package heap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowthPercentFallsWithTheLiveHeap(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 20, 400 << 20: 20, 800 << 20: 10, 2 << 30: 3, 1 << 40: 3} {
		require.Equal(t, expected, getGrowthPercent(liveBytes, NodeGrowthPercent, MaxNodeGrowthBytes), "%d bytes", liveBytes)
	}
}
