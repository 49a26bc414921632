package campaign

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	// The load of an ageing run rewrites one key in mutableKeyPeriod.
	mutableKeyPeriod = 10
	sampleInterval   = 2 * time.Second
	itemsPerSecret   = placement.StripeCount * placement.SlotsPerStripe
)

// AgeingCluster is a running cluster that [RunAgeing] can fail and observe.
type AgeingCluster interface {
	// These are methods of [devcluster.Cluster].
	Kill(target devcluster.Target, wipe bool) error
	Replace(target devcluster.Target) error
	Stop(target devcluster.Target) error
	Restart(target devcluster.Target) error
	MeasureFootprint() (devcluster.Footprint, error)
	// CollectStatus includes the log collectors.
	CollectStatus(ctx context.Context) (*status.Report, error)
	// RunAudit returns nil only if the audit of the whole history is proved.
	RunAudit(ctx context.Context) error
}

// AgeingOptions describes one ageing run.
type AgeingOptions struct {
	LoadOptions
	// DeathCount is the number of deaths in each group, which are DeathInterval apart on average.
	DeathCount    int
	DeathInterval time.Duration
	// RebootCount is the number of rolling reboots.
	RebootCount int
	// IsClosedLoop delays each death, replacement and reboot until its group is whole. The run then
	// suits any machine and any amount of data, but does not show that repair keeps up.
	IsClosedLoop bool
}

// Validate returns an error that names the first invalid option.
func (o *AgeingOptions) Validate() error {
	const maxCount, maxInterval = 10_000, 24 * time.Hour
	switch {
	case o.DeathCount < 1 || o.DeathCount > maxCount:
		return fmt.Errorf("death count is %d, expected 1 to %d", o.DeathCount, maxCount)
	case o.RebootCount < 0 || o.RebootCount > maxCount:
		return fmt.Errorf("reboot count is %d, expected 0 to %d", o.RebootCount, maxCount)
	case o.DeathInterval < time.Second || o.DeathInterval > maxInterval:
		return fmt.Errorf("interval is %v, expected 1s to %v", o.DeathInterval, maxInterval)
	}
	return o.validateLoad()
}

type ageingRunner struct {
	options    *AgeingOptions
	cluster    AgeingCluster
	clusterMap *placement.Map
	traffic    *load
	startedAt  time.Time
	// mutex guards report while the groups age.
	mutex  sync.Mutex
	report *AgeingReport
}

// RunAgeing kills, replaces and reboots nodes on a fixed schedule under load, and then lets each
// site lose a rack. It replaces the dead nodes before it returns, also when ctx ends. Broken
// promises are in the report, not in the error: see [AgeingReport.GetFailure].
func RunAgeing(
	ctx context.Context, cluster AgeingCluster, clusterMap *placement.Map, siteStores []Store, options AgeingOptions,
) (*AgeingReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	if err := options.waitUntilHealthy(ctx); err != nil {
		return nil, fmt.Errorf("before the run: %w", err)
	}
	traffic := newLoad(siteStores, &options.LoadOptions)
	traffic.mutableKeyCount = max(1, options.KeyCount/mutableKeyPeriod)
	// No group ever has more than 2 absent members, so every operation has its quorums.
	traffic.availability.Store(newAvailability(clusterMap, nil))
	if failedCount := traffic.executeForAllKeys(ctx, history.Put); failedCount > 0 {
		return nil, fmt.Errorf("before the run: %d of %d puts failed", failedCount, options.KeyCount)
	}
	report := &AgeingReport{LoadReport: newLoadReport(&options.LoadOptions), MutableKeyCount: traffic.mutableKeyCount}
	r := &ageingRunner{
		options: &options, cluster: cluster, clusterMap: clusterMap, traffic: traffic,
		startedAt: time.Now(), report: report,
	}

	loadContext, stopLoad := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { traffic.generateLoad(loadContext) })
	tasks.Go(func() { r.collectSamples(loadContext) })
	var lostRacks []devcluster.Target
	clusterError := r.runSchedule(ctx, newSchedule(clusterMap, &options))
	report.AgeingSeconds = time.Since(r.startedAt).Seconds()
	if clusterError == nil && options.IsClosedLoop {
		clusterError = options.waitUntilHealthy(ctx)
	}
	if clusterError == nil {
		lostRacks, clusterError = r.loseRacks(ctx)
	}
	stopLoad()
	tasks.Wait()
	report.LoadSeconds = time.Since(r.startedAt).Seconds()
	report.addClusterError(clusterError)
	report.Growth = computeGrowth(report.Samples, report.AgeingSeconds)

	err := traffic.verifyKeys(ctx, &report.LoadReport)
	if err == nil {
		options.Logger.Info("auditing")
		report.addAuditError(cluster.RunAudit(ctx))
	}
	for _, rack := range lostRacks {
		report.addClusterError(cluster.Replace(rack))
	}
	if err != nil {
		return nil, err
	}
	report.addClusterError(options.waitUntilHealthy(ctx))
	return report, nil
}

func (r *ageingRunner) runSchedule(ctx context.Context, groups schedule) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, events := range groups {
		tasks.Go(func() error { return r.runEvents(ctx, events) })
	}
	return tasks.Wait()
}

// runEvents brings back the absent members at once if ctx ends or a wait for the group times out.
func (r *ageingRunner) runEvents(ctx context.Context, events []event) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var absent placement.MemberSet
	origin := r.startedAt
	for _, next := range events {
		_ = timing.SleepFor(ctx, time.Until(origin.Add(next.offset)))
		// A group does not repair the items of a member that reboots.
		if r.options.IsClosedLoop && next.action != actionStart && ctx.Err() == nil {
			if err := r.waitUntilWhole(ctx, next.group); err != nil {
				cancel(err)
			}
			origin = time.Now().Add(-next.offset)
		}
		switch member := placement.MemberIndex(next.node.Member); {
		case absent.Contains(member):
			absent &^= placement.MemberSet(0).Add(member)
		case ctx.Err() != nil:
			continue
		default:
			absent = absent.Add(member)
		}
		if err := r.applyEvent(ctx, next); err != nil {
			return fmt.Errorf("%s %v: %w", next.action, devcluster.NewNodeTarget(next.node), err)
		}
		r.updateReport(func(report *AgeingReport) {
			report.addEvent(next.action, absent.Count(), time.Since(r.startedAt)-next.offset)
		})
	}
	return context.Cause(ctx)
}

func (r *ageingRunner) waitUntilWhole(ctx context.Context, id placement.GroupID) error {
	return r.options.waitUntil(ctx, "repaired", func(ctx context.Context) error { return r.checkGroup(ctx, id) })
}

func (r *ageingRunner) applyEvent(ctx context.Context, next event) error {
	target := devcluster.NewNodeTarget(next.node)
	r.options.Logger.Info(string(next.action), "target", target.String(), "second", int(next.offset.Seconds()),
		"failed_with_quorum", r.traffic.counters.getCounts().countQuorumFailures())
	switch next.action {
	case actionKill:
		return r.cluster.Kill(target, true)
	case actionStop:
		return r.cluster.Stop(target)
	case actionStart:
		return r.cluster.Restart(target)
	default:
		if r.checkGroup(ctx, next.group) == nil {
			r.updateReport(func(report *AgeingReport) { report.RepairedDeathCount++ })
		}
		return r.cluster.Replace(target)
	}
}

// checkGroup returns nil if every stripe of the group id is whole.
func (r *ageingRunner) checkGroup(ctx context.Context, id placement.GroupID) error {
	report, err := r.cluster.CollectStatus(ctx)
	if err != nil {
		return err
	}
	for _, group := range report.Groups {
		if group.ID == id && group.Problem != "" {
			return fmt.Errorf("group %d: %s", id, group.Problem)
		}
	}
	return nil
}

func (r *ageingRunner) updateReport(update func(*AgeingReport)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.report)
}

// loseRacks destroys one rack of each site at the pace of the schedule, and waits for their repair.
func (r *ageingRunner) loseRacks(ctx context.Context) (racks []devcluster.Target, err error) {
	random := rand.New(rand.NewPCG(r.options.Seed, diskStream))
	deadNodeCount := 0
	for site := range r.clusterMap.Sites {
		groupCount := r.clusterMap.CountActiveGroups(site)
		if groupCount == 0 {
			continue
		}
		if err := timing.SleepFor(ctx, r.options.DeathInterval/time.Duration(len(r.clusterMap.Sites))); err != nil {
			return racks, err
		}
		rack := devcluster.NewRackTarget(site, random.IntN(placement.GroupSize))
		r.options.Logger.Info("kill without a replacement", "target", rack.String())
		racks, deadNodeCount = append(racks, rack), deadNodeCount+groupCount
		if err := r.cluster.Kill(rack, true); err != nil {
			return racks, fmt.Errorf("kill %v: %w", rack, err)
		}
	}
	lostAt := time.Now()
	err = r.options.waitUntil(ctx, "repaired", func(ctx context.Context) error {
		return r.checkRackRepair(ctx, deadNodeCount)
	})
	r.updateReport(func(report *AgeingReport) {
		report.LostRackCount, report.IsRackLossRepaired = len(racks), err == nil
		report.RackRepairSeconds = time.Since(lostAt).Seconds()
	})
	return racks, err
}

// checkRackRepair also counts the items, so that it does not rest on the nodes' scans alone.
func (r *ageingRunner) checkRackRepair(ctx context.Context, deadNodeCount int) error {
	report, err := r.cluster.CollectStatus(ctx)
	if err != nil {
		return err
	}
	if err := CheckHealth(report, deadNodeCount); err != nil {
		return err
	}
	if report.SpareMargin == nil || *report.SpareMargin == 0 {
		return errors.New(report.DescribeSpares())
	}
	itemCount := 0
	for _, group := range report.Groups {
		for _, node := range group.Nodes {
			if node != nil {
				itemCount += int(node.ItemCount)
			}
		}
	}
	if expected := itemsPerSecret * r.options.KeyCount; itemCount < expected {
		return fmt.Errorf("the nodes hold %d items, expected at least %d", itemCount, expected)
	}
	return nil
}
