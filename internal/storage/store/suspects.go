package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// A suspect is a current record whose last read failed, or that compaction found corrupt. It keeps
// its bytes and its index entry until a Put replaces it or [Store.CheckSuspects] proves it lost.

// recordKey identifies a record in the index.
type recordKey struct {
	table Table
	id    ID
}

// Condition is what [Store.CheckSuspects] has found out about a record.
type Condition uint8

const (
	// ConditionUnreadable means that reads fail. The record is kept, and the caller should replace it.
	ConditionUnreadable Condition = iota
	// ConditionRecovered means that the record is readable again.
	ConditionRecovered
	// ConditionDeleted means that the record was corrupt or permanently unreadable, and is deleted.
	ConditionDeleted
)

// HasIntact is [Store.Has], but is false for a record that is known to be unreadable.
func (s *Store) HasIntact(table Table, id ID) bool {
	if table >= TableCount {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, exists := s.tables[table].findLocation(id)
	_, isSuspect := s.suspects[recordKey{table, id}]
	return exists && !isSuspect
}

// addSuspect has no effect if key is a suspect already. The caller holds mutex.
func (s *Store) addSuspect(key recordKey) {
	if _, isSuspect := s.suspects[key]; !isSuspect {
		s.suspects[key] = false
	}
}

// markUnreadable makes a record of owner a suspect, if it is still current.
func (s *Store) markUnreadable(owner *segment, unreadable *record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRecordCurrent(owner, unreadable) {
		s.addSuspect(recordKey{unreadable.table, unreadable.id})
	}
}

// CheckSuspects reads each record again that a read, a visit, a scrub or a compaction could not
// read, and calls report for each change of its [Condition]. report may use the store. The owner
// of the store must call it about once a second, because a suspect delays the compaction of its segment.
//
// An unreadable record is deleted after [diskio.BadSectorDelay], or in one of [Options.BulkTables]
// after [UnreadableRetention] too. No time counts in which the whole disk fails.
func (s *Store) CheckSuspects(ctx context.Context, report func(Table, ID, Condition)) error {
	s.mutex.Lock()
	keys := slices.Collect(maps.Keys(s.suspects))
	s.mutex.Unlock()
	var firstError error
	for _, key := range keys {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := s.checkSuspect(key, report); firstError == nil {
			firstError = err
		}
	}
	return firstError
}

func (s *Store) checkSuspect(key recordKey, report func(Table, ID, Condition)) error {
	value, source, at, err := s.readCurrentValue(key.table, key.id, ReadOptions{})
	clear(value)
	awaitsReplacement := errors.Is(err, ErrUnreadable) && slices.Contains(s.options.BulkTables, key.table) &&
		diskio.GetFaultDuration(err) < UnreadableRetention
	switch {
	case err == nil:
		s.mutex.Lock()
		delete(s.suspects, key)
		s.mutex.Unlock()
		report(key.table, key.id, ConditionRecovered)
	case errors.Is(err, ErrCorrupt) && !awaitsReplacement:
		return s.deleteCorruptRecord(source, new(at.getRecord(key)), func(table Table, id ID) {
			report(table, id, ConditionDeleted)
		})
	case errors.Is(err, ErrUnreadable):
		if s.markReported(key) {
			report(key.table, key.id, ConditionUnreadable)
		}
	case !errors.Is(err, ErrNotFound):
		return err
	}
	return nil
}

// markReported reports whether key is a suspect that had not been reported.
func (s *Store) markReported(key recordKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isReported, isSuspect := s.suspects[key]
	if isSuspect {
		s.suspects[key] = true
	}
	return isSuspect && !isReported
}

// hasSuspect reports whether a current record of owner is a suspect. The caller holds mutex.
func (s *Store) hasSuspect(owner *segment) bool {
	for key := range s.suspects {
		if at, _ := s.tables[key.table].findLocation(key.id); at.segment == owner.handle {
			return true
		}
	}
	return false
}
