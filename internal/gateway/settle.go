package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// settleTimeout follows the write's own timeout. Their sum is below the 30 s
// after which hvac gives up, and near the 15 s after which nodes fence the write.
const settleTimeout = 10 * time.Second

// Client is the part of [client.Client] that [NewSettlingStore] uses.
type Client interface {
	Store
	SettleWrite(ctx context.Context, writeErr error) (client.Metadata, error)
}

// settlingStore is a [Store] whose writes are indeterminate only if settling fails.
type settlingStore struct {
	Client
	lifetime context.Context
}

// NewSettlingStore returns vault as a [Store] that settles each indeterminate
// write before it returns. It stops settling when lifetime ends, so that a
// shutdown answers the caller instead of closing its connection. It also settles after
// the caller has left, because a write abandoned between its rounds delays reads of its path.
func NewSettlingStore(lifetime context.Context, vault Client) Store {
	return settlingStore{vault, lifetime}
}

// runWrite also bounds the time from the start of write, so that a gateway
// does not submit an old command after a pause.
func (s settlingStore) runWrite(write func() (client.Metadata, error)) (client.Metadata, error) {
	deadline := time.Now().Add(client.DefaultTimeout + settleTimeout)
	metadata, err := write()
	if !errors.Is(err, client.ErrIndeterminate) {
		return metadata, err
	}
	ctx, cancel := context.WithTimeout(s.lifetime, min(settleTimeout, time.Until(deadline)))
	defer cancel()
	return s.SettleWrite(ctx, err)
}

func (s settlingStore) Put(ctx context.Context, path string, value []byte) (client.Metadata, error) {
	return s.runWrite(func() (client.Metadata, error) { return s.Client.Put(ctx, path, value) })
}

func (s settlingStore) PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (client.Metadata, error) {
	return s.runWrite(func() (client.Metadata, error) { return s.Client.PutIf(ctx, path, value, condition) })
}

func (s settlingStore) ApplyAction(
	ctx context.Context, path string, action client.Action, expectedVersion uint64,
) (uint64, error) {
	metadata, err := s.runWrite(func() (client.Metadata, error) {
		version, err := s.Client.ApplyAction(ctx, path, action, expectedVersion)
		return client.Metadata{Version: version}, err
	})
	return metadata.Version, err
}

func (s settlingStore) ApplyToVersions(
	ctx context.Context, path string, action client.Action, versions []uint64,
) (uint64, error) {
	metadata, err := s.runWrite(func() (client.Metadata, error) {
		latest, err := s.Client.ApplyToVersions(ctx, path, action, versions)
		return client.Metadata{Version: latest}, err
	})
	return metadata.Version, err
}

func (s settlingStore) UpdateSettings(ctx context.Context, path string, change client.SettingsChange) error {
	_, err := s.runWrite(func() (client.Metadata, error) {
		return client.Metadata{}, s.Client.UpdateSettings(ctx, path, change)
	})
	return err
}
