package replica

import (
	"cmp"
	"errors"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// Binding holds the slots of one write that repair assigned to one incarnation of
// a spare. A spare with more than one, after a race, may receive none.
type Binding struct {
	Incarnation placement.Incarnation
	Slots       sharing.SlotSet
}

// Bindings holds the binding of each spare position. Merging is commutative,
// associative and idempotent.
type Bindings [placement.SpareCount]Binding

// Merge returns the union of b and other. A later incarnation is a new machine,
// which has received nothing.
func (b Bindings) Merge(other Bindings) Bindings {
	for spare, binding := range other {
		if binding.Incarnation > b[spare].Incarnation {
			b[spare] = binding
		} else if binding.Incarnation == b[spare].Incarnation {
			b[spare].Slots |= binding.Slots
		}
	}
	return b
}

// Code implements [codec.Message].
func (b *Bindings) Code(c *codec.Codec) {
	for spare := range b {
		codec.Uint(c, &b[spare].Incarnation)
		codec.Index(c, &b[spare].Slots, 1<<placement.SlotsPerStripe)
	}
}

var errNotCurrent = errors.New("write is not the committed value on this node")

// GetBindings returns the node's record of the spares of writeID. An unreadable
// record counts as empty, because 6 other members hold it too.
func (r *Replica) GetBindings(writeID sharing.WriteID) Bindings {
	data, err := r.Storage.Get(TableBindings, store.ID(writeID))
	if err != nil {
		return Bindings{} // Before the declaration of bindings, which is a heap allocation.
	}
	var bindings Bindings
	if codec.Decode(data, &bindings) != nil {
		return Bindings{}
	}
	return bindings
}

// MergeBindings adds bindings to the record of a write of key, and returns the result.
// The record must be erased with the write, so the write must be current or have an
// item here. The second check needs no disk read.
func (r *Replica) MergeBindings(key placement.KeyID, writeID sharing.WriteID, bindings Bindings) (Bindings, error) {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	// Erasure removes the item first, so with an item this read preceded it.
	stored := r.GetBindings(writeID)
	if !r.HasItem(writeID) {
		if state, err := r.loadKey(keys, key); err != nil || !state.record.Committed.State.IsCurrent(writeID) {
			return Bindings{}, cmp.Or(err, errNotCurrent)
		}
	}
	merged := stored.Merge(bindings)
	if merged == stored {
		return merged, nil
	}
	var err error
	codec.UseEncoding(&merged, func(data []byte) { err = r.Storage.Put(TableBindings, store.ID(writeID), data) })
	return merged, err
}
