package replica

import (
	"errors"
	"fmt"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// ReadItems calls visit, in no defined order, with each result of [Replica.GetItem] that exists.
// The item is valid during the call. Items that were stored together cost one system call.
func (r *Replica) ReadItems(names []sharing.WriteName, visit func(index int, item *register.Item)) {
	ids, item := make([]store.ID, len(names)), new(register.Item)
	for index := range names {
		ids[index] = store.ID(names[index].WriteID)
	}
	r.Storage.ReadEach(TableItems, ids, func(index int, data []byte, err error) {
		name := &names[index]
		if err == nil {
			err = r.decodeItem(name.WriteID, data, item)
		}
		if err != nil {
			r.handleItemError(name.Key, name.WriteID, err)
		} else if item.Key == name.Key {
			visit(index, item)
		}
	})
}

// ReadStripes calls visit, in no defined order, with each result of [Replica.GetStripe] that is held.
func (r *Replica) ReadStripes(keys []placement.KeyID, visit func(index int, stripe Stripe)) {
	ids, record := make([]store.ID, len(keys)), new(register.BriefRecord)
	for index, key := range keys {
		ids[index] = store.ID(key)
	}
	// The store has the committed value of an active key too, so this needs no lock of a range.
	r.Storage.ReadEach(TableRecords, ids, func(index int, data []byte, err error) {
		if *record = (register.BriefRecord{}); err == nil {
			err = codec.Decode(data, record)
		}
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			r.ReportRecordLoss(fmt.Errorf("read register record: %w", err))
		} else if stripe, isHeld := r.findStripe(&record.Committed.State.Value); isHeld {
			visit(index, stripe)
		}
	})
}
