package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/admission"
)

// Errors of the operations of [Client]. Match them with [errors.Is].
var (
	// ErrNotFound reports that the path was never written, or is deleted.
	ErrNotFound = errors.New("secret not found")
	// ErrConflict reports that the current version or its state differs from the expected one.
	ErrConflict = errors.New("check-and-set conflict")
	// ErrCASRequired is the [ErrConflict] of a put without a condition, if [Settings] or the [Policy] require one.
	ErrCASRequired = fmt.Errorf("%w: the path accepts only a put that names its current version", ErrConflict)
	// ErrUnavailable reports a refusal. A refused write never takes effect.
	ErrUnavailable = errors.New("cluster unavailable")
	// ErrOverloaded accompanies [ErrUnavailable] if the operation was refused before it
	// started, because the cluster cannot keep up with the load.
	ErrOverloaded = admission.ErrOverloaded
	// ErrRevoked accompanies [ErrUnavailable] if two members of one group refuse the client's certificate
	// as revoked. Operations succeed again once the files hold a new certificate.
	ErrRevoked = errors.New("the client's certificate is revoked")
	// ErrUnauthenticated accompanies [ErrUnavailable] if a read finds a value that no
	// key in writer_key_file authenticates: a node forged it, or the file is outdated.
	// It also accompanies the refusal of a write whose value other readers could not authenticate.
	ErrUnauthenticated = errors.New("unauthenticated value")
	// ErrIndeterminate reports a write that may or may not take effect.
	ErrIndeterminate = errors.New("write outcome indeterminate")
	// ErrPermissionDenied reports an operation that the client's certificate does
	// not permit. A denied write never takes effect.
	ErrPermissionDenied = errors.New("permission denied")
	// ErrInvalidPath reports a path that [ValidatePath] rejects.
	ErrInvalidPath = errors.New("invalid path")
	// ErrInvalidSize reports a secret that is empty or exceeds [MaxSecretSize].
	ErrInvalidSize = errors.New("invalid secret size")
	// ErrInvalidSetting reports a setting, custom metadata or a list of versions outside its limits.
	ErrInvalidSetting = errors.New("invalid setting")
)

// ConflictError is the [ErrConflict] of a failed check-and-set.
type ConflictError struct {
	ExpectedVersion, CurrentVersion uint64
	// RequiredState is that of the [Condition].
	RequiredState RequiredState
	// IsRevisionMismatch is true if the path lacks the required [Revision]. ExpectedVersion is then 0.
	IsRevisionMismatch bool
}

func (e *ConflictError) Error() string {
	if e.IsRevisionMismatch {
		return fmt.Sprintf("%v: the path has changed since it was read; its version is %d", ErrConflict, e.CurrentVersion)
	}
	if e.ExpectedVersion == e.CurrentVersion {
		return fmt.Sprintf("%v: version %d has no secret", ErrConflict, e.CurrentVersion)
	}
	return fmt.Sprintf("%v: expected version %d, current version is %d", ErrConflict, e.ExpectedVersion, e.CurrentVersion)
}

func (e *ConflictError) Unwrap() error { return ErrConflict }

// DeletedError is the [ErrNotFound] of a version that is deleted.
type DeletedError struct {
	Metadata
	DeletedAt time.Time
	Kind      DeletionKind
	// TimeError is [VersionInfo.TimeError].
	TimeError time.Duration
	// RetainedUntil is zero unless Kind is [DeletionSoft].
	RetainedUntil time.Time
}

func (e *DeletedError) Error() string {
	remainder := "its shares are erased"
	if e.Kind == DeletionSoft {
		remainder = "undelete restores it until " + e.RetainedUntil.Format(time.RFC3339)
	}
	return fmt.Sprintf("%v: version %d is deleted; %s", ErrNotFound, e.Version, remainder)
}

func (e *DeletedError) Unwrap() error { return ErrNotFound }

// UnreadableError is the [ErrUnavailable] of a read that established its version, but could
// not collect 8 of its shares or authenticate it. [Client.Replace] can replace that version. An unknown
// writer key counts only if the key ring was created for this cluster after the value, as after the loss of a ring.
type UnreadableError struct {
	Version uint64
	// IsLost is true if the put of Version lost its items before it was acknowledged. No later read returns it.
	// RemainingVersion is then the next lower version with a secret, or 0 if that is unknown or deleted.
	IsLost           bool
	RemainingVersion uint64
	// Revision is that of the path.
	Revision Revision
	Cause    error
}

func (e *UnreadableError) Error() string { return e.Cause.Error() }

func (e *UnreadableError) Unwrap() error { return e.Cause }

// IsTransient reports whether an operation that returned err may succeed later. After
// [ErrIndeterminate] it may also have been applied, so repeat only an idempotent one.
func IsTransient(err error) bool {
	if unreadable, isUnreadable := errors.AsType[*UnreadableError](err); isUnreadable && unreadable.IsLost {
		return false
	}
	return errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrUnauthenticated) || errors.Is(err, ErrIndeterminate)
}
