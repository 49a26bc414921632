package replica

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// hashModulus is the largest prime below 2^64, and modulusOffset is 2^64 modulo that.
	hashModulus   = math.MaxUint64 - modulusOffset + 1
	modulusOffset = 59
)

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

// multiplyModulo returns a * b modulo hashModulus. It needs no division, which would be several times slower.
func multiplyModulo(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	overflow, folded := bits.Mul64(high, modulusOffset)
	sum, carry := bits.Add64(low, folded, 0)
	sum, carry = bits.Add64(sum, (overflow+carry)*modulusOffset, 0)
	return reduceModulo(sum + carry*modulusOffset)
}

func reduceModulo(value uint64) uint64 {
	if value >= hashModulus {
		return value - hashModulus
	}
	return value
}

// getRootFactor returns salt - root modulo hashModulus.
func getRootFactor(salt Salt, root uint64) uint64 {
	factor, borrow := bits.Sub64(reduceModulo(uint64(salt)), reduceModulo(root), 0)
	return factor - borrow*modulusOffset
}

// hashBucket returns 0 for the empty set.
func (s *commitSet) hashBucket(salt Salt) uint64 {
	// The multiplications of separate products overlap.
	products := [4]uint64{1, 1, 1, 1}
	for index, root := range *s {
		product := &products[index%len(products)]
		*product = multiplyModulo(*product, getRootFactor(salt, root))
	}
	return multiplyModulo(multiplyModulo(products[0], products[1]), multiplyModulo(products[2], products[3])) ^ 1
}

// hashSections returns 0 for each empty section.
func (s *commitSet) hashSections(salt Salt) (hashes [SectionsPerBucket]uint64) {
	for _, root := range *s {
		hash := &hashes[root%SectionsPerBucket]
		*hash = multiplyModulo(*hash^1, getRootFactor(salt, root)) ^ 1
	}
	return hashes
}
