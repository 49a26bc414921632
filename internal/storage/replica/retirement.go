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
	if keys := &r.ranges[state.key.GetRange()]; mayRestoreWrite(current, previous) && keys.hasException(state.key) {
		keys.hasRestoredWrite = true
	}
	if previous.HasSecret() && current.HasSecret() && previous.WriteID != current.WriteID {
		state.addFormerWrite(previous.WriteID, r.GetTime())
	}
	// Invariant: no erasure of a key stays deferred beyond a destroy. Only a group that keeps the range learns each one.
	hasDestroy := current.DestroyedAt != previous.DestroyedAt || current.DestroyedVersion != previous.DestroyedVersion
	if hasDestroy && previous.Version > 1 {
		r.retired.addWrite(retiredWrite{key: state.key, retiredAt: r.GetTime(), isDestroy: true})
	}
	if hasDestroy && r.ranges[state.key.GetRange()].hasException(state.key) {
		r.destroys.addKey(state.key, r.GetTime())
	}
	// A refresh answers the deaths of holders, and a destroy asks for erasure. A put does neither.
	isPut := current.HasSecret() && current.Version == previous.Version+1 && current.RefreshedAt == 0 && !hasDestroy
	for value := range previous.AllWrites() {
		switch kept := current.FindWrite(value.WriteID); {
		case kept == nil:
			mayDefer := isPut && current.FindVersion(value.Version) == nil && r.Map.Get().KeepsRange(r.Self.Group, state.key.GetRange())
			r.retirePredecessor(state, value.WriteID, value.Version, mayDefer)
		case value.Locations.NamesGroup(r.Self.Group) && !kept.Locations.NamesGroup(r.Self.Group):
			r.addDeparture(state.key, value.WriteID, value.Version)
		}
	}
	if len(state.undecided) > 0 && state.getAbandonedBirth(r.GetTime()) != 0 && !r.Map.Get().KeepsRange(r.Self.Group, state.key.GetRange()) {
		r.lateCommits.addKey(state.key, r.GetTime())
	}
	undecided := state.undecided
	state.undecided = undecided[:0]
	for _, item := range undecided {
		r.classifyItem(state, item)
	}
}

// mayRestoreWrite reports whether current may name a predecessor that the commit of previous has ended. That
// follows if the successor has lost its items, and a ballot has missed that commit.
func mayRestoreWrite(current, previous *register.State) bool {
	for value := range current.AllWrites() {
		if value.Version <= previous.Version && !previous.HasWrite(value.WriteID) && !current.IsUnfinishedRefresh(value) {
			return true
		}
	}
	return false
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
	// isDestroy marks an element without a write, which expedites the erasures of the earlier ones of key.
	isDestroy bool
}

func getErasureTag(key placement.KeyID) store.ErasureTag { return store.ErasureTag(getKeyTag(key)) }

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
			if write.isDestroy {
				r.Storage.ExpediteErasures(getErasureTag(write.key))
			} else if r.eraseWrite(write.key, write.writeID, write.isOverwritten) != nil {
				write.retiredAt, write.isOverwritten = now, false // It may now follow a destroy.
				r.retired.addWrite(write)
			}
		}
	}
	_ = r.SaveBindings() // The next call repeats it.
}

// eraseWrite keeps the range locked from its test for a restored write until the item is deleted.
func (r *Replica) eraseWrite(key placement.KeyID, writeID sharing.WriteID, isOverwritten bool) error {
	isForeign, err := r.isItemOfOtherKey(key, writeID)
	if err != nil {
		return err
	}
	keys := r.lockRange(key)
	defer keys.mutex.Unlock()
	isRestored, err := r.isWriteRestored(keys, key, writeID)
	if err != nil {
		return err
	}
	if !isForeign && !isRestored {
		if r.isItemStored(writeID) {
			if isOverwritten {
				r.Storage.DeferErasure(TableItems, store.ID(writeID), getErasureTag(key))
			}
			if err := r.Storage.Delete(TableItems, store.ID(writeID)); err != nil {
				return err
			}
		}
		r.invalidateRead(key)
		r.deleteBindings(keys, sharing.WriteName{Key: key, WriteID: writeID})
	}
	keys.addExceptions(key, -1)
	return nil
}

// isWriteRestored reports whether this group needs the retired write again. keys must be locked.
func (r *Replica) isWriteRestored(keys *keyRange, key placement.KeyID, writeID sharing.WriteID) (bool, error) {
	if !keys.hasRestoredWrite {
		return false, nil
	}
	state, err := r.loadKey(keys, key)
	if err != nil {
		return false, err
	}
	value := state.record.Committed.State.FindWrite(writeID)
	return value != nil && value.Locations.NamesGroup(r.Self.Group), nil
}
