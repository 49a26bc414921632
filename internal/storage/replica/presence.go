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
	isHidden := func(state *register.State) bool {
		return state.IsSoftDeleted() || state.IsErased() && state.HasWrites()
	}
	return isHidden(&record.Committed.State) || isHidden(&record.GetLatest().State) || record.IsAbstaining()
}

func mayBeErased(record *register.Record) bool {
	isErased := func(state *register.State) bool { return state.Version != 0 && state.IsErased() && !state.HasWrites() }
	return isErased(&record.Committed.State) || isErased(&record.GetLatest().State)
}

// deletedSections describes the parts of the index that follow the readable paths.
var deletedSections = [...]struct {
	prefix    string
	hasRecord func(*register.Record) bool
}{{pathindex.SoftDeletedPrefix, mayBeSoftDeleted}, {pathindex.ErasedPrefix, mayBeErased}}

// reportPresence must be called with the key's range locked, after the store has
// the change from previous to current. A scan between two of its reports finds a
// path that is being deleted or undeleted in at least one of its entries.
func (r *Replica) reportPresence(path string, previous, current *register.Record) {
	if r.OnPresenceChange == nil {
		return
	}
	isLoading := r.isLoadingPresences.Load()
	for _, section := range deletedSections {
		if section.hasRecord(current) && (isLoading || !section.hasRecord(previous)) {
			r.OnPresenceChange(section.prefix+path, pathindex.Present)
		}
	}
	if presence := getPresence(current); presence != getPresence(previous) || isLoading {
		r.OnPresenceChange(path, presence)
	}
	for _, section := range deletedSections {
		if section.hasRecord(previous) && !section.hasRecord(current) {
			r.OnPresenceChange(section.prefix+path, pathindex.Absent)
		}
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
		for _, section := range deletedSections {
			if err == nil && section.hasRecord(&record) {
				err = add(section.prefix+record.Path, pathindex.Present)
			}
		}
		return err
	})
}
