package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// ConcurrentPartCount is the number of parts that a run lists at once.
	ConcurrentPartCount = 16
	// maxPendingPageCount bounds the pages of a part that are in progress or await an earlier one.
	maxPendingPageCount = 4
)

// ErrIncomplete reports a run in which an item or a part failed.
var ErrIncomplete = errors.New("the job is incomplete")

type run[Item any] struct {
	*Job[Item]
	Options
	cancel    context.CancelCauseFunc
	startTime time.Time

	mutex     sync.Mutex
	progress  Progress
	fractions []float64
}

// pendingPage is a page whose items have started. The mutex of the run guards counts and hasFailure.
type pendingPage[Item any] struct {
	Page[Item]
	items      sync.WaitGroup
	counts     map[Outcome]int
	hasFailure bool
}

// Run processes the items of job that options.Checkpoint has not passed. It returns nil, and removes the
// checkpoint's file, only if all succeeded. After a failure, the error matches [ErrIncomplete] and that failure.
func Run[Item any](ctx context.Context, job *Job[Item], options Options) (Progress, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if options.Throttle == nil {
		options.Throttle = NewThrottle(Limits{Concurrency: 1})
	}
	if options.Checkpoint == nil {
		options.Checkpoint = newCheckpoint("", "")
	}
	parts, counts, err := options.Checkpoint.loadParts(job.PartCount)
	if err != nil {
		return Progress{}, err
	}
	r := &run[Item]{
		Job: job, Options: options, cancel: cancel, startTime: time.Now(),
		progress: Progress{Counts: counts}, fractions: make([]float64, job.PartCount),
	}
	for part, state := range parts {
		r.setFraction(part, state.Fraction)
	}
	r.progress.InitialFraction = r.progress.Fraction
	var tasks errgroup.Group
	tasks.SetLimit(ConcurrentPartCount)
	for part, state := range parts {
		if !state.IsFinished && ctx.Err() == nil {
			tasks.Go(func() error {
				r.runPart(ctx, part, string(state.Cursor))
				return nil
			})
		}
	}
	_ = tasks.Wait() // No task returns an error.
	r.progress.Elapsed = time.Since(r.startTime)
	if err = context.Cause(ctx); err == nil && len(r.progress.Failures) > 0 {
		err = fmt.Errorf("%w: %d items and %d parts failed, first: %w",
			ErrIncomplete, r.progress.FailedCount, r.progress.FailedPartCount, r.progress.Failures[0])
	}
	return r.progress, errors.Join(err, options.Checkpoint.finishRun(err == nil))
}

func (r *run[Item]) runPart(ctx context.Context, part int, cursor string) {
	pages, isCommitted := make(chan *pendingPage[Item], maxPendingPageCount-1), make(chan bool)
	go func() { isCommitted <- r.commitPages(ctx, part, pages) }()
	retries := backoff{timeout: r.RetryTimeout}
	emit := func(page Page[Item]) error {
		pending := &pendingPage[Item]{Page: page, counts: map[Outcome]int{}}
		pending.items.Add(len(page.Items))
		pages <- pending
		r.startItems(ctx, pending)
		cursor, retries = cmp.Or(page.Next, cursor), backoff{timeout: r.RetryTimeout}
		return context.Cause(ctx)
	}
	err := r.ListPages(ctx, part, cursor, emit)
	for r.isRetried(err) && retries.waitForRetry(ctx) {
		err = r.ListPages(ctx, part, cursor, emit)
	}
	close(pages)
	isWhole := <-isCommitted && err == nil && ctx.Err() == nil
	if isWhole && r.CommitPart != nil {
		err = r.CommitPart(ctx, part)
	}
	if isWhole && err == nil {
		err = r.Checkpoint.finishPart(part)
	}
	if err != nil {
		r.failPart(ctx, err)
	} else if ctx.Err() == nil {
		r.updateProgress(func() { r.setFraction(part, 1) })
	}
}

func (r *run[Item]) isRetried(err error) bool {
	return err != nil && r.IsTransient != nil && r.IsTransient(err)
}

// commitPages reports whether every item of pages succeeded, and the checkpoint has passed them.
func (r *run[Item]) commitPages(ctx context.Context, part int, pages <-chan *pendingPage[Item]) (isCommitted bool) {
	isCommitted = true
	for page := range pages {
		page.items.Wait()
		if isCommitted = isCommitted && !page.hasFailure; isCommitted {
			if err := r.commitPage(ctx, part, page); err != nil {
				isCommitted = false
				r.failPart(ctx, err)
			}
		}
		if ctx.Err() == nil {
			r.updateProgress(func() {
				r.progress.hasPageFraction = r.progress.hasPageFraction || page.Fraction > 0
				r.setFraction(part, page.Fraction)
			})
		}
	}
	return isCommitted
}

func (r *run[Item]) commitPage(ctx context.Context, part int, page *pendingPage[Item]) error {
	if r.CommitPage != nil {
		if err := r.CommitPage(ctx, part, page.Page); err != nil {
			return err
		}
	}
	return r.Checkpoint.advancePart(part, page.Next, page.Fraction, page.counts)
}

// startItems returns once each item of page has a slot of the throttle, or ctx has ended.
func (r *run[Item]) startItems(ctx context.Context, page *pendingPage[Item]) {
	r.updateProgress(func() { r.progress.ListedCount += len(page.Items) })
	for items := page.Items; len(items) > 0; {
		count, err := r.Throttle.AcquireSlots(ctx, len(items), func(index int) int { return r.getCost(&items[index]) })
		if err != nil {
			r.updateProgress(func() { page.hasFailure = true })
			page.items.Add(-len(items))
			return
		}
		for index := range count {
			item := &items[index]
			go func() {
				outcome, err := r.processItem(ctx, item)
				r.finishItem(ctx, page, item, outcome, err)
			}()
		}
		items = items[count:]
	}
}

func (r *run[Item]) getCost(item *Item) int {
	if r.GetCost == nil {
		return 1
	}
	return r.GetCost(item)
}

// processItem starts with a slot. It holds none between attempts, so a failing item delays no other.
func (r *run[Item]) processItem(ctx context.Context, item *Item) (Outcome, error) {
	for retries := (backoff{timeout: r.RetryTimeout}); ; {
		outcome, err := r.ProcessItem(ctx, item)
		r.Throttle.ReleaseSlot()
		if !r.isRetried(err) || !retries.waitForRetry(ctx) || r.Throttle.AcquireSlot(ctx, r.getCost(item)) != nil {
			return outcome, err
		}
	}
}

func (r *run[Item]) finishItem(ctx context.Context, page *pendingPage[Item], item *Item, outcome Outcome, err error) {
	defer page.items.Done()
	r.updateProgress(func() {
		switch page.hasFailure = page.hasFailure || err != nil; {
		case err != nil && ctx.Err() != nil:
			return
		case err != nil:
			r.progress.FailedCount++
			r.recordFailure(err)
		case outcome != "":
			r.progress.Counts[outcome]++
			page.counts[outcome]++
		}
		if r.progress.FinishedCount++; r.OnResult != nil {
			r.OnResult(item, outcome, err)
		}
	})
}

func (r *run[Item]) failPart(ctx context.Context, err error) {
	if ctx.Err() == nil {
		r.updateProgress(func() {
			r.progress.FailedPartCount, r.progress.LastPartError = r.progress.FailedPartCount+1, err
			r.recordFailure(err)
		})
	}
}

func (r *run[Item]) recordFailure(err error) {
	if r.progress.addFailure(err); r.StopsAtFailure {
		r.cancel(fmt.Errorf("%w: %w", ErrIncomplete, err))
	}
}

func (r *run[Item]) setFraction(part int, fraction float64) {
	r.fractions[part], r.progress.Fraction = fraction, 0
	for _, partFraction := range r.fractions {
		r.progress.Fraction += partFraction
	}
	r.progress.Fraction /= float64(r.PartCount)
}

func (r *run[Item]) updateProgress(update func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update()
	if r.progress.Elapsed = time.Since(r.startTime); r.OnProgress != nil {
		r.OnProgress(&r.progress)
	}
}
