package replica

import (
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/store"
)

// HasRecord reports whether key has a stored record. It does not read the disk.
func (r *Replica) HasRecord(key placement.KeyID) bool {
	return r.Storage.Has(TableRecords, store.ID(key))
}

// MergeSettledRecord is [Replica.MergeRecord] for a donor that has only a committed proposal, whose
// path has key, and which encoding encodes. It is faster for the new keys of a catch-up.
func (r *Replica) MergeSettledRecord(key placement.KeyID, donor *register.Record, encoding []byte) error {
	keys := r.lockRange(key)
	if r.IsReady() || keys.active[key] != nil || r.HasRecord(key) {
		keys.mutex.Unlock()
		return r.MergeRecord(donor)
	}
	defer keys.mutex.Unlock()
	err := r.Storage.Put(TableRecords, store.ID(key), encoding)
	if err == nil {
		r.indexChange(keys, &keyState{key: key}, donor)
	}
	return err
}
