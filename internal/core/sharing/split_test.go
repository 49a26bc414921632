package sharing

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestSplitAndCombineAtSizeBoundaries(t *testing.T) {
	expectedItemSizes := map[Format]map[int]int{
		FormatShamir:  {0: 128, 60: 128, 61: 256, 256: 384, 4096: 4224, MaxSecretSize: MaxItemSize},
		FormatCompact: {0: 40, 12: 40, 13: 56, 140: 56, 141: 72, 256: 72, 4096: 552, MaxSecretSize: 8248},
	}
	runEachFormat(t, func(t *testing.T, format Format) {
		random := newRandom(2)
		for secretSize, expectedItemSize := range expectedItemSizes[format] {
			secret := generateBytes(random, secretSize)
			split := mustSplitAs(t, format, random, secret)
			for _, p := range listPositions() {
				item := split.Items[p.stripe][p.slot]
				if len(item) != expectedItemSize || cap(item) != expectedItemSize {
					t.Fatalf("%v has length %d and capacity %d, expected %d", p, len(item), cap(item), expectedItemSize)
				}
			}
			requireSecret(t, listShares(split)[5:13], secret)
		}
	})
}

func TestItemSizeDeterminesTheFormat(t *testing.T) {
	secretCounts := map[int]int{}
	for _, format := range allFormats {
		for secretSize := range MaxSecretSize + 1 {
			itemSize := format.GetItemSize(secretSize)
			if secretCounts[itemSize]++; getFormat(itemSize) != format {
				t.Fatalf("a %v item of %d bytes has the format %v", format, itemSize, getFormat(itemSize))
			}
		}
	}
	for size := -lengthGranularity; size < 2*MaxItemSize; size++ {
		if IsValidItemSize(size) != (secretCounts[size] > 0) {
			t.Fatalf("IsValidItemSize(%d) is %t, but %d secret lengths have that size",
				size, IsValidItemSize(size), secretCounts[size])
		}
	}
	// The first and the last size of each format stand for fewer secret lengths.
	maps.DeleteFunc(secretCounts, func(_, count int) bool { return count == 128 })
	require.ElementsMatch(t, []int{40, 8248, 128, MaxItemSize}, slices.Collect(maps.Keys(secretCounts)))
}

// No cipher expands a seed: the random shares are the bytes of the source.
func TestRandomSharesComeFromTheRandomSource(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		var consumed bytes.Buffer
		split := mustSplitAs(t, format, io.TeeReader(newRandom(3), &consumed), make([]byte, 1000))
		var randomShares []byte
		for _, share := range listShares(split)[:randomShareCount] {
			columns := splitHalves(share.Data)
			if format == FormatCompact {
				columns, _ = splitColumns(share.Data)
			}
			randomShares = appendColumns(randomShares, columns)
		}
		require.Equal(t, consumed.Bytes()[keySize:], randomShares)

		consumed.Reset()
		deltas, err := SplitZero(io.TeeReader(newRandom(4), &consumed), testWriteID, len(split.Items[0][0]))
		require.NoError(t, err)
		require.Equal(t, consumed.Bytes(), slices.Concat(slices.Concat(deltas.Items[0][:4], deltas.Items[1][:3])...))
	})
}

func TestSplitRejectsOversizedSecret(t *testing.T) {
	if split, err := SplitSecret(newRandom(0), testPath, testWriteID, make([]byte, MaxSecretSize+1)); split != nil || err == nil {
		t.Error("SplitSecret accepted MaxSecretSize+1 bytes")
	}
}

func TestSplitAbortsWhenRandomSourceFails(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		sourceErr := errors.New("random source failure")
		for _, availableSize := range []int64{0, 1, 32, 255} {
			random := io.MultiReader(io.LimitReader(newRandom(0), availableSize), iotest.ErrReader(sourceErr))
			if split, err := format.SplitSecret(random, testPath, testWriteID, nil); split != nil || !errors.Is(err, sourceErr) {
				t.Errorf("with %d random bytes the error is %v, expected %v and no split", availableSize, err, sourceErr)
			}
		}
	})
}

// Two splits of one constant secret must have no 8-byte word in common, whether
// between items, between offsets or between coefficients.
func TestSplitsUseFreshRandomness(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		random, words := newRandom(3), map[[8]byte]bool{}
		for range 2 {
			split := mustSplitAs(t, format, random, make([]byte, 1000))
			coefficients := interpolateCoefficients(split)
			values := append(coefficients[1:], coefficients[0][:frameOffset])
			for stripe := range split.Items {
				values = append(values, split.Items[stripe][:]...)
			}
			for word := range slices.Chunk(slices.Concat(values...), 8) {
				if words[[8]byte(word)] {
					t.Fatalf("word %x occurs twice", word)
				}
				words[[8]byte(word)] = true
			}
		}
	})
}

// isUniform applies a two-sided chi-square test with 255 degrees of freedom, at
// a significance level of about 1e-6.
func isUniform(values []byte) bool {
	var counts [256]float64
	for _, value := range values {
		counts[value]++
	}
	expected, statistic := float64(len(values))/256, 0.0
	for _, count := range counts {
		statistic += (count - expected) * (count - expected) / expected
	}
	return statistic > 160 && statistic < 380
}

func TestCoefficientsAreUniform(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		random := newRandom(4)
		var samples [threshold][]byte
		for len(samples[0]) < 128_000 {
			for degree, values := range interpolateCoefficients(mustSplitAs(t, format, random, []byte("constant"))) {
				samples[degree] = append(samples[degree], values...)
			}
		}
		for degree := 1; degree < threshold; degree++ {
			if !isUniform(samples[degree]) {
				t.Errorf("coefficients of degree %d are not uniform", degree)
			}
			if isUniform(bytes.ReplaceAll(samples[degree], []byte{0}, nil)) {
				t.Errorf("isUniform accepts the seeded bias: coefficients of degree %d without zero", degree)
			}
		}
	})
}

func TestClearZeroesAllItems(t *testing.T) {
	split := mustSplit(t, newRandom(5), []byte("secret"))
	items := split.Items
	split.Clear()
	for _, p := range listPositions() {
		if !bytes.Equal(items[p.stripe][p.slot], make([]byte, minCompactSize)) {
			t.Errorf("%v is not zero after Clear", p)
		}
	}
}
