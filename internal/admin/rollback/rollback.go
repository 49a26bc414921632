// Package rollback returns the secrets below a prefix to their state at an earlier time.
//
// Each path changes by one command, which requires the revision that its plan has read, and records the target
// time in the path. A repeated run therefore needs no file, and changes nothing twice.
package rollback

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// Store is the part of [client.Client] that a rollback uses.
type Store interface {
	ScanPaths(ctx context.Context, options client.ScanOptions) (client.ScanPage, error)
	GetHistory(ctx context.Context, path string) (client.History, error)
	GetVersion(ctx context.Context, path string, version uint64) (client.Secret, error)
	GetRestorableVersion(ctx context.Context, path string, version uint64) (client.Secret, error)
	PutForRollback(ctx context.Context, path string, value []byte, change client.RollbackChange) (client.Metadata, error)
	ApplyForRollback(
		ctx context.Context, path string, action client.Action, change client.RollbackChange,
	) (client.Metadata, error)
}

// Options describe one rollback.
type Options struct {
	// Prefix selects the path of that name, and all below it. It is empty for all paths.
	Prefix string
	// TargetTime is compared with the clocks of the nodes.
	TargetTime time.Time
	// DeletesCreated soft-deletes each path that had no readable secret at TargetTime. Otherwise it is kept.
	DeletesCreated bool
	// OverwritesLaterWrites restores a path again that was written after an earlier run had restored it.
	OverwritesLaterWrites bool
	// IsDryRun plans each path, and changes none.
	IsDryRun bool
	// OnStep, if not nil, receives each finished step that is not [OutcomeUnchanged], and with err each path
	// that has failed for good. It is never called concurrently.
	OnStep func(step Step, err error)
}

// CheckRights refuses at once a rollback that would fail for each path.
func (o *Options) CheckRights(peer *identity.Peer) error {
	required := access.Read
	if !o.IsDryRun {
		required |= access.Write | access.History
	}
	if !o.IsDryRun && o.DeletesCreated {
		required |= access.Delete
	}
	if missing := required &^ peer.Rights.GetPermissions(strings.TrimSuffix(o.Prefix, "/")); missing != 0 {
		return fmt.Errorf("%w: the certificate of %v lacks the right %v on %q",
			client.ErrPermissionDenied, *peer, missing, o.Prefix)
	}
	return nil
}

type runner struct {
	Options
	store Store
}

// Run returns nil only if it has found a path, and each is in its state of the target time or is [OutcomeKept].
// It continues past a path that fails.
func Run(ctx context.Context, store Store, options Options, driver bulk.Options) (bulk.Progress, error) {
	directory, err := client.ParsePrefix(options.Prefix)
	if err != nil {
		return bulk.Progress{}, err
	}
	if targetText := options.TargetTime.Format(time.RFC3339); options.TargetTime.After(time.Now()) {
		return bulk.Progress{}, fmt.Errorf("the target time %s is in the future", targetText)
	} else if options.TargetTime.UnixMicro() <= 0 {
		return bulk.Progress{}, fmt.Errorf("the target time %s is not after 1970", targetText)
	}
	r := &runner{Options: options, store: store}
	progress, err := bulk.Run(ctx, &bulk.Job[Step]{
		PartCount: 1, ProcessItem: r.processPath, OnResult: r.reportStep, IsTransient: client.IsTransient,
		ListPages: func(ctx context.Context, _ int, cursor string, emit func(bulk.Page[Step]) error) error {
			return r.listPages(ctx, directory, cursor, emit)
		},
	}, driver)
	if err == nil && len(progress.Counts) == 0 {
		err = fmt.Errorf("%w: no path has the prefix %q", client.ErrNotFound, options.Prefix)
	}
	return progress, err
}

func (r *runner) listPages(ctx context.Context, directory, cursor string, emit func(bulk.Page[Step]) error) error {
	for {
		scanned, err := r.store.ScanPaths(ctx,
			client.ScanOptions{Prefix: directory, Start: cursor, IncludesErased: true})
		if err != nil {
			return err
		}
		if len(scanned.MissingRanges) > 0 {
			return fmt.Errorf("%w: no read quorum of key range %d answered", client.ErrUnavailable, scanned.MissingRanges[0])
		}
		page := bulk.Page[Step]{Next: scanned.Next}
		if cursor == "" && directory != "" {
			page.Items = append(page.Items, Step{Path: strings.TrimSuffix(directory, "/")})
		}
		for _, candidate := range scanned.Paths {
			page.Items = append(page.Items, Step{Path: candidate.Path})
		}
		if err := emit(page); err != nil || page.Next == "" {
			return err
		}
		cursor = page.Next
	}
}

// processPath leaves in step the plan of an attempt that may have taken effect.
func (r *runner) processPath(ctx context.Context, step *Step) (bulk.Outcome, error) {
	err := r.attemptPath(ctx, step)
	if errors.Is(err, client.ErrConflict) {
		// An earlier, indeterminate attempt may have caused the conflict.
		if current, planErr := r.planPath(ctx, step.Path); planErr != nil || current.Outcome == OutcomeUnchanged {
			err = planErr
		}
	}
	if err != nil {
		return "", fmt.Errorf("%q: %w", step.Path, err)
	}
	return step.Outcome, nil
}

// reportStep receives the last result of processPath, whether or not its error is transient.
func (r *runner) reportStep(step *Step, outcome bulk.Outcome, err error) {
	if r.OnStep != nil && (err != nil || outcome != "" && outcome != OutcomeUnchanged) {
		r.OnStep(*step, errors.Unwrap(err))
	}
}

// planPath returns no outcome for a path without a version.
func (r *runner) planPath(ctx context.Context, path string) (Step, error) {
	history, err := r.store.GetHistory(ctx, path)
	if err == nil && len(history.Versions) == 0 && history.DestroyedVersion > 0 {
		// The path has got settings since its purge, which only a read describes.
		var secret client.Secret
		if secret, err = r.store.GetVersion(ctx, path, 0); err == nil {
			clear(secret.Value)
			err = fmt.Errorf("%w: version %d was written during the rollback", client.ErrConflict, secret.Version)
		}
	}
	if purged, isPurged := errors.AsType[*client.DeletedError](err); isPurged {
		history.Versions = []client.VersionInfo{{
			Version: purged.Version, CreatedAt: purged.CreatedAt, PutAt: purged.PutAt, TimeError: purged.TimeError,
			DeletedAt: purged.DeletedAt, Deletion: purged.Kind,
		}}
	} else if err != nil && !errors.Is(err, client.ErrNotFound) {
		return Step{}, err
	}
	if len(history.Versions) == 0 {
		return Step{Path: path}, nil
	}
	return planStep(path, &history, &r.Options)
}

// attemptPath plans only once, so that a retry does not overwrite a write that has followed the plan.
func (r *runner) attemptPath(ctx context.Context, step *Step) error {
	if step.Outcome == "" {
		planned, err := r.planPath(ctx, step.Path)
		if err != nil {
			return err
		}
		*step = planned
	}
	var err error
	switch change := (client.RollbackChange{TargetTime: r.TargetTime, Revision: step.revision}); {
	case r.IsDryRun:
	case step.Outcome == OutcomeDeleted:
		_, err = r.store.ApplyForRollback(ctx, step.Path, client.ActionDelete, change)
	case step.Outcome == OutcomeRestored && step.SourceVersion == step.LatestVersion:
		_, err = r.store.ApplyForRollback(ctx, step.Path, client.ActionUndelete, change)
	case step.Outcome == OutcomeRestored:
		err = r.copyVersion(ctx, step, change)
	}
	return err
}

// copyVersion leaves a soft-deleted source deleted, so a put that fails has changed nothing.
func (r *runner) copyVersion(ctx context.Context, step *Step, change client.RollbackChange) error {
	secret, err := r.store.GetRestorableVersion(ctx, step.Path, step.SourceVersion)
	if errors.Is(err, client.ErrNotFound) {
		return fmt.Errorf("%w: version %d was removed during the rollback", client.ErrConflict, step.SourceVersion)
	} else if err != nil {
		return err
	}
	defer clear(secret.Value)
	_, err = r.store.PutForRollback(ctx, step.Path, secret.Value, change)
	return err
}
