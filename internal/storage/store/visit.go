package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/base/background"
	"github.com/wayward-custody/sharevault/internal/storage/keyvalue"
)

type (
	// Visitor receives the values of [Store.VisitValues].
	Visitor = keyvalue.Visitor
	// VisitOptions modify [Store.VisitValues].
	VisitOptions = keyvalue.VisitOptions
)

// VisitValues calls visit once for each record of table that no Put or Delete
// changes meanwhile, and at most once for any other. It reads in disk order, which
// is many times faster than Get. Compaction moves no record until it returns.
func (s *Store) VisitValues(ctx context.Context, table Table, options VisitOptions, visit Visitor) error {
	if err := checkTable(table); err != nil {
		return err
	}
	if !options.IsBackground {
		s.foregroundVisitCount.Add(1)
		defer s.foregroundVisitCount.Add(-1)
	}
	s.mutex.Lock()
	s.visitCount++
	segments := make([]visitedSegment, 0, len(s.segments))
	for _, number := range slices.Sorted(maps.Keys(s.segments)) {
		segments = append(segments, visitedSegment{s.segments[number], s.segments[number].size})
	}
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		s.visitCount--
		s.mutex.Unlock()
	}()
	workers, ctx := errgroup.WithContext(ctx)
	var takenCount atomic.Int64
	for workerIndex := range max(options.WorkerCount, 1) {
		worker := &visitWorker{store: s, table: table, options: &options, visit: visit}
		if options.GetWorkerVisitor != nil {
			worker.visit = options.GetWorkerVisitor(workerIndex)
		}
		workers.Go(func() (err error) {
			for count := takenCount.Add(1); count <= int64(len(segments)) && err == nil; count = takenCount.Add(1) {
				err = worker.visitSegment(ctx, segments[count-1])
			}
			return err
		})
	}
	return workers.Wait()
}

// visitWorker is one goroutine of a visit.
type visitWorker struct {
	store   *Store
	table   Table
	options *VisitOptions
	visit   Visitor
	// summary is reused for each segment.
	summary summaryMemory
}

// visitedSegment is a segment and its size at the start of a visit.
type visitedSegment struct {
	*segment
	initialSize int64
}

func (w *visitWorker) visitSegment(ctx context.Context, source visitedSegment) error {
	s := w.store
	if ctx.Err() != nil || !s.hasLiveRecords(source.segment, w.table) {
		return ctx.Err()
	}
	reader := s.createReader(source.segment)
	reader.isSparse = w.options.IsSelected != nil
	records, err := s.listRecords(ctx, source.segment, &w.summary)
	if err != nil && s.hasLiveRecords(source.segment, w.table) {
		return err // Otherwise compaction may have removed the files.
	}
	isVisited := func(r *record) bool {
		return r.table == w.table && !r.isTombstone && int64(r.offset) < source.initialSize &&
			(w.options.IsSelected == nil || w.options.IsSelected(r.id))
	}
	var gate *background.Gate
	if w.options.IsBackground {
		gate = s.options.Gate
	}
	for group := range s.selectCurrentRecords(source.segment, records, isVisited) {
		var err error
		gate.RunEach(len(group), func(index int) {
			if err == nil {
				err = w.visitRecord(source.segment, &reader, &group[index])
			}
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// selectCurrentRecords yields the records of owner that isSelected accepts and that
// were current a moment ago. It yields them in groups, so that cache misses overlap.
func (s *Store) selectCurrentRecords(owner *segment, records []record, isSelected func(*record) bool) iter.Seq[[]record] {
	return func(yield func([]record) bool) {
		group := make([]record, 0, PrefetchCount)
		for index := 0; index < len(records); {
			for group = group[:0]; index < len(records) && len(group) < PrefetchCount; index++ {
				if isSelected(&records[index]) {
					group = append(group, records[index])
				}
			}
			s.indexMutex.RLock()
			prefetchRecords(&s.tables, group)
			group = slices.DeleteFunc(group, func(candidate record) bool { return !s.isRecordCurrent(owner, &candidate) })
			s.indexMutex.RUnlock()
			if !yield(group) {
				return
			}
		}
	}
}

func (s *Store) hasLiveRecords(source *segment, table Table) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return source.liveCounts[table] > 0
}

func (w *visitWorker) visitRecord(source *segment, reader *segmentReader, visited *record) error {
	if visited.getEndOffset() <= reader.size {
		if value, isAuthentic, _ := reader.readValue(source.cipher, visited); isAuthentic {
			return w.visit(visited.id, value, nil)
		}
	}
	// The record is queued, corrupt, unreadable or superseded, and Get distinguishes these.
	value, err := w.store.Get(visited.table, visited.id)
	switch {
	case w.options.SkipsUnreadable && errors.Is(err, ErrUnreadable), errors.Is(err, ErrNotFound):
		return nil
	case err != nil && !errors.Is(err, ErrCorrupt):
		return err
	}
	return w.visit(visited.id, value, err)
}
