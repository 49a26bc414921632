package clienttest

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// GetHistory returns the versions and the settings of path.
func (s *MemoryStore) GetHistory(_ context.Context, path string) (history client.History, err error) {
	err = s.useRecord(path, func(r *record) error {
		history = r.getHistory()
		if r.settings.Revision == 0 && (len(r.versions) == 0 || r.isPurged()) {
			_, err := r.readVersion(0)
			return err
		}
		return nil
	})
	return history, err
}

// GetWithHistory is Get that also returns the history.
func (s *MemoryStore) GetWithHistory(
	_ context.Context, path string,
) (secret client.Secret, history client.History, err error) {
	err = s.useRecord(path, func(r *record) error {
		history = r.getHistory()
		secret, err = r.readVersion(0)
		return err
	})
	return secret, history, err
}

func (r *record) getHistory() client.History {
	history := client.History{
		Settings: r.settings, DestroyedVersion: r.destroyedVersion, Revision: r.revision, LastPutAt: r.getLatest().PutAt,
		DestroyedAt: r.destroyedAt,
	}
	for _, version := range r.versions {
		if !r.isPurged() {
			history.Versions = append(history.Versions, version.VersionInfo)
		}
	}
	return history
}

// UpdateSettings applies change to path.
func (s *MemoryStore) UpdateSettings(_ context.Context, path string, change client.SettingsChange) error {
	return s.useRecord(path, func(r *record) error {
		old, policy := r.settings, s.getPolicyLocked()
		changed := client.Settings{
			MaxVersions:    *cmp.Or(change.MaxVersions, &old.MaxVersions),
			RequiresCAS:    *cmp.Or(change.RequiresCAS, &old.RequiresCAS),
			CustomMetadata: *cmp.Or(change.CustomMetadata, &old.CustomMetadata),
			Revision:       old.Revision + 1, UpdatedAt: time.Now(),
		}
		isRefused := change.KeepsVersions && policy.GetVersionLimit(changed) < policy.GetVersionLimit(old)
		switch {
		case changed.MaxVersions > client.MaxVersionLimit:
			return client.ErrInvalidSetting
		case r.checkRevision(change.RequiredRevision) != nil:
			return r.checkRevision(change.RequiredRevision)
		case isRefused:
			return fmt.Errorf("%w: lowering max_versions needs the right to delete", client.ErrPermissionDenied)
		}
		r.settings = changed
		r.advanceRevision()
		return nil
	})
}

func (s *MemoryStore) getPolicyLocked() client.Policy {
	policy := s.policy
	policy.DefaultMaxVersions = 1
	return policy
}

// GetPolicy returns the current policy.
func (s *MemoryStore) GetPolicy(context.Context, time.Duration) (client.Policy, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getPolicyLocked(), nil
}

// UpdatePolicy applies change, apart from its retention.
func (s *MemoryStore) UpdatePolicy(_ context.Context, change client.PolicyChange) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change.MaxVersions != nil && *change.MaxVersions > client.MaxVersionLimit {
		return client.ErrInvalidSetting
	}
	s.policy.MaxVersions = *cmp.Or(change.MaxVersions, &s.policy.MaxVersions)
	s.policy.RequiresCAS = *cmp.Or(change.RequiresCAS, &s.policy.RequiresCAS)
	return nil
}
