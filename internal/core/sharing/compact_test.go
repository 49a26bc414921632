package sharing

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// columnPair tells which of the low and the high byte of one GF(2^16) element are key columns.
// The others are body columns, all of whose coefficients count as public.
type columnPair [2]bool

// byteForm expresses one byte of an element in the 8 low and the 8 high bytes of the coefficients.
type byteForm [2 * threshold]byte

// byteBasis holds rows with the value 1 at their pivot, and 0 at the pivots of earlier rows.
type byteBasis struct {
	rows   [2 * threshold]byteForm
	pivots [2 * threshold]int
	rank   int
}

// addRow reports whether row is outside the span, and then extends the basis.
func (b *byteBasis) addRow(row byteForm) bool {
	addProduct := func(destination, source *byteForm, factor byte) {
		for column, value := range source {
			destination[column] ^= multiplyBytes(factor, value)
		}
	}
	for index, pivot := range b.pivots[:b.rank] {
		if row[pivot] != 0 {
			addProduct(&row, &b.rows[index], row[pivot])
		}
	}
	pivot := slices.IndexFunc(row[:], func(value byte) bool { return value != 0 })
	if pivot < 0 {
		return false
	}
	b.rows[b.rank], b.pivots[b.rank] = byteForm{}, pivot
	addProduct(&b.rows[b.rank], &row, invertByte(row[pivot]))
	b.rank++
	return true
}

// getByteForms returns the two bytes of an element of the item at p, less their public summands.
func getByteForms(p position, pair columnPair) (forms [2]byteForm) {
	for degree, factor := range getLinearForm(p) {
		for outputHalf, row := range factor.getMatrix() {
			for inputHalf, value := range row {
				if pair[inputHalf] {
					forms[outputHalf][inputHalf*threshold+degree] = value
				}
			}
		}
	}
	return forms
}

// countLeakingSubsets enumerates the sets of subsetSize items. A set leaks if, with the body, it
// determines any nonzero combination of the key bytes in pair.
func countLeakingSubsets(pair columnPair, subsetSize int) (leakingCount, subsetCount int) {
	var items [][2]byteForm
	for _, p := range listPositions() {
		items = append(items, getByteForms(p, pair))
	}
	var basis byteBasis
	var visitSubsets func(remaining [][2]byteForm, missingCount int)
	visitSubsets = func(remaining [][2]byteForm, missingCount int) {
		if missingCount == 0 {
			subsetCount++
			if pair[0] && !basis.addRow(byteForm{0: 1}) || pair[1] && !basis.addRow(byteForm{threshold: 1}) {
				leakingCount++
			}
			return
		}
		rank := basis.rank
		for index, forms := range remaining[:len(remaining)-missingCount+1] {
			basis.addRow(forms[0])
			basis.addRow(forms[1])
			visitSubsets(remaining[index+1:], missingCount-1)
			basis.rank = rank
		}
	}
	visitSubsets(items, subsetSize)
	return leakingCount, subsetCount
}

// findKeyColumns returns the columns in which two splits with one key and other random shares differ.
func findKeyColumns(t *testing.T, secretSize int) (isKeyColumn []bool) {
	t.Helper()
	var shares [2][]Share
	for index := range shares {
		random := io.MultiReader(io.LimitReader(newRandom(0), keySize), newRandom(byte(1+index)))
		shares[index] = listShares(mustSplitAs(t, FormatCompact, random, make([]byte, secretSize)))
	}
	isKeyColumn = make([]bool, len(shares[0][0].Data))
	for index, share := range shares[0] {
		for column, value := range share.Data {
			isKeyColumn[column] = isKeyColumn[column] || value != shares[1][index].Data[column]
		}
	}
	return isKeyColumn
}

// addColumnPairs counts the elements of each kind that have a key column. Elements are independent.
func addColumnPairs(counts map[columnPair]int, isKeyColumn []bool) {
	half := len(isKeyColumn) / 2
	for offset := range half {
		if pair := (columnPair{isKeyColumn[offset], isKeyColumn[half+offset]}); pair != (columnPair{}) {
			counts[pair]++
		}
	}
}

func TestNoSevenItemsAndTheBodyRevealPartOfTheKey(t *testing.T) {
	pairCounts, secretSizes := map[columnPair]int{}, []int{0, 13, 256, 1400, 4096, MaxSecretSize}
	for _, secretSize := range secretSizes {
		addColumnPairs(pairCounts, findKeyColumns(t, secretSize))
	}
	for pair := range pairCounts {
		leakingCount, subsetCount := countLeakingSubsets(pair, 7)
		require.Equal(t, 1_184_040, subsetCount)
		require.Zero(t, leakingCount, "sets of 7 items that leak through the key columns %v", pair)
	}
	require.Equal(t, map[columnPair]int{{true, true}: len(secretSizes) * keySize / 2}, pairCounts)
}

// This is the seeded bug of the enumeration: all key columns at the front of an item.
func TestKeyAtTheFrontLeaksToFourItems(t *testing.T) {
	pairCounts := map[columnPair]int{}
	addColumnPairs(pairCounts, append(slices.Repeat([]bool{true}, keySize), make([]bool, GetItemSize(1400)-keySize)...))
	require.Len(t, pairCounts, 1)
	for pair := range pairCounts {
		for subsetSize, minLeakingCount := range map[int]int{4: 1, 7: 1_000_000} {
			leakingCount, subsetCount := countLeakingSubsets(pair, subsetSize)
			t.Logf("%d of %d sets of %d items leak", leakingCount, subsetCount, subsetSize)
			require.GreaterOrEqual(t, leakingCount, minLeakingCount)
		}
	}
}

// The enumeration takes the key for the constant term of the key columns, and the body for public.
func TestKeyColumnsShareTheKeyAndTheBodyHidesTheSecret(t *testing.T) {
	key, secret := generateBytes(newRandom(5), keySize), bytes.Repeat([]byte("plaintext"), 200)
	split := mustSplitAs(t, FormatCompact, newRandom(5), secret)
	keyColumns, _ := splitColumns(interpolateCoefficients(split)[0])
	require.Equal(t, key, appendColumns(nil, keyColumns))
	for _, p := range listPositions() {
		for _, part := range [][]byte{secret[:9], key[:8], key[16:24]} {
			require.False(t, bytes.Contains(split.Items[p.stripe][p.slot], part), "%v", p)
		}
	}
}

func TestReleasedScratchIsZero(t *testing.T) {
	s := acquireScratch(2 * vectorSize)
	padded := s.takePadded(bytes.Repeat([]byte{1}, vectorSize+1))
	s.release()
	require.Equal(t, make([]byte, 2*vectorSize), padded)
}
