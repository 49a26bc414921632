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
	pathSettings
	destruction
}

// readBackupRecord returns nil for a path that was never written or configured.
func readBackupRecord(ctx context.Context, store Store, path string) (*backupRecord, error) {
	secret, history, err := store.GetWithHistory(ctx, path)
	deleted, isDeleted := errors.AsType[*client.DeletedError](err)
	record := &backupRecord{
		Path: path, Version: secret.Version, CreatedTime: secret.CreatedAt, Value: secret.Value, IsDeleted: err != nil,
		pathSettings: newPathSettings(history.Settings), destruction: newDestruction(history, deleted),
	}
	switch {
	case isDeleted:
		record.Version = deleted.Version
	case errors.Is(err, client.ErrNotFound) && history.Settings.Revision == 0:
		return nil, nil
	case err != nil && !errors.Is(err, client.ErrNotFound):
		return nil, fmt.Errorf("read %q: %w", path, err)
	}
	return record, nil
}
