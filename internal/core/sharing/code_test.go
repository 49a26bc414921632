package sharing

import (
	"bytes"
	"slices"
	"testing"
)

var secretForm = linearForm{1}

func listForms(isSelected func(position) bool) (forms []linearForm) {
	for _, p := range listPositions() {
		if isSelected(p) {
			forms = append(forms, getLinearForm(p))
		}
	}
	return forms
}

// appendReducedForms appends each of forms modulo pivot to output.
func appendReducedForms(output, forms []linearForm, pivot linearForm) []linearForm {
	degree := slices.IndexFunc(pivot[:], func(value element) bool { return value != 0 })
	if degree < 0 {
		return append(output, forms...)
	}
	inverse := invertElement(pivot[degree])
	for _, form := range forms {
		addScaledRow(form[degree:], pivot[degree:], multiplyElements(form[degree], inverse))
		output = append(output, form)
	}
	return output
}

func computeRank(forms []linearForm) (rank int) {
	for ; len(forms) > 0; forms = appendReducedForms(nil, forms[1:], forms[0]) {
		if forms[0] != (linearForm{}) {
			rank++
		}
	}
	return rank
}

// revealsSecret reports whether the secret is in the span of forms. If it is not,
// the items are statistically independent of the secret.
func revealsSecret(forms []linearForm) bool {
	return computeRank(append(slices.Clip(forms), secretForm)) == computeRank(forms)
}

// countRevealingSubsets enumerates the subsets of forms with subsetSize members.
func countRevealingSubsets(forms []linearForm, subsetSize int) (revealingCount, subsetCount int) {
	buffers := make([][]linearForm, subsetSize)
	// The last of remaining is the secret. All are reduced modulo the chosen forms.
	var visitSubsets func(remaining []linearForm, missingCount int)
	visitSubsets = func(remaining []linearForm, missingCount int) {
		if missingCount == 0 {
			subsetCount++
			if remaining[len(remaining)-1] == (linearForm{}) {
				revealingCount++
			}
			return
		}
		for index := range len(remaining) - missingCount {
			rest := remaining[index+1:]
			if missingCount == 1 {
				rest = rest[len(rest)-1:]
			}
			buffers[missingCount-1] = appendReducedForms(buffers[missingCount-1][:0], rest, remaining[index])
			visitSubsets(buffers[missingCount-1], missingCount-1)
		}
	}
	visitSubsets(append(slices.Clip(forms), secretForm), subsetSize)
	return revealingCount, subsetCount
}

func TestNoSevenItemsRevealTheSecret(t *testing.T) {
	revealingCount, subsetCount := countRevealingSubsets(listForms(position.isValid), 7)
	if revealingCount != 0 || subsetCount != 1_184_040 {
		t.Errorf("%d of %d subsets reveal the secret, expected 0 of 1184040", revealingCount, subsetCount)
	}
}

func TestEveryEightSharesRevealTheSecret(t *testing.T) {
	revealingCount, subsetCount := countRevealingSubsets(listForms(position.isShare), 8)
	if revealingCount != 12_870 || subsetCount != 12_870 {
		t.Errorf("%d of %d subsets reveal the secret, expected all 12870", revealingCount, subsetCount)
	}
}

// This is the seeded bug of the enumeration: multipliers without their high byte.
func TestSubfieldMultipliersRevealTheSecret(t *testing.T) {
	original := pieceMultipliers
	t.Cleanup(func() { pieceMultipliers = original })
	for stripe := range pieceMultipliers {
		for piece := range pieceMultipliers[stripe] {
			pieceMultipliers[stripe][piece] &= 0xFF
		}
	}
	for subsetSize, minRevealingCount := range map[int]int{6: 1, 7: 3000} {
		revealingCount, subsetCount := countRevealingSubsets(listForms(position.isValid), subsetSize)
		t.Logf("%d of %d subsets of %d items reveal the secret", revealingCount, subsetCount, subsetSize)
		if revealingCount < minRevealingCount {
			t.Errorf("expected at least %d revealing subsets of %d items", minRevealingCount, subsetSize)
		}
	}
}

func TestPiecesAreIndependentOfTheSecret(t *testing.T) {
	pieces := listForms(func(p position) bool { return !p.isShare() })
	for index, form := range pieces {
		if form[0] != 0 {
			t.Errorf("piece %d has secret coefficient %#x, expected 0", index, form[0])
		}
	}
	if rank := computeRank(pieces); rank != 7 || revealsSecret(pieces) {
		t.Errorf("the 12 pieces have rank %d, expected rank 7 without the secret", rank)
	}
	sevenPieces := []linearForm{pieces[0], pieces[1], pieces[3], pieces[4], pieces[6], pieces[7], pieces[9]}
	if !revealsSecret(append(sevenPieces, getLinearForm(position{3, 3}))) {
		t.Error("7 independent pieces and a share do not reveal the secret")
	}
}

func TestStripeHasRankFourWithoutTheSecret(t *testing.T) {
	for stripe := range stripeCount {
		forms := listForms(func(p position) bool { return p.stripe == stripe })
		if rank := computeRank(forms); rank != 4 || revealsSecret(forms) {
			t.Errorf("stripe %d has rank %d, expected rank 4 without the secret", stripe, rank)
		}
	}
}

// This is the reason that the 28 items go to 28 distinct nodes.
func TestPiecesOnShareHoldersLowerTheThresholdToSix(t *testing.T) {
	forms := listForms(func(p position) bool { return p.stripe < 2 && (p.slot < 3 || p.slot == 5) })
	if !revealsSecret(forms) {
		t.Error("6 shares and 2 pieces stored with them do not reveal the secret")
	}
}

// interpolateCoefficients returns the coefficients of the sharing polynomial of
// split, by degree, from the Newton form through its last 8 shares.
func interpolateCoefficients(split *Split) (coefficients [threshold][]byte) {
	points := evaluationPoints[threshold:]
	for index, share := range listShares(split)[threshold:] {
		coefficients[index] = slices.Clone(share.Data)
	}
	for order := 1; order < threshold; order++ {
		for index := threshold - 1; index >= order; index-- {
			inverse := invertByte(points[index] ^ points[index-order])
			for offset, value := range coefficients[index] {
				coefficients[index][offset] = multiplyBytes(value^coefficients[index-1][offset], inverse)
			}
		}
	}
	for order := threshold - 2; order >= 0; order-- {
		for index := order; index < threshold-1; index++ {
			for offset, value := range coefficients[index+1] {
				coefficients[index][offset] ^= multiplyBytes(value, points[order])
			}
		}
	}
	return coefficients
}

// This test transfers the properties of the linear forms to the real items.
func TestItemsEqualTheirLinearForms(t *testing.T) {
	random := newRandom(1)
	secret := generateBytes(random, 700)
	split := mustSplitAs(t, FormatShamir, random, secret)
	coefficients := interpolateCoefficients(split)
	if !bytes.Equal(coefficients[0][payloadHeaderSize:][:len(secret)], secret) {
		t.Error("the constant term does not contain the secret")
	}
	checkLinearForms(t, split)
	checkLinearForms(t, mustSplitAs(t, FormatCompact, random, secret))
}

func checkLinearForms(t *testing.T, split *Split) {
	t.Helper()
	coefficients := interpolateCoefficients(split)
	for _, p := range listPositions() {
		item, form := splitHalves(split.Items[p.stripe][p.slot]), getLinearForm(p)
		for offset := range item[0] {
			var expected element
			for degree, factor := range form {
				halves := splitHalves(coefficients[degree])
				expected ^= multiplyElements(factor, makeElement(halves[0][offset], halves[1][offset]))
			}
			if makeElement(item[0][offset], item[1][offset]) != expected {
				t.Fatalf("element %d of %v differs from its linear form", offset, p)
			}
		}
	}
}

// A share at point 0 would be the payload, and equal points cannot be interpolated.
func TestEvaluationPointsAreDistinctAndNonzero(t *testing.T) {
	points := slices.Compact(slices.Sorted(slices.Values(evaluationPoints[:])))
	if len(points) != shareCount || points[0] == 0 {
		t.Errorf("distinct evaluation points are %x, expected 16 nonzero values", points)
	}
}
