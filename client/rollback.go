package client

import (
	"time"

	"github.com/wayward-custody/sharevault/internal/core/register"
)

// Rollback describes the last change that a rollback has made to a path. No purge or eviction removes it.
type Rollback struct {
	// TargetTime is zero if no rollback has changed the path.
	TargetTime time.Time
	// Version and IsDeleted describe the latest version after that change.
	Version   uint64
	IsDeleted bool
}

func newRollback(stored register.Rollback) Rollback {
	return Rollback{
		TargetTime: convertOptionalTimestamp(stored.TargetTime), Version: stored.Version, IsDeleted: stored.IsDeleted,
	}
}
