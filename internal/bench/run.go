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

	"sharevault/internal/workload"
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
	preloadedCount, err := r.readPreloadedCount(ctx)
	if err != nil {
		return nil, err
	}
	r.options.SecretCount = cmp.Or(options.SecretCount, preloadedCount, DefaultSecretCount)
	r.verifier = newVerifier(max(r.options.SecretCount, len(savedVersions)))
	for index, version := range savedVersions {
		r.verifier.knownVersions[index].Store(version)
	}
	report := &Report{FormatVersion: reportFormatVersion, Options: r.options, EndpointCount: len(endpoints), TimeoutSeconds: options.Timeout.Seconds()}
	if err := r.runPhases(ctx, preloadedCount, report); err != nil {
		return nil, err
	}
	report.WrongAnswerCount = r.failures.wrongAnswerCount
	report.WrongAnswerExamples, report.ErrorExamples = r.failures.wrongAnswers, r.failures.errors
	return report, saveVersions(options.VersionsFile, options.Prefix, r.verifier)
}

func (r *runner) runPhases(ctx context.Context, preloadedCount int, report *Report) (err error) {
	if preloadedCount < r.options.SecretCount {
		if r.options.ReadAll {
			return fmt.Errorf("prefix %q has %d preloaded secrets, expected %d", r.options.Prefix, preloadedCount, r.options.SecretCount)
		}
		startedAt := time.Now()
		if err := r.preloadSecrets(ctx, preloadedCount); err != nil {
			return err
		}
		report.PreloadedCount, report.PreloadSeconds = r.options.SecretCount-preloadedCount, time.Since(startedAt).Seconds()
	}
	switch {
	case r.options.ReadAll:
		samples := &recorder{startedAt: time.Now()}
		report.UnreadableCount, err = r.readAllSecrets(ctx, samples)
		report.addSamples(samples, time.Since(samples.startedAt))
	case r.options.Duration > 0:
		err = r.measureLoad(ctx, report)
	}
	return err
}

func (r *runner) measureLoad(ctx context.Context, report *Report) error {
	keys := workload.NewZipf(r.options.SecretCount, r.options.ZipfExponent)
	samples := &recorder{startedAt: time.Now().Add(r.options.Warmup)}
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var tasks sync.WaitGroup
	tasks.Go(func() { r.generateLoad(loadContext, keys, samples) })
	tasks.Go(func() { r.showElapsedTime(loadContext) })
	var err error
	duration := r.options.Duration
	if r.options.Fault != nil {
		if report.Fault, err = r.options.Fault.runFault(ctx, samples.startedAt); err == nil {
			duration = max(duration, report.Fault.endedAt.Sub(samples.startedAt))
		}
	}
	if err == nil {
		err = workload.Sleep(ctx, time.Until(samples.startedAt.Add(duration)))
	}
	stopLoad()
	tasks.Wait()
	if err != nil {
		return err
	}
	report.addSamples(samples, duration)
	if report.Fault != nil {
		report.Fault.addWindows(samples)
	}
	return nil
}

// generateLoad returns after ctx has ended and every request has completed.
func (r *runner) generateLoad(ctx context.Context, keys *workload.Zipf, samples *recorder) {
	if r.options.Rate > 0 {
		random := rand.New(rand.NewPCG(r.options.Seed, 0))
		workload.RunOpenLoop(ctx, r.options.Rate, random, func(scheduledAt time.Time) func() {
			drawn := r.drawRequest(random, keys)
			return func() { samples.addSample(scheduledAt, r.executeRequest(ctx, drawn, scheduledAt)) }
		})
		return
	}
	var workers sync.WaitGroup
	for workerIndex := range r.options.Concurrency {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(r.options.Seed, uint64(workerIndex)))
			for backoff := time.Duration(0); workload.Sleep(ctx, backoff) == nil; {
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

func (r *runner) showElapsedTime(ctx context.Context) {
	bar := startProgressBar(r.options.ProgressOutput, "load (seconds)", int((r.options.Warmup + r.options.Duration).Seconds()))
	defer bar.stopBar()
	for startedAt, second := time.Now(), time.Second; bar != nil; second += time.Second {
		if workload.Sleep(ctx, time.Until(startedAt.Add(second))) != nil && time.Since(startedAt) < second-time.Second/10 {
			return
		}
		bar.incrementCount()
	}
}
