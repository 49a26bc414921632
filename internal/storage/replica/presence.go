package replica

import (
	"context"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/pathindex"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

func getPresence(record *register.Record) pathindex.Presence {
	switch isCommitted := record.Committed.State.IsReadable(); {
	case isCommitted != record.GetLatest().State.IsReadable() || record.IsAbstaining():
		return pathindex.Uncertain
	case isCommitted:
		return pathindex.Present
	default:
		return pathindex.Absent
	}
}

// mayBeSoftDeleted includes a path whose latest version is erased, and that retains an earlier one.
func mayBeSoftDeleted(record *register.Record) bool {
	isHidden := func(state *register.State) bool { return !state.IsReadable() && state.HasWrites() }
	return isHidden(&record.Committed.State) || isHidden(&record.GetLatest().State) || record.IsAbstaining()
}

// reportPresence must be called with the key's range locked, after the store has
// the change from previous to current. A scan between two of its reports finds a
// path that is being deleted or undeleted in at least one of its two entries.
func (r *Replica) reportPresence(path string, previous, current *register.Record) {
	if r.OnPresenceChange == nil {
		return
	}
	isLoading, wasDeleted, isDeleted := r.isLoadingPresences.Load(), mayBeSoftDeleted(previous), mayBeSoftDeleted(current)
	if isDeleted && (!wasDeleted || isLoading) {
		r.OnPresenceChange(pathindex.SoftDeletedPrefix+path, pathindex.Present)
	}
	if presence := getPresence(current); presence != getPresence(previous) || isLoading {
		r.OnPresenceChange(path, presence)
	}
	if wasDeleted && !isDeleted {
		r.OnPresenceChange(pathindex.SoftDeletedPrefix+path, pathindex.Absent)
	}
}

// LoadPresences is a [pathindex.LoadFunc]. The store's visit may skip a record
// that is rewritten meanwhile, so during it every change is reported to
// OnPresenceChange, also one that keeps the presence.
func (r *Replica) LoadPresences(ctx context.Context, add func(path string, presence pathindex.Presence) error) error {
	r.isLoadingPresences.Store(true)
	defer func() {
		// A change that the visit skipped is reported before its range is unlocked.
		for index := range r.ranges {
			r.ranges[index].mutex.Lock()
			r.ranges[index].mutex.Unlock() //nolint:staticcheck // The lock is a barrier.
		}
		r.isLoadingPresences.Store(false)
	}()
	return r.Storage.VisitValues(ctx, TableRecords, store.VisitOptions{IsBackground: true}, func(_ store.ID, data []byte, err error) error {
		var record register.Record
		if err == nil {
			err = codec.Decode(data, &record)
		}
		if presence := getPresence(&record); err == nil && presence != pathindex.Absent {
			err = add(record.Path, presence)
		}
		if err == nil && mayBeSoftDeleted(&record) {
			err = add(pathindex.SoftDeletedPrefix+record.Path, pathindex.Present)
		}
		return err
	})
}
