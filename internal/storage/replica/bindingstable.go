package replica

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"runtime"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	// BindingShardCount is the number of parts in which [Replica.ListBindings] returns the bindings.
	BindingShardCount = 1024
	minShardCapacity  = 8
	// A shard grows by a third at maxLoadPercent, and shrinks by half below minLoadPercent.
	maxLoadPercent = 80
	minLoadPercent = 25
	// expectedLoadPercent leaves room for the differences between shards.
	expectedLoadPercent = 75
	// prefetchedEntryCount entries cover most searches for an absent write.
	prefetchedEntryCount = 8
)

// bindingSeed keeps a writer from choosing write IDs that collide.
var bindingSeed = maphash.MakeSeed()

// packedBindings holds the incarnation of each spare above its slots.
type packedBindings [placement.SpareCount]uint16

// overflowMarker stands for the bindings in bindingShard.overflow.
var overflowMarker = packedBindings{1<<16 - 1}

// packBindings returns overflowMarker if an incarnation is too large.
func packBindings(bindings Bindings) (packed packedBindings) {
	for spare, binding := range bindings {
		if binding.Incarnation >= 1<<(16-placement.SlotsPerStripe)-1 {
			return overflowMarker
		}
		packed[spare] = uint16(binding.Incarnation)<<placement.SlotsPerStripe | uint16(binding.Slots)
	}
	return packed
}

// bindingEntry is empty if packed is zero.
type bindingEntry struct {
	writeID sharing.WriteID
	packed  packedBindings
}

func (e *bindingEntry) isEmpty() bool { return e.packed == packedBindings{} }

// bindingShard is a linear-probing table of the bindings of the writes with one prefix. A
// member of a repaired group has bindings for most writes, and a Go map needs twice the memory.
type bindingShard struct {
	entries  []bindingEntry
	count    int
	overflow map[sharing.WriteID]Bindings
}

func (l *bindingLog) getShard(writeID sharing.WriteID) *bindingShard {
	return &l.shards[binary.BigEndian.Uint16(writeID[:])%BindingShardCount]
}

func (s *bindingShard) getInitialIndex(writeID sharing.WriteID) int {
	index, _ := bits.Mul64(maphash.Comparable(bindingSeed, writeID), uint64(len(s.entries)))
	return int(index)
}

func (s *bindingShard) getNextIndex(index int) int {
	if index+1 == len(s.entries) {
		return 0
	}
	return index + 1
}

// findIndex returns the index of writeID, or that of the empty entry where it belongs.
func (s *bindingShard) findIndex(writeID sharing.WriteID) int {
	index := s.getInitialIndex(writeID)
	for !s.entries[index].isEmpty() && s.entries[index].writeID != writeID {
		index = s.getNextIndex(index)
	}
	return index
}

func (s *bindingShard) unpackEntry(entry *bindingEntry) (bindings Bindings) {
	if entry.packed == overflowMarker {
		return s.overflow[entry.writeID]
	}
	for spare, packed := range entry.packed {
		bindings[spare] = Binding{
			Incarnation: placement.Incarnation(packed >> placement.SlotsPerStripe),
			Slots:       sharing.SlotSet(packed) & sharing.AllSlots,
		}
	}
	return bindings
}

func (s *bindingShard) getBindings(writeID sharing.WriteID) Bindings {
	if s.count == 0 {
		return Bindings{}
	}
	return s.unpackEntry(&s.entries[s.findIndex(writeID)])
}

func (s *bindingShard) isFull() bool { return 100*s.count >= maxLoadPercent*len(s.entries) }

// storeBindings is [bindingShard.setBindings] with fewer resizes. The loss of a member binds about as many
// writes as this member has items, so a shard triples until it can hold its part of those.
func (r *Replica) storeBindings(writeID sharing.WriteID, bindings Bindings) {
	shard := r.bindings.getShard(writeID)
	if shard.isFull() && bindings != (Bindings{}) {
		expectedCapacity := r.Storage.Count(TableItems) / BindingShardCount * 100 / expectedLoadPercent
		shard.resizeEntries(max(min(3*len(shard.entries), expectedCapacity), len(shard.entries)*4/3))
	}
	r.bindings.count -= shard.count
	shard.setBindings(writeID, bindings)
	r.bindings.count += shard.count
}

// setBindings removes the entry of writeID if bindings is zero.
func (s *bindingShard) setBindings(writeID sharing.WriteID, bindings Bindings) {
	if s.overflow != nil {
		delete(s.overflow, writeID)
	}
	if bindings == (Bindings{}) {
		s.removeEntry(writeID)
		return
	}
	packed := packBindings(bindings)
	if packed == overflowMarker {
		if s.overflow == nil {
			s.overflow = map[sharing.WriteID]Bindings{}
		}
		s.overflow[writeID] = bindings
	}
	if s.isFull() {
		s.resizeEntries(len(s.entries) * 4 / 3)
	}
	entry := &s.entries[s.findIndex(writeID)]
	if entry.isEmpty() {
		s.count++
	}
	*entry = bindingEntry{writeID, packed}
}

func (s *bindingShard) removeEntry(writeID sharing.WriteID) {
	if s.count == 0 {
		return
	}
	index := s.findIndex(writeID)
	if s.entries[index].isEmpty() {
		return
	}
	s.entries[index] = bindingEntry{}
	s.count--
	// The later entries of the run may have probed past the removed one.
	for index = s.getNextIndex(index); !s.entries[index].isEmpty(); index = s.getNextIndex(index) {
		moved := s.entries[index]
		s.entries[index] = bindingEntry{}
		s.entries[s.findIndex(moved.writeID)] = moved
	}
	if 100*s.count < minLoadPercent*len(s.entries) && len(s.entries) > minShardCapacity {
		s.resizeEntries(len(s.entries) / 2)
	}
}

func (s *bindingShard) resizeEntries(capacity int) {
	previous := s.entries
	s.entries = make([]bindingEntry, max(capacity, minShardCapacity))
	for index := range previous {
		if entry := &previous[index]; !entry.isEmpty() {
			s.entries[s.findIndex(entry.writeID)] = *entry
		}
	}
}

func (s *bindingShard) appendEntries(entries []WriteBindings) []WriteBindings {
	for index := range s.entries {
		if entry := &s.entries[index]; !entry.isEmpty() {
			entries = append(entries, WriteBindings{entry.writeID, s.unpackEntry(entry)})
		}
	}
	return entries
}

// prefetchEntries loads the entries of the first [store.PrefetchCount] of count writes into the CPU
// cache, with overlapping misses.
func (l *bindingLog) prefetchEntries(count int, getWriteID func(index int) sharing.WriteID) {
	var runs [store.PrefetchCount][]bindingEntry
	for index := range min(count, len(runs)) {
		writeID := getWriteID(index)
		shard := l.getShard(writeID)
		runs[index] = shard.entries[shard.getInitialIndex(writeID):]
	}
	var sum uint16
	for _, run := range runs {
		for index := 0; index < min(len(run), prefetchedEntryCount); index += 2 {
			sum += run[index].packed[0]
		}
	}
	runtime.KeepAlive(sum)
}

// findHashes returns the result of hashBindings for each of ids. It takes no lock, and so is only for [Open].
func (l *bindingLog) findHashes(ids []store.ID) (hashes [store.PrefetchCount]uint32) {
	if l.count == 0 {
		return hashes
	}
	l.prefetchEntries(len(ids), func(index int) sharing.WriteID { return sharing.WriteID(ids[index]) })
	for index, id := range ids {
		writeID := sharing.WriteID(id)
		hashes[index] = hashBindings(writeID, l.getShard(writeID).getBindings(writeID))
	}
	return hashes
}
