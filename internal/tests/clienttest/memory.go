// Package clienttest provides an in-memory substitute for client.Client. Only
// tests import it.
package clienttest

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

type storedVersion struct {
	client.VersionInfo
	value []byte
}

type record struct {
	// versions starts with the latest. After a purge it has only that.
	versions         []storedVersion
	settings         client.Settings
	destroyedVersion uint64
	destroyedAt      time.Time
	revision         client.Revision
}

// advanceRevision must follow each applied change.
func (r *record) advanceRevision() {
	r.revision = client.Revision{
		Incarnation: cmp.Or(r.revision.Incarnation, rand.Uint64()|1), Number: r.revision.Number + 1, ChangeID: rand.Uint64(),
	}
}

// checkRevision accepts a nil required.
func (r *record) checkRevision(required *client.Revision) error {
	if required != nil && *required != r.revision {
		return &client.ConflictError{CurrentVersion: r.getLatest().Version, IsRevisionMismatch: true}
	}
	return nil
}

// getLatest returns version 0 if r was never written.
func (r *record) getLatest() storedVersion {
	if len(r.versions) == 0 {
		return storedVersion{}
	}
	return r.versions[0]
}

func (r *record) isReadable() bool { return len(r.versions) > 0 && r.versions[0].IsReadable() }

func (r *record) isPurged() bool { return r.getLatest().Deletion == client.DeletionPurged }

// MemoryStore has the operations and errors of client.Client, and is linearizable. Nothing in it expires, and
// it keeps no version beyond the limit. The zero value is an empty store that keeps 1 version.
type MemoryStore struct {
	mutex   sync.Mutex
	records map[string]*record
	policy  client.Policy
}

// useRecord calls use with the lock held.
func (s *MemoryStore) useRecord(path string, use func(*record) error) error {
	if err := client.ValidatePath(path); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records == nil {
		s.records = map[string]*record{}
	}
	if s.records[path] == nil {
		s.records[path] = &record{}
	}
	return use(s.records[path])
}

// Get returns the latest version of path.
func (s *MemoryStore) Get(ctx context.Context, path string) (client.Secret, error) {
	return s.GetVersion(ctx, path, 0)
}

// GetVersion returns version of path, or the latest for 0.
func (s *MemoryStore) GetVersion(_ context.Context, path string, version uint64) (secret client.Secret, err error) {
	err = s.useRecord(path, func(r *record) error {
		secret, err = r.readVersion(version)
		return err
	})
	if refusal := secret.CheckLatest(path); refusal != nil && version == 0 {
		return client.Secret{}, refusal
	}
	return secret, err
}

// GetForUpdate is Get that also reports whether a put needs a condition.
func (s *MemoryStore) GetForUpdate(_ context.Context, path string) (secret client.Secret, requiresCAS bool, err error) {
	err = s.useRecord(path, func(r *record) error {
		requiresCAS = s.policy.RequiresCAS || r.settings.RequiresCAS
		secret, err = r.readVersion(0)
		return err
	})
	return secret, requiresCAS, err
}

func (r *record) readVersion(version uint64) (client.Secret, error) {
	index := slices.IndexFunc(r.versions, func(v storedVersion) bool { return version == 0 || v.Version == version })
	empty := client.Secret{Metadata: client.Metadata{Revision: r.revision}}
	if index < 0 {
		return empty, client.ErrNotFound
	}
	found := r.versions[index]
	metadata := r.getMetadata(found.VersionInfo)
	if !found.IsReadable() {
		return empty, &client.DeletedError{Metadata: metadata, DeletedAt: found.DeletedAt, Kind: found.Deletion}
	}
	metadata.IsSuperseded = found.IsSuperseded
	return client.Secret{Metadata: metadata, Value: bytes.Clone(found.value)}, nil
}

func (r *record) getMetadata(info client.VersionInfo) client.Metadata {
	return client.Metadata{
		Version: info.Version, CreatedAt: info.CreatedAt, PutAt: info.PutAt, Revision: r.revision,
		CustomMetadata: r.settings.CustomMetadata,
	}
}

// Put stores value as the next version of path.
func (s *MemoryStore) Put(_ context.Context, path string, value []byte) (client.Metadata, error) {
	return s.storeValue(path, value, client.Metadata{}, nil, func(r *record) error {
		if s.policy.RequiresCAS || r.settings.RequiresCAS {
			return client.ErrCASRequired
		}
		return nil
	})
}

// CheckAndSet is Put if the current version of path is expectedVersion.
func (s *MemoryStore) CheckAndSet(
	ctx context.Context, path string, value []byte, expectedVersion uint64,
) (client.Metadata, error) {
	return s.PutIf(ctx, path, value, client.Condition{Version: expectedVersion})
}

// Replace is CheckAndSet that also conflicts if the version is deleted.
func (s *MemoryStore) Replace(
	ctx context.Context, path string, value []byte, expectedVersion uint64,
) (client.Metadata, error) {
	return s.PutIf(ctx, path, value, client.Condition{Version: expectedVersion, State: client.StateReadable})
}

// PutIf is Put if path meets condition.
func (s *MemoryStore) PutIf(
	ctx context.Context, path string, value []byte, condition client.Condition,
) (client.Metadata, error) {
	return s.PutImported(ctx, path, value, client.Metadata{}, condition)
}

// PutImported is PutIf with the number and the creation time in original, unless that is zero.
func (s *MemoryStore) PutImported(
	_ context.Context, path string, value []byte, original client.Metadata, condition client.Condition,
) (client.Metadata, error) {
	var required *client.Revision
	if condition.HasRevision {
		required = &condition.Revision
	}
	return s.storeValue(path, value, original, required, func(r *record) error {
		version, state := r.getLatest().Version, condition.State
		isTaken := original.Version != 0 && original.Version <= version
		if state == client.StatePurgedAsUnwritten && r.isPurged() {
			version = 0
		}
		if isTaken || !condition.HasRevision && condition.Version != version ||
			state == client.StateReadable && !r.isReadable() {
			return &client.ConflictError{ExpectedVersion: condition.Version, CurrentVersion: version, RequiredState: state}
		}
		return nil
	})
}

func (s *MemoryStore) storeValue(
	path string, value []byte, original client.Metadata, required *client.Revision,
	checkCondition func(*record) error,
) (metadata client.Metadata, err error) {
	err = s.useRecord(path, func(r *record) error {
		if err := cmp.Or(client.ValidateValue(value), r.checkRevision(required), checkCondition(r)); err != nil {
			return err
		}
		info := client.VersionInfo{
			Version: cmp.Or(original.Version, r.getLatest().Version+1), CreatedAt: cmp.Or(original.CreatedAt, time.Now()),
			PutAt: time.Now(), IsSuperseded: original.IsSuperseded,
		}
		if r.isPurged() {
			r.versions = nil
		} else if len(r.versions) > 0 {
			r.versions[0].ReplacedAt = info.PutAt
		}
		limit := uint64(s.getPolicyLocked().GetVersionLimit(r.settings))
		r.versions = slices.DeleteFunc(slices.Insert(r.versions, 0, storedVersion{info, bytes.Clone(value)}),
			func(v storedVersion) bool { return info.Version-v.Version >= limit })
		r.advanceRevision()
		metadata = r.getMetadata(info)
		if metadata.PutAt = (time.Time{}); required == nil {
			metadata.Revision = client.Revision{}
		}
		return nil
	})
	return metadata, err
}

// TakeSnapshot returns a function that returns every path of s to its present state.
func (s *MemoryStore) TakeSnapshot() (restoreSnapshot func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := map[string]*record{}
	for path, current := range s.records {
		records[path] = new(*current)
		records[path].versions = slices.Clone(current.versions)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.records = records
	}
}
