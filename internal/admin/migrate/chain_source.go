package migrate

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wayward-custody/sharevault/client"
)

var errSkippedByExport = fmt.Errorf("%w: the export skipped it, so only an earlier version can be restored",
	ErrDamagedSource)

// ReadRecords is a [Source] of the latest record of each path in c.Restored and its predecessors. It reads
// one segment at a time, newest file first, so each secret is written once however long the chain is.
func (c *Chain) ReadRecords(_ context.Context, start Position, emit func(Record) error) error {
	recordCount, matcher := 0, c.options.Selection.newMatcher()
	for _, newest := range c.Restored.files {
		// A path has the value false while all its records are those of exports that skipped it.
		isDecided := map[pathDigest]bool{}
		visitLine := func(line []byte) error {
			stored, err := parseBackupRecord(line)
			digest := hashPath(stored.Path)
			isOutdated, isSeen := isDecided[digest]
			if err == nil && !isOutdated && (!isSeen || !stored.IsUnreadable) && matcher.matchPath(stored.Path) {
				if isDecided[digest], recordCount = !stored.IsUnreadable, recordCount+1; recordCount > start.RecordCount {
					return emit(c.convertRecord(&stored, digest))
				}
			}
			clear(stored.Value)
			return err
		}
		for file := newest; file != nil; file = file.previous {
			if err := c.readFile(file, visitLine); err != nil {
				return err
			}
		}
	}
	// The other shards may hold the selected paths.
	if len(c.Restored.files) < SegmentCount {
		return nil
	}
	return matcher.checkMatches()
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

func (c *Chain) convertRecord(stored *backupRecord, digest pathDigest) Record {
	settings, err := stored.convertToChange()
	record := Record{
		Path: stored.Path, Value: stored.Value, Err: err, isExported: true, isFromChain: true,
		original: client.Metadata{Version: stored.Version, CreatedAt: stored.CreatedTime}, settings: fillDefaults(settings),
	}
	switch {
	case stored.IsUnreadable:
		record.Err = errSkippedByExport
	case stored.IsDeleted:
		record.isDeleted = true
	case c.destructions[digest].includesVersion(stored.Version):
		clear(stored.Value)
		record.Value, record.isDestroyed = nil, true
	}
	return record
}
