package rebuild

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"sharevault/internal/codec"
	"sharevault/internal/config"
	"sharevault/internal/coordinator"
	"sharevault/internal/delegation"
	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/rpc"
	"sharevault/internal/timing"
	"sharevault/internal/transport"
)

const (
	// DefaultBytesPerSecond is the default budget for terms.
	DefaultBytesPerSecond = 100_000_000
	// DefaultStallTimeout is the default of [Options.StallTimeout].
	DefaultStallTimeout = time.Minute

	// maxBatchBytes bounds the terms of an order with several tasks. One helper sends
	// one target at most an eighth of them, which fits in a reply.
	maxBatchBytes           = 16 << 20
	maxConcurrentBatchCount = 8
	callTimeout             = 25 * time.Second
	passInterval            = 500 * time.Millisecond
)

// Options control a run.
type Options struct {
	// BytesPerSecond bounds the terms that all helpers send together.
	BytesPerSecond int64
	// StallTimeout ends a run whose passes have made no progress for this long.
	StallTimeout time.Duration
	// AllowsUnverified rebuilds a wholly lost stripe even from exactly 8 shares,
	// which leaves a wrong term undetected. See journal/rebuild.md.
	AllowsUnverified bool
	// OnProgress, if not nil, receives the report after each change. It must not retain it.
	OnProgress func(*Report)
}

type runner struct {
	Options
	// Map is the version of liveMap that the present pass uses.
	Map         *placement.Map
	liveMap     *placement.LiveMap
	Credentials *identity.Credentials
	call        CallFunc
	limiter     *rate.Limiter
	startTime   time.Time
	// lastLossTime is the start of the run, or the time at which it last noticed that a node had stopped.
	lastLossTime time.Time
	lives        lifeTable

	mutex  sync.Mutex
	report Report
	// ranges holds the result of the latest scan of each key range.
	ranges [placement.RangeCount]rangeResult
}

// Run rebuilds stripes until all are whole or the run stalls; [Report.IsWhole]
// tells which. It keeps no state, so a later run resumes an interrupted one.
// settings must name an operator certificate.
func Run(ctx context.Context, settings *config.Client, options Options) (_ *Report, err error) {
	if options.BytesPerSecond <= 0 || options.StallTimeout < 0 {
		return nil, fmt.Errorf("rebuild has a budget of %d bytes per second and a stall timeout of %v, expected a positive budget and no negative timeout", options.BytesPerSecond, options.StallTimeout)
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
	pool := opened.GetPool()
	call := func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		return rpc.CallNode(ctx, pool, node, transport.PriorityBackground, request, reply)
	}
	return newRunner(options, opened.GetMap(), credentials, call).runPasses(ctx)
}

func newRunner(options Options, liveMap *placement.LiveMap, credentials *identity.Credentials, call CallFunc) *runner {
	return &runner{
		Options: options, Map: liveMap.Get(), liveMap: liveMap, Credentials: credentials, call: call, startTime: time.Now(),
		lastLossTime: time.Now(),
		limiter:      rate.NewLimiter(rate.Limit(options.BytesPerSecond), int(min(options.BytesPerSecond, maxBatchBytes))),
	}
}

func (r *runner) callNode(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return r.call(ctx, node, request, reply)
}

func (r *runner) updateReport(update func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.report)
	if r.report.ElapsedSeconds = time.Since(r.startTime).Seconds(); r.OnProgress != nil {
		r.OnProgress(&r.report)
	}
}

func (r *runner) recordFailures(failures map[placement.NodeID]error) {
	for node, err := range failures {
		r.updateReport(func(report *Report) { report.LastError = fmt.Sprintf("node %v: %v", node, err) })
	}
}

func (r *runner) runPasses(ctx context.Context) (*Report, error) {
	progressTime, lowestCount, invalidationCount := r.startTime, math.MaxInt, 0
	for report := &r.report; ; {
		previousItemCount := report.RebuiltItemCount
		r.runPass(ctx)
		if ctx.Err() != nil {
			return report, context.Cause(ctx)
		}
		incompleteCount := report.GetIncompleteCount()
		switch {
		case incompleteCount == 0 && len(report.UnavailableGroups) == 0:
			isOutdated := r.invalidateOutdatedRanges(ctx)
			if ctx.Err() != nil {
				return report, context.Cause(ctx)
			}
			if report.IsWhole = !isOutdated; report.IsWhole || invalidationCount == maxInvalidationCount {
				return report, nil
			}
			progressTime, lowestCount, invalidationCount = time.Now(), math.MaxInt, invalidationCount+1
		case report.RebuiltItemCount > previousItemCount || incompleteCount < lowestCount:
			progressTime, lowestCount = time.Now(), incompleteCount
		case time.Since(progressTime) >= r.StallTimeout:
			return report, nil
		}
		_ = timing.SleepFor(ctx, passInterval)
	}
}

func (r *runner) waitForBudget(ctx context.Context, byteCount int) error {
	for ; byteCount > 0; byteCount -= r.limiter.Burst() {
		if err := r.limiter.WaitN(ctx, min(byteCount, r.limiter.Burst())); err != nil {
			return err
		}
	}
	return nil
}

// planPage returns the tasks for the keys of lists.
func (r *runner) planPage(ctx context.Context, lists map[placement.NodeID]*Inventory) (tasks []*plannedTask) {
	var suspects []*keyView
	var keys, undecidedKeys, displacedKeys []placement.KeyID
	for key, view := range groupEntries(lists) {
		if view.awaitsDecision() {
			undecidedKeys = append(undecidedKeys, key)
		}
		if view.latest.Value.HasSecret() {
			if keys = append(keys, key); !view.isListedWhole() {
				suspects = append(suspects, view)
			}
			for stripe, primary := range r.Map.GetPrimaries(key) {
				if view.getHolderGroup(uint8(stripe)) != primary {
					displacedKeys = append(displacedKeys, key)
				}
			}
		}
	}
	r.updateReport(func(report *Report) {
		report.StripeCount += len(keys) * placement.StripeCount
		for _, key := range keys {
			r.ranges[key.GetRange()].stripeCount += placement.StripeCount
		}
		for _, key := range displacedKeys {
			r.ranges[key.GetRange()].hasOtherHolder = true
		}
		for _, key := range undecidedKeys {
			report.IncompleteStripeCounts[ReasonUndecided] += placement.StripeCount
			r.ranges[key.GetRange()].isWhole = false
		}
	})
	for chunk := range slices.Chunk(suspects, maxDescribeCount) {
		tasks = append(tasks, r.planKeys(ctx, lists, chunk)...)
	}
	return tasks
}

// describeKeys asks the listing members of each key's holder and primary groups about its latest write.
func (r *runner) describeKeys(ctx context.Context, lists map[placement.NodeID]*Inventory, suspects []*keyView) map[placement.NodeID]*Inventory {
	byGroup := map[placement.GroupID]*DescribeRequest{}
	for _, view := range suspects {
		groups := map[placement.GroupID]bool{}
		for _, location := range view.latest.Value.Locations {
			groups[location.PrimaryGroup], groups[location.GetHolder()] = true, true
		}
		for group := range groups {
			if byGroup[group] == nil {
				byGroup[group] = new(DescribeRequest)
			}
			byGroup[group].Writes = append(byGroup[group].Writes, view.getWriteName())
		}
	}
	requests := map[placement.NodeID]protocol.Request{}
	for node := range lists {
		if request := byGroup[node.Group]; request != nil {
			requests[node] = request
		}
	}
	descriptions, failures := callNodes[Inventory](ctx, r.callNode, requests)
	r.recordFailures(failures)
	return descriptions
}

func (r *runner) planKeys(ctx context.Context, lists map[placement.NodeID]*Inventory, suspects []*keyView) (tasks []*plannedTask) {
	descriptions := r.describeKeys(ctx, lists, suspects)
	views, reasonCounts := groupEntries(descriptions), map[Reason]int{}
	var endings []func()
	var incompleteKeys []placement.KeyID
	for _, listed := range suspects {
		view := views[listed.key]
		if view == nil {
			reasonCounts[ReasonGroupDown] += placement.StripeCount
			incompleteKeys = append(incompleteKeys, listed.key)
			continue
		}
		if listed.latest.Ballot.IsAbove(view.latest.Ballot) {
			view.latest = listed.latest
		}
		// A later write committed only after all its 28 items were durable.
		if !listed.isCurrent(view.latest) {
			continue
		}
		for stripe := range uint8(placement.StripeCount) {
			plan := planner{keyView: view, clusterMap: r.Map, inventories: descriptions, allowsUnverified: r.AllowsUnverified}.planStripe(stripe)
			if reasonCounts[plan.reason]++; plan.task != nil {
				tasks = append(tasks, plan.task)
			}
			if plan.reason != "" {
				incompleteKeys = append(incompleteKeys, listed.key)
			}
			if plan.endsHandoff {
				endings = append(endings, func() { r.endHandoff(ctx, view, stripe) })
			}
		}
	}
	rpc.RunAll(len(endings), func(index int) { endings[index]() })
	maps.DeleteFunc(reasonCounts, func(reason Reason, _ int) bool { return reason == "" })
	r.updateReport(func(report *Report) {
		for reason, count := range reasonCounts {
			report.IncompleteStripeCounts[reason] += count
		}
		for _, key := range incompleteKeys {
			r.ranges[key.GetRange()].isWhole = false
		}
	})
	return tasks
}

// endHandoff asks a random member of the primary group, among those that described the key.
func (r *runner) endHandoff(ctx context.Context, view *keyView, stripe uint8) {
	primary := view.getStripe(view.latest.Value.Locations[stripe].PrimaryGroup)
	for _, position := range rand.Perm(placement.GroupSize) {
		if node := primary.getNode(position); primary.entries[position] != nil {
			if err := r.callNode(ctx, node, &EndHandoffRequest{WriteName: view.getWriteName(), Stripe: stripe}, new(protocol.Empty)); err != nil {
				r.recordFailures(map[placement.NodeID]error{node: err})
			}
			return
		}
	}
}
