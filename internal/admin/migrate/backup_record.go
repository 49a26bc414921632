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
	IsDeleted   bool      `json:"deleted,omitempty"`
	// DestroyedVersion is the highest version that is known to be destroyed, or 0.
	DestroyedVersion uint64 `json:"destroyed_version,omitempty"`
	// IsUnreadable is true if the export has skipped the path.
	IsUnreadable bool `json:"unreadable,omitempty"`
}

// readBackupRecord returns nil for a path that was never written.
func readBackupRecord(ctx context.Context, store Store, path string) (*backupRecord, error) {
	secret, err := store.Get(ctx, path)
	deleted, isDeleted := errors.AsType[*client.DeletedError](err)
	switch {
	case err == nil:
		return &backupRecord{Path: path, Version: secret.Version, CreatedTime: secret.CreatedAt, Value: secret.Value}, nil
	case isDeleted:
		record := &backupRecord{Path: path, Version: deleted.Version, IsDeleted: true}
		if deleted.Kind != client.DeletionSoft {
			record.DestroyedVersion = deleted.Version
		}
		return record, nil
	case errors.Is(err, client.ErrNotFound):
		return nil, nil
	default:
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
}
