package replica

import (
	"hash/maphash"
	"math/bits"

	"sharevault/internal/placement"
	"sharevault/internal/sharing"
)

// fingerprintSeed keeps a writer from choosing items with equal fingerprints.
var fingerprintSeed = maphash.MakeSeed()

// getItemFingerprint covers the fields of an item that decide whether it is current. It is never 0.
func getItemFingerprint(key placement.KeyID, writeID sharing.WriteID, stripe uint8) uint64 {
	return maphash.Comparable(fingerprintSeed, struct {
		key     placement.KeyID
		writeID sharing.WriteID
		stripe  uint8
	}{key, writeID, stripe}) | 1
}

// fingerprintSet is a linear-probing table with at least one empty element. The nil set is empty.
type fingerprintSet []uint64

func newFingerprintSet(maxCount int) fingerprintSet { return make(fingerprintSet, maxCount*4/3+1) }

func (s fingerprintSet) getNextIndex(index uint64) uint64 {
	if index+1 == uint64(len(s)) {
		return 0
	}
	return index + 1
}

func (s fingerprintSet) getInitialIndex(fingerprint uint64) uint64 {
	index, _ := bits.Mul64(fingerprint, uint64(len(s)))
	return index
}

func (s fingerprintSet) findIndex(fingerprint uint64) uint64 {
	index := s.getInitialIndex(fingerprint)
	for s[index] != 0 && s[index] != fingerprint {
		index = s.getNextIndex(index)
	}
	return index
}

// findElement returns the element with fingerprint, or the empty one where it belongs.
func (s fingerprintSet) findElement(fingerprint uint64) *uint64 { return &s[s.findIndex(fingerprint)] }

// removeFingerprint reports whether s had fingerprint.
func (s fingerprintSet) removeFingerprint(fingerprint uint64) bool {
	index := s.findIndex(fingerprint)
	if s[index] == 0 {
		return false
	}
	s[index] = 0
	for index = s.getNextIndex(index); s[index] != 0; index = s.getNextIndex(index) {
		moved := s[index]
		s[index] = 0
		*s.findElement(moved) = moved
	}
	return true
}

func (s fingerprintSet) containsFingerprint(fingerprint uint64) bool {
	return s != nil && *s.findElement(fingerprint) != 0
}
