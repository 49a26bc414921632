package replica

import (
	"runtime"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// A write is vacant if it is committed, this group holds its stripe as the primary group without
// WriterSpares, and this member has no item of it. Knowing that saves a spare the record read for each
// claim, and a target that for each item. keyRange.vacancies may lack a write whose item was lost, and it
// never has a write that is not committed.

// addVacancy records that this member has no item of stripe, which is committed for key.
func (k *keyRange) addVacancy(key placement.KeyID, stripe *Stripe) {
	name := sharing.WriteName{Key: key, WriteID: stripe.WriteID}
	if !stripe.IsHandoff && stripe.WriterSpares == (register.SpareSlots{}) && !k.isVacant(name) {
		k.vacancies.addElement(computeFingerprint(name) | fingerprint(stripe.Index))
	}
}

func (k *keyRange) removeVacancy(name sharing.WriteName) {
	k.vacancies.removeElement(computeFingerprint(name))
}

func (k *keyRange) findVacancy(name sharing.WriteName) (stripe uint8, isVacant bool) {
	if index := k.vacancies.findIndex(computeFingerprint(name)); index >= 0 {
		return uint8(k.vacancies.elements[index] & payloadMask), true
	}
	return 0, false
}

func (k *keyRange) isVacant(name sharing.WriteName) bool {
	_, isVacant := k.findVacancy(name)
	return isVacant
}

// FindVacancy reports, without a disk read, that [Replica.GetStripeOfWrite] returns stripe as committed,
// without a handoff or WriterSpares. False means unknown, as it is if this member has an item.
func (r *Replica) FindVacancy(name sharing.WriteName) (stripe uint8, isVacant bool) {
	keys := r.lockRange(name.Key)
	defer keys.mutex.Unlock()
	return keys.findVacancy(name)
}

// AddVerifiedItem is [Replica.AddRebuiltItemWithPath] for an item that the caller has compared with its
// digest. It reads no record if the write is vacant.
func (r *Replica) AddVerifiedItem(item *register.Item, path string) error {
	if isHandled, err := r.fillVacancy(item); isHandled {
		return err
	}
	return r.AddRebuiltItemWithPath(item, path)
}

func (r *Replica) fillVacancy(item *register.Item) (isHandled bool, err error) {
	name := sharing.WriteName{Key: item.Key, WriteID: item.WriteID}
	position := placement.GetPositions(item.Key, r.Self.Group).FindPosition(r.Self.Member)
	keys := r.lockRange(item.Key)
	defer keys.mutex.Unlock()
	// The write of another key may have the same ID.
	if stripe, isVacant := keys.findVacancy(name); !isVacant || stripe != item.Stripe || r.isItemStored(item.WriteID) ||
		position < placement.SlotsPerStripe && position != int(item.Slot) {
		return false, nil
	}
	if err = r.putItem(item); err == nil {
		keys.toggleIrregular(item.Key, item.WriteID)
		keys.removeVacancy(name)
	}
	return true, err
}

// writeAddresses points to what a claim or a rebuilt item uses of its key range. Each may be nil.
type writeAddresses struct {
	summary            *SectionSummary
	exception, vacancy *fingerprint
}

// PrefetchWrites loads what memory holds of the first [store.PrefetchCount] of count writes into the CPU
// cache, with overlapping misses. It has no other effect.
func (r *Replica) PrefetchWrites(count int, getName func(index int) sharing.WriteName) {
	var addresses [store.PrefetchCount]writeAddresses
	for index := range min(count, len(addresses)) {
		name := getName(index)
		keys, section := r.lockRange(name.Key), GetSectionInRange(name.Key)
		if keys.summary != nil {
			addresses[index].summary = &keys.summary[section]
		}
		addresses[index].exception = keys.exceptions.getAddress(computeFingerprint(name.Key))
		addresses[index].vacancy = keys.vacancies.getAddress(computeFingerprint(name))
		keys.mutex.Unlock()
	}
	loadAddresses(addresses[:])
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	r.bindings.prefetchEntries(count, func(index int) sharing.WriteID { return getName(index).WriteID })
}

// loadAddresses discards the integers that it reads, so it needs no lock. A lock between two loads
// would keep their cache misses from overlapping.
//
//go:norace
func loadAddresses(addresses []writeAddresses) {
	var sum uint64
	for _, write := range addresses {
		if write.summary != nil {
			sum += uint64(write.summary.Bindings)
		}
		if write.exception != nil {
			sum += uint64(*write.exception)
		}
		if write.vacancy != nil {
			sum += uint64(*write.vacancy)
		}
	}
	runtime.KeepAlive(sum)
}
