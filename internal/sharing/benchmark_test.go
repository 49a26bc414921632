package sharing

import (
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

func benchmarkSecretSizes(b *testing.B, runOperation func(secret []byte, split *Split) error) {
	b.Helper()
	for _, size := range []int{256, 1400, 4096} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			secret := generateBytes(newRandom(0), size)
			split := mustSplit(b, newRandom(1), secret)
			b.ReportAllocs()
			for b.Loop() {
				if err := runOperation(secret, split); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkSplitSecret(b *testing.B) {
	benchmarkSecretSizes(b, func(secret []byte, _ *Split) error {
		_, err := SplitSecret(cryptorand.Reader, testPath, testWriteID, secret)
		return err
	})
}

func BenchmarkHashItem(b *testing.B) {
	benchmarkSecretSizes(b, func(_ []byte, split *Split) error {
		split.Digests[0][0] = HashItem(testWriteID, 0, 0, split.Items[0][0])
		return nil
	})
}

func combineLastShares(split *Split) error {
	var shares [threshold]Share
	for index := range shares {
		p := getSharePosition(threshold + index)
		shares[index] = Share{p.stripe, p.slot, split.Items[p.stripe][p.slot]}
	}
	_, err := CombineShares(testPath, testWriteID, shares[:])
	return err
}

func BenchmarkCombineShares(b *testing.B) {
	benchmarkSecretSizes(b, func(_ []byte, split *Split) error { return combineLastShares(split) })
}

func BenchmarkComputeContribution(b *testing.B) {
	spec := newTestRepairSpec()
	benchmarkSecretSizes(b, func(_ []byte, split *Split) error {
		_, err := ComputeContribution(spec, 1, split.Items[1][1], getConstantKey)
		return err
	})
}

func BenchmarkComputeRebuildContribution(b *testing.B) {
	spec := newTestRebuildSpec()
	benchmarkSecretSizes(b, func(_ []byte, split *Split) error {
		_, err := ComputeRebuildContribution(spec, spec.Helpers[0].Node, split.Items[1][0], getConstantKey)
		return err
	})
}

// BenchmarkTimingLeakage reports the magnitude of Welch's t statistic between the
// durations for a zero secret and for random secrets, interleaved at random. A
// value above 4.5 indicates a leak. The seeded leak branches on each secret byte.
func BenchmarkTimingLeakage(b *testing.B) {
	for _, hasSeededLeak := range []bool{false, true} {
		b.Run(fmt.Sprintf("seeded_leak=%t", hasSeededLeak), func(b *testing.B) {
			random := newRandom(21)
			var durations [2][]float64
			for b.Loop() {
				class, secret := byte(random.Uint64()&1), generateBytes(random, 256)
				for index := range secret {
					secret[index] *= class
				}
				start := time.Now()
				if hasSeededLeak {
					for index, value := range secret {
						secret[index] = multiplyBytes(value, 3)
					}
				}
				split, err := SplitSecret(random, testPath, testWriteID, secret)
				if err != nil || combineLastShares(split) != nil {
					b.Fatal("split or combine failed")
				}
				durations[class] = append(durations[class], float64(time.Since(start)))
			}
			b.ReportMetric(computeWelchStatistic(durations), "t")
		})
	}
}

// computeWelchStatistic discards samples above the joint median, which contain
// most scheduling and garbage collection noise.
func computeWelchStatistic(classes [2][]float64) float64 {
	all := slices.Sorted(slices.Values(slices.Concat(classes[:]...)))
	var means [2]float64
	var squaredError float64
	for class, samples := range classes {
		samples = slices.DeleteFunc(samples, func(sample float64) bool { return sample > all[len(all)/2] })
		count := float64(len(samples))
		for _, sample := range samples {
			means[class] += sample / count
		}
		for _, sample := range samples {
			squaredError += (sample - means[class]) * (sample - means[class]) / (count - 1) / count
		}
	}
	return math.Abs(means[0]-means[1]) / math.Sqrt(squaredError)
}
