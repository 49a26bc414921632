package migrate

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
)

var errSkippedByExport = fmt.Errorf("%w: the export skipped it, so only an earlier version can be restored",
	ErrDamagedSource)

// A cluster keeps the record of a deleted path, so a full backup lacks a path only if the cluster has lost it.
var errLostBeforeBackup = fmt.Errorf("%w: only an older chain has it, so the cluster had lost it before the selected backup; "+
	"restore it with --as-of, or leave that chain out", ErrDamagedSource)

// ReadRecords is a [Source] of the latest record of each path in the selected files and their predecessors. It reads
// one segment at a time, newest file first, so each secret is written once however long the chain is.
func (c *Chain) ReadRecords(ctx context.Context, start Position, emit func(Record) error) error {
	recordCount, matcher := 0, c.options.Selection.newMatcher()
	for _, segment := range c.segments {
		err := c.readSegmentRecords(segment, matcher, func(record Record) error {
			if recordCount++; recordCount > start.RecordCount {
				return emit(record)
			}
			clear(record.Value)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return c.checkSelection(ctx, matcher)
}

// segmentReader emits one record for each path of a segment, and an error for what the selected backup lacks.
type segmentReader struct {
	segmentHistory
	matcher       *pathMatcher
	emit          func(Record) error
	laterStates   map[pathDigest][]observedState
	olderVersions map[pathDigest]savedVersion
	isRolledBack  map[pathDigest]bool
	// A path is in skippedPaths from the record of an export that has skipped it until its next record with a state.
	finishedPaths, skippedPaths map[pathDigest]bool
	// settingsRecords holds the newest record of each path that the cluster had only configured. After a wipe, an
	// earlier file can still have the secret of such a path, so the record is emitted only after the last file.
	settingsRecords map[string]Record
}

func (c *Chain) readSegmentRecords(segment segmentHistory, matcher *pathMatcher, emit func(Record) error) error {
	laterStates, err := c.readLaterStates(segment)
	if err != nil {
		return err
	}
	olderVersions, err := c.readOlderVersions(segment)
	if err != nil {
		return err
	}
	isRolledBack, err := c.findRolledBackPaths(segment)
	if err != nil {
		return err
	}
	if ranges := segment.selected.trailer.UnlistedRanges; len(ranges) > 0 {
		if err := emit(Record{Path: segment.selected.name, isFromChain: true, Err: newUnlistedRangesError(ranges)}); err != nil {
			return err
		}
	}
	reader := segmentReader{
		segment, matcher, emit, laterStates, olderVersions, isRolledBack, map[pathDigest]bool{}, map[pathDigest]bool{},
		map[string]Record{},
	}
	links := segment.selected.listLinks()
	for index, file := range slices.Concat(segment.restored, segment.older) {
		isLink, isOlder := slices.Contains(links, file), index >= len(segment.restored)
		err := c.readFile(file, func(line []byte) error {
			stored, err := parseBackupRecord(line)
			// What another chain has skipped says nothing about the selected one.
			if err != nil || reader.finishedPaths[hashPath(stored.Path)] || stored.IsUnreadable && !isLink {
				clear(stored.Value)
				return err
			}
			return reader.addRecord(&stored, file, isOlder)
		})
		if err != nil {
			return err
		}
	}
	for _, path := range slices.Sorted(maps.Keys(reader.settingsRecords)) {
		if !matcher.matchPath(path) {
			continue
		}
		if err := emit(reader.settingsRecords[path]); err != nil {
			return err
		}
	}
	return nil
}

// addRecord takes a record of an unfinished path. isOlder is true if file is in r.older.
func (r *segmentReader) addRecord(stored *backupRecord, file *chainFile, isOlder bool) error {
	digest, record := hashPath(stored.Path), convertRecord(stored)
	wasSkipped := r.skippedPaths[digest]
	record.laterStates = r.laterStates[digest]
	record.isSuperseded = wasSkipped || len(r.selected.trailer.UnlistedRanges) > 0 && file != r.selected
	settingsRecord, hasLaterSettings := r.settingsRecords[stored.Path]
	isEmitted := true
	switch {
	case stored.IsUnreadable:
		r.skippedPaths[digest], isEmitted = true, !wasSkipped
		r.laterStates[digest] = append(r.laterStates[digest], record.savedState)
	case isOlder && !record.isSuperseded:
		// A file that overlaps the selected one may have a path that was created after that.
		r.finishedPaths[digest], isEmitted = !stored.hasOnlySettings(), !stored.IsDeleted && !slices.Contains(r.later, file)
		clear(record.Value)
		if record.Value, record.Err = nil, errLostBeforeBackup; isEmitted {
			delete(r.settingsRecords, stored.Path)
		}
	case hasLaterSettings && stored.IsDeleted:
		r.finishedPaths[digest], isEmitted = !stored.hasOnlySettings(), false
	case stored.hasOnlySettings():
		r.settingsRecords[stored.Path], isEmitted = record, false
	case hasLaterSettings:
		r.finishedPaths[digest], record.settings = true, settingsRecord.settings
		record.Err = cmp.Or(record.Err, settingsRecord.Err)
		delete(r.settingsRecords, stored.Path)
	default:
		r.finishedPaths[digest] = true
	}
	if older, isFound := r.olderVersions[digest]; isFound && isEmitted && !isOlder && record.Err == nil &&
		older.mayFollow(newSavedVersion(stored, file)) {
		clear(record.Value)
		record.Value, record.Err = nil, errContradictedOrder
	}
	if r.isRolledBack[digest] && isEmitted && record.Err == nil {
		clear(record.Value)
		record.Value, record.Err = nil, errRolledBack
	}
	if isEmitted && r.matcher.matchPath(stored.Path) {
		return r.emit(record)
	}
	clear(record.Value)
	return nil
}

// readLaterStates returns the records of the later files that show a destruction.
func (c *Chain) readLaterStates(segment segmentHistory) (map[pathDigest][]observedState, error) {
	states := map[pathDigest][]observedState{}
	if c.options.RestoresDestroyed {
		return states, nil
	}
	for _, file := range segment.later {
		err := c.readFile(file, func(line []byte) error {
			// The search saves decoding the other records.
			if !bytes.Contains(line, []byte(`,"destroyed_`)) {
				return nil
			}
			stored, err := parseBackupRecord(line)
			clear(stored.Value)
			digest := hashPath(stored.Path)
			states[digest] = append(states[digest], stored.getObservedState())
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return states, nil
}

// checkSelection fails unless each selection has a match, in this shard or in the files of another.
func (c *Chain) checkSelection(ctx context.Context, matcher *pathMatcher) error {
	if c.isSelectionChecked {
		return nil
	}
	ownSegments, directories := map[int]bool{}, map[string]bool{}
	for _, segment := range c.segments {
		ownSegments[segment.selected.header.Segment] = true
		for _, file := range segment.selected.listLinks() {
			directories[file.backup.name] = true
		}
	}
	hasAllFiles := true
	for number := 0; number < SegmentCount && matcher.checkMatches() != nil; number++ {
		if ownSegments[number] {
			continue
		}
		for directory := range directories {
			_, err := readSegment(getSegmentFile(directory, number, segmentSuffix), number, c.options.Identities, func(line []byte) error {
				stored, err := parseBackupRecord(line)
				clear(stored.Value)
				matcher.matchPath(stored.Path)
				return cmp.Or(err, context.Cause(ctx))
			})
			if errors.Is(err, fs.ErrNotExist) {
				hasAllFiles = false
			} else if err != nil {
				return err
			}
		}
	}
	if err := matcher.checkMatches(); err != nil && hasAllFiles {
		return err
	}
	c.isSelectionChecked, c.UncheckedSelection = true, matcher.listUnmatched()
	return nil
}

// readFile returns an error of visitLine as it is.
func (c *Chain) readFile(file *chainFile, visitLine func([]byte) error) error {
	var visitErr error
	current, err := readSegment(file.name, file.header.Segment, c.options.Identities, func(line []byte) error {
		visitErr = visitLine(line)
		return visitErr
	})
	if err == nil && current.header.ID != file.header.ID {
		err = fmt.Errorf("%s was replaced during the import", file.name)
	}
	return cmp.Or(visitErr, err)
}

func convertRecord(stored *backupRecord) Record {
	settings, err := stored.convertToChange()
	if stored.IsUnreadable {
		err = errSkippedByExport
	}
	return Record{
		Path: stored.Path, Value: stored.Value, Err: err, isExported: true, isFromChain: true, isDeleted: stored.IsDeleted,
		original: stored.getMetadata(), settings: fillDefaults(settings), savedState: stored.getObservedState(),
	}
}
