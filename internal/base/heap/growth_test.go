package heap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowthPercentFallsWithTheLiveHeap(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 20, 180 << 20: 20, 360 << 20: 10, 1 << 40: 2} {
		actual := getGrowthPercent(liveBytes, NodeGrowthPercent, MaxNodeGrowthBytes)
		require.Equal(t, expected, actual, "%d bytes", liveBytes)
	}
}
