package migrate

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// backupRecord is the state of one path. A single backup file has only records with a value.
type backupRecord struct {
	Path        string    `json:"path"`
	Version     uint64    `json:"version"`
	CreatedTime time.Time `json:"created_time,omitzero"`
	Value       []byte    `json:"value_base64,omitempty"`
	// IsDeleted is also true for a path that has only settings.
	IsDeleted bool `json:"deleted,omitempty"`
	// IsUnreadable is true if the export has skipped the path.
	IsUnreadable bool `json:"unreadable,omitempty"`
	provenance
	pathSettings
	destruction
}

// provenance tells which history of its path a version belongs to. Formats 1 to 3 lack it.
type provenance struct {
	// Incarnation is that of [client.Revision]. It is a string, because JSON tools round large numbers.
	Incarnation uint64 `json:"incarnation,omitempty,string"`
	// RevisionNumber orders all states of one incarnation.
	RevisionNumber uint64 `json:"revision,omitempty"`
	// PutTime is [client.History.LastPutAt].
	PutTime time.Time `json:"put_time,omitzero"`
}

func (p provenance) addToMetadata(metadata *client.Metadata) {
	metadata.Revision.Incarnation, metadata.PutAt = p.Incarnation, p.PutTime
}

// hasOnlySettings reports whether the cluster knew of no put and no destroy of the path.
func (r *backupRecord) hasOnlySettings() bool {
	return r.IsDeleted && r.Version == 0 && r.DestroyedVersion == 0 && r.DestroyedTime.IsZero()
}

func (r *backupRecord) getMetadata() client.Metadata {
	metadata := client.Metadata{Version: r.Version, CreatedAt: r.CreatedTime}
	r.addToMetadata(&metadata)
	return metadata
}

func (r *backupRecord) getObservedState() observedState {
	settings, _ := r.convertToChange() // Invalid settings equal no others.
	state := observedState{destruction: r.destruction, incarnation: r.Incarnation, latestVersion: r.Version}
	state.settings = applyChange(client.Settings{}, settings)
	if !r.CreatedTime.IsZero() {
		state.versions = []client.VersionInfo{{Version: r.Version, CreatedAt: r.CreatedTime}}
	}
	return state
}

// readBackupRecord returns nil for a path that was never written, configured or purged. With an error, it returns
// an unreadable record, which has what the read has established.
func readBackupRecord(ctx context.Context, store Store, path string) (*backupRecord, error) {
	secret, history, err := store.GetWithHistory(ctx, path)
	if refusal := secret.CheckLatest(path); refusal != nil {
		clear(secret.Value)
		secret, err = client.Secret{}, refusal
	}
	deleted, isDeleted := errors.AsType[*client.DeletedError](err)
	record := &backupRecord{
		Path: path, Version: secret.Version, CreatedTime: secret.CreatedAt, Value: secret.Value, IsDeleted: err != nil,
		provenance:   provenance{history.Revision.Incarnation, history.Revision.Number, history.LastPutAt},
		pathSettings: newPathSettings(history.Settings), destruction: newDestruction(history, deleted),
	}
	switch {
	case isDeleted:
		record.Version = deleted.Version
	case errors.Is(err, client.ErrNotFound) && history.Settings.Revision == 0 && history.DestroyedAt.IsZero():
		return nil, nil
	case err != nil && !errors.Is(err, client.ErrNotFound):
		record.IsDeleted, record.IsUnreadable = false, true
		if len(history.Versions) > 0 {
			record.Version, record.CreatedTime = history.Versions[0].Version, history.Versions[0].CreatedAt
		}
		return record, fmt.Errorf("read %q: %w", path, err)
	}
	return record, nil
}
