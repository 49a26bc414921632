package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

// countPermittedStripes returns the stripes that each of requesterCount nodes may start in duration. Node 0
// asks every millisecond, and the others as honest owners do.
func countPermittedStripes(pace float64, requesterCount int, duration time.Duration) (counts []int, total int) {
	issuer, start := newPermitIssuer(), time.Unix(1e9, 0)
	issuer.setPace(pace, placement.GroupSize, start)
	counts, nextTimes := make([]int, requesterCount), make([]time.Duration, requesterCount)
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Millisecond {
		for index := range counts {
			if index > 0 && elapsed < nextTimes[index] {
				continue
			}
			requester := placement.NodeID{Group: placement.GroupID(index)}
			reply := issuer.issuePermit(requester, returnBatchSize, start.Add(elapsed))
			nextTimes[index] = elapsed + permitRetryDelay + time.Duration(index)*time.Millisecond
			if reply.IsGranted && elapsed+time.Duration(reply.DelayMilliseconds)*time.Millisecond < duration {
				counts[index], total = counts[index]+returnBatchSize, total+returnBatchSize
			}
		}
	}
	return counts, total
}

func TestReturnRateIsIndependentOfTheNumberOfOwners(t *testing.T) {
	const seconds, designWriteRate = 120, 267
	fullPace := GetDefaultBudget(2_670_000, 0, 1).Pace
	for _, requesterCount := range []int{1, 10, 400} {
		counts, total := countPermittedStripes(fullPace, requesterCount, seconds*time.Second)
		require.InEpsilon(t, fullPace/returnCostBytes, total*placement.GroupSize/seconds, 0.02)
		require.Greater(t, total*placement.GroupSize/seconds, 5*designWriteRate)
		if requesterCount > 1 {
			require.Less(t, counts[0], total/5, "the part of a node that asks without a pause")
		}
	}
	for pace, expectedRate := range map[float64]int{minDefaultPace: minReturnRate, maxDefaultPace: maxReturnRate} {
		_, total := countPermittedStripes(pace, 10, seconds*time.Second)
		// The limiter starts with one batch, and the last permit is not covered yet.
		require.InDelta(t, expectedRate*seconds/placement.GroupSize, total, 2*returnBatchSize)
	}
}
