package retirement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writesPerDeath become due in a cluster with 67,000 secrets of one version for each node: 209 a second for
// 30 deaths a day.
const writesPerDeath = 209 * 86400 / 30

// clearBacklog returns the time in which one of workerCount equal workers refreshes its share of dueCount
// writes, and the highest rate of all together.
func clearBacklog(p *pacer, dueCount float64, nodeCount, workerCount int) (elapsed time.Duration, maxRate float64) {
	for dueCount /= float64(workerCount); dueCount > 0; elapsed += time.Second {
		secretsPerSecond := p.updateRate(dueCount, nodeCount/workerCount, nodeCount)
		dueCount, maxRate = dueCount-secretsPerSecond, max(maxRate, secretsPerSecond*float64(workerCount))
	}
	return elapsed, maxRate
}

func TestBacklogEndsWithinTwentyMinutesAtEverySize(t *testing.T) {
	const workerCount, maxRate = 60, 160
	for _, nodeCount := range []int{120, 480, 600, 1200, 6000} {
		for _, versionCount := range []float64{1, 3, 10} {
			t.Run(fmt.Sprintf("%d nodes, %v versions", nodeCount, versionCount), func(t *testing.T) {
				elapsed, _ := clearBacklog(&pacer{maxRate: maxRate}, versionCount*writesPerDeath, nodeCount, workerCount)
				require.Less(t, elapsed, 20*time.Minute)
			})
		}
	}
}

func TestRateFollowsOnlyTheCurrentBacklog(t *testing.T) {
	const nodeCount, workerCount = 600, 12
	p := &pacer{maxRate: 160}
	for _, backlog := range []struct{ dueCount, expectedRate float64 }{
		{100 * writesPerDeath, workerCount * p.maxRate},
		{writesPerDeath, 669},
		{writesPerDeath / 2, nodeCount},
	} {
		_, actualRate := clearBacklog(p, backlog.dueCount, nodeCount, workerCount)
		require.InDelta(t, backlog.expectedRate, actualRate, 1, "%v due writes", backlog.dueCount)
	}
}
