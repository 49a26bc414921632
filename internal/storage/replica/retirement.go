package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// retirementDelay keeps an obsolete item for reads that chose its version just
// before it was superseded.
const retirementDelay = 2 * time.Second

// retireItems applies the newly committed state of a key to its items.
func (r *Replica) retireItems(state *keyState, previous *register.State) {
	current := &state.record.Committed.State
	if previous.HasSecret() && current.HasSecret() && previous.WriteID != current.WriteID {
		state.addFormerWrite(previous.WriteID, r.GetTime())
	}
	// A refresh answers the deaths of holders, and a destroy asks for erasure. A put does neither.
	isPut := current.HasSecret() && current.Version == previous.Version+1 && current.RefreshedAt == 0 &&
		current.DestroyedVersion == previous.DestroyedVersion
	for value := range previous.AllWrites() {
		switch kept := current.FindWrite(value.WriteID); {
		case kept == nil:
			r.retirePredecessor(state, value.WriteID, value.Version, isPut && current.FindVersion(value.Version) == nil)
		case value.Locations.NamesGroup(r.Self.Group) && !kept.Locations.NamesGroup(r.Self.Group):
			r.addDeparture(state.key, value.WriteID, value.Version)
		}
	}
	undecided := state.undecided
	state.undecided = undecided[:0]
	for _, item := range undecided {
		r.classifyItem(state, item)
	}
}

// retireWrite must be called with the range of key locked.
func (r *Replica) retireWrite(key placement.KeyID, writeID sharing.WriteID, isOverwritten bool) {
	r.ranges[key.GetRange()].addExceptions(key, 1)
	r.retired.addWrite(retiredWrite{key: key, writeID: writeID, retiredAt: r.GetTime(), isOverwritten: isOverwritten})
}

// retirementQueue holds obsolete writes in order of retirement.
type retirementQueue struct {
	mutex  sync.Mutex
	writes []retiredWrite
}

type retiredWrite struct {
	key       placement.KeyID
	writeID   sharing.WriteID
	retiredAt time.Duration
	// version and age are those of a [Departure].
	version uint64
	age     int
	// isOverwritten is true if a put evicted the write, whose bytes may then stay for longer.
	isOverwritten bool
}

func (q *retirementQueue) addWrite(write retiredWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.writes = append(q.writes, write)
}

func (q *retirementQueue) takeWritesBefore(limit time.Duration) []retiredWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for count < len(q.writes) && q.writes[count].retiredAt < limit {
		count++
	}
	taken := q.writes[:count:count]
	q.writes = q.writes[count:]
	return taken
}

func (r *Replica) eraseRetiredItems(now time.Duration) {
	var ids []store.ID
	for writes := range slices.Chunk(r.retired.takeWritesBefore(now-retirementDelay), store.PrefetchCount) {
		ids = ids[:0]
		for _, write := range writes {
			ids = append(ids, store.ID(write.writeID))
		}
		r.Storage.Prefetch(TableItems, ids)
		for _, write := range writes {
			if r.eraseWrite(write.key, write.writeID, write.isOverwritten) != nil {
				write.retiredAt = now
				r.retired.addWrite(write)
			}
		}
	}
	_ = r.SaveBindings() // The next call repeats it.
}

func (r *Replica) eraseWrite(key placement.KeyID, writeID sharing.WriteID, isOverwritten bool) (err error) {
	isForeign, err := r.isItemOfOtherKey(key, writeID)
	mayErase := err == nil && !isForeign
	if mayErase && r.isItemStored(writeID) {
		if isOverwritten {
			r.Storage.DeferErasure(TableItems, store.ID(writeID))
		}
		err = r.Storage.Delete(TableItems, store.ID(writeID))
	}
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	if mayErase && err == nil {
		r.invalidateRead(key)
		r.deleteBindings(keys, sharing.WriteName{Key: key, WriteID: writeID})
	}
	if err == nil {
		keys.addExceptions(key, -1)
	}
	return err
}
