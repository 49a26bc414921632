package sharing

import (
	"fmt"
	"io"
)

// randomShareCount shares are drawn at random. With the constant term they determine
// the polynomial. The map from these shares to the 7 nonconstant coefficients is
// a bijection, so the coefficients are uniform, and only 9 shares need arithmetic.
const randomShareCount = threshold - 1

// Split holds the items of one write and their digests, by stripe and slot.
type Split struct {
	Items   [stripeCount][slotsPerStripe][]byte
	Digests [stripeCount]StripeDigests
}

// Clear zeroes all items.
func (s *Split) Clear() {
	for stripe := range s.Items {
		for _, item := range s.Items[stripe] {
			clear(item)
		}
	}
}

// SplitSecret is [Format.SplitSecret] for the default format.
func SplitSecret(random io.Reader, path string, writeID WriteID, secret []byte) (*Split, error) {
	return FormatCompact.SplitSecret(random, path, writeID, secret)
}

// SplitSecret returns the 28 items of secret, which has at most [MaxSecretSize] bytes. It reads
// the key and every random share from random, which must be cryptographically secure.
// The shares combine only with the same path and writeID.
func (f Format) SplitSecret(random io.Reader, path string, writeID WriteID, secret []byte) (*Split, error) {
	if len(secret) > MaxSecretSize {
		return nil, fmt.Errorf("secret has %d bytes, expected at most %d", len(secret), MaxSecretSize)
	}
	if err := f.Validate(); err != nil {
		return nil, err
	}
	writeShares := writeCompactShares
	if f == FormatShamir {
		writeShares = writeShamirShares
	}
	split, firstShares := allocateSplit(f.GetItemSize(len(secret)))
	if err := writeShares(firstShares, random, path, writeID, secret); err != nil {
		split.Clear()
		return nil, err
	}
	split.deriveItems(writeID)
	return split, nil
}

// allocateSplit returns a split with zeroed items, and the concatenation of its
// first 8 shares in index order.
func allocateSplit(itemSize int) (split *Split, firstShares []byte) {
	split = new(Split)
	buffer := make([]byte, itemCount*itemSize)
	shares, pieces := buffer[:shareCount*itemSize], buffer[shareCount*itemSize:]
	for stripe := range split.Items {
		for slot := range Slot(slotsPerStripe) {
			unused := &pieces
			if slot.IsShare() {
				unused = &shares
			}
			split.Items[stripe][slot], *unused = (*unused)[:itemSize:itemSize], (*unused)[itemSize:]
		}
	}
	return split, buffer[:threshold*itemSize]
}

// deriveItems computes the other 20 items from the first 8 shares, and all digests.
func (s *Split) deriveItems(writeID WriteID) {
	getEncoder().encodeItems(s)
	s.SetDigests(writeID)
}

// SetDigests prepares the items for storage under writeID.
func (s *Split) SetDigests(writeID WriteID) {
	for stripe := range s.Items {
		for slot, item := range s.Items[stripe] {
			s.Digests[stripe][slot] = HashItem(writeID, stripe, Slot(slot), item)
		}
	}
}

// writeRandomShares fills shares with the first 8 shares of a uniform Shamir sharing of constant.
func writeRandomShares(shares []byte, random io.Reader, constant []byte) error {
	size := len(constant)
	if err := readRandom(random, shares[:randomShareCount*size]); err != nil {
		return err
	}
	points, values := [threshold]byte{0}, [threshold][]byte{constant}
	for index := range randomShareCount {
		points[1+index], values[1+index] = evaluationPoints[index], shares[index*size:][:size]
	}
	p := newPolynomial(&points, &values)
	defer p.release()
	copy(shares[randomShareCount*size:], p.evaluate(evaluationPoints[randomShareCount]))
	return nil
}

func readRandom(random io.Reader, buffer []byte) error {
	if _, err := io.ReadFull(random, buffer); err != nil {
		return fmt.Errorf("read the random source: %w", err)
	}
	return nil
}
