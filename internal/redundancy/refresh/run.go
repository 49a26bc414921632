package refresh

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
)

// Defaults of [Options].
const (
	// DefaultSecretsPerSecond refreshes 40 million secrets in 4.5 hours.
	DefaultSecretsPerSecond = 2500
	// DefaultConcurrency allows that rate with 8 round trips of 100 ms for each refresh.
	DefaultConcurrency  = 2048
	DefaultMaxAge       = 30 * 24 * time.Hour
	DefaultScanInterval = 10 * time.Minute
)

const (
	// maxConcurrentCount bounds the renewals in progress, and burstSeconds lets them make up for timers that fire late.
	maxConcurrentCount = 512
	burstSeconds       = 0.01
	// exposedScanDelay bounds the time by which refreshes for age alone delay the first scan, and so exposed secrets.
	exposedScanDelay = time.Minute
	// retryTimeout is the time for which a failed refresh or scan is repeated.
	retryTimeout = 3 * time.Second
	// The retries of a pass take at most retryBurst attempts and retryFraction of its rate, so an outage delays it little.
	retryBurst    = 1024
	retryFraction = 0.1
	// maxUnfinishedCount bounds [pass.unfinished]. Beyond it, a report may count a secret twice.
	maxUnfinishedCount = 1 << 19
)

// Options control a run.
type Options struct {
	// Paths, unless it is empty, replaces the scan for secrets that are due.
	Paths            []string
	SecretsPerSecond float64
	// Concurrency bounds the refreshes in progress. 0 selects [DefaultConcurrency].
	Concurrency int
	// MaxQueueingDelay is that of [bulk.Limits].
	MaxQueueingDelay time.Duration
	// Shard restricts the scan.
	Shard bulk.Shard
	// Items are due if they are older than MaxAge, or than DealtBefore, or have been on
	// a spare, in a handoff group or on a replaced disk.
	MaxAge      time.Duration
	DealtBefore time.Time
	// IsContinuous repeats the pass until the context ends.
	IsContinuous bool
	// ScanInterval is the wait between passes. A long continuous pass also
	// looks for newly exposed secrets this often.
	ScanInterval time.Duration
	// OnProgress, if not nil, receives the report after each change. Calls are not concurrent.
	OnProgress func(Report)
}

func (o *Options) validateLimits() error {
	switch {
	case !(o.SecretsPerSecond > 0) || math.IsInf(o.SecretsPerSecond, 0):
		return fmt.Errorf("rate is %v secrets per second, expected a positive number", o.SecretsPerSecond)
	case o.MaxAge < 0:
		return fmt.Errorf("maximum age is %v, expected no negative duration", o.MaxAge)
	case o.ScanInterval <= 0:
		return fmt.Errorf("scan interval is %v, expected a positive duration", o.ScanInterval)
	case o.DealtBefore.After(time.Now()):
		return fmt.Errorf("items are due if dealt before %s, expected a time in the past", o.DealtBefore.Format(time.RFC3339))
	case o.Shard != bulk.Shard{} && len(o.Paths) > 0:
		return fmt.Errorf("refresh of a shard has %d paths, expected none", len(o.Paths))
	case o.IsContinuous && len(o.Paths) > 0:
		return fmt.Errorf("continuous refresh has %d paths, expected none", len(o.Paths))
	}
	return new(o.getLimits()).Validate()
}

func (o *Options) getLimits() bulk.Limits {
	return bulk.Limits{
		Concurrency: cmp.Or(o.Concurrency, DefaultConcurrency), Rate: o.SecretsPerSecond,
		MaxQueueingDelay: o.MaxQueueingDelay,
	}
}

// Report counts the secrets of one pass.
type Report struct {
	Pass       int  `json:"pass"`
	IsFinished bool `json:"finished"`
	// SelectedCount counts the secrets that the scans have queued so far.
	SelectedCount  int `json:"selected"`
	RefreshedCount int `json:"refreshed"`
	// ExposedCount is the part of RefreshedCount that was due for another reason than age.
	ExposedCount    int `json:"exposed"`
	SupersededCount int `json:"superseded"`
	NoSecretCount   int `json:"no_secret"`
	DeferredCount   int `json:"deferred"`
	FailedCount     int `json:"failed"`
	// FailedScanCount counts the scans of a group that were incomplete.
	FailedScanCount int     `json:"failed_scans"`
	LastError       string  `json:"last_error,omitempty"`
	ElapsedSeconds  float64 `json:"elapsed_seconds"`
	// Cutoff is the time from which items are not due for their age. As [Options.DealtBefore], it resumes the pass.
	Cutoff time.Time `json:"-"`
	// Fraction is the finished share of the present scan, and RemainingTime an estimate of its rest, or 0.
	Fraction      float64       `json:"-"`
	RemainingTime time.Duration `json:"-"`
	// lastCause is the last error of a refresh without its path, which no server may log.
	lastCause error
}

// GetPendingCount returns the number of selected secrets without a result.
func (r *Report) GetPendingCount() int {
	return r.SelectedCount - r.RefreshedCount - r.SupersededCount - r.NoSecretCount - r.DeferredCount - r.FailedCount
}

// IsComplete reports whether the pass left no secret that was due at its start.
func (r *Report) IsComplete() bool {
	return r.IsFinished && r.DeferredCount+r.FailedCount+r.FailedScanCount == 0
}

// pass is one traversal of the secrets that are due.
type pass struct {
	*Options
	getDealer func() *Dealer
	throttle  *bulk.Throttle
	startTime time.Time
	// startWorker, if set, runs the ballots that nodes need, until its result is called.
	startWorker                   func() (stop func())
	decisionTimeout, retryTimeout time.Duration

	mutex     sync.Mutex
	report    Report
	diskTimes []GroupDiskTimes
	// unfinished holds the candidates that have failed or were deferred, which later scans omit.
	unfinished map[Candidate]bool
}

// Run refreshes the secrets that are due, the exposed ones first, and returns the report of its last
// pass. It keeps no state, so a later run resumes an interrupted one, and concurrent runs only waste work.
func (s *Session) Run(ctx context.Context, options Options) (Report, error) {
	if err := options.validateLimits(); err != nil {
		return Report{}, err
	}
	throttle, stopThrottle := bulk.StartThrottle(s.coordinator, options.getLimits())
	defer stopThrottle()
	for number := 1; ; number++ {
		p := &pass{
			Options: &options, getDealer: s.GetDealer, throttle: throttle, startTime: time.Now(),
			startWorker:     func() func() { return delegation.StartWorker(s.coordinator) },
			decisionTimeout: defaultDecisionTimeout, retryTimeout: retryTimeout, report: Report{Pass: number},
		}
		if p.runPass(ctx); !options.IsContinuous || timing.SleepFor(ctx, options.ScanInterval) != nil {
			return p.report, ctx.Err()
		}
	}
}

func (p *pass) runPass(ctx context.Context) {
	p.report.Cutoff, p.unfinished = time.UnixMicro(int64(p.getCutoff())), map[Candidate]bool{}
	if len(p.Paths) > 0 {
		candidates := make([]Candidate, len(p.Paths))
		for index, path := range p.Paths {
			candidates[index] = Candidate{Path: path, Reasons: ReasonAge}
		}
		p.runJob(ctx, bulk.NewListJob(candidates), true)
	} else {
		p.refreshDecidedSecrets(ctx)
	}
	if ctx.Err() == nil {
		p.updateReport(func(report *Report) { report.IsFinished = true })
	}
}

func convertTime(instant time.Time) register.Timestamp {
	return register.Timestamp(max(instant.UnixMicro(), 0))
}

// getCutoff returns the DealtAt from which a write lacks [ReasonAge].
func (p *pass) getCutoff() register.Timestamp {
	return max(convertTime(p.startTime.Add(-p.MaxAge)), convertTime(p.DealtBefore))
}

// refreshDueSecrets needs a second scan only if the first has postponed writes that are due for their age alone.
func (p *pass) refreshDueSecrets(ctx context.Context) {
	agedBudget := int64(min(p.SecretsPerSecond*exposedScanDelay.Seconds(), math.MaxInt32))
	postponed := p.refreshRanges(ctx, p.Shard.ListRanges(), p.startTime, max(agedBudget, 1))
	if len(postponed) == 0 {
		return
	}
	var exposedScans sync.WaitGroup
	defer exposedScans.Wait()
	intervalContext, endIntervals := context.WithCancel(ctx)
	defer endIntervals()
	exposedScans.Go(func() {
		// A disk that is replaced during a long pass exposes secrets of every age.
		for p.IsContinuous && timing.SleepFor(intervalContext, p.ScanInterval) == nil {
			p.refreshRanges(ctx, p.Shard.ListRanges(), time.Now(), 0)
		}
	})
	p.refreshRanges(ctx, postponed, p.startTime, math.MaxInt64)
}

// refreshRanges refreshes the exposed writes of ranges from before end, and up to agedBudget others that are
// due. It returns the key ranges that may have more of those.
func (p *pass) refreshRanges(
	ctx context.Context, ranges []placement.RangeIndex, end time.Time, agedBudget int64,
) (postponed []placement.RangeIndex) {
	s := &scan{pass: p, cutoff: p.getCutoff(), end: convertTime(end), diskTimes: p.fetchDiskTimes(ctx)}
	s.agedBudget.Store(agedBudget)
	p.runJob(ctx, keyscan.NewJob(s.newScanner(), ranges, s.planWindow), agedBudget > 0)
	for _, index := range ranges {
		if s.isPostponed[index].Load() {
			postponed = append(postponed, index)
		}
	}
	return postponed
}

func (p *pass) runJob(ctx context.Context, job *bulk.Job[Candidate], reportsFraction bool) {
	retryBudget := rate.NewLimiter(rate.Limit(p.SecretsPerSecond*retryFraction), retryBurst)
	job.IsTransient = func(error) bool { return retryBudget.Allow() }
	job.ProcessItem = func(ctx context.Context, candidate *Candidate) (bulk.Outcome, error) {
		outcome, err := p.getDealer().RefreshPath(ctx, Target{
			Path: candidate.Path, WriteID: candidate.WriteID, DealtBefore: max(p.getCutoff(), candidate.DealtAt+1),
			RequiresHomes: candidate.Reasons.requiresHomes(),
		})
		return bulk.Outcome(outcome), err
	}
	job.OnResult = func(candidate *Candidate, outcome bulk.Outcome, err error) {
		p.updateReport(func(report *Report) {
			report.addResult(candidate, Outcome(outcome), err)
			if (err != nil || Outcome(outcome) == OutcomeDeferred) && len(p.unfinished) < maxUnfinishedCount {
				p.unfinished[*candidate] = true
			}
		})
	}
	listedCount := 0
	onProgress := func(progress *bulk.Progress) {
		p.updateReport(func(report *Report) {
			report.SelectedCount, listedCount = report.SelectedCount+progress.ListedCount-listedCount, progress.ListedCount
			if reportsFraction {
				report.Fraction, report.RemainingTime = progress.Fraction, progress.EstimateRemainingTime()
			}
		})
	}
	options := bulk.Options{Throttle: p.throttle, RetryTimeout: p.retryTimeout, OnProgress: onProgress}
	progress, _ := bulk.Run(ctx, job, options) // The report has its failures.
	if progress.FailedPartCount > 0 {
		p.recordScanFailure(progress.LastPartError)
	}
}

func (p *pass) isUnfinished(candidate *Candidate) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.unfinished[*candidate]
}

func (p *pass) recordScanFailure(err error) {
	p.updateReport(func(report *Report) {
		report.FailedScanCount, report.LastError = report.FailedScanCount+1, err.Error()
	})
}

func (r *Report) addResult(candidate *Candidate, outcome Outcome, err error) {
	switch outcome {
	case OutcomeRefreshed:
		if r.RefreshedCount++; candidate.Reasons.isExposed() {
			r.ExposedCount++
		}
	case OutcomeSuperseded:
		r.SupersededCount++
	case OutcomeNoSecret:
		r.NoSecretCount++
	case OutcomeDeferred:
		r.DeferredCount++
	default:
		r.FailedCount, r.LastError = r.FailedCount+1, fmt.Sprintf("path %q: %v", candidate.Path, err)
		r.lastCause = err
	}
}

func (p *pass) updateReport(update func(*Report)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.report)
	if p.report.ElapsedSeconds = time.Since(p.startTime).Seconds(); p.OnProgress != nil {
		p.OnProgress(p.report)
	}
}
