// Package migrate imports secrets from files or a Vault server, and exports them
// to an encrypted backup. No error or report of it contains a secret.
package migrate

import (
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
)

// Store is the part of [client.Client] that import and export use.
type Store = accesslog.Store

// ErrDamagedSource is the cause for a path that a source cannot supply, while it supplies others.
var ErrDamagedSource = errors.New("the path is unreadable in the source")

// Record is one secret of a source, or the reason why an entry is not one.
type Record struct {
	// Line is the record's first line in a file, or 0.
	Line  int
	Path  string
	Value []byte
	Err   error
	// isExported is true for a line of a backup or of `get --json`, whose path is that of a cluster.
	isExported bool
	// isFromChain is true for a record of a backup directory. It has no value if its path isDeleted.
	isFromChain, isDeleted bool
	// isSuperseded is true if the selected backup lacks, or may lack, a later state of the path.
	isSuperseded bool
	// savedState is the state of the path in a backup directory, and laterStates holds those in later ones.
	savedState  observedState
	laterStates []observedState
	// isResumed is true if the start position of the import includes the record.
	isResumed bool
	// original is zero unless the source numbers its versions.
	original client.Metadata
	// hasInvalidTime is true if the source has a creation time that original lacks.
	hasInvalidTime bool
	// earlierVersions is empty unless the import keeps versions. The oldest comes first.
	earlierVersions []client.Secret
	// history is nil unless the import keeps the versions of a server.
	history  *sourceHistory
	settings client.SettingsChange
	// losses describes the metadata that is not imported.
	losses []string
	// fetchValue, if set, completes a record from a server, and leaves Value nil if that has deleted the secret.
	// It retries while the server is unavailable.
	fetchValue func(context.Context, *Record) error
}

// sourceHistory describes the versions of a path below its latest.
type sourceHistory struct {
	// servedVersions holds those that the source returns and that a cluster can retain, oldest first.
	servedVersions []client.Metadata
	// mayOmitVersions is true if the operator accepts that the cluster lacks some of servedVersions.
	mayOmitVersions bool
}

func (r *Record) clearValues() {
	clear(r.Value)
	clearSecrets(r.earlierVersions)
}

// Position is the end of a prefix of a source's records.
type Position struct {
	RecordCount int    `json:"record_count"`
	LastPath    string `json:"last_path"`
}

// includesRecord reports whether a [Source] that starts at p omits record, which is its
// recordNumber-th, from 1. A file resumes by the count, and a server by the path.
func (p Position) includesRecord(record *Record, recordNumber int) bool {
	if record.Line > 0 || record.isFromChain {
		return recordNumber <= p.RecordCount
	}
	return record.Path <= p.LastPath
}

// Source passes each record after start to emit, in a repeatable order. It
// returns the first error of emit, or one that makes the rest unreadable.
type Source func(ctx context.Context, start Position, emit func(Record) error) error

// RecordError reports a record that was not imported.
type RecordError struct {
	// Line is 0 if the source is no file.
	Line int
	// Path is empty for an invalid record of a file, where a secret may be in its place.
	Path  string
	Cause error
}

func (e *RecordError) Error() string {
	switch {
	case e.Line == 0:
		return fmt.Sprintf("%q: %v", e.Path, e.Cause)
	case e.Path == "":
		return fmt.Sprintf("line %d: %v", e.Line, e.Cause)
	default:
		return fmt.Sprintf("line %d: %q: %v", e.Line, e.Path, e.Cause)
	}
}

func (e *RecordError) Unwrap() error { return e.Cause }

func validatePath(path string) error {
	switch {
	case client.ValidatePath(path) != nil:
		// The library's message quotes the path, which is a secret if columns are swapped.
		return fmt.Errorf(`%w of %d bytes: expected 1 to %d bytes of UTF-8 without a control character, a leading or trailing "/", or a segment that is empty, "." or ".."`,
			client.ErrInvalidPath, len(path), client.MaxPathSize)
	case access.IsReserved(path):
		return fmt.Errorf("%w: the prefix %s/ is reserved; import below another directory with --prefix", client.ErrInvalidPath, access.ReservedPrefix)
	}
	return nil
}
