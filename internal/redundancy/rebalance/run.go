package rebalance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
)

// Defaults of [Options].
const (
	DefaultBytesPerSecond  = rebuild.DefaultBytesPerSecond
	DefaultConcurrency     = 1024
	DefaultBatchRangeCount = 128
	DefaultStallTimeout    = 10 * time.Minute
)

// ErrStalled reports a run that made no progress for [Options.StallTimeout].
var ErrStalled = errors.New("rebalancing made no progress")

// Options control a run.
type Options struct {
	Change
	// BytesPerSecond bounds the items that moves copy, and the terms of a rebuild.
	BytesPerSecond int64
	// Concurrency bounds the secrets whose ballots are in progress. 0 selects [DefaultConcurrency].
	Concurrency int
	// MaxQueueingDelay is that of [bulk.Limits].
	MaxQueueingDelay time.Duration
	// BatchRangeCount bounds the key ranges that move at once. Those of lost groups all do, unless a
	// failover keeps some of them writable.
	BatchRangeCount int
	StallTimeout    time.Duration
	// MeasuresRoundTrips selects the placement by distance, with round trips that the nodes measure.
	MeasuresRoundTrips bool
	// IsDryRun only reports the plan.
	IsDryRun bool
	// OnProgress, if not nil, receives the report after each change. It must not retain it.
	OnProgress func(*Report)
}

type runner struct {
	*Session
	Options
	call        rebuild.CallFunc
	submit      submitFunc
	isReachable func(placement.NodeID) bool
	throttle    *bulk.Throttle
	startTime   time.Time
	// progressCount grows with work that no remaining count shows.
	progressCount atomic.Int64
	// needsRebuild is true until the stripes of the removed groups are rebuilt. It is constant during a pass.
	needsRebuild bool
	// hasRebuiltMovedStripes is true once [runner.moveLostStripes] has rebuilt what hasDeferredRefresh waits for.
	hasRebuiltMovedStripes bool
	hasDeferredRefresh     atomic.Bool
	// hasPostponedSecrets is true once the run has left blocked secrets for its last pass.
	hasPostponedSecrets bool

	mutex  sync.Mutex
	report Report
}

// Run applies options.Change, publishes the groups that the map file adds, and moves key
// ranges until the active groups have them all, evenly. The report is nil only if nothing was changed.
func (s *Session) Run(ctx context.Context, options Options) (*Report, error) {
	if options.BytesPerSecond <= 0 || options.BatchRangeCount <= 0 || options.StallTimeout <= 0 {
		return nil, fmt.Errorf("rebalancing has a budget of %d bytes per second, batches of %d key ranges and a stall timeout of %v, expected positive values",
			options.BytesPerSecond, options.BatchRangeCount, options.StallTimeout)
	}
	limits := options.getLimits()
	if err := limits.Validate(); err != nil {
		return nil, err
	}
	next, err := s.CreateSuccessor()
	if err == nil {
		err = options.applyTo(next)
	}
	if err != nil {
		return nil, err
	}
	r := &runner{Session: s, Options: options, call: s.callPool, submit: s.submitCommand, isReachable: s.isPeerReachable, startTime: time.Now()}
	if err := r.checkLostGroups(ctx, next); err != nil {
		return nil, err
	}
	if err := r.checkLossEvidence(ctx, next); err != nil {
		return nil, err
	}
	if err := r.checkRollbackRisk(ctx, next); err != nil {
		return nil, err
	}
	throttle, stopThrottle := bulk.StartThrottle(s.coordinator, limits)
	defer stopThrottle()
	r.throttle = throttle
	if err := r.updatePlacement(ctx, next); err != nil {
		return &r.report, err
	}
	r.describePlan(next)
	if options.IsDryRun {
		return &r.report, nil
	}
	// Nodes need ballots to return stripes and to fence abandoned items, also while no gateway runs.
	defer delegation.StartWorker(s.coordinator)()
	if err = r.publishChange(ctx, next); err == nil {
		err = r.checkLostPairs(ctx)
	}
	if err == nil {
		err = r.convergeMap(ctx)
	}
	if err == nil {
		r.setPhase(PhaseDone)
	}
	return &r.report, err
}

func (o *Options) getLimits() bulk.Limits {
	return bulk.Limits{
		Concurrency: cmp.Or(o.Concurrency, DefaultConcurrency), Rate: float64(o.BytesPerSecond),
		Burst: refreshItemCount * sharing.MaxItemSize, MaxQueueingDelay: o.MaxQueueingDelay,
	}
}

// convergeMap continues from the latest map whenever another command publishes one, as the
// replacement of a node at a new address does.
func (r *runner) convergeMap(ctx context.Context) error {
	for {
		err := r.publishPlacement(ctx)
		if err == nil {
			err = r.moveRanges(ctx)
		}
		if err == nil {
			err = r.retireDrainedVoters(ctx)
		}
		if err == nil {
			err = r.removeDrainedGroups(ctx)
		}
		if !errors.Is(err, ErrConcurrentChange) {
			return err
		}
		if err := r.loadLatestMap(ctx); err != nil {
			return err
		}
		r.appliedRoundTrips = nil // The conflict may have prevented their publication.
		if err := r.saveLoadedMap(ctx); err != nil {
			return err
		}
	}
}

func (r *runner) updateReport(update func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.report)
	if r.report.ElapsedSeconds = time.Since(r.startTime).Seconds(); r.OnProgress != nil {
		r.OnProgress(&r.report)
	}
}

func (r *runner) setPhase(phase Phase) {
	r.updateReport(func(report *Report) { report.Phase, report.MapVersion, report.LastError = phase, r.current.Version, "" })
}

func (r *runner) recordFailure(ctx context.Context, err error) {
	if ctx.Err() == nil {
		r.updateReport(func(report *Report) { report.LastError = err.Error() })
	}
}

// publishChange publishes next if it has other groups or another plan, or if the map's signature is from
// an authority that is no longer trusted. Otherwise it completes an interrupted distribution.
func (r *runner) publishChange(ctx context.Context, next *placement.Map) error {
	current := r.current
	if !slices.Equal(next.Groups, current.Groups) || !slices.Equal(next.Sites, current.Sites) || next.Distance != current.Distance ||
		current.Version > 0 && mapsync.VerifyMap(r.maps.Credentials.GetAuthorities(), current) != nil {
		return r.Publish(ctx, next)
	}
	return r.completePublication(ctx, current)
}

// moveRanges starts and finishes batches until none is left. Lost stripes come first.
func (r *runner) moveRanges(ctx context.Context) error {
	r.needsRebuild = len(listGroupsInState(r.current, placement.GroupRemoved)) > 0
	for {
		plan := r.current.PlanMoves()
		r.updateReport(func(report *Report) { report.RemainingMoveCount = len(plan) + len(r.current.Moves) })
		if lostMoves := selectLostMoves(r.current, plan); len(lostMoves) > 0 {
			if err := r.startLostMoves(ctx, lostMoves); err != nil {
				return err
			}
			continue
		}
		finishedCount := len(r.current.Moves)
		if err := r.finishMoves(ctx); err != nil {
			return err
		}
		if unfinished := omitBlockingMoves(r.current); len(unfinished) < finishedCount {
			if err := r.startMoves(ctx, unfinished, nil); err != nil {
				return err
			}
			r.updateReport(func(report *Report) { report.FinishedMoveCount += finishedCount - len(unfinished) })
			continue
		}
		if slices.ContainsFunc(plan, func(move placement.PlannedMove) bool { return r.current.IsRemoved(move.From) }) {
			plan = nil // The next round starts the lost moves that waited for this batch.
			if err := r.rebuildFirstStripes(ctx); err != nil {
				return err
			}
		} else if r.needsRebuild {
			if err := r.moveLostStripes(ctx); err != nil {
				return err
			}
			if err := r.rebuildLostStripes(ctx, false); err != nil {
				return err
			}
			r.needsRebuild = false
		}
		if len(plan) == 0 && finishedCount == 0 {
			return r.moveAllSecrets(ctx, waitOfRetainedVersion)
		}
		batch := selectBatch(plan, r.BatchRangeCount)
		if err := r.moveLateSecrets(ctx, batch); err != nil {
			return err
		}
		if err := r.startMoves(ctx, nil, batch); err != nil {
			return err
		}
		r.updateReport(func(report *Report) {
			report.FinishedMoveCount += finishedCount
			report.RemainingMoveCount -= finishedCount
		})
	}
}

// moveLateSecrets moves the late writes of each key range of batch in which two stripes have
// moved. A further move could give each of two stripes of such a write the site that holds the
// other, and only a refresh could then move them.
func (r *runner) moveLateSecrets(ctx context.Context, batch []placement.PlannedMove) error {
	var ranges []placement.RangeIndex
	for _, move := range batch {
		movedCount := 0
		for stripe := range placement.StripeCount {
			if r.current.GetJoinVersion(move.Range, stripe) > 0 {
				movedCount++
			}
		}
		if movedCount > 1 {
			ranges = append(ranges, move.Range)
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	if err := r.waitForEarlierWrites(ctx); err != nil {
		return err
	}
	return r.moveSecrets(ctx, ranges, waitForOtherMoves)
}

func listAllRanges() (ranges []placement.RangeIndex) {
	for index := range placement.RangeIndex(placement.RangeCount) {
		ranges = append(ranges, index)
	}
	return ranges
}

// startMoves publishes a map with the moves unfinished and batch. It first waits for the
// groups that must give or take votes, because a key range has 3 primary groups meanwhile.
func (r *runner) startMoves(ctx context.Context, unfinished []placement.Move, batch []placement.PlannedMove) error {
	next := r.current.CreateSuccessor()
	next.Moves = slices.Clone(unfinished)
	var groups, substituting []placement.GroupID
	for _, move := range batch {
		next.StartMove(move.Range, move.Stripe, move.To)
		groups = append(groups, next.Ranges[move.Range][:]...)
		if !next.IsRemoved(move.From) {
			substituting = append(substituting, move.From, move.To)
		}
	}
	groups = slices.DeleteFunc(groups, next.IsRemoved)
	err := r.waitForGroups(ctx, PhaseWaiting, groups, "serves", func(placement.GroupID, *ScanReply) bool { return true })
	if err != nil {
		return err
	}
	replies, _ := r.describeGroups(ctx, substituting) // A source need not serve.
	next.SetSubstitutes(func(node placement.NodeID) (process placement.ServingProcess) {
		if reply := replies[node]; reply != nil {
			process.Life, process.InheritedVersion = reply.Life, reply.InheritedVersion
		}
		return process
	})
	return r.Publish(ctx, next)
}

// finishMoves returns once the map's moves may be forgotten.
func (r *runner) finishMoves(ctx context.Context) error {
	if len(r.current.Moves) == 0 {
		return nil
	}
	if err := r.waitForInheritance(ctx); err != nil {
		return err
	}
	var ranges []placement.RangeIndex
	for _, move := range r.current.Moves {
		// A move from before the loss of two groups has no write quorum. Its secrets move with the next one.
		if countRemovedPrimaries(r.current, move.Range) < maxLostGroupCount {
			ranges = append(ranges, move.Range)
		}
	}
	if len(ranges) > 0 {
		if err := r.moveSecrets(ctx, ranges, waitForOtherMoves); err != nil {
			return err
		}
	}
	// Members that restarted meanwhile must inherit again while the previous groups are known.
	return r.waitForInheritance(ctx)
}

// waitForInheritance waits until the target of each move of the map votes. A removed one never does, and
// [runner.startLostMoves] replaces it.
func (r *runner) waitForInheritance(ctx context.Context) error {
	var targets []placement.GroupID
	joinVersions := map[placement.GroupID]uint64{}
	for _, move := range r.current.Moves {
		target := r.current.Ranges[move.Range][move.Stripe]
		if r.current.IsRemoved(target) {
			continue
		}
		targets = append(targets, target)
		joinVersions[target] = max(joinVersions[target], r.current.GetRangeVersion(move.Range))
	}
	hasInherited := func(group placement.GroupID, reply *ScanReply) bool {
		return reply.InheritedVersion >= joinVersions[group]
	}
	return r.waitForGroups(ctx, PhaseInheriting, targets, "has inherited the votes", hasInherited)
}

// removeDrainedGroups waits until the draining groups have no item. No write that names
// them can commit after that: it would have undecided items there. Every member must answer,
// because one of a removed group can obtain no confirmation, and so keeps its items.
func (r *runner) removeDrainedGroups(ctx context.Context) error {
	groups := listGroupsInState(r.current, placement.GroupDraining)
	if len(groups) == 0 {
		return nil
	}
	err := r.repeatUntilDone(ctx, func() (remainingCount int, err error) {
		r.setPhase(PhaseErasing)
		replies, problem := r.describeGroups(ctx, groups)
		for _, reply := range replies {
			remainingCount += int(reply.ItemCount)
		}
		if problem != nil {
			r.recordFailure(ctx, problem)
			return remainingCount + 1, nil
		}
		absent := slices.DeleteFunc(listMembers(groups), func(node placement.NodeID) bool { return replies[node] != nil })
		if remainingCount > 0 {
			if err := r.moveSecrets(ctx, listAllRanges(), waitOfRetainedVersion); err != nil {
				return 0, err
			}
			r.setPhase(PhaseErasing)
			r.recordFailure(ctx, r.addBlockedVersion(describeRemainingItems(replies)))
			return remainingCount + len(absent), nil
		}
		if len(absent) > 0 {
			r.recordFailure(ctx, fmt.Errorf("node %v may still have items, and does not serve; free space if its disk is full, or restart or replace it", absent[0]))
		}
		return len(absent), nil
	})
	if err != nil {
		return err
	}
	next := r.current.CreateSuccessor()
	for _, group := range groups {
		next.Groups[group].State = placement.GroupRemoved
	}
	if err = r.Publish(ctx, next); err == nil {
		r.updateReport(func(report *Report) { report.RemovedGroups = groups })
	}
	return err
}

// repeatUntilDone calls attempt until nothing remains. Progress is a new lowest count, or a
// higher progressCount: a scan of many keys can find more of them than the one before, and move them all.
func (r *runner) repeatUntilDone(ctx context.Context, attempt func() (remainingCount int, err error)) error {
	lowestCount := -1
	err := bulk.RepeatPasses(ctx, r.StallTimeout, func() (result bulk.PassResult, err error) {
		progressCount := r.progressCount.Load()
		remainingCount, err := attempt()
		if r.maps.Map.Get() != r.current {
			return result, ErrConcurrentChange
		}
		if lowestCount < 0 || remainingCount < lowestCount || r.progressCount.Load() > progressCount {
			result.HasProgressed, lowestCount = true, remainingCount
		}
		result.IsDone = remainingCount == 0
		return result, err
	})
	if errors.Is(err, bulk.ErrStalled) {
		return fmt.Errorf("%w for %v in the phase %s", ErrStalled, r.StallTimeout, r.report.Phase)
	}
	return err
}
