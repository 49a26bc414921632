// Package history checks with Porcupine that the recorded operations on one path
// are linearizable. The path must be unwritten before the first operation.
package history

import (
	"fmt"
	"time"
)

// Kind is the type of an operation.
type Kind string

// The operations of a client.
const (
	Get         Kind = "get"
	Put         Kind = "put"
	CheckAndSet Kind = "check-and-set"
	// Delete is a soft delete, which may expire once its Retention has passed.
	Delete Kind = "delete"
	// Undelete reports the version that it found.
	Undelete Kind = "undelete"
	Destroy  Kind = "destroy"
)

// Outcome is the class of an operation's result.
type Outcome string

// The results of an operation. A get of an unwritten path is [Succeeded] with
// version 0.
const (
	Succeeded Outcome = "succeeded"
	// Deleted is a get that found its version deleted, or an undelete that found no secret to restore.
	Deleted Outcome = "deleted"
	// Absent is a get of a version that is unwritten, evicted or expired.
	Absent Outcome = "absent"
	// Conflict is a check-and-set that found another version.
	Conflict Outcome = "conflict"
	// Refused never takes effect.
	Refused Outcome = "refused"
	// Indeterminate takes effect at most once, at any time after its call.
	Indeterminate Outcome = "indeterminate"
)

// Operation is one request and its result. Times are on one monotonic clock.
type Operation struct {
	Kind       Kind          `json:"kind"`
	Outcome    Outcome       `json:"outcome"`
	CalledAt   time.Duration `json:"called_at_ns"`
	ReturnedAt time.Duration `json:"returned_at_ns"`
	// Value identifies the value written or read. Each write has its own, never 0.
	Value uint64 `json:"value,omitempty"`
	// Version is the version written or read, or the current version of a conflict.
	Version         uint64 `json:"version,omitempty"`
	ExpectedVersion uint64 `json:"expected_version,omitempty"`
	// TargetVersion, unless 0, is the version that a get, delete, undelete or destroy names. See [CheckVersions].
	TargetVersion uint64 `json:"target_version,omitempty"`
	// Retention is the time after its call for which a delete must stay reversible.
	Retention time.Duration `json:"retention_ns,omitempty"`
}

func (o Operation) String() string {
	request := string(o.Kind)
	if o.Kind == CheckAndSet {
		request += fmt.Sprintf("(%d)", o.ExpectedVersion)
	}
	if o.isVersioned() {
		request += fmt.Sprintf(" of version %d", o.TargetVersion)
	}
	return fmt.Sprintf("%s: %s, version %d, value %d", request, o.Outcome, o.Version, o.Value)
}

func (o Operation) getEarliestExpiry() time.Duration { return o.CalledAt + o.Retention }

func (o Operation) hasValueToWrite() bool { return o.Kind == Put || o.Kind == CheckAndSet }

// isDeletion reports whether o can make a version unreadable.
func (o Operation) isDeletion() bool { return o.Kind == Delete || o.Kind == Destroy }

// isObservation reports whether o returned the version without changing it.
func (o Operation) isObservation() bool {
	return o.Outcome == Conflict ||
		((o.Kind == Get || o.Kind == Undelete) && (o.Outcome == Succeeded || o.Outcome == Deleted))
}

func (o Operation) isAppliedWrite() bool { return o.hasValueToWrite() && o.Outcome == Succeeded }

func (o Operation) isValueRead() bool { return o.Kind == Get && o.Outcome == Succeeded }
