package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"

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

// GetRecentBindings is [Replica.GetBindings], but needs no disk read soon after a merge.
// Its result may outlive the record.
func (r *Replica) GetRecentBindings(writeID sharing.WriteID) Bindings {
	shard := r.lockBindings(writeID)
	defer shard.mutex.Unlock()
	if shard.recent != nil {
		if entry := shard.getEntry(writeID); entry.writeID == writeID {
			return entry.bindings
		}
	}
	return r.GetBindings(writeID)
}

// MergeBindings adds bindings to the record of a write of key, and returns the result.
// The record must be erased with the write, so the write must be current or have an
// item here. proof, unless it is zero, is the section digest of a replica at which the
// write is current. Only without an item or an equal digest is the key's record read.
func (r *Replica) MergeBindings(key placement.KeyID, writeID sharing.WriteID, proof Digest, bindings Bindings) (Bindings, error) {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	shard := r.lockBindings(writeID)
	defer shard.mutex.Unlock()
	// Erasure removes the item first, so with an item this read preceded it.
	stored := r.GetBindings(writeID)
	if !r.HasItem(writeID) && (proof == 0 || proof != keys.getSectionDigest(key)) {
		if state, err := r.loadKey(keys, key); err != nil || !state.record.Committed.State.IsCurrent(writeID) {
			return Bindings{}, cmp.Or(err, errNotCurrent)
		}
	}
	if shard.recent == nil {
		shard.recent = new([recentBindingCount]recentBindings)
	}
	entry, merged := shard.getEntry(writeID), stored.Merge(bindings)
	if *entry = (recentBindings{writeID, merged}); merged == stored {
		return merged, nil
	}
	var err error
	codec.UseEncoding(&entry.bindings, func(data []byte) { err = r.Storage.Put(TableBindings, store.ID(writeID), data) })
	if err != nil {
		entry.bindings = stored
		return merged, err
	}
	keys.toggleBindings(key, hashBindings(writeID, stored)^hashBindings(writeID, merged))
	r.reportStripeChange(key)
	return merged, nil
}

func (r *Replica) deleteBindings(keys *keyRange, key placement.KeyID, writeID sharing.WriteID) error {
	if !r.Storage.Has(TableBindings, store.ID(writeID)) {
		return nil
	}
	stored := r.GetBindings(writeID)
	err := r.Storage.Delete(TableBindings, store.ID(writeID))
	if err == nil {
		keys.toggleBindings(key, hashBindings(writeID, stored))
	}
	return err
}

// A replica that has merged bindings caches those of 65,536 writes, in 4 MiB. The steps
// that 9 owners have in progress cover up to 28,000.
const (
	bindingShardCount  = 64
	recentBindingCount = 1024
)

// bindingShard serializes the merges of its writes. Its mutex is taken after a key range's.
type bindingShard struct {
	mutex sync.Mutex
	// recent is a direct-mapped cache, and is nil before the first merge.
	recent *[recentBindingCount]recentBindings
}

type recentBindings struct {
	writeID  sharing.WriteID
	bindings Bindings
}

func (r *Replica) lockBindings(writeID sharing.WriteID) *bindingShard {
	shard := &r.bindings[writeID[0]%bindingShardCount]
	shard.mutex.Lock()
	return shard
}

func (s *bindingShard) getEntry(writeID sharing.WriteID) *recentBindings {
	return &s.recent[binary.BigEndian.Uint16(writeID[1:])%recentBindingCount]
}
