package sharing

import (
	"bytes"
	"testing"
	_ "unsafe" // Required by go:linkname.
)

// libraryProductTable is the table that the scalar fallback of the reedsolomon
// library indexes by data byte. Its vector kernels use other tables.
//
//go:linkname libraryProductTable github.com/klauspost/reedsolomon.mulTable
var libraryProductTable [256][256]uint8

// corruptProductTable makes every lookup return a wrong product until t ends.
func corruptProductTable(t *testing.T) {
	t.Helper()
	original := libraryProductTable
	t.Cleanup(func() { libraryProductTable = original })
	random := newRandom(18)
	for coefficient := range libraryProductTable {
		for value, noise := range generateBytes(random, 256) {
			libraryProductTable[coefficient][value] ^= noise | 1
		}
	}
}

// This is the seeded bug of TestNoOperationUsesTheProductTable.
func TestUnalignedOperandUsesTheProductTable(t *testing.T) {
	if !hasVectorInstructions() {
		t.Skip("the portable kernel does not call the library")
	}
	corruptProductTable(t)
	output := make([]byte, vectorSize+1)
	if activeKernel.addProduct(2, make([]byte, len(output)), output); output[vectorSize] == 0 {
		t.Error("the corrupt table does not affect the remainder of an unaligned operand")
	}
}

// Combining and repairing verify all 28 items, so a table lookup in any
// operation yields a wrong result.
func TestNoOperationUsesTheProductTable(t *testing.T) {
	corruptProductTable(t)
	random := newRandom(19)
	secret := generateBytes(random, MaxSecretSize)
	for name, k := range listKernels() {
		t.Run(name, func(t *testing.T) {
			useKernel(t, k)
			for secretSize := 0; secretSize < MaxSecretSize+lengthGranularity; secretSize += lengthGranularity {
				// The default kernel runs every item size, and the slower ones a sample.
				if name == "default" || secretSize <= 4096 || secretSize >= MaxSecretSize {
					for _, format := range allFormats {
						checkAllOperations(t, format, secret[:min(secretSize, MaxSecretSize)])
					}
				}
			}
		})
	}
}

func checkAllOperations(t *testing.T, format Format, secret []byte) {
	t.Helper()
	split := mustSplitAs(t, format, newRandom(20), secret)
	requireSecret(t, listShares(split)[:threshold], secret)
	requireSecret(t, listShares(split)[threshold:], secret)
	for _, target := range listPositions() {
		if target.isShare() {
			continue
		}
		helpers, _ := ChooseHelpers(target.stripe, target.slot, AllSlots, 0)
		item := mustSum(t, computeRepairContributions(t, newRepairSpec(target, helpers), split))
		if !bytes.Equal(item, split.Items[target.stripe][target.slot]) {
			t.Fatalf("secret of %d bytes: repair of %v yields a wrong item", len(secret), target)
		}
	}
}
