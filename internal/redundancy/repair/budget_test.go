package repair

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultBudgetFollowsTheNodeSize(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		recordCount  int
		storedBytes  int64
		expectedPace float64
	}{
		{"empty node", 0, 0, 10e6},
		{"replacement with records only", 1_000_000, 200e6, 45e6},
		{"few large secrets", 20_000, 1e9, 142e6},
		{"full node", 2_670_000, 1.8e9, 121e6},
		{"full node with the items of an earlier release", 2_670_000, 4.1e9, 360e6},
		{"node of ten times the size", 26_700_000, 18e9, 145e6},
	} {
		actual := GetDefaultBudget(testCase.recordCount, testCase.storedBytes)
		require.InEpsilon(t, testCase.expectedPace, actual.Pace, 0.01, testCase.name)
		require.InDelta(t, 360e6, actual.Limit, 0, testCase.name)
	}
}

func TestRetainedVersionsLengthenTheDelayAndKeepThePace(t *testing.T) {
	latest := NodeSize{RecordCount: 2_670_000, ItemCount: 1_869_000, LiveBytes: 1.8e9}
	retaining := NodeSize{RecordCount: latest.RecordCount, ItemCount: 3 * latest.ItemCount, LiveBytes: 4.5e9}
	require.Equal(t, latest.LiveBytes, latest.EstimateLatestBytes())
	require.Equal(t, GetDefaultBudget(latest.RecordCount, latest.LiveBytes),
		GetDefaultBudget(retaining.RecordCount, retaining.EstimateLatestBytes()))
	require.Equal(t, latest.RecordCount, latest.EstimateLoadedRecords())
	require.Equal(t, 2*latest.RecordCount, retaining.EstimateLoadedRecords())
	require.Zero(t, NodeSize{}.EstimateLatestBytes())
}
