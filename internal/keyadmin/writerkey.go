package keyadmin

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sharevault/client"
	"sharevault/internal/access"
	"sharevault/internal/provision"
	"sharevault/internal/timing"
	"sharevault/internal/writerkey"
)

const (
	// A path is given up after maxAttemptCount refusals or conflicts.
	maxAttemptCount = 8
	retryDelay      = 250 * time.Millisecond
	// maxReportedFailureCount bounds [WriterKeyUsage.Failures].
	maxReportedFailureCount = 20
)

// UpdateWriterKeys replaces the ring in file by the result of change. It locks the
// directory, so that no command overwrites a key that another has just added.
func UpdateWriterKeys(file string, change func(*writerkey.Ring) (*writerkey.Ring, error)) error {
	return provision.RunLocked(filepath.Dir(file), func() error {
		ring, err := writerkey.LoadRing(file)
		if err == nil {
			ring, err = change(ring)
		}
		if err != nil {
			return err
		}
		return ring.Save(file)
	})
}

// Vault is the part of [client.Client] that [ScanValues] uses.
type Vault interface {
	List(ctx context.Context, options client.ListOptions) (client.Page, error)
	Get(ctx context.Context, path string) (client.Secret, error)
	Replace(ctx context.Context, path string, value []byte, expectedVersion uint64) (client.Metadata, error)
}

// ScanOptions configure [ScanValues].
type ScanOptions struct {
	// RewriteTo, if set, is the ID of the vault's active key. Each value under another
	// key, outside the reserved prefix, is written again as the next version.
	RewriteTo string
	// Concurrency is the number of paths in progress, at least 1.
	Concurrency int
}

// WriterKeyUsage is the result of [ScanValues].
type WriterKeyUsage struct {
	// ValueCounts holds, by key ID, the values that the key authenticates after the scan.
	ValueCounts    map[string]int `json:"value_counts"`
	RewrittenCount int            `json:"rewritten_count"`
	FailedCount    int            `json:"failed_count"`
	// Failures describes the first failed paths.
	Failures []string `json:"failures,omitempty"`
}

// ScanValues reads every value, which needs the right to read all paths. It
// continues past a path that fails, and then returns an error with the usage.
func ScanValues(ctx context.Context, vault Vault, options ScanOptions) (*WriterKeyUsage, error) {
	usage := &WriterKeyUsage{ValueCounts: map[string]int{}}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(options.Concurrency)
	err := visitPaths(ctx, vault, func(path string) {
		workers.Go(func() error {
			keyID, isRewritten, err := processValue(ctx, vault, path, options.RewriteTo)
			mutex.Lock()
			defer mutex.Unlock()
			usage.recordResult(path, keyID, isRewritten, err)
			return nil
		})
	})
	if err = errors.Join(err, workers.Wait()); err == nil && usage.FailedCount > 0 {
		err = fmt.Errorf("%d paths failed, first %s", usage.FailedCount, usage.Failures[0])
	}
	return usage, err
}

func (u *WriterKeyUsage) recordResult(path, keyID string, isRewritten bool, err error) {
	switch {
	case errors.Is(err, client.ErrNotFound):
	case err != nil:
		if u.FailedCount++; u.FailedCount <= maxReportedFailureCount {
			u.Failures = append(u.Failures, fmt.Sprintf("%q: %v", path, err))
		}
	default:
		if u.ValueCounts[keyID]++; isRewritten {
			u.RewrittenCount++
		}
	}
}

func visitPaths(ctx context.Context, vault Vault, visit func(path string)) error {
	for _, prefix := range []string{"", access.ReservedPrefix} {
		for options := (client.ListOptions{Prefix: prefix, IsRecursive: true}); ; {
			var page client.Page
			err := retryOperation(ctx, func() (err error) {
				page, err = vault.List(ctx, options)
				return err
			})
			if err != nil {
				return err
			}
			for _, path := range page.Paths {
				visit(path)
			}
			if options.After = page.Next; page.Next == "" {
				break
			}
		}
	}
	return nil
}

// processValue returns the ID of the key that authenticates path in the end.
func processValue(ctx context.Context, vault Vault, path, rewriteTo string) (keyID string, isRewritten bool, err error) {
	err = retryOperation(ctx, func() error {
		secret, err := vault.Get(ctx, path)
		defer clear(secret.Value)
		if keyID = secret.WriterKeyID; err != nil || rewriteTo == "" || keyID == rewriteTo || access.IsReserved(path) {
			return err
		}
		_, err = vault.Replace(ctx, path, secret.Value, secret.Version)
		keyID, isRewritten = rewriteTo, err == nil
		return err
	})
	return keyID, isRewritten, err
}

// retryOperation repeats an idempotent operation while its error is transient.
func retryOperation(ctx context.Context, operation func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := operation()
		isTransient := client.IsTransient(err) || errors.Is(err, client.ErrConflict)
		if !isTransient || attemptCount == maxAttemptCount {
			return err
		}
		if timing.SleepFor(ctx, retryDelay) != nil {
			return err
		}
	}
}
