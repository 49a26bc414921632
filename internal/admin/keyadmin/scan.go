package keyadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

const (
	// DefaultScanConcurrency allows 3,000 rewrites a second, with a read and 3 round trips of 100 ms for each.
	DefaultScanConcurrency = 1024
	// retryTimeout is the time for which a refusal or a conflict is retried.
	retryTimeout = 5 * time.Second
	// rewrittenMark follows the key ID of a rewritten value in an outcome.
	rewrittenMark = "+"
	// unreadableMark stands for the key ID of a replaced version that is still unreadable oldVersionTimeout after
	// the first failure of its path. That is below retryTimeout, so the last attempt is always later.
	unreadableMark    = "?"
	oldVersionTimeout = retryTimeout / 2
)

// scannedPrefixes holds the prefix of each part of a scan.
var scannedPrefixes = []string{"", access.ReservedPrefix}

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
	// Shard selects paths by the key range that GetRange returns. If GetRange is nil, that is 0.
	Shard    bulk.Shard
	GetRange func(path string) placement.RangeIndex
	// Options.RetryTimeout is ignored.
	bulk.Options
}

// WriterKeyUsage is the result of [ScanValues].
type WriterKeyUsage struct {
	// ValueCounts holds, by key ID, the values that the key authenticates after the scan.
	ValueCounts    map[string]int `json:"value_counts"`
	RewrittenCount int            `json:"rewritten_count"`
	FailedCount    int            `json:"failed_count"`
	// UnreadableOldCount counts the replaced versions that a rewrite could not read. Any other scan fails for them.
	UnreadableOldCount int `json:"unreadable_old_count,omitempty"`
	// Failures describes the first failed paths.
	Failures []string `json:"failures,omitempty"`
}

// ScanValues reads every version, soft-deleted or not, which needs the rights read and history on all paths.
// It continues past a path that fails, and then returns an error with the usage.
func ScanValues(ctx context.Context, vault Vault, options ScanOptions) (*WriterKeyUsage, error) {
	s := &valueScan{vault: vault, ScanOptions: options}
	s.RetryTimeout = retryTimeout
	progress, err := bulk.Run(ctx, &bulk.Job[scannedPath]{
		PartCount: len(scannedPrefixes), ListPages: s.listPages, ProcessItem: s.processPath, IsTransient: isTransient,
	}, s.Options)
	usage := &WriterKeyUsage{ValueCounts: map[string]int{}, FailedCount: progress.FailedCount}
	for outcome, count := range progress.Counts {
		for token := range strings.FieldsSeq(string(outcome)) {
			if keyID, isRewritten := strings.CutSuffix(token, rewrittenMark); token == unreadableMark {
				usage.UnreadableOldCount += count
			} else if usage.ValueCounts[keyID] += count; isRewritten {
				usage.RewrittenCount += count
			}
		}
	}
	for _, failure := range progress.Failures {
		usage.Failures = append(usage.Failures, failure.Error())
	}
	if errors.Is(err, bulk.ErrIncomplete) && progress.FailedPartCount == 0 {
		err = fmt.Errorf("%d paths failed, first %s", usage.FailedCount, usage.Failures[0])
	}
	return usage, err
}

type valueScan struct {
	ScanOptions
	vault Vault
}

func (s *valueScan) listPages(
	ctx context.Context, part int, cursor string, emit func(bulk.Page[scannedPath]) error,
) error {
	for options := (client.ScanOptions{Prefix: scannedPrefixes[part], Start: cursor, IncludesSoftDeleted: true}); ; {
		scanned, err := s.vault.ScanPaths(ctx, options)
		if err != nil {
			return err
		}
		if len(scanned.MissingRanges) > 0 {
			return fmt.Errorf("%w: no read quorum of key range %d answered", client.ErrUnavailable, scanned.MissingRanges[0])
		}
		page := bulk.Page[scannedPath]{Next: scanned.Next}
		for _, listed := range scanned.Paths {
			item := scannedPath{path: listed.Path}
			if s.GetRange != nil {
				item.rangeIndex = s.GetRange(item.path)
			}
			if s.Shard.ContainsRange(item.rangeIndex) {
				page.Items = append(page.Items, item)
			}
		}
		// The paths of one key range have the same nodes, so their calls share packets.
		slices.SortStableFunc(page.Items, func(a, b scannedPath) int { return cmp.Compare(a.rangeIndex, b.rangeIndex) })
		if err := emit(page); err != nil || page.Next == "" {
			return err
		}
		options.Start = page.Next
	}
}

// scannedPath is a path with the results of its earlier attempts.
type scannedPath struct {
	path              string
	rangeIndex        placement.RangeIndex
	firstFailureTime  time.Time
	rewrittenVersions []uint64
}

// processPath returns one token for each version of a path, from the latest: the ID of the key that authenticates
// it in the end. An unreadable version stops no other.
func (s *valueScan) processPath(ctx context.Context, item *scannedPath) (_ bulk.Outcome, failure error) {
	shouldRewrite := func(current client.KeyUsage) (bool, error) {
		if s.RewriteRing == nil || access.IsReserved(item.path) {
			return false, nil
		}
		return isKeyOutdated(s.RewriteRing, current.WriterKeyID)
	}
	var tokens []string
	// retriedFailure is that of a replaced version, which counts as unreadable after oldVersionTimeout.
	var retriedFailure error
	for maxVersion, isLatest := uint64(0), true; isLatest || maxVersion > 0; isLatest = false {
		usage, err := s.vault.RewriteValue(ctx, item.path, maxVersion, shouldRewrite)
		if usage.IsRewritten {
			item.rewrittenVersions = append(item.rewrittenVersions, usage.Version)
		}
		maxVersion = usage.OlderVersion
		unreadable, isUnreadable := errors.AsType[*client.UnreadableError](err)
		if isUnreadable {
			maxVersion = max(unreadable.Version, 1) - 1
		}
		switch {
		case errors.Is(err, client.ErrNotFound):
		case isUnreadable && !isLatest && s.RewriteRing != nil:
			if tokens = append(tokens, unreadableMark); isTransient(err) {
				retriedFailure = err
			}
		case isUnreadable && !isLatest:
			failure = cmp.Or(failure, fmt.Errorf("version %d of %q: %w", unreadable.Version, item.path, err))
		case err != nil:
			failure = cmp.Or(failure, fmt.Errorf("%q: %w", item.path, err))
		case slices.Contains(item.rewrittenVersions, usage.Version):
			tokens = append(tokens, usage.WriterKeyID+rewrittenMark)
		default:
			tokens = append(tokens, usage.WriterKeyID)
		}
	}
	if item.firstFailureTime.IsZero() {
		item.firstFailureTime = time.Now() // Only a failure leads to a further attempt.
	}
	if time.Since(item.firstFailureTime) < oldVersionTimeout {
		failure = cmp.Or(failure, retriedFailure)
	}
	slices.Sort(tokens)
	return bulk.Outcome(strings.Join(tokens, " ")), failure
}

// isKeyOutdated reports whether keyID precedes the active key of ring. A later key shows that ring
// itself may be outdated, and its active key removed from every other copy.
func isKeyOutdated(ring *writerkey.Ring, keyID string) (bool, error) {
	ids := ring.ListIDs()
	index := slices.IndexFunc(ids, func(id writerkey.KeyID) bool { return id.String() == keyID })
	activeIndex := slices.Index(ids, ring.GetActiveID())
	if index > activeIndex {
		return false, fmt.Errorf(
			"its key %s is newer than the active key %v; use the current ring, or add and activate a new key",
			keyID, ring.GetActiveID())
	}
	return index < activeIndex, nil
}

func isTransient(err error) bool {
	return client.IsTransient(err) || errors.Is(err, client.ErrConflict)
}

// RetryOperation repeats an idempotent operation while its error is transient.
func RetryOperation(ctx context.Context, operation func() error) error {
	return bulk.RetryOperation(ctx, retryTimeout, isTransient, operation)
}
