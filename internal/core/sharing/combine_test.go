package sharing

import (
	"bytes"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

var testSecret = []byte("recovery code")

func requireCombineError(t *testing.T, shares []Share, expected error) {
	t.Helper()
	if secret, err := CombineShares(testPath, testWriteID, shares); secret != nil || !errors.Is(err, expected) {
		t.Fatalf("CombineShares returned %d bytes and error %v, expected error %v", len(secret), err, expected)
	}
}

func TestCombineRequiresExactlyEightShares(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		shares := listShares(mustSplitAs(t, format, newRandom(6), testSecret))
		for mask := range uint(1 << shareCount) {
			var subset []Share
			for rest := mask; rest != 0; rest &= rest - 1 {
				subset = append(subset, shares[bits.TrailingZeros(rest)])
			}
			if len(subset) < threshold {
				requireCombineError(t, subset, ErrTooFewShares)
			} else {
				requireSecret(t, subset, testSecret)
			}
		}
	})
}

func TestCombineDetectsEveryBitFlip(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		shares := listShares(mustSplitAs(t, format, newRandom(7), testSecret))[4:12]
		for _, share := range shares {
			for bit := range 8 * len(share.Data) {
				share.Data[bit/8] ^= 1 << (bit % 8)
				requireCombineError(t, shares, ErrIntegrity)
				share.Data[bit/8] ^= 1 << (bit % 8)
			}
		}
		requireSecret(t, shares, testSecret)
	})
}

func TestCombineIgnoresInvalidPositions(t *testing.T) {
	shares := listShares(mustSplit(t, newRandom(8), testSecret))
	for _, p := range []position{{-1, 0}, {4, 0}, {258, 0}, {2, 4}, {2, 7}, {0, 255}, {0, 0}} {
		invalid := []Share{{p.stripe, p.slot, shares[8].Data}}
		requireCombineError(t, slices.Concat(invalid, shares[:7]), ErrTooFewShares)
		requireSecret(t, slices.Concat(invalid, shares[:8]), testSecret)
	}
}

func TestCombineRejectsInvalidLengths(t *testing.T) {
	for _, size := range []int{0, 1, 8, 24, 32, 48, 64, 127, 129, GetItemSize(MaxSecretSize) + 16, MaxItemSize + 128} {
		shares := listShares(mustSplit(t, newRandom(9), testSecret))
		for index := range shares {
			shares[index].Data = make([]byte, size)
		}
		requireCombineError(t, shares, ErrIntegrity)
	}
}

func TestCombineToleratesWrongShares(t *testing.T) {
	runEachFormat(t, func(t *testing.T, format Format) {
		random := newRandom(10)
		correct := listShares(mustSplitAs(t, format, random, testSecret))
		corrupt := slices.Clone(correct)
		for index := range corrupt {
			corrupt[index].Data = generateBytes(random, format.GetItemSize(len(testSecret)))
		}
		otherVersion, err := format.SplitSecret(random, testPath, WriteID{9}, []byte("another value"))
		if err != nil {
			t.Fatal(err)
		}
		longer := listShares(mustSplitAs(t, format, random, make([]byte, 500)))
		otherFormat := listShares(mustSplitAs(t, allFormats[1-slices.Index(allFormats, format)], random, testSecret))
		wrongShares := map[string][]Share{
			"7 shares of the other format": otherFormat[9:],
			"one corrupt share":            corrupt[15:],
			"false duplicate":              corrupt[:1],
			"9 corrupt shares":             corrupt[7:],
			"8 shares of another version":  listShares(otherVersion)[8:],
			"other lengths":                slices.Concat(longer[:7], []Share{{3, 0, nil}, {3, 1, []byte{1}}}, corrupt[7:]),
			"repeated entries":             slices.Repeat(slices.Concat(corrupt[:2], correct[:2]), 20),
		}
		for name, wrong := range wrongShares {
			t.Run(name, func(t *testing.T) {
				requireCombineError(t, slices.Concat(wrong, correct[:7], corrupt[7:8]), ErrIntegrity)
				shares := slices.Concat(wrong, correct[:8])
				requireSecret(t, shares, testSecret)
				rand.New(random).Shuffle(len(shares), func(a, b int) { shares[a], shares[b] = shares[b], shares[a] })
				requireSecret(t, shares, testSecret)
			})
		}
	})
}

// An unbounded search of 64 shares would visit 4.4e9 subsets.
func TestCombineBoundsTheSearch(t *testing.T) {
	random := newRandom(11)
	var shares []Share
	for index := range 64 {
		p := getSharePosition(index % shareCount)
		shares = append(shares, Share{p.stripe, p.slot, generateBytes(random, minCompactSize)})
	}
	requireCombineError(t, shares, ErrIntegrity)
}

func FuzzCombineShares(f *testing.F) {
	shares := listShares(mustSplit(f, newRandom(12), testSecret))
	f.Add(0, uint8(0), shares[0].Data)
	f.Add(-1, uint8(200), []byte{})
	f.Add(2, uint8(1), shares[0].Data)
	f.Fuzz(func(t *testing.T, stripe int, slot uint8, data []byte) {
		fuzzed := []Share{{stripe, Slot(slot), data}}
		if secret, err := CombineShares(testPath, testWriteID, slices.Concat(fuzzed, shares[9:])); err == nil && !bytes.Equal(secret, testSecret) {
			t.Fatal("CombineShares returned a wrong secret")
		}
		requireSecret(t, slices.Concat(fuzzed, shares[8:]), testSecret)
	})
}
