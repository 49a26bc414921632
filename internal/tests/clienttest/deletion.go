package clienttest

import (
	"context"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// Delete soft-deletes the latest version of path, if there is one.
func (s *MemoryStore) Delete(ctx context.Context, path string) error {
	_, err := s.ApplyAction(ctx, path, client.ActionDelete, 0)
	return err
}

// Undelete restores a soft-deleted latest version.
func (s *MemoryStore) Undelete(ctx context.Context, path string) error {
	_, err := s.ApplyAction(ctx, path, client.ActionUndelete, 0)
	return err
}

// Destroy erases all versions of path.
func (s *MemoryStore) Destroy(ctx context.Context, path string) error {
	_, err := s.ApplyAction(ctx, path, client.ActionDestroy, 0)
	return err
}

// ApplyAction applies action if expectedVersion is 0 or the latest version of path.
func (s *MemoryStore) ApplyAction(
	_ context.Context, path string, action client.Action, expectedVersion uint64,
) (version uint64, err error) {
	err = s.useRecord(path, func(r *record) error {
		latest := r.getLatest().Version
		if expectedVersion != 0 && expectedVersion != latest {
			return &client.ConflictError{ExpectedVersion: expectedVersion, CurrentVersion: latest}
		}
		if err := r.applyToSelection(action, nil); err != nil {
			return err
		}
		version = latest
		return nil
	})
	return version, err
}

// ApplyToVersions applies action to those of versions that path retains.
func (s *MemoryStore) ApplyToVersions(
	_ context.Context, path string, action client.Action, versions []uint64,
) (latest uint64, err error) {
	err = s.useRecord(path, func(r *record) error {
		latest = r.getLatest().Version
		return r.applyToSelection(action, append([]uint64{}, versions...))
	})
	return latest, err
}

// ApplyAtRevision applies action to versions, or to its default ones for nil, if path has revision.
func (s *MemoryStore) ApplyAtRevision(
	_ context.Context, path string, action client.Action, versions []uint64, revision client.Revision,
) (next client.Revision, err error) {
	err = s.useRecord(path, func(r *record) error {
		if err := r.checkRevision(&revision); err != nil {
			return err
		}
		if err := r.applyToSelection(action, versions); err != nil {
			return err
		}
		next = r.revision
		return nil
	})
	return next, err
}

func (r *record) applyToSelection(action client.Action, versions []uint64) error {
	latest := r.getLatest()
	if versions == nil && action == client.ActionUndelete && (latest.Version == 0 || !latest.HasSecret()) {
		return client.ErrNotFound
	}
	for _, version := range versions {
		if action == client.ActionDestroy && version <= latest.Version {
			r.destroyedVersion = max(r.destroyedVersion, version)
		}
	}
	r.applyAction(action, func(candidate uint64) bool {
		return slices.Contains(versions, candidate) ||
			versions == nil && (candidate == latest.Version || action >= client.ActionDestroy)
	})
	if action == client.ActionPurge {
		r.versions, r.settings = r.versions[:min(len(r.versions), 1)], client.Settings{}
	}
	if action >= client.ActionDestroy {
		r.destroyedAt = time.Now()
	}
	r.advanceRevision()
	return nil
}

func (r *record) applyAction(action client.Action, isSelected func(version uint64) bool) {
	for index := range r.versions {
		v := &r.versions[index]
		if !isSelected(v.Version) {
			continue
		}
		if action >= client.ActionDestroy {
			r.destroyedVersion = max(r.destroyedVersion, v.Version)
		}
		switch isSoftDeleted := v.Deletion == client.DeletionSoft; {
		case action == client.ActionUndelete && isSoftDeleted:
			v.DeletedAt, v.Deletion = time.Time{}, 0
		case action == client.ActionPurge:
			v.DeletedAt, v.Deletion = time.Now(), client.DeletionPurged
		case action == client.ActionDelete && v.IsReadable():
			v.DeletedAt, v.Deletion = time.Now(), client.DeletionSoft
		case action == client.ActionDestroy && v.IsReadable():
			v.DeletedAt, v.Deletion = time.Now(), client.DeletionDestroyed
		case action == client.ActionDestroy && isSoftDeleted:
			v.Deletion = client.DeletionErased
		}
	}
}
