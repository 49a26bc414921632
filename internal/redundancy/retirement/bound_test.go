package retirement

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const nodeLifetime, itemCount = 20 * 24 * time.Hour, placement.StripeCount * placement.SlotsPerStripe

// computeExposureProbability returns the probability that maxHolderCount independent items of a write are on
// retired disks after window, if initialCount random ones are at its start and each node dies once in 20 days.
func computeExposureProbability(initialCount int, window time.Duration) float64 {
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

// computeBacklogExposure is computeExposureProbability for a write that waits for up to delay with
// DueHolderCount retired holders, and is erased urgentWindow after the next death.
func computeBacklogExposure(delay, urgentWindow time.Duration) float64 {
	deathProbability := 1 - math.Exp(-(itemCount-DueHolderCount)*delay.Hours()/nodeLifetime.Hours())
	return deathProbability * computeExposureProbability(DueHolderCount+1, urgentWindow)
}

// computeYearlyExposure returns the expected writes that ordinary operation exposes in a year.
func computeYearlyExposure(versionCount, gatewayCount int) float64 {
	refreshesPerYear := float64(versionCount) * 209 * 365 * 86400
	const erasureTime = 10*time.Second + store.DefaultErasureDelay // The node first retires the item.
	// A second death in one group makes 400,000 secrets urgent, and a gateway refreshes 160 writes a second.
	urgentDelay := deathDelay + 30*time.Second + time.Duration(versionCount)*400_000*time.Second/time.Duration(gatewayCount*160)
	// A put replaces a write in 10,000 s on average, and its erasure may then be deferred.
	replacedFraction := float64(urgentDelay) / float64(10_000*time.Second)
	const delay = 20 * time.Minute
	refreshed := computeBacklogExposure(delay+erasureTime, urgentDelay+erasureTime)
	replaced := replacedFraction * computeBacklogExposure(delay, urgentDelay/2+store.DeferredErasureDelay)
	return refreshesPerYear * (refreshed + replaced)
}

// The expected values are the figures of docs/reference/threat-model.md.
func TestExposureBoundsOfTheThreatModel(t *testing.T) {
	require.InEpsilon(t, 0.002, computeYearlyExposure(1, 12), 0.05)
	for window, expected := range map[time.Duration]float64{4 * time.Hour: 2.2e-8, 24 * time.Hour: 5.2e-4} {
		var actual float64
		for initialCount := range DueHolderCount {
			actual += computeExposureProbability(initialCount, window) / DueHolderCount
		}
		require.InEpsilon(t, expected, actual, 0.05, "no refresh for %v", window)
	}
}

// The expected values are the figures of docs/reference/threat-model.md for 3 versions of each secret.
func TestExposureBoundsWithThreeVersions(t *testing.T) {
	for gatewayCount, expected := range map[int]float64{12: 0.125, 60: 0.0025} {
		require.InEpsilon(t, expected, computeYearlyExposure(3, gatewayCount), 0.05, "%d gateways", gatewayCount)
	}
}
