package replica

import (
	"hash/maphash"
	"math/bits"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const minFingerprintCapacity = 16

// fingerprintSeed keeps a writer from choosing keys or writes with equal fingerprints.
var fingerprintSeed = maphash.MakeSeed()

// fingerprint is a keyed hash. It is never 0, and its bits in payloadMask are 0.
type fingerprint uint64

// payloadMask selects the bits of an element that can hold the index of a stripe.
const payloadMask = placement.StripeCount - 1

func computeFingerprint[T comparable](value T) fingerprint {
	return fingerprint(maphash.Comparable(fingerprintSeed, value)|(payloadMask+1)) &^ payloadMask
}

// fingerprintTable is a linear-probing multiset of fingerprints with their payloads. The zero value is empty.
type fingerprintTable struct {
	// elements is nil, or has an empty element.
	elements []fingerprint
	count    int
}

func (t *fingerprintTable) getInitialIndex(element fingerprint) int {
	index, _ := bits.Mul64(uint64(element&^payloadMask), uint64(len(t.elements)))
	return int(index)
}

func (t *fingerprintTable) getNextIndex(index int) int {
	if index+1 == len(t.elements) {
		return 0
	}
	return index + 1
}

// findIndex returns the index of the first element with sought, or -1.
func (t *fingerprintTable) findIndex(sought fingerprint) int {
	if t.count == 0 {
		return -1
	}
	for index := t.getInitialIndex(sought); t.elements[index] != 0; index = t.getNextIndex(index) {
		if t.elements[index]&^payloadMask == sought {
			return index
		}
	}
	return -1
}

// getAddress returns the first element that findIndex reads, or nil.
func (t *fingerprintTable) getAddress(sought fingerprint) *fingerprint {
	if t.count == 0 {
		return nil
	}
	return &t.elements[t.getInitialIndex(sought)]
}

func (t *fingerprintTable) storeElement(element fingerprint) {
	index := t.getInitialIndex(element)
	for t.elements[index] != 0 {
		index = t.getNextIndex(index)
	}
	t.elements[index] = element
}

func (t *fingerprintTable) resizeElements(capacity int) {
	previous := t.elements
	t.elements = make([]fingerprint, max(capacity, minFingerprintCapacity))
	for _, element := range previous {
		if element != 0 {
			t.storeElement(element)
		}
	}
}

func (t *fingerprintTable) addElement(element fingerprint) {
	if 100*t.count >= maxLoadPercent*len(t.elements) {
		t.resizeElements(len(t.elements) * 3 / 2)
	}
	t.storeElement(element)
	t.count++
}

// removeElement removes one element with sought, if there is any.
func (t *fingerprintTable) removeElement(sought fingerprint) {
	index := t.findIndex(sought)
	if index < 0 {
		return
	}
	// Each later element of the run that has probed past the gap moves into it. Reinserting them instead would
	// take quadratic time for the many equal elements of a hot key.
	getDistance := func(from, to int) int { return (to - from + len(t.elements)) % len(t.elements) }
	for later := t.getNextIndex(index); t.elements[later] != 0; later = t.getNextIndex(later) {
		if getDistance(t.getInitialIndex(t.elements[later]), later) >= getDistance(index, later) {
			t.elements[index], index = t.elements[later], later
		}
	}
	t.elements[index], t.count = 0, t.count-1
	if 100*t.count < minLoadPercent*len(t.elements) && len(t.elements) > minFingerprintCapacity {
		t.resizeElements(len(t.elements) / 2)
	}
}
