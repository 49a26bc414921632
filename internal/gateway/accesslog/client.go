package accesslog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/wayward-custody/sharevault/client"
)

// Store is the part of [client.Client] that bulk commands use.
type Store interface {
	Get(ctx context.Context, path string) (client.Secret, error)
	CheckAndSet(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error)
	Replace(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error)
	PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (client.Metadata, error)
	PutImported(
		ctx context.Context, path string, value []byte, original client.Metadata, condition client.Condition,
	) (client.Metadata, error)
	GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error)
	GetHistory(ctx context.Context, path string) (client.History, error)
	ApplyAction(ctx context.Context, path string, action client.Action, expectedVersion uint64) (uint64, error)
	ApplyAtRevision(
		ctx context.Context, path string, action client.Action, versions []uint64, revision client.Revision,
	) (client.Revision, error)
	UpdateSettings(ctx context.Context, path string, change client.SettingsChange) error
	List(ctx context.Context, options client.ListOptions) (client.Page, error)
	ScanPaths(ctx context.Context, options client.ScanOptions) (client.ScanPage, error)
}

// Client is a [Store] that records each operation as a gateway does. If the log
// fails, it returns no secret and starts no write.
type Client struct {
	Store Store
	Log   *Log
	// Origin holds the fields that all records share.
	Origin Record
}

// Get is [client.Client.Get].
func (c *Client) Get(ctx context.Context, path string) (client.Secret, error) {
	return c.runRead(path, func() (client.Secret, error) { return c.Store.Get(ctx, path) })
}

func (c *Client) runRead(path string, read func() (client.Secret, error)) (client.Secret, error) {
	secret, err := read()
	if logErr := c.appendRecord(c.newRecord("read", path), getOutcome(err), secret.Version); logErr != nil {
		clear(secret.Value)
		return client.Secret{}, logErr
	}
	return secret, err
}

// List is [client.Client.List].
func (c *Client) List(ctx context.Context, options client.ListOptions) (client.Page, error) {
	page, err := c.Store.List(ctx, options)
	if logErr := c.appendRecord(c.newRecord("list", options.Prefix), getOutcome(err), 0); logErr != nil {
		return client.Page{}, logErr
	}
	return page, err
}

// ScanPaths is [client.Client.ScanPaths].
func (c *Client) ScanPaths(ctx context.Context, options client.ScanOptions) (client.ScanPage, error) {
	page, err := c.Store.ScanPaths(ctx, options)
	if logErr := c.appendRecord(c.newRecord("list", options.Prefix), getOutcome(err), 0); logErr != nil {
		return client.ScanPage{}, logErr
	}
	return page, err
}

// CheckAndSet is [client.Client.CheckAndSet].
func (c *Client) CheckAndSet(ctx context.Context, path string, value []byte, version uint64) (client.Metadata, error) {
	return c.runWrite(path, func() (client.Metadata, error) { return c.Store.CheckAndSet(ctx, path, value, version) })
}

// Replace is [client.Client.Replace].
func (c *Client) Replace(ctx context.Context, path string, value []byte, version uint64) (client.Metadata, error) {
	return c.runWrite(path, func() (client.Metadata, error) { return c.Store.Replace(ctx, path, value, version) })
}

// PutIf is [client.Client.PutIf].
func (c *Client) PutIf(ctx context.Context, path string, value []byte, condition client.Condition) (client.Metadata, error) {
	return c.runWrite(path, func() (client.Metadata, error) { return c.Store.PutIf(ctx, path, value, condition) })
}

func (c *Client) runWrite(path string, write func() (client.Metadata, error)) (client.Metadata, error) {
	return c.runChange("write", path, write)
}

func (c *Client) runChange(operation, path string, write func() (client.Metadata, error)) (client.Metadata, error) {
	record := c.newRecord(operation, path)
	if err := c.appendRecord(record, "started", 0); err != nil {
		return client.Metadata{}, err
	}
	metadata, err := write()
	_ = c.appendRecord(record, getOutcome(err), metadata.Version) // A write that has run is reported as it ended.
	return metadata, err
}

func (c *Client) newRecord(operation, path string) Record {
	record := c.Origin
	record.Request, record.Operation, record.Path = rand.Text(), operation, path
	return record
}

func (c *Client) appendRecord(record Record, outcome string, version uint64) error {
	record.Time, record.Outcome, record.Version = time.Now().UTC(), outcome, version
	if err := c.Log.Append(&record); err != nil {
		return fmt.Errorf("write the access log: %w", err)
	}
	return nil
}

// getOutcome returns "success", or the gateway's name for the class of err.
func getOutcome(err error) string {
	switch {
	case err == nil:
		return "success"
	case errors.Is(err, client.ErrIndeterminate):
		return "indeterminate"
	case errors.Is(err, client.ErrPermissionDenied):
		return "denied"
	case errors.Is(err, client.ErrNotFound):
		return "not-found"
	case errors.Is(err, client.ErrConflict):
		return "conflict"
	case errors.Is(err, client.ErrUnavailable):
		return "unavailable"
	default:
		return "invalid"
	}
}
