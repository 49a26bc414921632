package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/replytime"
)

func TestCongestedCallsLeaveTogetherAtTheEndOfAPeriod(t *testing.T) {
	const millisecond = time.Millisecond
	start := time.Unix(1_800_000_000, 0)
	for congestion, period := range map[time.Duration]time.Duration{
		5 * millisecond: 4 * millisecond, 7 * millisecond: 16 * millisecond, time.Second: maxBatchPeriod,
	} {
		for offset := time.Duration(0); offset < period; offset += 300 * time.Microsecond {
			delay := newCongestionDelays(congestion).getBatchDelay(start.Add(offset))
			require.Equal(t, period+alignmentMargin, offset+delay, "congestion %v", congestion)
		}
	}
	require.Zero(t, newCongestionDelays(congestionAllowance).getBatchDelay(start))
}

func TestOnlyCongestionDiscountsTheDelayOfANode(t *testing.T) {
	late := replytime.Estimate{Typical: 40 * time.Millisecond, Tail: 60 * time.Millisecond, IsFrequent: true}
	stalled := replytime.Estimate{Typical: 2 * time.Second, Tail: 2 * time.Second, IsFrequent: true}

	require.Equal(t, late, newCongestionDelays(congestionAllowance).discountQueueing(late))
	require.Zero(t, newCongestionDelays(10*time.Millisecond).discountQueueing(late))
	require.Equal(t, stalled, newCongestionDelays(time.Second).discountQueueing(stalled))
}

func TestReadDelayCountsAsCongestionOnlyAsFarAsPingsConfirmIt(t *testing.T) {
	const millisecond = time.Millisecond
	require.Equal(t, 9*millisecond, estimateCongestion(5*millisecond, 9*millisecond))
	require.Equal(t, 5*millisecond, estimateCongestion(5*millisecond, millisecond))
	require.LessOrEqual(t, estimateCongestion(millisecond, time.Second), congestionAllowance)
}
