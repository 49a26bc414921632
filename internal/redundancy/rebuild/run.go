package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// DefaultBytesPerSecond restores 13 million stripes of compact items in 30 minutes.
	DefaultBytesPerSecond = 300_000_000
	// DefaultConcurrency is the default number of orders in progress.
	DefaultConcurrency = 128
	// maxOrdersPerGroup keeps the calls of all targets within the task limit of a helper in a small cluster.
	maxOrdersPerGroup = 6
	// DefaultStallTimeout is the default of [Options.StallTimeout].
	DefaultStallTimeout = time.Minute
)

// Options control a run.
type Options struct {
	// BytesPerSecond bounds the terms that all helpers send together.
	BytesPerSecond int64
	// Concurrency bounds the orders in progress. 0 selects [DefaultConcurrency].
	Concurrency int
	// MaxQueueingDelay is that of [bulk.Limits].
	MaxQueueingDelay time.Duration
	Shard            bulk.Shard
	// StallTimeout ends a run whose passes have made no progress for this long.
	StallTimeout time.Duration
	// AllowsUnverified rebuilds a wholly lost stripe even if some helper has no substitute,
	// which leaves its wrong term undetected. See journal/rebuild.md.
	AllowsUnverified bool
	// SkipsRemovedGroups counts a stripe in a removed group as whole. Such a stripe must move before its rebuild.
	SkipsRemovedGroups bool
	// OnProgress, if not nil, receives the report after each change. It must not retain it.
	OnProgress func(*Report)
}

// runner is the operator's rebuild, which finds the incomplete stripes by scans of all keys.
type runner struct {
	*rebuilder
	liveMap *placement.LiveMap
	// lastLossTime is the start of the run, or the time at which it last noticed that a node had stopped.
	lastLossTime time.Time
	lives        lifeTable

	// The mutex of the report guards the other fields.

	// ranges holds the result of the latest scan of each key range.
	ranges   [placement.RangeCount]rangeResult
	progress progressSample
}

// Run rebuilds stripes until all are whole or the run stalls; [Report.IsWhole]
// tells which. It keeps no state, so a later run resumes an interrupted one.
// settings must name an operator certificate.
func Run(ctx context.Context, settings *config.Client, options Options) (_ *Report, err error) {
	if options.BytesPerSecond <= 0 || options.StallTimeout < 0 {
		return nil, fmt.Errorf("rebuild has a budget of %d bytes per second and a stall timeout of %v, expected a positive budget and no negative timeout", options.BytesPerSecond, options.StallTimeout)
	}
	limits := options.getLimits()
	if err := limits.Validate(); err != nil {
		return nil, err
	}
	credentials, err := settings.TLS.LoadCredentials()
	if err != nil {
		return nil, err
	}
	if peer := credentials.GetPeer(); peer.Role != identity.RoleOperator {
		return nil, fmt.Errorf("certificate %s names %v, expected the role %v", settings.TLS.CertificateFile, peer, identity.RoleOperator)
	}
	opened, err := coordinator.Open(settings)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	// The end of a handoff needs a ballot, also while no gateway runs.
	defer delegation.StartWorker(opened)()
	opened.FetchLatestMap(ctx)
	r := newRunner(options, opened.GetMap(), credentials, createCallFunc(opened))
	limits.Concurrency = min(limits.Concurrency, maxOrdersPerGroup*len(r.Map.Groups))
	throttle, stopThrottle := bulk.StartThrottle(opened, limits)
	defer stopThrottle()
	r.throttle = throttle
	return r.runPasses(ctx)
}

func (o *Options) getLimits() bulk.Limits {
	return bulk.Limits{
		Concurrency: cmp.Or(o.Concurrency, DefaultConcurrency), Rate: float64(o.BytesPerSecond),
		Burst: o.getMaxBatchBytes(), MaxQueueingDelay: o.MaxQueueingDelay,
	}
}

func (o *Options) getMaxBatchBytes() int { return int(min(o.BytesPerSecond, maxBatchBytes)) }

func newRunner(options Options, liveMap *placement.LiveMap, credentials *identity.Credentials, call CallFunc) *runner {
	return &runner{
		rebuilder: newRebuilder(options, liveMap.Get(), credentials, call, bulk.NewThrottle(options.getLimits())),
		liveMap:   liveMap, lastLossTime: time.Now(),
	}
}

func (r *runner) runPasses(ctx context.Context) (*Report, error) {
	report, lowestCount, invalidationCount := &r.report, math.MaxInt, 0
	err := bulk.RepeatPasses(ctx, r.StallTimeout, func() (result bulk.PassResult, _ error) {
		previousItemCount := report.RebuiltItemCount
		r.runPass(ctx)
		incompleteCount, hasGainedItems := report.GetIncompleteCount(), r.progress.finishPass()
		if incompleteCount == 0 && len(report.UnavailableGroups) == 0 && ctx.Err() == nil {
			report.IsWhole = !r.invalidateOutdatedRanges(ctx) && ctx.Err() == nil
			lowestCount, invalidationCount = math.MaxInt, invalidationCount+1
			return bulk.PassResult{IsDone: report.IsWhole || invalidationCount > maxInvalidationCount, HasProgressed: true}, nil
		}
		// The timeout starts at the end of a scan of all keys.
		result.HasProgressed = lowestCount == math.MaxInt || report.RebuiltItemCount > previousItemCount ||
			hasGainedItems && incompleteCount < lowestCount
		if result.HasProgressed {
			lowestCount = incompleteCount
		}
		return result, nil
	})
	if errors.Is(err, bulk.ErrStalled) {
		err = nil
	}
	return report, err
}

// planPage returns the tasks for the keys of lists. The first pass leaves replaced versions to the second,
// so that they delay no latest version.
func (r *runner) planPage(ctx context.Context, lists map[placement.NodeID]*Inventory) []*plannedTask {
	views, itemCounts := groupVersions(lists), map[secretVersion]int{}
	var suspects []*keyView
	r.updateReport(func(report *Report) {
		for _, view := range views {
			result, value := &r.ranges[view.key.GetRange()], &view.latest.Value
			if view.awaitsDecision() {
				report.IncompleteStripeCounts[ReasonUndecided] += placement.StripeCount
				result.isWhole = false
			}
			if !value.HasSecret() {
				continue
			}
			if !view.isStale {
				report.StripeCount += placement.StripeCount
				result.stripeCount += placement.StripeCount
			}
			for stripe, primary := range r.Map.GetPrimaries(view.key) {
				result.hasOtherHolder = result.hasOtherHolder || view.getHolderGroup(uint8(stripe)) != primary
			}
			itemCount := view.countListedItems()
			switch itemCounts[secretVersion{view.key, value.Version}] = itemCount; {
			case itemCount == wholeItemCount:
			case view.isReplaced && report.PassCount == 1:
				report.IncompleteStripeCounts[ReasonPostponed]++
				result.isWhole = false
			default:
				suspects = append(suspects, view)
			}
		}
		r.progress.addCounts(itemCounts)
	})
	tasks, incompleteKeys, lostKeys := r.planKeys(ctx, slices.Collect(maps.Keys(lists)), suspects)
	r.updateReport(func(report *Report) {
		for _, key := range incompleteKeys {
			r.ranges[key.GetRange()].isWhole = false
		}
		for _, key := range lostKeys {
			r.ranges[key.GetRange()].lostVersionCount++
			r.ranges[key.GetRange()].stripeCount -= placement.StripeCount
		}
		report.LostVersionCount += len(lostKeys)
		report.StripeCount -= len(lostKeys) * placement.StripeCount
	})
	return tasks
}
