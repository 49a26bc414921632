package migrate

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

// maxWriteAttemptCount bounds the check-and-sets of a path that others keep changing.
const maxWriteAttemptCount = 8

// secretWrite is the import of one secret. It keeps its state across retries.
type secretWrite struct {
	*Importer
	// path is that of record in the cluster.
	path   string
	record *Record
	// action is the result once a read returns the record's value.
	action Action
	// acknowledgedVersion is 0 until a write of that value succeeds.
	acknowledgedVersion uint64
	// indeterminateCondition is that of a write that may have applied, or nil.
	indeterminateCondition *client.Condition
	// unreadableVersion is that of the last [client.UnreadableError], or 0.
	unreadableVersion uint64
}

// pathState is the result of a read, compared with the record.
type pathState struct {
	// condition names the state too, because delete and undelete keep the version.
	condition client.Condition
	// settings is zero unless the record has settings.
	settings                       client.Settings
	hasSecret, isDeleted, isErased bool
	// isEqual is true if the path has the bytes of the record, and isEarlier if it has one of its earlier versions.
	isEqual, isEarlier bool
}

// isLaterChange reports whether the state that condition names may follow an earlier run's import of the record.
func (w *secretWrite) isLaterChange(condition client.Condition) bool {
	return w.record.isResumed || w.State != nil && w.State.finishedPaths.isLaterChange(w.path, condition)
}

// mayReplaceUnreadable is false for a finished record, whose unreadable secret may be a later put.
func (w *secretWrite) mayReplaceUnreadable(version uint64) bool {
	return w.ShouldOverwrite && !w.isLaterChange(client.Condition{Version: version, State: client.StateReadable})
}

// readPath also returns a state with a [client.UnreadableError].
func (w *secretWrite) readPath(ctx context.Context) (pathState, error) {
	var current client.Secret
	var history client.History
	var err error
	if w.record.settings == (client.SettingsChange{}) {
		current, err = w.Store.Get(ctx, w.path)
	} else {
		current, history, err = w.Store.GetWithHistory(ctx, w.path)
	}
	defer clear(current.Value)
	state := pathState{
		settings: history.Settings, isEqual: err == nil && subtle.ConstantTimeCompare(current.Value, w.record.Value) == 1,
		isEarlier: slices.ContainsFunc(w.record.earlierVersions, func(earlier client.Secret) bool {
			return earlier.Version == current.Version && subtle.ConstantTimeCompare(current.Value, earlier.Value) == 1
		}),
	}
	unreadable, isUnreadable := errors.AsType[*client.UnreadableError](err)
	deleted, isDeleted := errors.AsType[*client.DeletedError](err)
	state.hasSecret, state.isDeleted = err == nil || isUnreadable, isDeleted
	switch {
	case isUnreadable:
		current.Version = unreadable.Version
	case isDeleted:
		current.Version, state.isErased = deleted.Version, deleted.Kind != client.DeletionSoft
	}
	if state.condition = (client.Condition{Version: current.Version, State: client.StateUnreadable}); state.hasSecret {
		state.condition.State = client.StateReadable
	}
	if errors.Is(err, client.ErrNotFound) {
		err = nil
	}
	return state, err
}

// applyDeletion classifies a path that the source has deleted, and with MirrorsDeletions soft-deletes it.
func (w *secretWrite) applyDeletion(ctx context.Context) (Action, error) {
	state, err := w.readPath(ctx)
	switch {
	case err != nil && !state.hasSecret:
		return "", err
	case !state.hasSecret:
		if err := w.applySettings(ctx, state.settings); err != nil {
			return ActionKeepDifferent, err
		} else if w.action == ActionDelete {
			return ActionDelete, nil // An indeterminate delete has applied.
		}
		return ActionDeletedInSource, nil
	case !w.MirrorsDeletions:
		return ActionDeletedOnlyInSource, nil
	case w.CheckDryRunWrite != nil:
		if err := w.CheckDryRunWrite(w.path, access.Delete); err != nil {
			return "", err
		}
		return ActionDelete, nil
	case w.indeterminateCondition != nil && *w.indeterminateCondition != state.condition:
		return "", errChangedAfterWrite
	}
	_, err = w.Store.ApplyAction(ctx, w.path, client.ActionDelete, state.condition.Version)
	if errors.Is(err, client.ErrIndeterminate) {
		w.action, w.indeterminateCondition = ActionDelete, &state.condition
	} else if err != nil {
		return "", err
	}
	return ActionDelete, err
}

var errChangedAfterWrite = fmt.Errorf("%w: another client changed the secret after a write that may have applied",
	client.ErrConflict)

// storeValue reads the path until it holds the value, and writes it in between.
// Each write is a check-and-set on what was read, so repeating an indeterminate
// one applies once, and no concurrent write or delete is replaced unseen.
func (w *secretWrite) storeValue(ctx context.Context) (Action, error) {
	for range maxWriteAttemptCount + len(w.record.earlierVersions) {
		state, err := w.readPath(ctx)
		version := state.condition.Version
		if err != nil && state.hasSecret && w.mayReplaceUnreadable(version) && w.acknowledgedVersion == 0 {
			if w.unreadableVersion != version {
				w.unreadableVersion = version
				continue // One slow read must not give an equal secret a new version.
			}
		} else if err != nil {
			return "", err
		}
		if state.isEqual && (!w.KeepsVersions || version >= w.record.original.Version) {
			if err := w.applySettings(ctx, state.settings); err != nil {
				return ActionKeepDifferent, err
			}
			return w.action, nil
		}
		action, err := w.selectAction(&state)
		if err == nil {
			action, err = w.checkDestruction(ctx, action)
		}
		if err == nil && w.CheckDryRunWrite != nil {
			if err := w.CheckDryRunWrite(w.path, access.Write); err != nil {
				return "", err
			}
			return action, nil
		} else if err != nil {
			return action, err
		}
		if err := w.writeVersion(ctx, &state, action); err != nil && !errors.Is(err, client.ErrConflict) {
			return "", err
		}
	}
	return "", fmt.Errorf("%w: other clients changed the secret %d times during its import", client.ErrConflict,
		maxWriteAttemptCount)
}

// selectAction decides on a path that does not hold the record yet.
func (w *secretWrite) selectAction(state *pathState) (Action, error) {
	switch version := state.condition.Version; {
	case w.acknowledgedVersion > 0 &&
		(version > w.acknowledgedVersion || state.isDeleted && version == w.acknowledgedVersion):
		return "", fmt.Errorf("%w: another client changed the secret before it was read back", client.ErrConflict)
	case w.acknowledgedVersion > 0:
		return "", fmt.Errorf("%w: version %d does not read back as written", ErrVerification, w.acknowledgedVersion)
	// The path is behind the source, and has nothing that the source lacks.
	case (state.isEarlier || state.isEqual) && w.action != ActionUnchanged:
		return w.action, nil
	case state.isEarlier || state.isEqual:
		return ActionOverwrite, nil
	case w.indeterminateCondition != nil && *w.indeterminateCondition != state.condition:
		return "", errChangedAfterWrite
	case state.hasSecret && !w.ShouldOverwrite:
		return ActionKeepDifferent, ErrDifferentSecret
	case state.isErased && w.record.isFromChain && !w.ShouldRestoreDestroyed:
		return ActionKeepDeleted, ErrDestroyedSecret
	case state.isDeleted && !w.ShouldRestore && (!state.isErased || !w.ShouldRestoreDestroyed):
		return ActionKeepDeleted, ErrDeletedSecret
	case state.hasSecret && w.isLaterChange(state.condition):
		return ActionKeepDifferent, ErrChangedSecret
	case state.isDeleted && w.isLaterChange(state.condition):
		return ActionKeepDeleted, ErrChangedSecret
	case w.KeepsVersions && version >= w.record.original.Version:
		return ActionKeepDifferent, fmt.Errorf("%w: the path is at version %d, so --keep-versions cannot write version %d",
			client.ErrConflict, version, w.record.original.Version)
	case state.hasSecret:
		return ActionOverwrite, nil
	case state.isDeleted:
		return ActionRestore, nil
	default:
		return ActionCreate, nil
	}
}

// checkDestruction returns action, unless the cluster of the backup has destroyed the record's version since.
func (w *secretWrite) checkDestruction(ctx context.Context, action Action) (Action, error) {
	if !w.IsSourceCluster || w.ShouldRestoreDestroyed {
		return action, nil
	}
	history, err := w.Store.GetHistory(ctx, w.record.Path)
	deleted, _ := errors.AsType[*client.DeletedError](err)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return "", err
	} else if newDestruction(history, deleted).includesVersion(w.record.original.Version) {
		return ActionKeepDeleted, ErrDestroyedSecret
	}
	return action, nil
}

// writeVersion writes the record's value, or first the oldest of its earlier versions that is above state.
func (w *secretWrite) writeVersion(ctx context.Context, state *pathState, action Action) (err error) {
	if w.State != nil {
		if err := w.State.finishedPaths.addWrite(w.path, state.condition); err != nil {
			return err
		}
	}
	earlierIndex := slices.IndexFunc(w.record.earlierVersions, func(earlier client.Secret) bool {
		// Earlier versions must not replace the latest bytes, even for a moment.
		return earlier.Version > state.condition.Version && (state.isEarlier || !state.isEqual)
	})
	previousAction, written := w.action, client.Metadata{}
	switch w.action = action; {
	case earlierIndex >= 0:
		// The path's max_versions decides what the next puts retain. A conflict is reported after the last of them.
		if err = w.applySettings(ctx, state.settings); err == nil || errors.Is(err, client.ErrConflict) {
			earlier := &w.record.earlierVersions[earlierIndex]
			_, err = w.Store.PutImported(ctx, w.path, earlier.Value, earlier.Metadata, state.condition)
		}
	case w.KeepsVersions:
		written, err = w.Store.PutImported(ctx, w.path, w.record.Value, w.record.original, state.condition)
	default:
		written, err = w.Store.PutIf(ctx, w.path, w.record.Value, state.condition)
	}
	if errors.Is(err, client.ErrIndeterminate) {
		w.indeterminateCondition = &state.condition
	}
	if errors.Is(err, client.ErrUnavailable) {
		w.action = previousAction // This write has no effect.
	}
	w.acknowledgedVersion = written.Version
	return err
}
