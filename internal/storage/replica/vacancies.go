package replica

import (
	"hash/maphash"
	"math/bits"
	"runtime"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const minVacancyCapacity = 16

// vacancySeed keeps a writer from choosing writes with equal fingerprints.
var vacancySeed = maphash.MakeSeed()

// vacancy holds the fingerprint of a write's name above the index of its stripe. It is never 0.
type vacancy uint64

func getFingerprint(name sharing.WriteName) vacancy {
	return vacancy(maphash.Comparable(vacancySeed, name)|placement.StripeCount) &^ (placement.StripeCount - 1)
}

func (v vacancy) getFingerprint() vacancy { return v &^ (placement.StripeCount - 1) }

// vacancyTable is a linear-probing table of the vacant writes of one range: the committed ones whose stripe
// this group holds as the primary group without WriterSpares, and of which this member has no item. It saves
// a spare the record read for each claim, and a target that for each item. It may lack a write whose item was
// lost, and it never has a write that is not the committed one.
type vacancyTable struct {
	// elements is nil, or has an empty element.
	elements []vacancy
	count    int
}

func (t *vacancyTable) getInitialIndex(fingerprint vacancy) int {
	index, _ := bits.Mul64(uint64(fingerprint), uint64(len(t.elements)))
	return int(index)
}

func (t *vacancyTable) getNextIndex(index int) int {
	if index+1 == len(t.elements) {
		return 0
	}
	return index + 1
}

// findIndex returns the index of fingerprint, or that of the empty element where it belongs.
func (t *vacancyTable) findIndex(fingerprint vacancy) int {
	index := t.getInitialIndex(fingerprint)
	for t.elements[index] != 0 && t.elements[index].getFingerprint() != fingerprint {
		index = t.getNextIndex(index)
	}
	return index
}

func (t *vacancyTable) resizeElements(capacity int) {
	previous := t.elements
	t.elements = make([]vacancy, max(capacity, minVacancyCapacity))
	for _, element := range previous {
		if element != 0 {
			t.elements[t.findIndex(element.getFingerprint())] = element
		}
	}
}

// addVacancy records that this member has no item of stripe, the committed one of key.
func (k *keyRange) addVacancy(key placement.KeyID, stripe *Stripe) {
	if stripe.IsHandoff || stripe.WriterSpares != (register.SpareSlots{}) {
		return
	}
	t, fingerprint := &k.vacancies, getFingerprint(sharing.WriteName{Key: key, WriteID: stripe.WriteID})
	if 100*t.count >= maxLoadPercent*len(t.elements) {
		t.resizeElements(len(t.elements) * 3 / 2)
	}
	element := &t.elements[t.findIndex(fingerprint)]
	if *element == 0 {
		t.count++
	}
	*element = fingerprint | vacancy(stripe.Index)
}

func (k *keyRange) removeVacancy(name sharing.WriteName) {
	t := &k.vacancies
	if t.count == 0 {
		return
	}
	index := t.findIndex(getFingerprint(name))
	if t.elements[index] == 0 {
		return
	}
	t.elements[index], t.count = 0, t.count-1
	// The later elements of the run may have probed past the removed one.
	for index = t.getNextIndex(index); t.elements[index] != 0; index = t.getNextIndex(index) {
		moved := t.elements[index]
		t.elements[index] = 0
		t.elements[t.findIndex(moved.getFingerprint())] = moved
	}
	if 100*t.count < minLoadPercent*len(t.elements) && len(t.elements) > minVacancyCapacity {
		t.resizeElements(len(t.elements) / 2)
	}
}

func (k *keyRange) findVacancy(name sharing.WriteName) (stripe uint8, isVacant bool) {
	if k.vacancies.count == 0 {
		return 0, false
	}
	element := k.vacancies.elements[k.vacancies.findIndex(getFingerprint(name))]
	return uint8(element - element.getFingerprint()), element != 0
}

func (k *keyRange) isVacant(name sharing.WriteName) bool {
	_, isVacant := k.findVacancy(name)
	return isVacant
}

// FindVacancy reports, without a disk read, that [Replica.GetStripe] returns stripe of the write of name,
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
		keys.toggleIrregular(item.Key)
		keys.removeVacancy(name)
	}
	return true, err
}

// writeAddresses points to what a claim or a rebuilt item uses of its key range. Each may be nil.
type writeAddresses struct {
	summary        *SectionSummary
	exceptionCount *int32
	vacancy        *vacancy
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
		if keys.exceptions != nil {
			addresses[index].exceptionCount = &keys.exceptions[section]
		}
		if t := &keys.vacancies; t.count > 0 {
			addresses[index].vacancy = &t.elements[t.getInitialIndex(getFingerprint(name))]
		}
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
		if write.exceptionCount != nil {
			sum += uint64(*write.exceptionCount)
		}
		if write.vacancy != nil {
			sum += uint64(*write.vacancy)
		}
	}
	runtime.KeepAlive(sum)
}
