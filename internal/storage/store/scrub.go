package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// Scrub authenticates every current record that was durable before the call, and
// every summary. It deletes each corrupt record and then calls onCorrupt, which
// may use the store. It leaves unreadable records, and the corrupt ones that compaction
// moves meanwhile, to [Store.CheckSuspects]. An unreadable segment does not end it,
// but makes it return [ErrUnreadable]. bytesPerSecond limits the read rate; 0 means no limit.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int64, onCorrupt func(Table, ID)) error {
	limiter := rate.NewLimiter(rate.Inf, readAheadSize)
	if bytesPerSecond > 0 {
		limiter.SetLimit(rate.Limit(bytesPerSecond))
	}
	s.mutex.Lock()
	segments := slices.Collect(maps.Values(s.segments))
	err := s.checkWritable()
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	var readError error
	for _, current := range segments {
		if err := s.scrubSegment(ctx, current, limiter, onCorrupt); err != nil {
			s.mutex.Lock()
			isRemoved := s.segments[current.number] == nil
			s.mutex.Unlock()
			// Compaction has authenticated the values of a segment that it removed.
			if !isRemoved && errors.Is(err, ErrUnreadable) {
				readError = err
			} else if !isRemoved || ctx.Err() != nil {
				return err
			}
		}
	}
	return cmp.Or(ctx.Err(), readError)
}

// createScanReader returns a reader of the first size bytes of source, in which bad sectors read as zeros.
func (s *Store) createScanReader(source *segment, size int64) *segmentReader {
	return &segmentReader{file: s.newCheckedReader(source.file, source.logPath), size: size, isDamage: s.isDamage}
}

// createReader returns a reader of the durable part of source.
func (s *Store) createReader(source *segment) segmentReader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return segmentReader{file: s.newCheckedReader(source.file, source.logPath), size: s.getDurableSize(source)}
}

// getDurableSize returns the offset of the first queued record of source, or its size. The caller holds mutex.
func (s *Store) getDurableSize(source *segment) int64 {
	if i := slices.IndexFunc(s.queue, func(queued *batch) bool { return queued.segment == source }); i >= 0 {
		return s.queue[i].offset
	}
	return source.size
}

func (s *Store) scrubSegment(ctx context.Context, source *segment, limiter *rate.Limiter, onCorrupt func(Table, ID)) error {
	reader := s.createReader(source)
	records, err := s.listRecords(ctx, source, new(summaryMemory))
	if err != nil {
		return err
	}
	isDurableValue := func(r *record) bool { return !r.isTombstone && r.getEndOffset() <= reader.size }
	var scannedSize int64
	for group := range s.selectCurrentRecords(source, records, isDurableValue) {
		if len(group) == 0 {
			continue
		}
		for end := group[len(group)-1].getEndOffset(); scannedSize < end; scannedSize += readAheadSize {
			if err := limiter.WaitN(ctx, readAheadSize); err != nil {
				return err
			}
		}
		var isAuthentic [PrefetchCount]bool
		var readErrors [PrefetchCount]error
		s.options.Gate.RunEach(len(group), func(index int) {
			isAuthentic[index], readErrors[index] = reader.verifyRecord(source.cipher, &group[index])
		})
		for index, err := range readErrors[:len(group)] {
			if err == nil && !isAuthentic[index] {
				err = s.deleteCorruptRecord(source, &group[index], onCorrupt)
			}
			if errors.Is(err, ErrUnreadable) || errors.Is(err, ErrFull) {
				s.markUnreadable(source, &group[index])
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// deleteCorruptRecord appends a tombstone, so that no older value reappears.
func (s *Store) deleteCorruptRecord(owner *segment, corrupt *record, onCorrupt func(Table, ID)) (err error) {
	s.mutex.Lock()
	isCurrent := s.isRecordCurrent(owner, corrupt)
	if isCurrent {
		err = s.appendTombstone(corrupt.table, corrupt.id)
	}
	s.mutex.Unlock()
	if isCurrent && err == nil {
		s.options.Logger.Warn("deleted a corrupt record", "segment", owner.number, "offset", corrupt.offset)
		if onCorrupt != nil {
			onCorrupt(corrupt.table, corrupt.id)
		}
	}
	return err
}

// listRecords returns, by ascending offset, at least the tombstones and current
// values of source. If the summary is corrupt, it makes compaction of source due.
func (s *Store) listRecords(ctx context.Context, source *segment, memory *summaryMemory) ([]record, error) {
	s.mutex.Lock()
	records, hasSummary := source.records, source.summarySize > 0
	s.mutex.Unlock()
	if !hasSummary {
		return records, nil
	}
	summaryError := s.retryWhileOutOfDescriptors(ctx, func() (err error) {
		records, err = s.loadSummary(source, memory)
		return err
	})
	if summaryError == nil || diskio.IsDescriptorError(summaryError) {
		return records, summaryError
	}
	s.mutex.Lock()
	isObsolete := source.isObsolete
	s.mutex.Unlock()
	if isObsolete {
		return nil, nil
	}
	if !s.isSummaryLost(summaryError) {
		return nil, fmt.Errorf("%w: summary of segment %d: %w", ErrUnreadable, source.number, summaryError)
	}
	result, err := scanSegment(s.createScanReader(source, source.size), source.cipher)
	if err != nil {
		return nil, err
	}
	s.options.Logger.Warn("summary is unreadable", "segment", source.number, "error", summaryError)
	// The scan misses values with a damaged header, so the index supplies them all.
	records = slices.DeleteFunc(result.records, func(r record) bool { return !r.isTombstone })
	records = append(records, s.listIndexedRecords(source)...)
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.offset, b.offset) })
	s.mutex.Lock()
	s.scheduleRewrite(source)
	s.mutex.Unlock()
	return records, nil
}

// listIndexedRecords searches the whole index for the current values of source.
func (s *Store) listIndexedRecords(source *segment) (records []record) {
	for table := range Table(TableCount) {
		if s.Count(table) == 0 {
			continue
		}
		for prefix := range math.MaxUint16 + 1 {
			s.mutex.Lock()
			for _, id := range s.tables[table].listIDs(uint16(prefix)) {
				if at, _ := s.tables[table].findLocation(id); s.handles[at.segment] == source {
					records = append(records, at.getRecord(recordKey{table, id}))
				}
			}
			s.mutex.Unlock()
		}
	}
	return records
}
