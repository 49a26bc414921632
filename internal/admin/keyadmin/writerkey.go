package keyadmin

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

const (
	// A path is given up after maxAttemptCount refusals or conflicts.
	maxAttemptCount = 8
	retryDelay      = 250 * time.Millisecond
	// maxReportedFailureCount bounds [WriterKeyUsage.Failures].
	maxReportedFailureCount = 20
	savedRingInfix          = ".before-"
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

// GetSavedRingFile returns the name of the copy of ringFile from before the removal of id.
func GetSavedRingFile(ringFile string, id writerkey.KeyID) string {
	return ringFile + savedRingInfix + id.String()
}

// CheckRewriteRing refuses ring if its file is a saved copy whose active key the original has lost since.
func CheckRewriteRing(file string, ring *writerkey.Ring) error {
	name, _, isSavedCopy := strings.Cut(filepath.Base(file), savedRingInfix)
	if !isSavedCopy {
		return nil
	}
	currentFile := filepath.Join(filepath.Dir(file), name)
	if current, err := writerkey.LoadRing(currentFile); err == nil && slices.Contains(current.ListIDs(), ring.GetActiveID()) {
		return nil
	}
	return fmt.Errorf("%s is a saved ring, and its active key %v is not in %s; with the current ring, "+
		"run `keys writer add --from %s` and then `keys writer rewrite`", file, ring.GetActiveID(), currentFile, file)
}

// Vault is the part of [client.Client] that [ScanValues] uses.
type Vault interface {
	ScanPaths(ctx context.Context, options client.ScanOptions) (client.ScanPage, error)
	RewriteValue(
		ctx context.Context, path string, maxVersion uint64, shouldRewrite client.RewriteFilter,
	) (client.KeyUsage, error)
}

// ScanOptions configure [ScanValues].
type ScanOptions struct {
	// RewriteRing, if set, is the vault's ring. Each value under a key that precedes the active
	// one, outside the reserved prefix, is rewritten. One under a later key is a failure.
	RewriteRing *writerkey.Ring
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

// ScanValues reads every version, soft-deleted or not, which needs the rights read and history on all paths.
// It continues past a path that fails, and then returns an error with the usage.
func ScanValues(ctx context.Context, vault Vault, options ScanOptions) (*WriterKeyUsage, error) {
	usage := &WriterKeyUsage{ValueCounts: map[string]int{}}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(options.Concurrency)
	err := visitPaths(ctx, vault, func(path string) {
		workers.Go(func() error {
			for maxVersion := uint64(0); ; {
				current, err := processValue(ctx, vault, path, maxVersion, options.RewriteRing)
				mutex.Lock()
				usage.recordResult(path, current.WriterKeyID, current.IsRewritten, err)
				mutex.Unlock()
				if maxVersion = current.OlderVersion; maxVersion == 0 {
					return nil
				}
			}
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
		for options := (client.ScanOptions{Prefix: prefix, IncludesSoftDeleted: true}); ; {
			var page client.ScanPage
			err := RetryOperation(ctx, func() (err error) {
				if page, err = vault.ScanPaths(ctx, options); err == nil && len(page.MissingRanges) > 0 {
					err = fmt.Errorf("%w: no read quorum of key range %d answered", client.ErrUnavailable, page.MissingRanges[0])
				}
				return err
			})
			if err != nil {
				return err
			}
			for _, scanned := range page.Paths {
				visit(scanned.Path)
			}
			if options.Start = page.Next; page.Next == "" {
				break
			}
		}
	}
	return nil
}

// processValue returns the final usage of the highest version of path up to maxVersion.
func processValue(
	ctx context.Context, vault Vault, path string, maxVersion uint64, ring *writerkey.Ring,
) (usage client.KeyUsage, err error) {
	err = RetryOperation(ctx, func() (err error) {
		usage, err = vault.RewriteValue(ctx, path, maxVersion, func(current client.KeyUsage) (bool, error) {
			if ring == nil || access.IsReserved(path) {
				return false, nil
			}
			return isKeyOutdated(ring, current.WriterKeyID)
		})
		return err
	})
	return usage, err
}

// isKeyOutdated reports whether keyID precedes the active key of ring. A later key shows that ring
// itself may be outdated, and its active key removed from every other copy.
func isKeyOutdated(ring *writerkey.Ring, keyID string) (bool, error) {
	ids := ring.ListIDs()
	index := slices.IndexFunc(ids, func(id writerkey.KeyID) bool { return id.String() == keyID })
	activeIndex := slices.Index(ids, ring.GetActiveID())
	if index > activeIndex {
		return false, fmt.Errorf("its key %s is newer than the active key %v; use the current ring, or add and activate a new key",
			keyID, ring.GetActiveID())
	}
	return index < activeIndex, nil
}

// RetryOperation repeats an idempotent operation while its error is transient.
func RetryOperation(ctx context.Context, operation func() error) error {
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
