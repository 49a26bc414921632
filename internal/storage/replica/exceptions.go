package replica

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// addExceptions adds count, which may be negative, to the exceptions of key. Those are its writes that await
// erasure, and each committed write that names this group, other than as the primary group and holder of a
// stripe for which the writer used no spare.
func (k *keyRange) addExceptions(key placement.KeyID, count int32) {
	for range count {
		k.exceptions.addElement(computeFingerprint(key))
	}
	for range -count {
		k.exceptions.removeElement(computeFingerprint(key))
	}
}

// hasException can be true for a key without one.
func (k *keyRange) hasException(key placement.KeyID) bool {
	return k.exceptions.findIndex(computeFingerprint(key)) >= 0
}

func (r *Replica) countExceptions(value *register.Value) int32 {
	if !value.HasSecret() || !value.Locations.NamesGroup(r.Self.Group) {
		return 0
	}
	if stripe, isHeld := r.findStripe(value); isHeld && !stripe.IsHandoff && stripe.WriterSpares == (register.SpareSlots{}) {
		return 0
	}
	return 1
}

// HasOrdinaryItem reports, without a disk read, that the item of writeID is stored and
// that, if it belongs to key, [Replica.GetStripeOfWrite] returns it as committed and without WriterSpares.
// False means unknown. Each stored item is current, undecided or retired: an undecided
// one keeps its key active, and a retired one is an exception.
func (r *Replica) HasOrdinaryItem(key placement.KeyID, writeID sharing.WriteID) bool {
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	return r.hasOrdinaryItem(keys, key, writeID)
}

func (r *Replica) hasOrdinaryItem(keys *keyRange, key placement.KeyID, writeID sharing.WriteID) bool {
	return r.hasScannedItems.Load() && keys.active[key] == nil && !keys.hasException(key) && r.HasItem(writeID)
}
