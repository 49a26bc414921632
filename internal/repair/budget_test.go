package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"sharevault/internal/timing"

	"github.com/stretchr/testify/require"
)

func TestDefaultBudgetFollowsTheNodeSize(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		recordCount    int
		storedBytes    int64
		processorCount int
		expectedPace   float64
	}{
		{"empty node", 0, 0, 2, 4e6},
		{"replacement with records only", 1_000_000, 200e6, 2, 23.75e6},
		{"few large secrets", 25_000, 1.014e9, 2, 75.59375e6},
		{"full node on one processor", 2_670_000, 1.4e9, 1, 63.4125e6},
		{"full node on many processors", 2_670_000, 1.4e9, 32, 126.825e6},
		{"oversized node", 2_670_000, 41e9, 2, 360e6},
	} {
		budget := GetDefaultBudget(testCase.recordCount, testCase.storedBytes, testCase.processorCount)
		require.InEpsilon(t, testCase.expectedPace, budget.Pace, 1e-6, testCase.name)
		require.InEpsilon(t, 360e6, budget.Limit, 1e-6, testCase.name)
	}
}

func TestSurveyWaitsOnlyForTheLimitOfTheBudget(t *testing.T) {
	const surveyBytes, pace = 18_000_000, 9_000_000
	for limit, expectedSeconds := range map[float64]float64{pace: 18.9, 40 * pace: 0.4} {
		synctest.Test(t, func(t *testing.T) {
			budget, startedAt := &ownerBudget{runtime: timing.System, limiter: rate.NewLimiter(1, budgetBurstBytes)}, time.Now()
			budget.setPace(pace, limit, maxOwnerCount)
			budget.addSurveyBytes(t.Context(), surveyBytes)
			require.InDelta(t, expectedSeconds, time.Since(startedAt).Seconds(), 0.1)
		})
	}
}
