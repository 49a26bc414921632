// Package campaign injects seeded random faults into a running cluster under
// load, and checks that the history of every path is linearizable.
package campaign

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Each user of Options.Seed has its own random stream.
const (
	planStream = iota
	loadStream
	diskStream
	refreshStream
	changeStream
)

const healthPollInterval = 250 * time.Millisecond

// LoadOptions describe the load and the checks that [Run] and [RunAgeing] share.
type LoadOptions struct {
	// Seed determines the sequence of faults and of requests, not their interleaving.
	Seed uint64
	// Rate is the open-loop arrival rate per second.
	Rate     float64
	KeyCount int
	// Timeout bounds each operation.
	Timeout time.Duration
	// CheckHealth returns nil if every node is caught up and every stripe is whole.
	CheckHealth func(context.Context) error
	// HealthTimeout bounds each wait for a healthy cluster.
	HealthTimeout   time.Duration
	MinSuccessRatio float64
	// OutputDirectory receives the histories that fail the check.
	OutputDirectory string
	Logger          *slog.Logger
}

func (o *LoadOptions) validateLoad() error {
	switch {
	case min(o.Timeout, o.HealthTimeout) <= 0:
		return fmt.Errorf("timeout is %v and health timeout %v; expected both positive", o.Timeout, o.HealthTimeout)
	case !(o.Rate > 0) || math.IsInf(o.Rate, 1):
		return fmt.Errorf("rate is %g, expected a positive number", o.Rate)
	case o.KeyCount < 1:
		return fmt.Errorf("key count is %d, expected 1 or more", o.KeyCount)
	}
	return nil
}

// Options describes one campaign.
type Options struct {
	LoadOptions
	Duration   time.Duration
	FaultKinds []FaultKind
	// RoundInterval is the mean time from one round of faults to the next.
	RoundInterval time.Duration
	// RefreshRate is the arrival rate of refreshes per second. Unless it is 0, Refresher must be set.
	RefreshRate float64
	Refresher   Refresher
	// ChangeKinds selects the operator's tasks. Unless it is empty, Operator must be set.
	ChangeKinds []ChangeKind
	Operator    Operator
}

// Validate returns an error that names the first invalid option.
func (o *Options) Validate() error {
	switch {
	case min(o.Duration, o.RoundInterval) <= 0:
		return fmt.Errorf("duration is %v and round interval %v; expected both positive", o.Duration, o.RoundInterval)
	case !(o.RefreshRate >= 0) || math.IsInf(o.RefreshRate, 1):
		return fmt.Errorf("refresh rate is %g, expected 0 or a positive number", o.RefreshRate)
	case len(o.FaultKinds) == 0:
		return fmt.Errorf("no fault kind is selected, expected some of %v", AllFaultKinds)
	}
	for _, kind := range o.ChangeKinds {
		if !slices.Contains(AllChangeKinds, kind) || (kind == Drain || kind == Lose) && !slices.Contains(o.ChangeKinds, Grow) {
			return fmt.Errorf("change kind is %q, expected one of %v, and %s and %s only with %s", kind, AllChangeKinds, Drain, Lose, Grow)
		}
	}
	for _, kind := range o.FaultKinds {
		if !slices.Contains(ListSelectableFaultKinds(), kind) {
			return fmt.Errorf("unknown fault kind %q, expected one of %v", kind, ListSelectableFaultKinds())
		}
	}
	return o.validateLoad()
}

type runner struct {
	options    *Options
	clusterMap *placement.Map
	injector   injector
	load       *load
	report     *Report
	// roundMutex keeps a round of faults and the replacement of a site apart.
	roundMutex sync.Mutex
}

// Run executes a campaign with one store per site of clusterMap. It reverts its
// faults before it returns, also when ctx ends. Broken promises are in the report,
// not in the error: see [Report.GetFailure].
func Run(ctx context.Context, cluster Cluster, clusterMap *placement.Map, siteStores []Store, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	r := &runner{
		options: &options, clusterMap: clusterMap,
		injector: injector{cluster: cluster, random: rand.New(rand.NewPCG(options.Seed, diskStream))},
		report:   &Report{LoadReport: newLoadReport(&options.LoadOptions)},
	}
	if err := options.waitUntilHealthy(ctx); err != nil {
		return nil, fmt.Errorf("before the campaign: %w", err)
	}
	r.load = newLoad(siteStores, &options.LoadOptions)
	clusterError := r.runFaultsUnderLoad(ctx)
	if clusterError == nil {
		clusterError = options.waitUntilHealthy(ctx)
	}
	if clusterError == nil && options.RefreshRate > 0 {
		clusterError = r.load.verifyRefreshes(ctx, options.Refresher, r.report.Refreshes)
	}
	r.report.addClusterError(clusterError)
	if err := r.load.verifyKeys(ctx, &r.report.LoadReport); err != nil {
		return nil, err
	}
	return r.report, nil
}

func (r *runner) runFaultsUnderLoad(ctx context.Context) error {
	r.setFaults(nil)
	loadContext, stopLoad := context.WithTimeout(ctx, r.options.Duration)
	var loadTask sync.WaitGroup
	loadTask.Go(func() { r.load.generateLoad(loadContext) })
	loadTask.Go(func() {
		r.report.Refreshes = r.load.generateRefreshes(loadContext, r.options.Refresher, r.options.RefreshRate)
	})
	var changeError error
	loadTask.Go(func() { changeError = r.runChanges(ctx, loadContext) })
	plan := newPlanner(r.clusterMap, r.options)
	var err error
	for next := plan.drawRound(); err == nil && timing.SleepFor(loadContext, next.recoveryDuration) == nil; next = plan.drawRound() {
		err = r.runRound(loadContext, next)
	}
	stopLoad()
	r.report.LoadSeconds = min(time.Since(r.load.startedAt), r.options.Duration).Seconds()
	loadTask.Wait()
	return errors.Join(err, changeError)
}

// setFaults tells the load which requests have their quorums.
func (r *runner) setFaults(faults []Fault) {
	current := newAvailability(r.clusterMap, faults)
	if r.options.Operator != nil {
		current.getMap = r.options.Operator.GetMap
	}
	r.load.availability.Store(current)
}

// runRound returns early, without an error, if ctx ends.
func (r *runner) runRound(ctx context.Context, next round) error {
	if next.requiresHealth {
		if err := r.options.waitUntilHealthy(ctx); err != nil && ctx.Err() == nil {
			return err
		}
	}
	r.roundMutex.Lock()
	defer r.roundMutex.Unlock()
	if ctx.Err() != nil {
		return nil
	}
	startSeconds, counts := time.Since(r.load.startedAt).Seconds(), r.load.counters.getCounts()
	r.options.Logger.Info("injecting", "second", math.Round(startSeconds), "faults", fmt.Sprint(next.faults),
		"hold", next.holdDuration.Round(time.Millisecond), "operations", counts.OperationCount,
		"failed_with_quorum", counts.countQuorumFailures())
	r.setFaults(next.faults)
	var injected []Fault
	var err error
	for _, fault := range next.faults {
		if err = r.injector.injectFault(fault); err != nil {
			err = fmt.Errorf("inject %v: %w", fault, err)
			break
		}
		injected = append(injected, fault)
	}
	if err == nil {
		// A restart has ended as soon as it is injected.
		r.setFaults(slices.DeleteFunc(slices.Clone(injected), func(fault Fault) bool { return fault.Kind == Restart }))
		// The end of ctx only shortens the round.
		_ = timing.SleepFor(ctx, next.holdDuration)
	}
	err = errors.Join(err, r.injector.revertFaults(injected))
	r.setFaults(nil)
	r.report.FaultCount += len(injected)
	r.report.Rounds = append(r.report.Rounds, RoundReport{StartSeconds: startSeconds, EndSeconds: time.Since(r.load.startedAt).Seconds(), Faults: injected})
	return err
}

func (o *LoadOptions) waitUntilHealthy(ctx context.Context) error {
	return o.waitUntil(ctx, "healthy", o.CheckHealth)
}

func (o *LoadOptions) waitUntil(ctx context.Context, state string, check func(context.Context) error) error {
	o.Logger.Info("waiting for a " + state + " cluster")
	for deadline := time.Now().Add(o.HealthTimeout); ; {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("cluster is not %s after %v: %w", state, o.HealthTimeout, err)
		}
		if err := timing.SleepFor(ctx, healthPollInterval); err != nil {
			return err
		}
	}
}
