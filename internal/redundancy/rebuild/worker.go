package rebuild

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// DefaultWorkerBytesPerSecond is the default of [WorkerOptions.BytesPerSecond].
	DefaultWorkerBytesPerSecond = 20_000_000

	workerConcurrency = 32
	// laggingAuditFraction is the part of the budget that applies while the audit lags.
	laggingAuditFraction = 0.1
	// pollInterval is the wait after a round that found no key. Each round that rebuilds none of its
	// keys doubles the wait, up to maxRetryInterval.
	pollInterval     = 2 * time.Second
	maxRetryInterval = 16 * time.Second
	pollTimeout      = 5 * time.Second
	// A group that has lost more than 1 in siteLossDivisor of its stripes may have lost its site.
	// The replacement of 8 members at once leaves 1 in 15 without an item, and that of 9 leaves 3 in 10.
	siteLossDivisor = 10
	// A round waits for about 7 round trips. So a group runs up to maxRoundCount at once, one for each
	// stripesPerRound of its backlog, which makes it rare that two take the same keys.
	maxRoundCount   = 8
	stripesPerRound = 8 * maxDescribeCount
	// waitLogInterval is the least time between two log lines about a group in which nothing was rebuilt.
	waitLogInterval = 5 * time.Minute
)

// WorkerOptions control [RunWorker].
type WorkerOptions struct {
	// BytesPerSecond bounds the terms of this worker's orders. Each group has one worker.
	BytesPerSecond int64
}

// Validate returns an error if a field is out of range.
func (o *WorkerOptions) Validate() error {
	if o.BytesPerSecond <= 0 {
		return fmt.Errorf("rebuild budget is %d bytes per second, expected 1 or more", o.BytesPerSecond)
	}
	return nil
}

// GroupAssignment is the part of an assignment.Assignment that selects the groups of a worker.
type GroupAssignment interface {
	OwnsGroup(group placement.GroupID) bool
}

// worker keeps no state that another worker would need to take over a group.
type worker struct {
	WorkerOptions
	liveMap        *placement.LiveMap
	getCredentials func() *identity.Credentials
	call           CallFunc
	assigned       GroupAssignment
	isAuditLagging func() bool
	throttle       *bulk.Throttle
	logger         *slog.Logger
}

// RunWorker rebuilds the stripes that the holders in its assigned groups have lost, until ctx ends. It
// does nothing while the certificate of opened lacks a right. It returns an error only for invalid options.
func RunWorker(
	ctx context.Context, opened *coordinator.Coordinator, assigned GroupAssignment, options WorkerOptions,
	logger *slog.Logger,
) error {
	if err := options.Validate(); err != nil {
		return err
	}
	w := &worker{
		WorkerOptions: options, liveMap: opened.GetMap(), getCredentials: opened.GetPool().GetCredentials,
		call: createCallFunc(opened), assigned: assigned, throttle: newWorkerThrottle(options.BytesPerSecond),
		logger: logger, isAuditLagging: opened.IsAuditLagging,
	}
	w.serveGroups(ctx)
	return nil
}

// newWorkerThrottle does not yield to clients: the budget of a worker is small, and its stripes are the most exposed.
func newWorkerThrottle(bytesPerSecond int64) *bulk.Throttle {
	return bulk.NewThrottle((&Options{BytesPerSecond: bytesPerSecond, Concurrency: workerConcurrency}).getLimits())
}

// serveGroups serves each group that the map has or gains, so that a slow one delays no other.
func (w *worker) serveGroups(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for groupCount := placement.GroupID(0); ctx.Err() == nil; {
		for ; w.liveMap.HasGroup(groupCount); groupCount++ {
			group := groupCount
			tasks.Go(func() { w.serveGroup(ctx, group) })
		}
		_ = timing.SleepFor(ctx, pollInterval) // The loop ends with ctx.
	}
}

func (w *worker) serveGroup(ctx context.Context, group placement.GroupID) {
	waitLog := rate.Sometimes{Interval: waitLogInterval}
	var report *Report
	for interval := pollInterval; timing.SleepFor(ctx, interval) == nil && !w.liveMap.Get().IsRemoved(group); {
		switch report = w.runRounds(ctx, group, countRounds(report)); {
		case report == nil:
			interval = pollInterval
		case report.RebuiltItemCount > 0:
			w.logger.Info("rebuilt stripes from other sites", "group", group, "stripes", report.RebuiltStripeCount,
				"items", report.RebuiltItemCount, "mismatched_items", report.MismatchCount)
			interval = time.Millisecond
		default:
			// A node reports a rebuilt stripe until local repair has reached it.
			isBlocked := report.GetIncompleteCount() > report.IncompleteStripeCounts[ReasonLocalRepair]
			interval = min(max(2*interval, pollInterval), maxRetryInterval)
			if interval == maxRetryInterval && isBlocked {
				waitLog.Do(func() {
					w.logger.Warn("stripes beyond local repair cannot be rebuilt yet", "group", group,
						"reasons", report.IncompleteStripeCounts, "last_error", report.LastError)
				})
			}
		}
	}
}

// countRounds returns the number of concurrent rounds that follow previous, which may be nil.
func countRounds(previous *Report) int {
	if previous == nil || previous.RebuiltItemCount == 0 {
		return 1
	}
	return int(min(max(previous.claimedStripeCount/stripesPerRound, 1), maxRoundCount))
}

// runRounds returns the report of one of count concurrent rounds with the totals of all, or nil if none found a key.
func (w *worker) runRounds(ctx context.Context, group placement.GroupID, count int) (total *Report) {
	reports := make([]*Report, count)
	rpc.RunAll(count, func(index int) { reports[index] = w.runRound(ctx, group) })
	for _, report := range reports {
		if report != nil {
			total = report.AddTotals(total)
		}
	}
	return total
}

// runRound rebuilds what it can of a sample of the group's lost stripes. It returns nil if there is none.
func (w *worker) runRound(ctx context.Context, group placement.GroupID) *Report {
	credentials := w.getCredentials()
	if !isWorker(new(credentials.GetPeer())) || !w.assigned.OwnsGroup(group) {
		return nil
	}
	claims := w.pollMembers(ctx, group)
	request := new(DescribeRequest)
	for _, claim := range claims {
		for _, key := range claim.Keys {
			request.Writes = append(request.Writes, sharing.WriteName{Key: key})
		}
	}
	if len(request.Writes) == 0 {
		return nil
	}
	bytesPerSecond := float64(w.BytesPerSecond)
	if w.isAuditLagging() {
		bytesPerSecond *= laggingAuditFraction
	}
	w.throttle.SetRate(bytesPerSecond)
	r := newRebuilder(Options{BytesPerSecond: w.BytesPerSecond}, w.liveMap.Get(), credentials, w.call, w.throttle)
	r.scope = &workerScope{group: group, allowsNoSurvivor: excludesSiteLoss(claims)}
	for _, claim := range claims {
		r.report.claimedStripeCount += claim.StripeCount
	}
	// A claim selects only the keys. Two members must agree on the write, and each holder reports its own loss.
	records, failures := callNodes[Inventory](ctx, r.callNode, createRequests(claims, request))
	r.recordFailures(failures)
	views := slices.DeleteFunc(groupVersions(records), func(view *keyView) bool { return !view.latest.Value.HasSecret() })
	tasks, _, _ := r.planKeys(ctx, slices.Collect(r.Map.AllNodes()), views)
	r.runTasks(ctx, tasks)
	return &r.report
}

// pollMembers omits the members that fail, which the next round asks again.
func (w *worker) pollMembers(ctx context.Context, group placement.GroupID) map[placement.NodeID]*Losses {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	request, requests := new(LossesRequest), map[placement.NodeID]protocol.Request{}
	// A random start keeps stripes that cannot be rebuilt from hiding the others.
	_, _ = rand.Read(request.Start[:]) // It never fails.
	for member := range placement.AllMembers.All() {
		requests[placement.NodeID{Group: group, Member: member}] = request
	}
	claims, _ := callNodes[Losses](ctx, w.call, requests)
	return claims
}

// excludesSiteLoss reports whether the members of a group have counted their lost stripes, and
// found few. A member owns a tenth of the keys, so one liar cannot hide the loss of all. The other
// stripes are counted by their items, because a record may be a tombstone.
func excludesSiteLoss(claims map[placement.NodeID]*Losses) bool {
	var lostCount, itemCount uint64
	var itemCounts []uint64
	for _, claim := range claims {
		if !claim.IsScanComplete {
			return false
		}
		lostCount, itemCounts = lostCount+claim.StripeCount, append(itemCounts, claim.ItemCount)
	}
	if len(claims) < placement.MinActiveMemberCount {
		return false
	}
	slices.Sort(itemCounts)
	for _, count := range itemCounts {
		itemCount += min(count, 2*itemCounts[len(itemCounts)/2]) // The median bounds a false count.
	}
	return lostCount <= (lostCount+itemCount/placement.SlotsPerStripe)/siteLossDivisor
}
