// Package audit proves from message logs that no node, group or site received
// enough to determine a secret. docs/audit.md defines the claims.
//
// [Run] has three phases. It reads each chain in order, checks what one chain can
// show, and writes facts to shard files. It then evaluates all facts with one
// key together: a write, an epoch, a checkpoint, and then a mask. Last, it decides what
// the gaps in the logs leave unproved.
package audit

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"sharevault/internal/msglog"
	"sharevault/internal/placement"
)

// DefaultTimeMargin is the default of [Options.TimeMargin].
const DefaultTimeMargin = time.Minute

// Options configures [Run].
type Options struct {
	Map         *placement.Map
	Authorities *x509.CertPool
	// LogDirectories are searched recursively for segments and statements.
	LogDirectories []string
	// Until is the time up to which the logs must be complete. Later records count
	// toward every span, but may lack their counterparts. Zero selects the current time.
	Until time.Time
	// TimeMargin bounds clock skew plus the delay of one message and of its record. It
	// applies only to lost logs. Zero selects DefaultTimeMargin.
	TimeMargin time.Duration
	// StateDirectory, if set, holds what earlier runs verified. A run without a
	// violation updates it.
	StateDirectory string
	// Path, if set, selects the writes for [Report.Writes].
	Path string

	// maxLoadSize replaces defaultMaxLoadSize.
	maxLoadSize int64
}

// auditor is the state of one run.
type auditor struct {
	*findings
	options   Options
	startedAt time.Time
	// isDistributed makes the first phase write the mask facts, so that machines exchange facts once.
	isDistributed bool
	// until and margin are in microseconds.
	until, margin uint64
	// pathKey is nil without Options.Path.
	pathKey    *placement.KeyID
	statements map[party][]*statement
	chains     map[msglog.ChainID]*chain
	// lives holds the chains of each subject in the order of their start.
	lives map[party][]*chain
	// gaps, strays and incarnations are guarded by the mutex of findings.
	gaps   []gap
	strays strayDeltas
	// incarnations holds the node incarnations that some record names, with its time.
	incarnations map[party]uint64
}

// Run audits the logs. An error means that it could not; a failed claim is in the
// report: see [Report.GetFailure].
func Run(ctx context.Context, options Options) (*Report, error) {
	a, err := newAuditor(options)
	if err != nil {
		return nil, err
	}
	if options.Path != "" {
		a.pathKey = new(options.Map.HashPath(options.Path))
	}
	state, err := a.openState()
	if err != nil {
		return nil, err
	}
	defer state.closeState()
	if err := a.runPhases(ctx, state); err != nil {
		return nil, err
	}
	return a.completeReport(), nil
}

func newAuditor(options Options) (*auditor, error) {
	startedAt := time.Now()
	if options.Map == nil || options.Authorities == nil || options.TimeMargin < 0 {
		return nil, errors.New("audit needs Options.Map, Options.Authorities and a TimeMargin of 0 or more")
	}
	options.Until, options.TimeMargin = cmp.Or(options.Until, startedAt), cmp.Or(options.TimeMargin, DefaultTimeMargin)
	return &auditor{
		findings: newFindings(), options: options, startedAt: startedAt, until: uint64(max(options.Until.UnixMicro(), 0)), margin: uint64(options.TimeMargin.Microseconds()),
		statements: map[party][]*statement{}, chains: map[msglog.ChainID]*chain{}, lives: map[party][]*chain{}, incarnations: map[party]uint64{},
	}, nil
}

func (a *auditor) completeReport() *Report {
	report := &a.report
	slices.SortFunc(report.Writes, func(first, second WriteHistory) int { return first.Events[0].Time.Compare(second.Events[0].Time) })
	report.Until, report.Threshold, report.ChainCount = a.options.Until.UTC(), placement.ShareThreshold, len(a.chains)
	report.IsProved, report.Seconds = report.GetFailure() == nil, time.Since(a.startedAt).Seconds()
	return report
}

// readLogs is the first phase. It closes files.
func (a *auditor) readLogs(ctx context.Context, files *shardFiles) error {
	if err := a.loadStatements(); err != nil {
		return err
	}
	if err := a.listChains(); err != nil {
		return err
	}
	if err := a.scanChains(ctx, files); err != nil {
		return err
	}
	a.checkAnchors()
	return nil
}

func (a *auditor) runPhases(ctx context.Context, state *stateDirectory) error {
	spillDirectory, err := os.MkdirTemp(a.options.StateDirectory, spillPrefix)
	if err != nil {
		return fmt.Errorf("create a directory for shards: %w", err)
	}
	defer os.RemoveAll(spillDirectory)
	files := &shardFiles{directory: spillDirectory}
	if err := a.readLogs(ctx, files); err != nil {
		return err
	}
	a.checkContinuity()
	if err := a.evaluateAllFacts(ctx, files, state); err != nil {
		return err
	}
	a.concludeStrayDeltas()
	a.concludeGaps()
	if state == nil || slices.ContainsFunc(a.report.Claims, func(claim Claim) bool { return claim.Status == StatusViolated }) {
		return nil
	}
	return a.saveState(state)
}

// runWorkers runs one worker per processor. Each ranges over indexes, which yields
// every index below count to exactly one of them, until one fails or ctx ends.
func runWorkers(ctx context.Context, count int, work func(indexes func(yield func(int) bool)) error) error {
	workers, workerContext := errgroup.WithContext(ctx)
	var takenCount atomic.Int64
	indexes := func(yield func(int) bool) {
		for workerContext.Err() == nil {
			if index := int(takenCount.Add(1)) - 1; index >= count || !yield(index) {
				return
			}
		}
	}
	for range min(runtime.GOMAXPROCS(0), count) {
		workers.Go(func() error { return work(indexes) })
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}
