// Package audit proves from message logs that no node, group or site received
// enough to determine a secret. docs/reference/audit.md defines the claims.
//
// [Run] has three phases. It reads each chain in order, checks what one chain can
// show, and writes facts to shard files. It then evaluates all facts with one
// key together: a write, an epoch, a checkpoint or a pad. Last, it decides what
// the gaps in the logs leave unproved.
//
// A [Continuous] audit runs the same phases in rounds. Each round reads the new blocks, and
// evaluates their facts together with the saved records of the same keys.
package audit

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/writerange"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// DefaultTimeMargin is the default of [Options.TimeMargin].
const DefaultTimeMargin = time.Minute

// MaxProofLag is the time by which a proof may end before [Options.Until], unless [Options.RequiresUntil] is set.
// It lets an audit follow the stop of a cluster.
const MaxProofLag = time.Minute

// Options configures [Run].
type Options struct {
	// Map may have groups that are not published yet.
	Map         *placement.Map
	Authorities *x509.CertPool
	// LogDirectories are searched recursively for segments and statements.
	LogDirectories []string
	// Until is the time up to which the logs must be complete. Later records count
	// toward every span, but may lack their counterparts. Zero selects the current time.
	// [Report.Until] is earlier if the logs of 7 members of a group have ended.
	Until time.Time
	// RequiresUntil makes a report that ends before Until a failure, even within MaxProofLag.
	RequiresUntil bool
	// IsClusterStopped measures MaxProofLag from the end of the last log of a node, and not from Until.
	IsClusterStopped bool
	// TimeMargin bounds clock skew plus the delay of one message and of its record. It
	// applies only to lost or absent logs. Zero selects DefaultTimeMargin.
	TimeMargin time.Duration
	// StateDirectory, if set, holds what earlier runs verified. [Run] updates it, unless a
	// [Continuous] audit has it open or IsPreview is true.
	StateDirectory string
	// IsPreview continues from a private copy of the saved state.
	IsPreview bool
	// ShouldPrune deletes [Report.PrunableFiles].
	ShouldPrune bool
	// MaxWait bounds the time for which a run with a saved state waits for logs to reach Until.
	MaxWait time.Duration
	// Since, if set, restricts [Report.IsProved] to later times. It needs a saved state.
	Since time.Time
	// Path, if set, selects the writes for [Report.Writes].
	Path string

	// Partition selects the writes that a round of a [Continuous] audit evaluates. It must be within that of
	// the saved state. The other writes are proved only by Peers.
	Partition writerange.Partition
	// Peers has the address of each other collector, with its current report, or nil if it has not answered.
	Peers map[string]*PartitionReport

	// maxLoadSize replaces defaultMaxLoadSize.
	maxLoadSize int64
}

// auditor is the state of one run, or of one round of a continuous audit.
type auditor struct {
	// findings are permanent. The arrival of a log or a statement can remove those in revocable.
	*findings
	revocable *findings
	// history is guarded by the mutex of findings while workers run.
	history
	// round is nil without a saved state.
	round     *round
	options   Options
	startedAt time.Time
	// until and margin are in microseconds.
	until, margin uint64
	// path is nil without Options.Path.
	path       *pathQuery
	statements map[party][]*statement
	chains     map[msglog.ChainID]*chain
	// lives holds the chains of each subject in the order of their start.
	lives map[party][]*chain
	// missingChains holds the anchors whose chain has no segment.
	missingChains []*anchor
	// deficientParts holds the parts of logs that are absent or damaged without a statement, as far as
	// [auditor.checkContinuity] knows them. The evaluation adds only to undeclaredParts.
	deficientParts, undeclaredParts []gap
	// unobservedFindings are in revocable, and not yet permanent.
	unobservedFindings []unobservedFinding
}

// history is what the audit knows beyond chains and writes. It is part of the saved state.
type history struct {
	Gaps   []gap
	Strays strayDeltas
	// Incarnations holds the node incarnations that some record names, with its time.
	Incarnations map[party]uint64
	Groups       map[placement.GroupID]*groupHistory
	// LastMessageTimes holds for each node a lower bound on the arrival of its last message at another node.
	LastMessageTimes map[placement.NodeID]uint64
	Operators        operatorAccess
	// AnnouncedLives holds for each node subject its lives without a log, in the order of [compareLives].
	AnnouncedLives map[party][]announcedLife
	// UsedGroups is described at [auditor.isUnusedGroup].
	UsedGroups map[placement.GroupID]bool
	// HasUnidentifiedChain is true if this run has found a chain without a valid header.
	HasUnidentifiedChain bool
}

// Run audits the logs. An error means that it could not; a failed claim is in the
// report: see [Report.GetFailure].
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.StateDirectory != "" {
		return runWithState(ctx, options)
	}
	if !options.Since.IsZero() {
		return nil, errors.New("audit has Options.Since, which needs a saved state")
	}
	a, err := newAuditor(options)
	if err != nil {
		return nil, err
	}
	a.path = newPathQuery(&options)
	err = useSpillFiles("", func(files *shardFiles) error {
		if err := errors.Join(a.readLogs(ctx, files), files.closeFiles()); err != nil {
			return err
		}
		a.checkContinuity()
		return a.evaluateAllFacts(ctx, files)
	})
	if err != nil {
		return nil, err
	}
	return a.concludeRun(), nil
}

func newAuditor(options Options) (*auditor, error) {
	startedAt := time.Now()
	if options.Map == nil || options.Authorities == nil || options.TimeMargin < 0 {
		return nil, errors.New("audit needs Options.Map, Options.Authorities and a TimeMargin of 0 or more")
	}
	options.Until, options.TimeMargin = cmp.Or(options.Until, startedAt), cmp.Or(options.TimeMargin, DefaultTimeMargin)
	a := &auditor{
		findings: newFindings(), options: options, startedAt: startedAt,
		until: getMicroseconds(options.Until), margin: uint64(options.TimeMargin.Microseconds()),
		history: history{
			Incarnations: map[party]uint64{}, Groups: map[placement.GroupID]*groupHistory{},
			LastMessageTimes: map[placement.NodeID]uint64{},
			AnnouncedLives:   map[party][]announcedLife{}, UsedGroups: map[placement.GroupID]bool{},
			Operators: operatorAccess{WrittenKeys: map[placement.KeyID]bool{}, Reads: map[placement.KeyID]operatorRead{}},
		},
		statements: map[party][]*statement{}, chains: map[msglog.ChainID]*chain{}, lives: map[party][]*chain{},
	}
	a.revocable = a.findings
	return a, nil
}

// concludeRun is the last phase without a saved state.
func (a *auditor) concludeRun() *Report {
	a.concludeStrayDeltas()
	a.concludeOperatorReads()
	a.concludeUnobservedPeriods()
	a.addUnlocatedLosses()
	a.concludeEpochs()
	a.concludeGaps()
	return a.completeReport()
}

func (a *auditor) completeReport() *Report {
	report := &a.report
	slices.SortFunc(report.Writes, func(first, second WriteHistory) int { return first.Events[0].Time.Compare(second.Events[0].Time) })
	proofEnd := a.findProofEnd()
	if report.Until = getTime(min(a.until, proofEnd)); proofEnd < a.until {
		report.AwaitedLogs = append(report.AwaitedLogs, a.listAwaitedNodes(proofEnd)...)
	}
	report.AwaitedLogs = slices.Compact(slices.Sorted(slices.Values(report.AwaitedLogs)))
	report.AwaitedLogs = report.AwaitedLogs[:min(len(report.AwaitedLogs), maxExampleCount)]
	switch {
	case a.options.RequiresUntil:
		report.RequiredUntil = getTime(a.until)
	case a.options.IsClusterStopped:
		report.RequiredUntil = getTime(min(a.until, a.findLastLogEnd())).Add(-MaxProofLag)
	case !a.isCollectorRound():
		report.RequiredUntil = getTime(a.until).Add(-MaxProofLag)
	}
	report.Threshold, report.ChainCount = placement.ShareThreshold, len(a.chains)
	report.IsProved, report.Seconds = report.GetFailure() == nil, time.Since(a.startedAt).Seconds()
	return report
}

// readLogs is the first phase.
func (a *auditor) readLogs(ctx context.Context, files *shardFiles) error {
	// Statements come first, so that the listing has every segment that one of them names.
	if err := a.loadStatements(); err != nil {
		return err
	}
	if err := a.listChains(); err != nil {
		return err
	}
	if err := a.scanChains(ctx, files); err != nil {
		return err
	}
	if a.round != nil {
		a.locateLogEnds()
		a.trackRemovedGroups()
	}
	a.checkAnchors()
	return nil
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
