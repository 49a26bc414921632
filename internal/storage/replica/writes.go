package replica

import (
	"errors"
	"iter"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

var errItemsNotScanned = errors.New("the scan of the stored items has not finished")

// AppendWrites appends each write in bucket of which this group may hold a stripe, now or after
// a commit: by a committed or accepted state, or by an undecided item. A write may occur twice.
// It fails until [Replica.ScanItems] has found the undecided items.
func (r *Replica) AppendWrites(names []sharing.WriteName, bucket Bucket) ([]sharing.WriteName, error) {
	if !r.hasScannedItems.Load() {
		return nil, errItemsNotScanned
	}
	for _, key := range r.ListKeys(bucket) {
		err := r.trackItem(key, func(state *keyState) error {
			committed := &state.record.Committed.State
			for value := range committed.AllWrites() {
				if value.Locations.NamesGroup(r.Self.Group) {
					names = append(names, sharing.WriteName{Key: key, WriteID: value.WriteID})
				}
			}
			if accepted := state.record.Accepted; accepted != nil {
				for value := range accepted.State.AllWrites() {
					names = append(names, sharing.WriteName{Key: key, WriteID: value.WriteID})
				}
			}
			for _, item := range state.undecided {
				names = append(names, sharing.WriteName{Key: key, WriteID: item.header.WriteID})
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}

// allChangedWrites iterates over the writes of state that other lacks, or has at other locations.
func allChangedWrites(state, other *register.State) iter.Seq[*register.Value] {
	return func(yield func(*register.Value) bool) {
		for value := range state.AllWrites() {
			if known := other.FindWrite(value.WriteID); (known == nil || known.Locations != value.Locations) && !yield(value) {
				return
			}
		}
	}
}

// addsWrite reports whether state has a write that base lacks.
func addsWrite(state, base *register.State) bool {
	for value := range state.AllWrites() {
		if !base.HasWrite(value.WriteID) {
			return true
		}
	}
	return false
}

// indexChangedWrites replaces the writes of previous by those of current in the counts and the summary of
// keys, which is locked.
func (r *Replica) indexChangedWrites(keys *keyRange, key placement.KeyID, previous, current *register.State) {
	for value := range allChangedWrites(previous, current) {
		r.countWrite(keys, key, value, -1)
		if stripe, isHeld := r.findStripe(value); isHeld {
			r.removeFromSummary(keys, key, &stripe)
		}
	}
	for value := range allChangedWrites(current, previous) {
		r.countWrite(keys, key, value, 1)
		if stripe, isHeld := r.findStripe(value); isHeld {
			r.addToSummary(keys, key, &stripe, r.isItemStored(stripe.WriteID))
		}
	}
}

// countWrite adds change, which is 1 or -1, to each count of keys that covers value.
func (r *Replica) countWrite(keys *keyRange, key placement.KeyID, value *register.Value, change int32) {
	keys.countHolders(value, change)
	keys.countHandoffs(key, value, change)
	keys.primaryCount += int(change) * r.countPrimaryStripes(value)
	keys.addExceptions(key, change*r.countExceptions(value))
}
