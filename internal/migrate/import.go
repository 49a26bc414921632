package migrate

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"

	"sharevault/client"
)

// maxWriteAttemptCount bounds the check-and-sets of a path that others keep changing.
const maxWriteAttemptCount = 8

var (
	// ErrDifferentSecret is the cause for a path that holds another secret.
	ErrDifferentSecret = fmt.Errorf("%w: the path holds a different secret, which only --overwrite replaces", client.ErrConflict)
	// ErrVerification reports a secret that reads back with other bytes. It stops the import.
	ErrVerification = errors.New("verification failed")
)

// ImportCounts holds the number of records with each result.
type ImportCounts struct {
	// Resumed records were finished by an earlier run.
	Resumed int `json:"resumed"`
	// Created and Overwritten records were written and read back.
	Created     int `json:"created"`
	Overwritten int `json:"overwritten"`
	// Unchanged records equal the existing secret.
	Unchanged int `json:"unchanged"`
	// Deleted records are listed by a Vault server that has deleted their latest version.
	Deleted int `json:"deleted_in_source"`
	// Conflicting, Denied and Invalid records are not imported.
	Conflicting int `json:"conflicting"`
	Denied      int `json:"denied"`
	Invalid     int `json:"invalid"`
}

// GetFailedCount returns the number of records that were reported as a [RecordError].
func (c ImportCounts) GetFailedCount() int { return c.Conflicting + c.Denied + c.Invalid }

// Importer copies the records of a source to a cluster.
type Importer struct {
	Limits
	Store Store
	// Prefix is prepended to each path. It is empty or ends in "/".
	Prefix          string
	ShouldOverwrite bool
	// OnFailure receives each record that is not imported, in the source's order.
	OnFailure func(*RecordError)
	// OnProgress is called after each record. No record up to finished has failed,
	// so a later import may start there. An error stops the import.
	OnProgress func(recordCount int, finished Position) error
}

type outcome uint8

const (
	outcomeCreated outcome = iota
	outcomeOverwritten
	outcomeUnchanged
	outcomeDeleted
	outcomeFailed
)

type importResult struct {
	sourcePath string
	outcome    outcome
	failure    *RecordError
}

// checkRecords returns source with Err set in each record that cannot be stored,
// or that repeats the path of an earlier line.
func (i *Importer) checkRecords(source Source) Source {
	return func(ctx context.Context, start Position, emit func(Record) error) error {
		firstLines := map[[12]byte]uint32{}
		return source(ctx, start, func(record Record) error {
			if record.Err == nil {
				record.Err = validatePath(i.Prefix + record.Path)
			}
			if record.Err == nil && record.fetchValue == nil {
				record.Err = client.ValidateValue(record.Value)
			}
			if record.Err == nil && record.Line > 0 {
				digest := sha256.Sum256([]byte(record.Path))
				if line, isRepeated := firstLines[[12]byte(digest[:])]; isRepeated {
					record.Err = fmt.Errorf("the path repeats that of line %d", line)
				} else {
					firstLines[[12]byte(digest[:])] = uint32(record.Line)
				}
			}
			return emit(record)
		})
	}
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
		clear(record.Value)
		if recordCount++; record.Err != nil {
			invalidCount++
			i.OnFailure(newInvalidRecordError(&record))
		}
		return nil
	})
	return recordCount, invalidCount, err
}

// ImportSource imports the records after start. A record that fails does not stop
// it; an unavailable server or an unreadable source does. The counts are valid
// with an error too, but omit the records in progress.
func (i *Importer) ImportSource(ctx context.Context, source Source, start Position) (ImportCounts, error) {
	counts, recordCount, finished := ImportCounts{Resumed: start.RecordCount}, start.RecordCount, start
	err := runPipeline(ctx, i.Concurrency, func(ctx context.Context, emit func(Record) error) error {
		return i.checkRecords(source)(ctx, start, emit)
	}, i.importRecord, func(result importResult) error {
		counts.addResult(result)
		if recordCount++; result.failure != nil {
			i.OnFailure(result.failure)
		} else if counts.GetFailedCount() == 0 {
			finished = Position{RecordCount: recordCount, LastPath: result.sourcePath}
		}
		return i.OnProgress(recordCount, finished)
	})
	return counts, err
}

func (c *ImportCounts) addResult(result importResult) {
	switch {
	case result.outcome == outcomeCreated:
		c.Created++
	case result.outcome == outcomeOverwritten:
		c.Overwritten++
	case result.outcome == outcomeUnchanged:
		c.Unchanged++
	case result.outcome == outcomeDeleted:
		c.Deleted++
	case errors.Is(result.failure, client.ErrConflict):
		c.Conflicting++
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
	record.Value, record.Err = retryOperation(ctx, i.RetryTimeout, func() ([]byte, error) { return record.fetchValue(ctx) })
	if errors.Is(record.Err, client.ErrUnavailable) {
		return record, newInvalidRecordError(&record)
	}
	if record.Value != nil {
		record.Err = client.ValidateValue(record.Value)
	}
	return record, nil
}

func (i *Importer) importRecord(ctx context.Context, record Record) (importResult, error) {
	record, err := i.fetchRecord(ctx, record)
	defer clear(record.Value)
	switch {
	case err != nil:
		return importResult{}, err
	case record.Err != nil:
		return importResult{outcome: outcomeFailed, failure: newInvalidRecordError(&record)}, nil
	case record.Value == nil:
		return importResult{sourcePath: record.Path, outcome: outcomeDeleted}, nil
	}
	write := secretWrite{Importer: i, path: i.Prefix + record.Path, value: record.Value, outcome: outcomeUnchanged}
	result, err := retryOperation(ctx, i.RetryTimeout, func() (outcome, error) { return write.storeValue(ctx) })
	if err == nil {
		return importResult{sourcePath: record.Path, outcome: result}, nil
	}
	failure := &RecordError{Line: record.Line, Path: write.path, Cause: err}
	if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrPermissionDenied) {
		return importResult{outcome: outcomeFailed, failure: failure}, nil
	}
	return importResult{}, failure
}

// secretWrite is the import of one secret. It keeps its state across retries.
type secretWrite struct {
	*Importer
	path  string
	value []byte
	// outcome is the result once a read returns value.
	outcome outcome
	// acknowledgedVersion is 0 until a write succeeds.
	acknowledgedVersion uint64
}

// storeValue reads the path until it holds the value, and writes it in between.
// Each write is a check-and-set on what was read, so repeating an indeterminate
// one applies once, and no concurrent write is replaced unseen.
func (w *secretWrite) storeValue(ctx context.Context) (outcome, error) {
	for range maxWriteAttemptCount {
		current, err := w.Store.Get(ctx, w.path)
		hasSecret, isEqual := err == nil, subtle.ConstantTimeCompare(current.Value, w.value) == 1
		clear(current.Value)
		deleted, isDeleted := errors.AsType[*client.DeletedError](err)
		if isDeleted {
			current.Version = deleted.Version
		}
		switch {
		case isEqual:
			return w.outcome, nil
		case err != nil && !errors.Is(err, client.ErrNotFound):
			return 0, err
		case w.acknowledgedVersion > 0 && (current.Version > w.acknowledgedVersion || isDeleted && current.Version == w.acknowledgedVersion):
			return 0, fmt.Errorf("%w: another client changed the secret before it was read back", client.ErrConflict)
		case w.acknowledgedVersion > 0:
			return 0, fmt.Errorf("%w: version %d does not read back as written", ErrVerification, w.acknowledgedVersion)
		case hasSecret && !w.ShouldOverwrite:
			return 0, ErrDifferentSecret
		case hasSecret:
			w.outcome = outcomeOverwritten
		default:
			w.outcome = outcomeCreated
		}
		written, err := w.Store.CheckAndSet(ctx, w.path, w.value, current.Version)
		if w.acknowledgedVersion = written.Version; err != nil && !errors.Is(err, client.ErrConflict) {
			return 0, err
		}
	}
	return 0, fmt.Errorf("%w: other clients changed the secret %d times during its import", client.ErrConflict, maxWriteAttemptCount)
}
