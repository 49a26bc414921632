package clienttest

import (
	"context"
	"time"
)

// GetQuorumTime returns the time of this process.
func (*MemoryStore) GetQuorumTime(context.Context, string) (time.Time, error) { return time.Now(), nil }
