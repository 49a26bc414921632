package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// summaryLookahead is the number of summaries that Open loads at once.
const summaryLookahead = 4

// Open locks the directory, creating it if needed, and rebuilds the index. It
// tolerates a torn tail and damaged records. With a wrong node key it returns
// [ErrWrongKey] and changes no file. After [ErrUnreadable], the caller should try
// again in the same process: a sector that stays unreadable then counts as damage.
func Open(options Options) (*Store, error) { return openStore(options, false) }

// OpenReadOnly opens an existing directory for offline recovery and changes no
// file. Other read-only stores may share the directory.
func OpenReadOnly(options Options) (*Store, error) { return openStore(options, true) }

func openStore(options Options, isReadOnly bool) (*Store, error) {
	if options.Directory == "" {
		return nil, errors.New("open store: Options.Directory is empty")
	}
	if options.FS == nil {
		options.FS = osFS{}
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.ErasureDelay = cmp.Or(options.ErasureDelay, DefaultErasureDelay)
	options.minSegmentSize = cmp.Or(options.minSegmentSize, defaultMinSegmentSize)
	options.maxPendingChangeCount = cmp.Or(options.maxPendingChangeCount, defaultMaxPendingChangeCount)
	s := &Store{
		options:         options,
		isReadOnly:      isReadOnly,
		writerSignal:    make(chan struct{}, 1),
		pacer:           newSyncPacer(),
		compactorSignal: make(chan struct{}, 1),
		segments:        make(map[segmentNumber]*segment),
		suspects:        make(map[recordKey]bool),
		createProbe:     newProbeFactory(options.FS),
		handles:         make([]*segment, 1),
	}
	for level, delay := range [urgencyCount]time.Duration{options.ErasureDelay, DeferredErasureDelay} {
		s.erasers[level] = eraser{Store: s, urgency: urgency(level), delay: delay, signal: make(chan struct{}, 1)}
	}
	if err := s.lockDirectory(); err != nil {
		return nil, fmt.Errorf("open store %s: %w", options.Directory, err)
	}
	s.lifetime, s.cancelLifetime = context.WithCancel(context.Background())
	s.closeOnce = sync.OnceValue(s.shutDown)
	if err := s.replayLog(); err != nil {
		return nil, errors.Join(fmt.Errorf("open store %s: %w", options.Directory, err), s.Close())
	}
	if !isReadOnly {
		if s.space, _ = options.FS.(spaceReporter); s.space != nil {
			if _, totalBytes, err := s.space.GetSpace(options.Directory); err == nil {
				s.smallGarbageLimit = min(smallGarbageAllowance, totalBytes/smallGarbageDivisor)
			}
		}
		s.checkReserve()
		s.options.FS = retryingFS{FS: options.FS, store: s}
		s.workers.Go(s.runWriter)
		s.workers.Go(s.runCompactor)
		for level := range s.erasers {
			s.workers.Go(s.erasers[level].runEraser)
		}
	}
	return s, nil
}

func (s *Store) lockDirectory() (err error) {
	if !s.isReadOnly {
		if err := s.options.FS.CreateDirectory(s.options.Directory); err != nil {
			return err
		}
	}
	s.directoryLock, err = s.options.FS.LockDirectory(s.options.Directory, s.isReadOnly)
	return err
}

func (s *Store) replayLog() error {
	segments, orphanSummaries, err := s.listSegments()
	if err != nil {
		return err
	}
	if !s.isReadOnly {
		for _, name := range orphanSummaries {
			if err := s.removeFileIfExists(filepath.Join(s.options.Directory, name.formatFileName(summaryExtension))); err != nil {
				return err
			}
		}
		// The previous process may have exited before it synced the creation or
		// removal of a segment.
		if err := s.options.FS.SyncDirectory(s.options.Directory); err != nil {
			return err
		}
	}
	// Later summaries are read and decrypted while one is applied.
	var memories [summaryLookahead]summaryMemory
	var loaders sync.WaitGroup
	defer loaders.Wait()
	loads, builder := make([]func() ([]record, error), 0, len(segments)), indexBuilder{store: s}
	for index, current := range segments {
		for len(loads) < min(index+summaryLookahead, len(segments)) {
			next, memory := segments[len(loads)], &memories[len(loads)%summaryLookahead]
			load := sync.OnceValues(func() ([]record, error) { return s.loadSummary(next, memory) })
			loaders.Go(func() { _, _ = load() }) // The next call returns the same results.
			loads = append(loads, load)
		}
		load := loads[index]
		loads[index] = nil
		if current.number == s.lastSegmentNumber {
			return fmt.Errorf("two files have segment number %08x", current.number)
		}
		if err := s.addSegment(current); err != nil {
			return err
		}
		s.lastSegmentNumber = current.number
		if err := s.replaySegment(&builder, current, load); err != nil {
			return err
		}
	}
	builder.applyChanges()
	for _, current := range segments {
		current.erasures[urgencyPrompt].deadline = time.Unix(-int64(current.number), 0) // In the past, and the newest first.
	}
	return nil
}

// listSegments returns the directory's segments in log order, after it has
// checked the node key against each, and the summaries that have no segment.
func (s *Store) listSegments() (segments []*segment, orphanSummaries []segmentName, err error) {
	fileNames, err := s.options.FS.ListDirectory(s.options.Directory)
	if err != nil {
		return nil, nil, err
	}
	slices.Sort(fileNames)
	for _, fileName := range fileNames {
		name, extension, err := parseFileName(fileName)
		if err != nil {
			return nil, nil, err
		}
		if extension == "" {
			continue
		}
		current, err := deriveSegment(&s.options, name, fileName)
		switch {
		case err != nil:
			return nil, nil, err
		case extension == logExtension:
			segments = append(segments, current)
		case len(segments) == 0 || segments[len(segments)-1].segmentName != name:
			// A summary sorts directly after its segment.
			orphanSummaries = append(orphanSummaries, name)
		}
	}
	return segments, orphanSummaries, nil
}

func (s *Store) replaySegment(
	builder *indexBuilder, current *segment, loadSummary func() ([]record, error),
) (err error) {
	if current.file, err = s.options.FS.OpenFile(current.logPath, s.isReadOnly); err != nil {
		return err
	}
	if current.fileSize, err = current.file.GetSize(); err != nil {
		return err
	}
	records, err := loadSummary()
	if diskio.IsDescriptorError(err) || err != nil && !s.isSummaryLost(err) {
		return err
	}
	hasSummary := err == nil
	if !hasSummary {
		if records, err = s.recoverRecords(current); err != nil {
			return err
		}
	}
	builder.addRecords(current, records)
	if hasSummary {
		// A power loss may have undone the truncation of a torn tail.
		if !s.isReadOnly && current.fileSize > current.size && current.file.Truncate(current.size) == nil {
			current.fileSize = current.size
		}
		current.summarySize, current.isSealed = getSummarySize(records), true
		return nil
	}
	current.records = records
	if !current.retryTime.IsZero() {
		// Without truncation and a summary, the next Open attempts the unreadable pages again.
		current.isSealed = true
	} else if !s.isReadOnly {
		s.finishSegment(current)
	}
	return nil
}

// recoverRecords scans a segment without a summary and returns its records up
// to the torn tail.
func (s *Store) recoverRecords(source *segment) ([]record, error) {
	if !s.isReadOnly {
		// Every recovered record must be durable. The page cache may hold writes
		// that were never synced, or that a failed fsync marked as clean.
		if err := source.file.Sync(); err != nil {
			return nil, err
		}
		if err := source.file.DropCache(); err != nil {
			return nil, err
		}
	}
	reader := s.createScanReader(source, source.fileSize)
	result, err := scanSegment(reader, source.cipher)
	if err != nil {
		return nil, err
	}
	if reader.damagedPageCount > 0 {
		// An unreadable page may hold acknowledged records, also after the last readable one.
		result.damagedCount, source.retryTime = max(result.damagedCount, 1), time.Now().Add(UnreadableRetention)
		s.scheduleRewrite(source)
	}
	s.statistics.DamagedRecordCount += result.damagedCount
	if tornCount := len(result.records) - result.committedCount; result.damagedCount > 0 || tornCount > 0 {
		s.options.Logger.Warn("segment has damaged records or a torn tail",
			"segment", source.number, "damaged_records", result.damagedCount, "torn_records", tornCount)
	}
	return result.records[:result.committedCount], nil
}
