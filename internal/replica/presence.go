package replica

import (
	"sharevault/internal/pathindex"
	"sharevault/internal/register"
)

func getPresence(record *register.Record) pathindex.Presence {
	switch isCommitted := record.Committed.State.HasSecret(); {
	case isCommitted != record.GetLatest().State.HasSecret():
		return pathindex.Uncertain
	case isCommitted:
		return pathindex.Present
	default:
		return pathindex.Absent
	}
}

// reportPresence must be called with the key's range locked, after the store has
// the change from previous to current.
func (r *Replica) reportPresence(path string, previous, current *register.Record) {
	if presence := getPresence(current); r.OnPresenceChange != nil && presence != getPresence(previous) {
		r.OnPresenceChange(path, presence)
	}
}

// LoadPresences is a [pathindex.LoadFunc].
func (r *Replica) LoadPresences(add func(path string, presence pathindex.Presence) error) error {
	for bucket := range BucketCount {
		for _, key := range r.ListKeys(Bucket(bucket)) {
			// Without the range's lock, so that a slow disk read delays no request.
			state, err := r.decodeKey(key)
			if err != nil {
				return err
			}
			if presence := getPresence(&state.record); presence != pathindex.Absent {
				if err := add(state.record.Path, presence); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
