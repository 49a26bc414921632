package replica

import (
	"runtime"

	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// writeAddresses points to what a claim or a rebuilt item uses of its key range. Each may be nil.
type writeAddresses struct {
	summary        *SectionSummary
	exceptionCount *int32
	vacancy        *uint64
}

// PrefetchRanges loads the summaries, exception counts and vacancies of the first [store.PrefetchCount]
// of names into the CPU cache, with overlapping misses. It has no other effect.
func (r *Replica) PrefetchRanges(names []sharing.WriteName) {
	var addresses [store.PrefetchCount]writeAddresses
	for index, name := range names[:min(len(names), len(addresses))] {
		stripe, _ := r.Map.FindStripe(name.Key, r.Self.Group)
		fingerprint := getItemFingerprint(name.Key, name.WriteID, uint8(stripe))
		keys, section := r.lockRange(name.Key), GetSectionInRange(name.Key)
		if keys.summary != nil {
			addresses[index].summary = &keys.summary[section]
		}
		if keys.exceptions != nil {
			addresses[index].exceptionCount = &keys.exceptions[section]
		}
		if elements := keys.vacancies.elements; elements != nil {
			addresses[index].vacancy = &elements[elements.getInitialIndex(fingerprint)]
		}
		keys.mutex.Unlock()
	}
	loadAddresses(addresses[:])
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
			sum += *write.vacancy
		}
	}
	runtime.KeepAlive(sum)
}
