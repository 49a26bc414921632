package sharing

import (
	cryptorand "crypto/rand"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"
)

func benchmarkSecretSizes(b *testing.B, runOperation func(format Format, secret []byte, split *Split) error) {
	b.Helper()
	for _, format := range allFormats {
		for _, size := range []int{256, 1400, 4096} {
			b.Run(fmt.Sprintf("%s/%d", format, size), func(b *testing.B) {
				secret := generateBytes(newRandom(0), size)
				split := mustSplitAs(b, format, newRandom(1), secret)
				b.ReportAllocs()
				for b.Loop() {
					if err := runOperation(format, secret, split); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func BenchmarkSplitSecret(b *testing.B) {
	benchmarkSecretSizes(b, func(format Format, secret []byte, _ *Split) error {
		_, err := format.SplitSecret(cryptorand.Reader, testPath, testWriteID, secret)
		return err
	})
}

func BenchmarkHashItem(b *testing.B) {
	benchmarkSecretSizes(b, func(_ Format, _ []byte, split *Split) error {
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
	benchmarkSecretSizes(b, func(_ Format, _ []byte, split *Split) error { return combineLastShares(split) })
}

func BenchmarkComputeContribution(b *testing.B) {
	spec, contributor, output := newTestRepairSpec(), NewContributor(1, getConstantKey), make([]byte, MaxItemSize)
	benchmarkSecretSizes(b, func(_ Format, _ []byte, split *Split) error {
		_, err := contributor.WriteContribution(spec, split.Items[1][1], output[:len(split.Items[1][1])])
		return err
	})
}

func BenchmarkComputeRebuildContribution(b *testing.B) {
	spec := newTestRebuildSpec()
	benchmarkSecretSizes(b, func(_ Format, _ []byte, split *Split) error {
		_, _, err := ComputeRebuildContribution(spec, spec.Helpers[0].Node, split.Items[1][0], getConstantKey)
		return err
	})
}

// BenchmarkTimingLeakage reports a rank statistic z that compares the duration of
// the arithmetic of split and combine for zero and for random operands, interleaved
// at random. A value above 4.5 indicates a leak. It excludes hashing and allocation,
// whose noise would hide the seeded leak: a table lookup for each payload byte.
func BenchmarkTimingLeakage(b *testing.B) {
	for _, hasSeededLeak := range []bool{false, true} {
		b.Run(fmt.Sprintf("seeded_leak=%t", hasSeededLeak), func(b *testing.B) {
			random, payload := newRandom(21), make([]byte, GetItemSize(4096))
			split, firstShares := allocateSplit(len(payload))
			shares := [threshold]Share(listShares(split)[threshold:])
			var durations [2][]time.Duration
			for b.Loop() {
				class := byte(random.Uint64() & 1)
				for _, operand := range [][]byte{payload, firstShares} {
					_, _ = random.Read(operand)
					for index := range operand {
						operand[index] *= class
					}
				}
				start := time.Now()
				if hasSeededLeak {
					for index, value := range payload {
						payload[index] = multiplyBytes(value, 3)
					}
				}
				getEncoder().encodeItems(split)
				p := interpolateShares(&shares)
				copy(payload, p.evaluate(0))
				p.release()
				durations[class] = append(durations[class], time.Since(start))
			}
			b.ReportMetric(computeRankStatistic(durations[0], durations[1]), "z")
		})
	}
}

// computeRankStatistic returns the magnitude of the Mann-Whitney z score. Ranks
// are insensitive to the outliers from scheduling and garbage collection.
func computeRankStatistic(first, second []time.Duration) float64 {
	slices.Sort(second)
	var rankSum float64
	for _, sample := range first {
		lowerCount, _ := slices.BinarySearch(second, sample)
		lowerOrEqualCount, _ := slices.BinarySearch(second, sample+1)
		rankSum += float64(lowerCount+lowerOrEqualCount) / 2
	}
	pairCount := float64(len(first)) * float64(len(second))
	return math.Abs(rankSum-pairCount/2) / math.Sqrt(pairCount*float64(len(first)+len(second)+1)/12)
}
