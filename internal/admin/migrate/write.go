package migrate

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/client"
)

// maxWriteAttemptCount bounds the check-and-sets of a path that others keep changing.
const maxWriteAttemptCount = 8

// secretWrite is the import of one secret. It keeps its state across retries.
type secretWrite struct {
	*Importer
	path  string
	value []byte
	// isResumed is true if an earlier run finished the record, so that a difference is a later change.
	isResumed   bool
	isFromChain bool
	// action is the result once a read returns value.
	action Action
	// acknowledgedVersion is 0 until a write succeeds.
	acknowledgedVersion uint64
	// indeterminateCondition is that of a write that may have applied, or nil.
	indeterminateCondition *client.Condition
	// unreadableVersion is that of the last [client.UnreadableError], or 0.
	unreadableVersion uint64
}

// isLaterChange reports whether the state that condition names may follow an earlier run's import of the record.
func (w *secretWrite) isLaterChange(condition client.Condition) bool {
	return w.isResumed || w.State != nil && w.State.finishedPaths.isLaterChange(w.path, condition)
}

// mayReplaceUnreadable is false for a finished record, whose unreadable secret may be a later put.
func (w *secretWrite) mayReplaceUnreadable(version uint64) bool {
	return w.ShouldOverwrite && !w.isLaterChange(client.Condition{Version: version, State: client.StateReadable})
}

// compareDeletion classifies a path that the source has deleted. It changes nothing.
func (w *secretWrite) compareDeletion(ctx context.Context) (Action, error) {
	current, err := w.Store.Get(ctx, w.path)
	clear(current.Value)
	switch _, isUnreadable := errors.AsType[*client.UnreadableError](err); {
	case err == nil, isUnreadable:
		return ActionDeletedOnlyInSource, nil
	case errors.Is(err, client.ErrNotFound):
		return ActionDeletedInSource, nil
	default:
		return "", err
	}
}

// storeValue reads the path until it holds the value, and writes it in between.
// Each write is a check-and-set on what was read, so repeating an indeterminate
// one applies once, and no concurrent write or delete is replaced unseen.
func (w *secretWrite) storeValue(ctx context.Context) (Action, error) {
	for range maxWriteAttemptCount {
		current, err := w.Store.Get(ctx, w.path)
		hasSecret, isEqual := err == nil, subtle.ConstantTimeCompare(current.Value, w.value) == 1
		clear(current.Value)
		deleted, isDeleted := errors.AsType[*client.DeletedError](err)
		isErased := isDeleted && deleted.Kind != client.DeletionSoft
		if isDeleted {
			current.Version = deleted.Version
		}
		unreadable, isUnreadable := errors.AsType[*client.UnreadableError](err)
		if isUnreadable && w.mayReplaceUnreadable(unreadable.Version) && w.acknowledgedVersion == 0 {
			if w.unreadableVersion != unreadable.Version {
				w.unreadableVersion = unreadable.Version
				continue // One slow read must not give an equal secret a new version.
			}
			current.Version, hasSecret, err = unreadable.Version, true, nil
		}
		// Delete and undelete keep the version, so the condition names the state too.
		condition := client.Condition{Version: current.Version, State: client.StateUnreadable}
		if hasSecret {
			condition.State = client.StateReadable
		}
		previousAction := w.action
		switch {
		case isEqual:
			return w.action, nil
		case err != nil && !errors.Is(err, client.ErrNotFound):
			return "", err
		case w.acknowledgedVersion > 0 &&
			(current.Version > w.acknowledgedVersion || isDeleted && current.Version == w.acknowledgedVersion):
			return "", fmt.Errorf("%w: another client changed the secret before it was read back", client.ErrConflict)
		case w.acknowledgedVersion > 0:
			return "", fmt.Errorf("%w: version %d does not read back as written", ErrVerification,
				w.acknowledgedVersion)
		case w.indeterminateCondition != nil && *w.indeterminateCondition != condition:
			return "", fmt.Errorf("%w: another client changed the secret after a write that may have applied", client.ErrConflict)
		case hasSecret && !w.ShouldOverwrite:
			return ActionKeepDifferent, ErrDifferentSecret
		case isErased && w.isFromChain && !w.ShouldRestoreDestroyed:
			return ActionKeepDeleted, ErrDestroyedSecret
		case isDeleted && !w.ShouldRestore && (!isErased || !w.ShouldRestoreDestroyed):
			return ActionKeepDeleted, ErrDeletedSecret
		case hasSecret && w.isLaterChange(condition):
			return ActionKeepDifferent, ErrChangedSecret
		case isDeleted && w.isLaterChange(condition):
			return ActionKeepDeleted, ErrChangedSecret
		case hasSecret:
			w.action = ActionOverwrite
		case isDeleted:
			w.action = ActionRestore
		default:
			w.action = ActionCreate
		}
		if w.CheckDryRunWrite != nil {
			if err := w.CheckDryRunWrite(w.path); err != nil {
				return "", err
			}
			return w.action, nil
		}
		if w.State != nil {
			if err := w.State.finishedPaths.addWrite(w.path, condition); err != nil {
				return "", err
			}
		}
		written, err := w.Store.PutIf(ctx, w.path, w.value, condition)
		if errors.Is(err, client.ErrIndeterminate) {
			w.indeterminateCondition = &condition
		}
		if errors.Is(err, client.ErrUnavailable) {
			w.action = previousAction // This write has no effect.
		}
		if w.acknowledgedVersion = written.Version; err != nil && !errors.Is(err, client.ErrConflict) {
			return "", err
		}
	}
	return "", fmt.Errorf("%w: other clients changed the secret %d times during its import", client.ErrConflict,
		maxWriteAttemptCount)
}
