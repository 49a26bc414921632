package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
)

type runner struct {
	options    Options
	endpoints  []Endpoint
	runID      uint64
	writeCount atomic.Uint64
	verifier   *verifier
	failures   failureLog
}

// Run executes the benchmark, spreading requests evenly over endpoints. Wrong
// answers are in the report, not in the error: see [Report.GetFailure].
func Run(ctx context.Context, endpoints []Endpoint, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if len(endpoints) == 0 {
		return nil, errors.New("benchmark has no endpoint")
	}
	savedVersions, err := loadVersions(options.VersionsFile, options.Prefix)
	if err != nil {
		return nil, err
	}
	r := &runner{options: options, endpoints: endpoints, runID: rand.Uint64()}
	// The preload of a data set may have had other shards, so only it reads their manifests.
	preloadedCount := options.SecretCount
	if options.Shard.Count == 0 || options.Duration == 0 && !options.ReadAll {
		if preloadedCount, err = r.readPreloadedCount(ctx); err != nil {
			return nil, err
		}
	}
	r.options.SecretCount = cmp.Or(options.SecretCount, preloadedCount, DefaultSecretCount)
	r.verifier = newVerifier(r.options.SecretCount, savedVersions)
	report := &Report{FormatVersion: reportFormatVersion, Options: r.options, EndpointCount: len(endpoints), TimeoutSeconds: options.Timeout.Seconds()}
	if err := r.runPhases(ctx, preloadedCount, report); err != nil {
		return nil, err
	}
	report.addFailures(&r.failures)
	return report, saveVersions(options.VersionsFile, options.Prefix, r.verifier)
}

func (r *runner) runPhases(ctx context.Context, preloadedCount int, report *Report) (err error) {
	if !r.options.ReadAll && r.options.Duration > 0 && r.options.WriteWeight > 0 {
		if err := r.checkDataSet(ctx, min(preloadedCount, r.options.SecretCount)); err != nil {
			return err
		}
	}
	if preloadedCount < r.options.SecretCount {
		if r.options.ReadAll {
			return fmt.Errorf("prefix %q has %d preloaded secrets, expected %d", r.options.Prefix, preloadedCount, r.options.SecretCount)
		}
		startedAt := time.Now()
		if err := r.preloadSecrets(ctx, preloadedCount); err != nil {
			return err
		}
		report.PreloadedCount, report.PreloadSeconds = r.options.Shard.countIndexes(preloadedCount, r.options.SecretCount), time.Since(startedAt).Seconds()
	}
	if !r.options.ReadAll && r.options.Duration == 0 {
		return nil
	}
	samples, err := r.startRecorder(ctx)
	if err != nil {
		return err
	}
	if r.options.ReadAll {
		report.UnreadableCount, err = r.readAllSecrets(ctx, samples)
		report.addSamples(samples, time.Since(samples.startedAt))
	} else {
		err = r.measureLoad(ctx, samples, report)
	}
	return errors.Join(err, samples.file.closeFile())
}

// startRecorder returns at the start of the warmup.
func (r *runner) startRecorder(ctx context.Context) (samples *recorder, err error) {
	header := sampleHeader{Options: r.options, Duration: r.options.Duration, Timeout: r.options.Timeout}
	warmup := r.options.Warmup
	if r.options.ReadAll {
		warmup, header.Duration = 0, 0
	}
	if startAt := r.options.StartAt; !startAt.IsZero() {
		if remaining := time.Until(startAt); remaining < 0 {
			return nil, fmt.Errorf("start time %s passed %v ago", startAt.Format(time.RFC3339), -remaining)
		}
		if err := timing.SleepFor(ctx, time.Until(startAt)-warmup); err != nil {
			return nil, err
		}
		warmup = time.Until(startAt)
	}
	samples = &recorder{startedAt: time.Now().Add(warmup)}
	header.StartedAt = cmp.Or(r.options.StartAt, samples.startedAt)
	samples.file, err = createSampleFile(r.options.SampleFile, header)
	return samples, err
}

func (r *runner) measureLoad(ctx context.Context, samples *recorder, report *Report) error {
	keys := workload.NewZipf(r.options.SecretCount, r.options.ZipfExponent)
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var tasks sync.WaitGroup
	tasks.Go(func() { r.generateLoad(loadContext, keys, samples) })
	tasks.Go(func() { r.showElapsedTime(loadContext) })
	slowdown, injected := r.options.Slowdown, injection{}
	if slowdown != nil {
		tasks.Go(func() { injected = slowdown.injectOnTime(loadContext, samples.startedAt) })
	}
	var err error
	duration := r.options.Duration
	if r.options.Fault != nil {
		if report.Fault, err = r.options.Fault.runFault(ctx, samples.startedAt); err == nil {
			duration = max(duration, report.Fault.endedAt.Sub(samples.startedAt))
		}
	}
	if err == nil {
		err = timing.SleepFor(ctx, time.Until(samples.startedAt.Add(duration)))
	}
	stopLoad()
	tasks.Wait()
	if err = cmp.Or(err, injected.err); injected.isAttempted {
		err = errors.Join(err, slowdown.Revert())
	}
	if err != nil {
		return err
	}
	report.addSamples(samples, duration)
	if slowdown != nil {
		report.Slowdown = slowdown.createReport(samples, injected, duration)
	}
	if report.Fault != nil {
		report.addFaultWindows(samples, r.options.Fault.Groups)
	}
	return nil
}

// generateLoad returns after ctx has ended and every request has completed.
func (r *runner) generateLoad(ctx context.Context, keys *workload.Zipf, samples *recorder) {
	if r.options.Rate > 0 {
		random := r.newRandom(0)
		workload.RunOpenLoop(ctx, r.options.Rate, random, func(scheduledAt time.Time) func() {
			drawn := r.drawRequest(random, keys)
			return func() { r.executeWithRetries(ctx, drawn, scheduledAt, samples) }
		})
		return
	}
	var workers sync.WaitGroup
	for workerIndex := range r.options.Concurrency {
		workers.Go(func() {
			random := r.newRandom(workerIndex)
			for backoff := time.Duration(0); timing.SleepFor(ctx, backoff) == nil; {
				startedAt := time.Now()
				result := r.executeRequest(ctx, r.drawRequest(random, keys), startedAt)
				samples.addSample(startedAt, result)
				// Without a backoff, immediate refusals would make the worker spin.
				if backoff = 0; result.outcome != outcomeSucceeded {
					backoff = retryDelay
				}
			}
		})
	}
	workers.Wait()
}

// executeWithRetries starts no retry after ctx has ended.
func (r *runner) executeWithRetries(ctx context.Context, drawn request, scheduledAt time.Time, samples *recorder) {
	const minBackoff, maxBackoff = 100 * time.Millisecond, 500 * time.Millisecond
	for retryCount := 0; ; retryCount++ {
		result := r.executeRequest(ctx, drawn, scheduledAt)
		samples.addSample(scheduledAt, result)
		if result.outcome == outcomeSucceeded || retryCount == r.options.RetryCount {
			return
		}
		scheduledAt = time.Now().Add(minBackoff + rand.N(maxBackoff-minBackoff))
		if timing.SleepFor(ctx, time.Until(scheduledAt)) != nil {
			return
		}
	}
}

// newRandom gives shards with one seed independent requests.
func (r *runner) newRandom(workerIndex int) *rand.Rand {
	return rand.New(rand.NewPCG(r.options.Seed, uint64(r.options.Shard.Index)<<32|uint64(workerIndex)))
}

func (r *runner) showElapsedTime(ctx context.Context) {
	bar := startProgressBar(r.options.ProgressOutput, "load (seconds)", int((r.options.Warmup + r.options.Duration).Seconds()))
	defer bar.stopBar()
	for startedAt, second := time.Now(), time.Second; bar != nil; second += time.Second {
		if timing.SleepFor(ctx, time.Until(startedAt.Add(second))) != nil && time.Since(startedAt) < second-time.Second/10 {
			return
		}
		bar.incrementCount()
	}
}
