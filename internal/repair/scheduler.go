package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
	"sharevault/internal/sharing"
)

const (
	// DefaultBytesPerSecondPerGroup is the default repair budget of a site,
	// divided by its number of groups. It rebuilds a full node in under a minute.
	DefaultBytesPerSecondPerGroup = 200_000_000
	// DefaultDelay is how long a member may be absent before spares take its slots.
	DefaultDelay = 2 * time.Second

	// idleInterval is the period at which an idle scheduler looks for work. It
	// also gathers the keys of single commits into batches.
	idleInterval = 200 * time.Millisecond
	// rescanInterval is the period of scans in an unchanged epoch.
	rescanInterval = 30 * time.Minute
	// readinessTimeout bounds the wait of a scan for members that are catching up.
	readinessTimeout = 10 * time.Second
	stepTimeout      = 10 * time.Second
	// inventoryBytesPerKey approximates the traffic of inspecting one key.
	inventoryBytesPerKey = 48 * placement.GroupSize
	// budgetBurstBytes is the largest charge that the limiter takes at once.
	budgetBurstBytes = 64 << 10
	// stepBudgetTime is the part of the budget that one step aims to use. A step is
	// charged after its bytes have moved, so its size is the burst at the helpers.
	stepBudgetTime = 250 * time.Millisecond
	// maxBytesPerKey is the traffic of rebuilding the largest item from 3 helpers.
	maxBytesPerKey = 3 * sharing.MaxItemSize
)

// Scheduler runs an [Agent]: a scan of the owned keys in each new epoch, a
// throttled worker for the queue that scans and commits feed, and unthrottled
// steps for reads.
type Scheduler struct {
	agent *Agent
	// groupBytesPerSecond is the budget that the members of an epoch share.
	groupBytesPerSecond float64
	delay               time.Duration
	limiter             *rate.Limiter
	// bytesPerKey is a decaying peak of the item bytes that recent steps moved per key.
	bytesPerKey int
	// returns holds the whole stripes that await the move to their primary group.
	queue, returns queue
	urgent         urgentQueue
	// scannedEpoch is the epoch of the last complete scan.
	scannedEpoch    atomic.Pointer[placement.Epoch]
	isScanRequested atomic.Bool
	// announcedGenerations holds the recovery generations that runAnnouncements has handled.
	announcedGenerations atomic.Pointer[[]uint64]
}

// NewScheduler returns a scheduler that moves at most groupBytesPerSecond for the
// whole group, and waits for delay after a member leaves the epoch.
func NewScheduler(agent *Agent, groupBytesPerSecond float64, delay time.Duration) *Scheduler {
	s := &Scheduler{agent: agent, groupBytesPerSecond: groupBytesPerSecond, delay: delay, bytesPerKey: maxBytesPerKey}
	s.limiter = rate.NewLimiter(rate.Limit(groupBytesPerSecond/placement.GroupSize), budgetBurstBytes)
	s.urgent.wakeup = make(chan struct{}, 1)
	s.announcedGenerations.Store(new(make([]uint64, len(agent.Replica.GetGenerations()))))
	return s
}

// AddKey queues key for inspection and repair. It does not block. Until the
// inspection, the stripe counts as lacking one share.
func (s *Scheduler) AddKey(key placement.KeyID) {
	s.queue.addKey(&Finding{Key: key, MissingShareCount: 1})
}

// RequestScan starts a scan of all keys, owned or not, after the node lost items
// whose keys it does not know.
func (s *Scheduler) RequestScan() { s.isScanRequested.Store(true) }

// Statistics describe one node's part in repair.
type Statistics struct {
	Backlog
	// IsScanComplete is true if Backlog covers every owned key in the active epoch.
	IsScanComplete bool
	// RebuiltFromThreeCount and RebuiltFromFourCount count the items that this
	// process rebuilt, by number of helpers.
	RebuiltFromThreeCount, RebuiltFromFourCount uint64
	// DigestMismatchCount counts the sums that were discarded.
	DigestMismatchCount uint64
}

// GetStatistics returns the current statistics.
func (s *Scheduler) GetStatistics() Statistics {
	view, scanned := s.agent.GetView(), s.scannedEpoch.Load()
	isScanComplete := view != nil && scanned != nil && *scanned == view.Epoch && !s.isScanRequested.Load() &&
		s.hasAnnounced(s.agent.Replica.GetGenerations())
	// A key moves between the queues by entering one before it leaves the other.
	returnCount := s.returns.getBacklog().StripeCount
	backlog := s.queue.getBacklog()
	backlog.ReturnCount = max(returnCount, s.returns.getBacklog().StripeCount)
	return Statistics{
		IsScanComplete: isScanComplete, Backlog: backlog, DigestMismatchCount: s.agent.digestMismatchCount.Load(),
		RebuiltFromThreeCount: s.agent.rebuiltCounts[3].Load(), RebuiltFromFourCount: s.agent.rebuiltCounts[4].Load(),
	}
}

// Run works until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range urgentWorkerCount {
		workers.Go(func() { s.runUrgentSteps(ctx) })
	}
	workers.Go(func() { s.runAnnouncements(ctx) })
	workers.Go(func() { s.runReturns(ctx) })
	var members placement.MemberSet
	var resumeAt, scannedAt time.Time
	for ctx.Err() == nil {
		view := s.agent.GetView()
		if view == nil || !s.agent.Replica.IsReady() {
			sleep(ctx, idleInterval)
			continue
		}
		if members&^view.Members != 0 || members == 0 && view.Members != placement.AllMembers {
			resumeAt = time.Now().Add(s.delay)
		}
		members = view.Members
		s.limiter.SetLimit(rate.Limit(s.groupBytesPerSecond / float64(members.Count())))
		if scanned := s.scannedEpoch.Load(); scanned == nil || *scanned != view.Epoch || s.isScanRequested.Load() || time.Since(scannedAt) > rescanInterval {
			s.scanKeys(ctx, view)
			scannedAt = time.Now()
		} else if time.Now().Before(resumeAt) || !s.runStep(ctx, view) {
			sleep(ctx, idleInterval)
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// scanKeys queues every owned key whose stripe is not known to be complete. It
// stops early if the epoch ends.
func (s *Scheduler) scanKeys(ctx context.Context, view *View) {
	listKeys := func(bucket replica.Bucket) []placement.KeyID { return s.agent.ListOwnedKeys(view, bucket) }
	if s.isScanRequested.Load() {
		s.scannedEpoch.Store(nil)
		s.isScanRequested.Store(false)
		listKeys = s.agent.Replica.ListKeys
	}
	isCurrent := func() bool { return ctx.Err() == nil && session{Agent: s.agent, view: view}.isCurrent() }
	readinessContext, cancel := context.WithTimeout(ctx, readinessTimeout)
	for readinessContext.Err() == nil && isCurrent() && !s.agent.IsGroupReady(readinessContext, view) {
		sleep(readinessContext, idleInterval)
	}
	cancel()
	synchronizationContext, cancel := context.WithTimeout(ctx, stepTimeout)
	s.agent.SynchronizeMembers(synchronizationContext)
	cancel()
	var keys []placement.KeyID
	for bucket := range replica.BucketCount {
		keys = append(keys, listKeys(replica.Bucket(bucket))...)
		for len(keys) >= maxBatchSize || len(keys) > 0 && bucket == replica.BucketCount-1 {
			if !isCurrent() {
				return
			}
			count := min(len(keys), maxBatchSize)
			s.inspectKeys(ctx, view, keys[:count])
			keys = keys[count:]
		}
	}
	s.scannedEpoch.Store(&view.Epoch)
}

func (s *Scheduler) inspectKeys(ctx context.Context, view *View, keys []placement.KeyID) {
	stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for _, finding := range s.agent.InspectStripes(stepContext, view, keys) {
		if !finding.IsComplete {
			s.queue.addKey(&finding)
		}
	}
	s.chargeBudget(ctx, len(keys)*inventoryBytesPerKey)
}

// runStep repairs one batch of the queue, and reports whether the batch was full.
func (s *Scheduler) runStep(ctx context.Context, view *View) bool {
	stepBytes := float64(s.limiter.Limit()) * stepBudgetTime.Seconds()
	batchSize := int(min(max(stepBytes/float64(s.bytesPerKey), 1), maxBatchSize))
	keys := s.queue.takeKeys(time.Now(), batchSize)
	stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	findings, byteCount := session{Agent: s.agent, view: view}.repairStripes(stepContext, keys, false)
	for index := range findings {
		finding := &findings[index]
		// Both cases need a ballot, which runReturns paces.
		if isWhole := finding.AwaitsReturn && finding.AwaitingCount == 0; isWhole || finding.IsHandoff && finding.IsUndecodable {
			s.returns.addKey(&Finding{Key: finding.Key})
			finding.IsComplete = isWhole
		}
		s.queue.finishStep(finding, time.Now())
	}
	if byteCount > 0 {
		s.bytesPerKey = max(byteCount/len(keys), s.bytesPerKey/2, 1)
	}
	s.chargeBudget(ctx, byteCount+len(keys)*inventoryBytesPerKey)
	return len(keys) == batchSize
}

// chargeBudget waits until the budget covers byteCount bytes that were just moved.
func (s *Scheduler) chargeBudget(ctx context.Context, byteCount int) {
	var delay time.Duration
	for now := time.Now(); byteCount > 0; byteCount -= budgetBurstBytes {
		delay = s.limiter.ReserveN(now, min(byteCount, budgetBurstBytes)).DelayFrom(now)
	}
	if delay > 0 {
		sleep(ctx, delay)
	}
}
