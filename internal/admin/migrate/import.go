package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

var (
	// ErrDifferentSecret is the cause for a path that holds another secret.
	ErrDifferentSecret = fmt.Errorf("%w: the path holds a different secret, which only --overwrite replaces", client.ErrConflict)
	// ErrDeletedSecret is the cause for a path whose secret was deleted in the cluster.
	ErrDeletedSecret = fmt.Errorf("%w: the secret was deleted, and only --restore-deleted brings it back",
		client.ErrConflict)
	// ErrDestroyedSecret is the cause for a record of a backup whose secret or settings were erased in the cluster.
	ErrDestroyedSecret = fmt.Errorf("%w: the secret was destroyed, or its deletion has expired, "+
		"and only --restore-destroyed brings it back", client.ErrConflict)
	// ErrDestroyedCopy is the cause for a record of a backup that another history of its path may have destroyed.
	ErrDestroyedCopy = fmt.Errorf("%w: a version that may be a copy of this one was destroyed after a wipe or in "+
		"another cluster, and only --restore-destroyed brings it back", client.ErrConflict)
	// ErrOmittedVersions is the cause for a path that would lack an earlier version which the source serves.
	ErrOmittedVersions = errors.New("--keep-versions cannot keep every version")
	// ErrChangedSecret is the cause for a path that differs from a record that an earlier run finished.
	ErrChangedSecret = fmt.Errorf("%w: the source or the cluster has changed since --state recorded the path "+
		"as finished; remove the state file to import it again", client.ErrConflict)
	// ErrAmbiguousPrefix reports a prefix that could select paths as well as be prepended. It stops the import.
	ErrAmbiguousPrefix = errors.New("--prefix is ambiguous for a backup, and for a source with paths below it: " +
		"use --select to import only those paths, or --into to put a directory before each path")
	// ErrVerification reports a secret that reads back with other bytes. It stops the import.
	ErrVerification = errors.New("verification failed")
)

// ImportCounts holds the number of records with each result.
type ImportCounts struct {
	// Resumed records were finished by an earlier run, and still equal the existing secret.
	Resumed int `json:"resumed"`
	// Created, Overwritten and Restored records were written and read back.
	Created     int `json:"created"`
	Overwritten int `json:"overwritten"`
	Restored    int `json:"restored"`
	// Configured records have changed only settings, and Mirrored ones have deleted a secret.
	Configured int `json:"configured"`
	Mirrored   int `json:"deleted"`
	// VersionsDeleted records have deleted only earlier versions.
	VersionsDeleted int `json:"versions_deleted"`
	// Unchanged records equal the existing secret.
	Unchanged int `json:"unchanged"`
	// Deleted records are paths whose latest version the source has deleted.
	Deleted int `json:"deleted_in_source"`
	// Destroyed records are secrets of a backup that a later one shows as destroyed.
	Destroyed int `json:"destroyed_later"`
	// Superseded records precede a state that the export has skipped, which counts as Damaged.
	Superseded int `json:"superseded"`
	// Incomplete records have an [ErrOmittedVersions], and Unavailable ones have outlasted their retries.
	Incomplete  int `json:"incomplete"`
	Unavailable int `json:"unavailable"`
	// Conflicting, Unreadable, Damaged, Denied and Invalid records are not imported.
	Conflicting int `json:"conflicting"`
	Unreadable  int `json:"unreadable"`
	Damaged     int `json:"unreadable_in_source"`
	Denied      int `json:"denied"`
	Invalid     int `json:"invalid"`
}

// GetFailedCount returns the number of records that were reported as a [RecordError].
func (c ImportCounts) GetFailedCount() int {
	return c.Conflicting + c.Unreadable + c.Damaged + c.Denied + c.Invalid + c.Incomplete + c.Unavailable
}

// GetValidCount returns the number of records that are not invalid.
func (c ImportCounts) GetValidCount() int {
	return c.Resumed + c.Created + c.Overwritten + c.Restored + c.Unchanged + c.Deleted + c.Destroyed +
		c.Configured + c.Mirrored + c.VersionsDeleted + c.Superseded + c.GetFailedCount() - c.Invalid
}

// Importer copies the records of a source to a cluster.
type Importer struct {
	Limits
	Store Store
	// Prefix is prepended to each path. It is empty or ends in "/".
	Prefix string
	// MayPrefixSelect is true if the operator may have meant Prefix to select paths, as it does in an export.
	MayPrefixSelect bool
	// ShouldOverwrite permits replacing a different secret, and ShouldRestore writing to a deleted path.
	ShouldOverwrite, ShouldRestore bool
	// ShouldRestoreDestroyed permits a record of a backup to bring back what was destroyed.
	ShouldRestoreDestroyed bool
	// IsSourceCluster is true if Store is known to be the cluster of the backup. With a Prefix, the import then needs the
	// right to read the original paths.
	IsSourceCluster bool
	// KeepsVersions writes each version under its number in the source.
	KeepsVersions bool
	// MountVersionLimit is the cluster's limit for a path without its own, or 0 if it is unknown.
	MountVersionLimit int
	// MirrorsDeletions soft-deletes each secret and earlier version that the source has deleted. It excludes State.
	MirrorsDeletions bool
	// State, if set, records each finished path and each write, so that no later run replaces a change that follows them.
	State *StateFile
	// CheckDryRunWrite, if set, makes the import a dry run. It takes the place of each write.
	CheckDryRunWrite func(path string, required access.Permission) error
	// OnResult, if set, receives the result of each valid record, in order. An error stops the import.
	OnResult func(Result) error
	// OnFailure receives each record that is not imported, in order.
	OnFailure func(*RecordError)
	// OnProgress is called after each record. No record up to finished has failed,
	// so a later import may start there. An error stops the import.
	OnProgress func(recordCount int, finished Position) error
}

// Action is what an import does with a valid record, or would do in a dry run.
type Action string

// Values of [Result.Action].
const (
	ActionCreate    Action = "create"
	ActionOverwrite Action = "overwrite"
	// ActionRestore brings back a secret that was deleted in the cluster.
	ActionRestore   Action = "restore"
	ActionUnchanged Action = "unchanged"
	// ActionConfigure changes only the settings of a path, and ActionDelete mirrors a deletion.
	ActionConfigure Action = "configure"
	ActionDelete    Action = "delete"
	// ActionDeleteVersions mirrors only the removal of earlier versions.
	ActionDeleteVersions Action = "delete-versions"
	// ActionKeepDifferent and ActionKeepDeleted are conflicts.
	ActionKeepDifferent Action = "keep-different"
	ActionKeepDeleted   Action = "keep-deleted"
	// ActionKeepUnreadable keeps a secret whose shares or writer key are missing.
	ActionKeepUnreadable Action = "keep-unreadable"
	// ActionDeletedInSource skips a record, as does ActionDeletedOnlyInSource, for
	// which the cluster still has a secret.
	ActionDeletedInSource     Action = "deleted-in-source"
	ActionDeletedOnlyInSource Action = "deleted-only-in-source"
	// ActionDestroyedLater skips a secret that a later backup shows as destroyed.
	ActionDestroyedLater Action = "destroyed-later"
	// ActionSuperseded skips a record that precedes a state which the export has skipped.
	ActionSuperseded Action = "superseded"
)

// Result describes the import of one record.
type Result struct {
	// Path is in the cluster.
	Path   string `json:"path"`
	Action Action `json:"action"`
	// DroppedMetadata describes what the source has and the cluster does not store.
	DroppedMetadata []string `json:"dropped_metadata,omitempty"`
	// DeletedVersions holds the earlier versions that the import has soft-deleted.
	DeletedVersions []uint64 `json:"deleted_versions,omitempty"`
}

type importResult struct {
	// Result has no action after a failure other than a kept secret.
	Result
	sourcePath string
	failure    *RecordError
	isResumed  bool
	// isUnavailable is true if the failure has outlasted the retries.
	isUnavailable bool
}

// checkRecords returns source with Err set in each record that cannot be stored,
// or that repeats the path of an earlier line.
func (i *Importer) checkRecords(source Source) Source {
	return func(ctx context.Context, start Position, emit func(Record) error) error {
		firstLines := map[pathDigest]uint32{}
		return source(ctx, start, func(record Record) error {
			if i.MayPrefixSelect && (record.isExported || isWithin(record.Path, strings.TrimSuffix(i.Prefix, "/"))) {
				clear(record.Value)
				return ErrAmbiguousPrefix
			}
			if record.Err == nil {
				record.Err = validatePath(i.Prefix + record.Path)
			}
			if record.Err == nil && record.fetchValue == nil && !record.isDeleted {
				record.Err = cmp.Or(client.ValidateValue(record.Value), i.checkVersion(&record))
			}
			if record.Err == nil && record.Line > 0 {
				digest := hashPath(record.Path)
				if line, isRepeated := firstLines[digest]; isRepeated {
					record.Err = fmt.Errorf("the path repeats that of line %d", line)
				} else {
					firstLines[digest] = uint32(record.Line)
				}
			}
			return emit(record)
		})
	}
}

func (i *Importer) checkVersion(record *Record) error {
	switch original := &record.original; {
	case !i.KeepsVersions || record.Value == nil:
		return nil
	case original.Version == 0:
		return fmt.Errorf("--keep-versions needs a version from 1 to %d, which the record lacks", client.MaxImportedVersion)
	case original.Version > client.MaxImportedVersion:
		return fmt.Errorf("the version exceeds %d, the highest that --keep-versions keeps; import the record without that flag",
			client.MaxImportedVersion)
	case record.hasInvalidTime || !original.CreatedAt.IsZero() && original.CreatedAt.UnixMicro() <= 0:
		return fmt.Errorf("--keep-versions cannot keep the %s, expected a time after 1970 in RFC 3339", createdTimeName)
	}
	return nil
}

func newInvalidRecordError(record *Record) *RecordError {
	if record.Line > 0 {
		return &RecordError{Line: record.Line, Cause: record.Err}
	}
	return &RecordError{Path: record.Path, Cause: record.Err}
}

// ValidateSource reads source without using the cluster, and reports each invalid
// record to OnFailure.
func (i *Importer) ValidateSource(ctx context.Context, source Source) (recordCount, invalidCount int, err error) {
	err = runPipeline(ctx, i.Concurrency, func(ctx context.Context, emit func(Record) error) error {
		return i.checkRecords(source)(ctx, Position{}, emit)
	}, i.fetchRecord, func(record Record) error {
		record.clearValues()
		if recordCount++; record.Err != nil {
			invalidCount++
			i.OnFailure(newInvalidRecordError(&record))
		}
		return nil
	})
	return recordCount, invalidCount, err
}

// orderForResumption returns the records of source after start, and then the others. A position
// proves nothing about those: the source may have changed, and the cluster may have lost them.
func orderForResumption(source Source) Source {
	return func(ctx context.Context, start Position, emit func(Record) error) error {
		if err := source(ctx, start, emit); err != nil || start == (Position{}) {
			return err
		}
		recordCount := 0
		return source(ctx, Position{}, func(record Record) error {
			recordCount++
			if record.isResumed = start.includesRecord(&record, recordCount); record.isResumed {
				return emit(record)
			}
			clear(record.Value)
			return nil
		})
	}
}

// ImportSource imports the records after start. It then compares the others with the cluster: it
// creates the missing secrets among them, but replaces no readable or deleted one.
//
// A record that fails does not stop it; an unavailable server or an unreadable source does. If single paths stay
// unavailable, it imports the others and then returns the error of the first. Each record has exactly one count.
// The counts are valid with an error too, but omit the records in progress.
func (i *Importer) ImportSource(ctx context.Context, source Source, start Position) (ImportCounts, error) {
	counts, recordCount, finished := ImportCounts{}, 0, start
	var outage outageDetector
	err := runPipeline(ctx, i.Concurrency, func(ctx context.Context, emit func(Record) error) error {
		return i.checkRecords(orderForResumption(source))(ctx, start, emit)
	}, i.importRecord, func(result importResult) error {
		if outage.addResult(&result, i.Concurrency) {
			return result.failure
		}
		counts.addResult(result)
		if i.OnResult != nil && result.Action != "" {
			if err := i.OnResult(result.Result); err != nil {
				return err
			}
		}
		if recordCount++; result.failure != nil {
			i.OnFailure(result.failure)
		} else if counts.GetFailedCount() == 0 && !result.isResumed {
			finished = Position{RecordCount: start.RecordCount + recordCount, LastPath: result.sourcePath}
		}
		return i.OnProgress(recordCount, finished)
	})
	return counts, cmp.Or(err, outage.firstErr)
}

// An import takes the cluster for unavailable after this many paths in a row, or in total. Each costs a retry timeout.
const (
	maxUnavailableSeriesLength = 16
	maxUnavailableCount        = 1000
)

// outageDetector tells single unavailable paths from an outage.
type outageDetector struct {
	seriesLength, totalCount int
	firstErr                 error
}

// addResult reports whether result ends the import.
func (d *outageDetector) addResult(result *importResult, concurrency int) (isOutage bool) {
	if !result.isUnavailable {
		d.seriesLength = 0
		return false
	}
	d.seriesLength, d.totalCount = d.seriesLength+1, d.totalCount+1
	if d.firstErr == nil {
		d.firstErr = result.failure
	}
	return d.seriesLength >= min(concurrency+1, maxUnavailableSeriesLength) || d.totalCount >= maxUnavailableCount
}

func (c *ImportCounts) addResult(result importResult) {
	switch {
	case result.isUnavailable:
		c.Unavailable++
	case result.failure != nil && errors.Is(result.failure, ErrOmittedVersions):
		c.Incomplete++
	case result.Action == ActionDeleteVersions:
		c.VersionsDeleted++
	case result.Action == ActionSuperseded:
		c.Superseded++
	case result.Action == ActionUnchanged && result.isResumed:
		c.Resumed++
	case result.Action == ActionCreate:
		c.Created++
	case result.Action == ActionOverwrite:
		c.Overwritten++
	case result.Action == ActionRestore:
		c.Restored++
	case result.Action == ActionConfigure:
		c.Configured++
	case result.Action == ActionDelete:
		c.Mirrored++
	case result.Action == ActionUnchanged:
		c.Unchanged++
	case result.Action == ActionDeletedInSource, result.Action == ActionDeletedOnlyInSource:
		c.Deleted++
	case result.Action == ActionDestroyedLater:
		c.Destroyed++
	case errors.Is(result.failure, client.ErrConflict):
		c.Conflicting++
	case result.Action == ActionKeepUnreadable:
		c.Unreadable++
	case errors.Is(result.failure, ErrDamagedSource):
		c.Damaged++
	case errors.Is(result.failure, client.ErrPermissionDenied):
		c.Denied++
	default:
		c.Invalid++
	}
}

// fetchRecord completes a record whose value is on a server.
func (i *Importer) fetchRecord(ctx context.Context, record Record) (Record, error) {
	if record.Err != nil || record.fetchValue == nil {
		return record, nil
	}
	err := record.fetchValue(ctx, &record)
	record.Err = cmp.Or(err, i.checkVersion(&record))
	if errors.Is(record.Err, client.ErrUnavailable) {
		return record, newInvalidRecordError(&record)
	}
	return record, nil
}

func (i *Importer) importRecord(ctx context.Context, record Record) (importResult, error) {
	record, err := i.fetchRecord(ctx, record)
	defer record.clearValues()
	switch {
	case err != nil:
		return importResult{}, err
	case record.Err != nil:
		return importResult{failure: newInvalidRecordError(&record)}, nil
	}
	write := secretWrite{Importer: i, path: i.Prefix + record.Path, record: &record}
	last, err := retryThrottled(ctx, i.Throttle, i.RetryTimeout, func() (step, error) { return write.runSteps(ctx) })
	if i.State != nil && err == nil && write.progress.acknowledgedVersion == 0 {
		err = i.State.finishedPaths.addPath(write.path)
	}
	result := importResult{
		Result:     Result{Path: write.path, Action: last.action, DroppedMetadata: record.losses, DeletedVersions: write.deletedVersions},
		sourcePath: record.Path, isResumed: record.isResumed,
	}
	if len(last.versions) > 0 {
		result.DroppedMetadata = append(result.DroppedMetadata, fmt.Sprintf("the versions %v", last.versions))
	}
	if err == nil {
		return result, nil
	}
	result.failure = &RecordError{Line: record.Line, Path: write.path, Cause: err}
	switch _, isUnreadable := errors.AsType[*client.UnreadableError](err); {
	case isUnreadable && last.action == ActionKeepUnreadable:
	// Another ring may read this secret, so it is kept. Each write checks the ring itself, so the import continues.
	case !isUnreadable && errors.Is(err, writerkey.ErrUnknownKey) && write.progress.action == "":
		result.Action = ActionKeepUnreadable
		result.failure.Cause = fmt.Errorf("%w; --overwrite does not replace it: if its key is lost, put the secret again, "+
			"or destroy it and import with --select PATH --restore-destroyed, without --overwrite", err)
	case errors.Is(err, client.ErrConflict), errors.Is(err, client.ErrPermissionDenied), errors.Is(err, ErrOmittedVersions):
	case client.IsTransient(err), isUnreadable:
		result.isUnavailable = true
	default:
		return importResult{}, result.failure
	}
	return result, nil
}
