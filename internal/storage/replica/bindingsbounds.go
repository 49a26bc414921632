package replica

import (
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// bindingBoundsID is in [TableMetadata]. Earlier releases wrote no such record.
var bindingBoundsID = store.ID{5}

// bindingBounds shows the loss of the first or last record of the log of bindings, which leaves no gap.
//
// Invariant: the store has each record from firstNumber up to nextNumber, unless it has lost one. The store keeps
// the order of changes, so the bounds follow a new record, and precede the deletion of an old one.
type bindingBounds struct{ firstNumber, nextNumber uint64 }

func (b *bindingBounds) Code(c *codec.Codec) {
	codec.Uint(c, &b.firstNumber)
	codec.Uint(c, &b.nextNumber)
}

func (b *bindingBounds) isWithin(firstNumber, nextNumber uint64) bool {
	return b.firstNumber == b.nextNumber || firstNumber <= b.firstNumber && b.nextNumber <= nextNumber
}

// readBindingBounds returns empty bounds for an absent record, and false for a damaged one.
func (r *Replica) readBindingBounds() (bounds bindingBounds, isKnown bool) {
	data, err := r.Storage.Get(TableMetadata, bindingBoundsID)
	if err == nil && codec.Decode(data, &bounds) == nil {
		return bounds, true
	}
	return bindingBounds{}, errors.Is(err, store.ErrNotFound)
}

// saveBindingBounds needs the saveMutex of the log.
func (r *Replica) saveBindingBounds(bounds bindingBounds) error {
	if bounds == r.bindings.bounds {
		return nil
	}
	if err := r.Storage.Put(TableMetadata, bindingBoundsID, codec.Encode(&bounds)); err != nil {
		return fmt.Errorf("save the bounds of the bindings: %w", err)
	}
	r.bindings.bounds = bounds
	return nil
}
