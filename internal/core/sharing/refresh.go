package sharing

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
)

// errNotZero reports a fault of the dealer's processor or memory.
var errNotZero = errors.New("deltas are not a sharing of zero")

// getDeltaSize returns the length of the delta for an item of itemSize bytes. That of a compact item
// covers only the key columns: every coefficient of the body columns is ciphertext.
func getDeltaSize(itemSize int) int {
	if getFormat(itemSize) == FormatCompact {
		return keySize
	}
	return itemSize
}

// SplitZero returns the 28 deltas that refresh items of itemSize bytes: a sharing of zero, with its
// digests under writeID. The code is linear, so [AddDelta] yields a new, independent sharing of the
// same payload or key. random must be cryptographically secure.
func SplitZero(random io.Reader, writeID WriteID, itemSize int) (*Split, error) {
	if err := validateItemSize(itemSize); err != nil {
		return nil, err
	}
	zero := make([]byte, getDeltaSize(itemSize))
	split, firstShares := allocateSplit(len(zero))
	if err := writeRandomShares(firstShares, random, zero); err != nil {
		split.Clear()
		return nil, err
	}
	split.deriveItems(writeID)
	// A wrong delta destroys a secret, and no holder can detect it. Holders check the
	// digests, so this check covers the deltas from here on.
	if !split.isSharingOfZero() {
		split.Clear()
		return nil, errNotZero
	}
	return split, nil
}

// isSharingOfZero reports whether the shares of each two adjacent stripes yield zero.
func (s *Split) isSharingOfZero() bool {
	zero, matchCount := make([]byte, len(s.Items[0][0])), 0
	for firstStripe := range stripeCount - 1 {
		var shares [threshold]Share
		for index := range shares {
			stripe, slot := firstStripe+index/sharesPerStripe, Slot(index%sharesPerStripe)
			shares[index] = Share{Stripe: stripe, Slot: slot, Data: s.Items[stripe][slot]}
		}
		p := interpolateShares(&shares)
		matchCount += subtle.ConstantTimeCompare(p.evaluate(0), zero)
		p.release()
	}
	return matchCount == stripeCount-1
}

// AddDelta adds a delta from [SplitZero] to item. It fails, and leaves item unchanged, if the delta
// is for another format or for a full-size item of another length.
func AddDelta(item, delta []byte) error {
	if !IsValidItemSize(len(item)) || len(delta) != getDeltaSize(len(item)) {
		return fmt.Errorf("delta of %d bytes does not refresh an item of %d bytes", len(delta), len(item))
	}
	columns := splitHalves(item)
	if getFormat(len(item)) == FormatCompact {
		columns, _ = splitColumns(item)
	}
	for index, half := range splitHalves(delta) {
		subtle.XORBytes(columns[index], columns[index], half)
	}
	return nil
}
