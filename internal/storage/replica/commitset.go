package replica

import (
	"math"
	"math/bits"
	"slices"
)

// hashModulus is the largest prime below 2^64.
const hashModulus = math.MaxUint64 - 58

// commitSet holds the hash of each committed ballot of one bucket, with its section in the lowest bits.
//
// Sums of public hashes can be equal for different sets, and a lying donor selects what it withholds.
// A salted comparison therefore evaluates the polynomial that has these hashes as its roots, at the salt.
// Two sets of n hashes then agree for at most n salts.
type commitSet []uint64

// replaceHash takes 0 for no commit.
func (s *commitSet) replaceHash(sectionIndex int, previous, current uint64) {
	addSection := func(hash uint64) uint64 { return hash&^(SectionsPerBucket-1) | uint64(sectionIndex) }
	if previous != 0 {
		if index := slices.Index(*s, addSection(previous)); index >= 0 {
			(*s)[index] = (*s)[len(*s)-1]
			*s = (*s)[:len(*s)-1]
		}
	}
	if current != 0 {
		if len(*s) == cap(*s) {
			// Append would leave up to half of the memory unused.
			*s = append(slices.Grow(commitSet(nil), len(*s)+len(*s)/8+1), *s...)
		}
		*s = append(*s, addSection(current))
	}
}

// multiplyRoot returns product * (salt - root) modulo hashModulus. product must be below that.
func multiplyRoot(product uint64, salt Salt, root uint64) uint64 {
	factor, borrow := bits.Sub64(uint64(salt)%hashModulus, root%hashModulus, 0)
	high, low := bits.Mul64(product, factor+borrow*hashModulus)
	_, remainder := bits.Div64(high, low, hashModulus)
	return remainder
}

// hashBucket returns 0 for the empty set.
func (s *commitSet) hashBucket(salt Salt) uint64 {
	product := uint64(1)
	for _, root := range *s {
		product = multiplyRoot(product, salt, root)
	}
	return product ^ 1
}

// hashSections returns 0 for each empty section.
func (s *commitSet) hashSections(salt Salt) (hashes [SectionsPerBucket]uint64) {
	for _, root := range *s {
		hash := &hashes[root%SectionsPerBucket]
		*hash = multiplyRoot(*hash^1, salt, root) ^ 1
	}
	return hashes
}
