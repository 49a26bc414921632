package gateway

import (
	"context"
	"errors"
	"time"

	"sharevault/client"
)

// settleTimeout follows the write's own timeout. Their sum is below the 30 s
// after which hvac gives up, and near the 15 s after which nodes fence the write.
const settleTimeout = 10 * time.Second

// settlingStore is a [Store] whose writes are indeterminate only if settling fails.
type settlingStore struct {
	*client.Client
	lifetime context.Context
}

// NewSettlingStore returns vault as a [Store] that settles each indeterminate
// write before it returns. It stops settling when lifetime ends, so that a
// shutdown answers the caller instead of closing its connection.
func NewSettlingStore(lifetime context.Context, vault *client.Client) Store {
	return settlingStore{vault, lifetime}
}

func (s settlingStore) settleResult(metadata client.Metadata, err error) (client.Metadata, error) {
	if !errors.Is(err, client.ErrIndeterminate) {
		return metadata, err
	}
	ctx, cancel := context.WithTimeout(s.lifetime, settleTimeout)
	defer cancel()
	return s.SettleWrite(ctx, err)
}

func (s settlingStore) Put(ctx context.Context, path string, value []byte) (client.Metadata, error) {
	return s.settleResult(s.Client.Put(ctx, path, value))
}

func (s settlingStore) CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error) {
	return s.settleResult(s.Client.CheckAndSet(ctx, path, value, expectedVersion))
}

func (s settlingStore) Replace(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error) {
	return s.settleResult(s.Client.Replace(ctx, path, value, expectedVersion))
}

func (s settlingStore) ApplyAction(
	ctx context.Context, path string, action client.Action, expectedVersion uint64,
) (uint64, error) {
	version, err := s.Client.ApplyAction(ctx, path, action, expectedVersion)
	metadata, err := s.settleResult(client.Metadata{Version: version}, err)
	return metadata.Version, err
}
