package replica

import (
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
	var bindings Bindings
	if data, err := r.Storage.Get(TableBindings, store.ID(writeID)); err != nil || codec.Decode(data, &bindings) != nil {
		return Bindings{}
	}
	return bindings
}

// MergeBindings adds bindings to the record of key's current write, and returns the result.
func (r *Replica) MergeBindings(key placement.KeyID, writeID sharing.WriteID, bindings Bindings) (merged Bindings, err error) {
	err = r.trackItem(key, func(state *keyState) error {
		if !state.record.Committed.State.IsCurrent(writeID) {
			return errNotCurrent
		}
		stored := r.GetBindings(writeID)
		if merged = stored.Merge(bindings); merged == stored {
			return nil
		}
		return r.Storage.Put(TableBindings, store.ID(writeID), codec.Encode(&merged))
	})
	return merged, err
}
