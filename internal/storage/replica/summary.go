package replica

import (
	"encoding/binary"
	"math/bits"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// SectionsPerRange is the number of sections in one key range.
const SectionsPerRange = BucketsPerRange * SectionsPerBucket

// SectionSummary tells repair, without a disk read, whether a section may need work.
//
// A write is irregular on a member if the member is a home without its item or a spare
// with one, or if the stripe is handed off. The stripes of a section need no work if
// no member has an irregular write and all have the same bindings.
//
// A scan or scrub that removes a damaged record does not know its key and cannot update
// the summary. It requests an inspection of all keys instead.
type SectionSummary struct {
	// Irregular is the XOR of a hash of each irregular write, and Bindings that of each
	// record of bindings.
	Irregular, Bindings uint32
}

// Code implements [codec.Message].
func (s *SectionSummary) Code(c *codec.Codec) {
	codec.Uint(c, &s.Irregular)
	codec.Uint(c, &s.Bindings)
}

// RangeSummary holds the summary of each section of a range, at its [GetSectionInRange].
type RangeSummary [SectionsPerRange]SectionSummary

// GetSectionInRange returns the index of the section of key within its range.
func GetSectionInRange(key placement.KeyID) int {
	return getBucketIndex(key)*SectionsPerBucket + getSectionIndex(key)
}

// HasRecords reports whether a range has any committed record.
func (r *Replica) HasRecords(index placement.RangeIndex) bool {
	keys := &r.ranges[index]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	return keys.digests != nil
}

// GetRangeSummary returns the summary of a range.
func (r *Replica) GetRangeSummary(index placement.RangeIndex) (summary RangeSummary) {
	keys := &r.ranges[index]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.summary != nil {
		summary = *keys.summary
	}
	return summary
}

func (k *keyRange) getSummary(key placement.KeyID) *SectionSummary {
	if k.summary == nil {
		k.summary = new(RangeSummary)
	}
	return &k.summary[GetSectionInRange(key)]
}

// toggleIrregular hashes the whole name, so that the writes of one key do not cancel.
func (k *keyRange) toggleIrregular(key placement.KeyID, writeID sharing.WriteID) {
	k.getSummary(key).Irregular ^= uint32(hashWriteID(binary.BigEndian.Uint64(key[len(key)-8:]), writeID)>>32) | 1
}

func (k *keyRange) toggleBindings(key placement.KeyID, bindingsHash uint32) {
	if bindingsHash != 0 {
		k.getSummary(key).Bindings ^= bindingsHash
	}
}

// hashBindings returns 0 for empty bindings.
func hashBindings(writeID sharing.WriteID, bindings Bindings) uint32 {
	if bindings == (Bindings{}) {
		return 0
	}
	state := hashWriteID(hashMultiplier, writeID)
	for _, binding := range bindings {
		state = mixHash(state, uint64(binding.Incarnation)<<placement.SlotsPerStripe|uint64(binding.Slots))
	}
	return uint32(state>>32) | 1
}

const hashMultiplier = 0x9e3779b97f4a7c15

// mixHash need not resist collisions that a member chooses, because the summaries only select what to inspect.
func mixHash(state, input uint64) uint64 {
	high, low := bits.Mul64(state^input, hashMultiplier)
	return high ^ low
}

func hashWriteID(state uint64, writeID sharing.WriteID) uint64 {
	return mixHash(mixHash(state, binary.BigEndian.Uint64(writeID[:])), binary.BigEndian.Uint64(writeID[8:]))
}

func (r *Replica) isIrregular(key placement.KeyID, stripe *Stripe, hasItem bool) bool {
	isHome := placement.GetPositions(key, r.Self.Group).FindPosition(r.Self.Member) < placement.SlotsPerStripe
	return stripe.IsHandoff || isHome != hasItem
}

// The caller of the next three functions has locked the range of key.

func (r *Replica) addToSummary(keys *keyRange, key placement.KeyID, stripe *Stripe, hasItem bool) {
	if !hasItem {
		keys.addVacancy(key, stripe)
	}
	if r.isIrregular(key, stripe, hasItem) {
		keys.toggleIrregular(key, stripe.WriteID)
	}
}

func (r *Replica) removeFromSummary(keys *keyRange, key placement.KeyID, stripe *Stripe) {
	keys.removeVacancy(sharing.WriteName{Key: key, WriteID: stripe.WriteID})
	if keys.summary != nil && keys.getSummary(key).Irregular != 0 &&
		r.isIrregular(key, stripe, r.isItemStored(stripe.WriteID)) {
		keys.toggleIrregular(key, stripe.WriteID)
	}
}

// summarizeItemChange records that the item of writeID was added or removed.
func (r *Replica) summarizeItemChange(state *keyState, writeID sharing.WriteID) {
	if stripe, isHeld := r.findStripeOfWrite(&state.record.Committed.State, writeID); isHeld && !stripe.IsHandoff {
		keys := &r.ranges[state.key.GetRange()]
		if keys.toggleIrregular(state.key, writeID); r.isItemStored(writeID) {
			keys.removeVacancy(sharing.WriteName{Key: state.key, WriteID: writeID})
		} else {
			keys.addVacancy(state.key, &stripe)
		}
	}
}
