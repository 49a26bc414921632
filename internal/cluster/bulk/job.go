// Package bulk drives a job that visits every secret, such as a rebuild, a refresh or an export.
//
// A [Job] lists its items in pages, and processes one item at a time. [Run] lists several parts at once,
// processes their items concurrently under a [Throttle], retries failures, reports [Progress] and records
// finished pages in a [Checkpoint]. A [Shard] divides the key ranges among processes.
//
// A resumed run repeats the pages that were in progress, so each item must be safe to process twice.
package bulk

import (
	"context"
	"time"
)

// MaxReportedFailureCount bounds [Progress.Failures].
const MaxReportedFailureCount = 20

// Outcome names the result of an item. [Progress] counts the items of each outcome but the empty one.
type Outcome string

// Page is a consecutive piece of one part.
type Page[Item any] struct {
	Items []Item
	// Next is the cursor that follows Items. It is empty only if no item of the part does.
	Next string
	// Fraction is the share of the part that precedes Next, or 0 if that is unknown.
	Fraction float64
}

// Job describes the work of [Run]. Its functions are called concurrently.
type Job[Item any] struct {
	// PartCount is the number of independent listings, such as spans of key ranges or files.
	PartCount int
	// ListPages passes the pages of part, from cursor to its end, to emit, and returns the error of emit.
	// The first cursor is empty. A retry continues from the last page.
	ListPages func(ctx context.Context, part int, cursor string, emit func(Page[Item]) error) error
	// ProcessItem may store a result in item, for CommitPage.
	ProcessItem func(ctx context.Context, item *Item) (Outcome, error)
	// GetCost returns the units of [Limits.Rate] that an attempt of item takes. If it is nil, that is 1.
	GetCost func(item *Item) int
	// OnResult, if not nil, receives the result of the last attempt of each item, unless the run was interrupted.
	// Its calls and those of [Options.OnProgress] are never concurrent.
	OnResult func(item *Item, outcome Outcome, err error)
	// CommitPage, if not nil, receives the pages of a part in order, up to the first with a failed item.
	// The checkpoint passes a page only after this call.
	CommitPage func(ctx context.Context, part int, page Page[Item]) error
	// CommitPart, if not nil, follows the last CommitPage of a part without a failure.
	CommitPart func(ctx context.Context, part int) error
	// IsTransient selects the errors of ListPages and ProcessItem that are retried. It may be nil.
	IsTransient func(error) bool
	// StopsAtFailure ends the run at the first failure. Otherwise a failure affects no other item or part.
	StopsAtFailure bool
}

// NewListJob returns a job with one page of items. The caller sets ProcessItem.
func NewListJob[Item any](items []Item) *Job[Item] {
	listPages := func(_ context.Context, _ int, _ string, emit func(Page[Item]) error) error {
		return emit(Page[Item]{Items: items, Fraction: 1})
	}
	return &Job[Item]{PartCount: 1, ListPages: listPages}
}

// Options control one [Run].
type Options struct {
	// Throttle may be nil, for one item at a time.
	Throttle *Throttle
	// RetryTimeout is the time from its first failure for which an operation is retried.
	RetryTimeout time.Duration
	// Checkpoint may be nil. It serves one run.
	Checkpoint *Checkpoint
	// OnProgress, if not nil, is called after each item and page, never concurrently. It must not retain its argument.
	OnProgress func(*Progress)
}

// Progress is the state of a run.
type Progress struct {
	// Counts holds the number of items by outcome, including those of the checkpoint.
	Counts map[Outcome]int
	// The item counts cover this run only. FinishedCount includes FailedCount.
	ListedCount, FinishedCount, FailedCount int
	// FailedPartCount counts the parts that could not be listed or committed.
	FailedPartCount int
	LastPartError   error
	// Failures holds the errors of the first failed items and parts.
	Failures []error
	// Fraction is the finished share of the job, and InitialFraction that at the start of this run.
	Fraction, InitialFraction float64
	Elapsed                   time.Duration
	// hasPageFraction is true once a page has had a fraction. Without one, the parts may differ in size.
	hasPageFraction bool
}

// EstimateRemainingTime returns 0 while the run has finished no known share of the job.
func (p *Progress) EstimateRemainingTime() time.Duration {
	if !p.hasPageFraction || p.Fraction <= p.InitialFraction {
		return 0
	}
	return time.Duration(float64(p.Elapsed) * (1 - p.Fraction) / (p.Fraction - p.InitialFraction))
}

func (p *Progress) addFailure(err error) {
	if len(p.Failures) < MaxReportedFailureCount {
		p.Failures = append(p.Failures, err)
	}
}
