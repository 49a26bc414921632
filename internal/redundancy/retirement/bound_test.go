package retirement

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// computeExposureProbability returns the probability that maxHolderCount independent items of a write are on
// retired disks after window, if initialCount random ones are at its start and each node dies once in 20 days.
func computeExposureProbability(initialCount int, window time.Duration) float64 {
	const nodeLifetime, itemCount = 20 * 24 * time.Hour, placement.StripeCount * placement.SlotsPerStripe
	// wayCounts[n][rank] counts the sets of n items that have rank.
	var wayCounts [itemCount + 1][placement.StripeCount*placement.SharesPerStripe + 1]float64
	wayCounts[0][0] = 1
	for range placement.StripeCount {
		previous := wayCounts
		clear(wayCounts[:])
		for count, ranks := range previous {
			for rank, wayCount := range ranks {
				for added := 0; wayCount > 0 && added <= placement.SlotsPerStripe; added++ {
					wayCounts[count+added][rank+min(added, placement.SharesPerStripe)] +=
						wayCount * countCombinations(placement.SlotsPerStripe, added)
				}
			}
		}
	}
	survival, total := math.Exp(-window.Hours()/nodeLifetime.Hours()), 0.0
	for count := maxHolderCount; count <= itemCount; count++ {
		deathCount := count - initialCount
		probability := countCombinations(itemCount-initialCount, deathCount) *
			math.Pow(1-survival, float64(deathCount)) * math.Pow(survival, float64(itemCount-count))
		for _, wayCount := range wayCounts[count][maxHolderCount:] {
			total += probability * wayCount / countCombinations(itemCount, count)
		}
	}
	return total
}

func countCombinations(total, chosen int) float64 {
	count := 1.0
	for index := range chosen {
		count *= float64(total-index) / float64(index+1)
	}
	return count
}

// The expected values are the figures of docs/threat-model.md.
func TestExposureBoundsOfTheThreatModel(t *testing.T) {
	const refreshesPerYear = 209 * 365 * 86400
	const erasureTime = 10*time.Second + store.DefaultErasureDelay // The node first retires the item.
	for delay, expectedCount := range map[time.Duration]float64{20 * time.Minute: 0.06, 30 * time.Minute: 0.45} {
		window := delay + erasureTime
		actualCount := refreshesPerYear * computeExposureProbability(DueHolderCount, window)
		require.InEpsilon(t, expectedCount, actualCount, 0.05, "erasure %v after the third death", window)
	}
	for window, expected := range map[time.Duration]float64{4 * time.Hour: 2.2e-8, 24 * time.Hour: 5.2e-4} {
		var actual float64
		for initialCount := range DueHolderCount {
			actual += computeExposureProbability(initialCount, window) / DueHolderCount
		}
		require.InEpsilon(t, expected, actual, 0.05, "no refresh for %v", window)
	}
}
