package replica

import (
	"errors"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// ReadItems calls visit, in no defined order, with each result of [Replica.GetItem] that exists.
// The item is valid during the call. Items that were stored together cost one system call.
func (r *Replica) ReadItems(names []sharing.WriteName, visit func(index int, item *register.Item)) {
	ids, decoded := make([]store.ID, len(names)), new(register.Item)
	for index := range names {
		ids[index] = store.ID(names[index].WriteID)
	}
	r.Storage.ReadEach(TableItems, ids, func(index int, data []byte, err error) {
		name, item := &names[index], decoded
		if *item = (register.Item{}); err == nil {
			err = r.decodeItemInto(item, name.WriteID, data)
		}
		isPresent := err == nil && item.Key == name.Key
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			item, isPresent = r.GetItem(name.Key, name.WriteID) // It handles the error.
		}
		if isPresent {
			visit(index, item)
			clear(item.Data)
		}
	})
}

// ReadStripes calls visit, in no defined order, with the result of [Replica.ListStripes] for each of keys.
// It is valid during the call.
func (r *Replica) ReadStripes(keys []placement.KeyID, visit func(index int, stripes []Stripe)) {
	ids, record := make([]store.ID, len(keys)), new(register.Record)
	for index, key := range keys {
		ids[index] = store.ID(key)
	}
	var stripes []Stripe
	r.Storage.ReadEach(TableRecords, ids, func(index int, data []byte, err error) {
		if *record = (register.Record{}); err == nil {
			err = codec.Decode(data, record)
		}
		if err != nil || r.isActive(keys[index]) {
			visit(index, r.ListStripes(keys[index]))
			return
		}
		stripes = stripes[:0]
		for stripe := range r.allStripes(&record.Committed.State) {
			stripes = append(stripes, stripe)
		}
		visit(index, stripes)
	})
}

func (r *Replica) isActive(key placement.KeyID) bool {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	return keys.active[key] != nil
}
