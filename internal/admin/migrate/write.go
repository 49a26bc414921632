package migrate

import (
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
)

const (
	// maxWriteAttemptCount bounds the check-and-sets of a path that others keep changing.
	maxWriteAttemptCount = 8
	// maxOtherStepCount covers a repeated read, the settings, the deletion of versions and the last read.
	maxOtherStepCount = 4
)

var errChangedAfterWrite = fmt.Errorf("%w: another client changed the secret after a write that may have applied",
	client.ErrConflict)

// secretWrite performs the steps that a [decision] selects for one record. It keeps its state across retries.
type secretWrite struct {
	*Importer
	// path is that of record in the cluster.
	path     string
	record   *Record
	progress writeProgress
	// deletedVersions holds the earlier versions that a mirror has deleted, or may have.
	deletedVersions []uint64
}

// runSteps reads the path and performs the next step, until one ends the import of the record. It returns that step.
func (w *secretWrite) runSteps(ctx context.Context) (step, error) {
	permitted := consent{
		mayOverwrite: w.ShouldOverwrite, mayRestoreDeleted: w.ShouldRestore, mayRestoreDestroyed: w.ShouldRestoreDestroyed,
		keepsVersions: w.KeepsVersions, mirrorsDeletions: w.MirrorsDeletions,
	}
	for range maxWriteAttemptCount + maxOtherStepCount + len(w.record.earlierVersions) {
		state, err := w.readPath(ctx)
		if err != nil {
			return step{}, err
		}
		next := (&decision{permitted, w.record, &state, w.progress}).selectStep()
		switch {
		case next.kind == stepFinish:
			return next, next.err
		case next.kind == stepRead:
			w.progress.unreadableVersion = state.latestVersion
		case w.CheckDryRunWrite != nil:
			return w.predictResult(next, &state)
		default:
			if err := w.writeStep(ctx, next, &state); err != nil && !errors.Is(err, client.ErrConflict) {
				return step{}, err
			}
		}
	}
	return step{}, fmt.Errorf("%w: other clients changed the secret %d times during its import", client.ErrConflict,
		maxWriteAttemptCount)
}

// predictResult takes the place of the first write of a dry run.
func (w *secretWrite) predictResult(first step, state *pathState) (step, error) {
	required := access.Write
	if first.kind == stepDelete {
		required = access.Delete
		w.addDeletedVersions(first, state)
	}
	if err := w.CheckDryRunWrite(w.path, required); err != nil {
		return step{}, err
	}
	return step{action: first.action}, nil
}

func (w *secretWrite) addDeletedVersions(deletion step, state *pathState) {
	for _, version := range deletion.versions {
		if version != state.latestVersion && !slices.Contains(w.deletedVersions, version) {
			w.deletedVersions = append(w.deletedVersions, version)
		}
	}
}

// getStateCondition identifies state in a state file. Unlike the revision, it outlasts a change of the settings.
func getStateCondition(state *pathState) versionState {
	return versionState{version: state.latestVersion, hasSecret: state.hasSecret}
}

// readPath fails unless it has established the state of the path, which may be unreadable.
func (w *secretWrite) readPath(ctx context.Context) (pathState, error) {
	current, history, err := w.Store.GetWithHistory(ctx, w.path)
	defer clear(current.Value)
	unreadable, isUnreadable := errors.AsType[*client.UnreadableError](err)
	deleted, isDeleted := errors.AsType[*client.DeletedError](err)
	if err != nil && !isUnreadable && !errors.Is(err, client.ErrNotFound) {
		return pathState{}, err
	}
	state := pathState{
		observedState: newObservedState(history, deleted), revision: history.Revision, mountVersionLimit: w.MountVersionLimit,
		hasSecret: err == nil || isUnreadable, isDeleted: isDeleted, isErased: isDeleted && deleted.Kind != client.DeletionSoft,
		isEqual: err == nil && !current.IsSuperseded && subtle.ConstantTimeCompare(current.Value, w.record.Value) == 1,
		isEarlier: slices.ContainsFunc(w.record.earlierVersions, func(earlier client.Secret) bool {
			return earlier.Version == current.Version && subtle.ConstantTimeCompare(current.Value, earlier.Value) == 1
		}),
		isLaterChange: w.record.isResumed, areSettingsLater: w.record.isResumed,
	}
	if isUnreadable {
		state.unreadableErr, state.latestVersion = err, unreadable.Version
	}
	if w.State != nil && !w.record.isResumed {
		state.isLaterChange = w.State.finishedPaths.isLaterChange(w.path, getStateCondition(&state))
		state.areSettingsLater = w.State.finishedPaths.areSettingsLater(w.path, state.settings)
	}
	if w.Prefix == "" || !w.record.isExported || w.ShouldRestoreDestroyed || w.progress.acknowledgedVersion > 0 {
		return state, nil
	}
	state.sourcePathState, err = w.readSourcePath(ctx)
	return state, err
}

// readSourcePath returns the state of the path that the record had in its cluster, or has in a successor of that.
func (w *secretWrite) readSourcePath(ctx context.Context) (observedState, error) {
	history, err := w.Store.GetHistory(ctx, w.record.Path)
	if _, isUnreadable := errors.AsType[*client.UnreadableError](err); isUnreadable {
		var secret client.Secret
		secret, history, err = w.Store.GetWithHistory(ctx, w.record.Path)
		clear(secret.Value)
	}
	_, isUnreadable := errors.AsType[*client.UnreadableError](err)
	deleted, _ := errors.AsType[*client.DeletedError](err)
	switch {
	case err == nil, isUnreadable, errors.Is(err, client.ErrNotFound):
		return newObservedState(history, deleted), nil
	// The path of another cluster's record may belong to someone else here, or be reserved.
	case !w.IsSourceCluster && (errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrInvalidPath)):
		return observedState{}, nil
	default:
		return observedState{}, err
	}
}

// writeStep performs next if the path still has the revision of state, and records what may have applied.
func (w *secretWrite) writeStep(ctx context.Context, next step, state *pathState) (err error) {
	// Only the first write shows which settings precede the import. Absent settings are never a later change.
	if w.State != nil && w.progress.action == "" && !state.areSettingsLater && !isSatisfied(w.record.settings, state.settings) &&
		(state.settings.Revision > 0 || next.kind == stepConfigure) {
		if err := w.State.finishedPaths.addSettingsWrite(w.path, state.settings); err != nil {
			return err
		}
	}
	switch next.kind {
	case stepPut:
		err = w.putVersion(ctx, next.earlierVersion, state)
	case stepConfigure:
		change := w.record.settings
		change.RequiredRevision = &state.revision
		err = w.Store.UpdateSettings(ctx, w.path, change)
	default:
		_, err = w.Store.ApplyAtRevision(ctx, w.path, client.ActionDelete, next.versions, state.revision)
	}
	if errors.Is(err, client.ErrIndeterminate) {
		w.progress.indeterminateKind, w.progress.indeterminateRevision = next.kind, state.revision
	} else if err != nil {
		return err
	}
	// The secret's own change names the result, whatever has preceded it.
	if w.progress.action == ActionConfigure || w.progress.action == ActionDeleteVersions {
		w.progress.action = ""
	}
	w.progress.action = cmp.Or(w.progress.action, next.action)
	w.addDeletedVersions(next, state)
	return err
}

// putVersion writes earlier, or the record's value if that is nil.
func (w *secretWrite) putVersion(ctx context.Context, earlier *client.Secret, state *pathState) (err error) {
	if w.State != nil {
		if err := w.State.finishedPaths.addWrite(w.path, getStateCondition(state)); err != nil {
			return err
		}
	}
	condition, written := client.RequireRevision(state.revision), client.Metadata{}
	switch {
	case earlier != nil:
		original := earlier.Metadata
		original.IsSuperseded = true
		_, err = w.Store.PutImported(ctx, w.path, earlier.Value, original, condition)
	case w.KeepsVersions:
		written, err = w.Store.PutImported(ctx, w.path, w.record.Value, w.record.original, condition)
	default:
		written, err = w.Store.PutIf(ctx, w.path, w.record.Value, condition)
	}
	w.progress.acknowledgedVersion = written.Version
	return err
}
