package repair

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// DefaultDelay is the least result of [GetDefaultDelay].
	DefaultDelay = 2 * time.Second
	// restartTimePerRecord exceeds the 3.3 µs per record that a restart under load takes.
	restartTimePerRecord = 4 * time.Microsecond

	// idleInterval is the period at which the reconciliation loop looks for work. It
	// also gathers the keys of single commits into batches.
	idleInterval = 200 * time.Millisecond
	// stepTimeout bounds the inventory of a step, and each round of its orders.
	stepTimeout = 10 * time.Second
)

// GetDefaultDelay returns how long members wait before spares take the slots of the
// others. If only one is absent, the delay outlasts its restart with recordCount
// records: a spare stays bound for life, so a rolling restart would use up all 3. A dead machine
// gets the delay of an empty set of members.
func GetDefaultDelay(members placement.MemberSet, recordCount int) time.Duration {
	if members.Count() < placement.GroupSize-1 {
		return DefaultDelay
	}
	return max(DefaultDelay, time.Duration(recordCount)*restartTimePerRecord)
}

// Scheduler runs an [Agent]. Events and scans add keys to its queue, and [Scheduler.Run] repairs them
// within the budget. Its other methods are safe for concurrent use.
type Scheduler struct {
	agent     *Agent
	runtime   timing.Runtime
	getBudget func() Budget
	getDelay  func(members placement.MemberSet) time.Duration
	// state is the result of the loop's latest iteration, and wakeup starts the next.
	state  atomic.Pointer[groupState]
	wakeup timing.Signal

	// returns holds the whole stripes that await the move to their primary group.
	queue, returns queue
	queueSize      inspectionSizer
	scans          scanProgress
	budget         ownerBudget
	sizer          *stepSizer
	// workerCount counts the running workers, and stepCount the steps that they have started.
	workerCount, stepCount atomic.Int64

	// Each of the other fields belongs to one job.
	announcements announcementProgress
	margins       marginTracker
	handoffs      recentHandoffs
	pending       pendingProgress
	primaryGroups map[placement.GroupID]groupReachability
	// differenceAges is the last result of [selectDueBuckets].
	differenceAges map[replica.Bucket]uint
	// formerRangePassCount counts the calls of checkFormerRanges since the group had no former range.
	formerRangePassCount int
	bindingsDueAt        time.Time
	dialedFailureCount   int
}

// NewScheduler returns a scheduler that moves at most the current budget for the
// whole group, and waits for getDelay of the remaining members after one leaves the epoch.
func NewScheduler(agent *Agent, getBudget func() Budget, getDelay func(members placement.MemberSet) time.Duration) *Scheduler {
	s := &Scheduler{
		agent: agent, runtime: agent.Runtime, getBudget: getBudget, getDelay: getDelay, wakeup: timing.NewSignal(),
		sizer: newStepSizer(), primaryGroups: map[placement.GroupID]groupReachability{},
	}
	s.state.Store(new(groupState))
	s.budget.runtime = s.runtime
	s.budget.limiter = rate.NewLimiter(rate.Limit(getBudget().Pace/placement.GroupSize), budgetBurstBytes)
	agent.intake = newIntakePacer(s.runtime, getBudget().Limit)
	agent.lease.turn = timing.NewSemaphore(1)
	s.announcements.state.Store(&announcementState{generations: make([]uint64, len(agent.Replica.GetGenerations()))})
	return s
}

// AddKey queues key, of which a stripe has lost an item, and ends a hold-off. It does not block. Until the
// inspection, the stripe counts as lacking one share besides those of its absent homes.
func (s *Scheduler) AddKey(key placement.KeyID) {
	if view := s.agent.GetView(); view != nil {
		s.agent.members.reportLoss(placement.AllMembers &^ view.Members)
	} else {
		s.agent.members.reportLoss(s.agent.members.getPlannedMembers())
	}
	finding := newBlankFinding(stripeID{Key: key})
	finding.MissingShareCount = min(1+s.agent.countAbsentShares(key, 0), placement.SharesPerStripe)
	s.queue.addKey(finding)
}

// HandleViewChange has the loop apply the current view at once. It does not block.
func (s *Scheduler) HandleViewChange() { s.runtime.SendSignal(s.wakeup) }

// HandleCommit queues key if its newly learned stripe needs an inspection. It does not block.
func (s *Scheduler) HandleCommit(key placement.KeyID, stripe replica.Stripe, isNotice bool) {
	id := stripeID{Key: key}
	if stripe.IsReplaced {
		id.WriteID = stripe.WriteID
	}
	if stripe.IsHandoff {
		s.handoffs.addKey(key)
	}
	switch s.agent.ClassifyCommit(key, stripe, isNotice) {
	case CommitIncomplete:
		var lacking placement.MemberSet
		if !s.agent.Replica.HasItem(stripe.WriteID) {
			lacking = lacking.Add(s.agent.Self.Member)
		}
		s.queue.addKey(&Finding{
			subject:           subject{stripeID: id, isRetained: stripe.IsReplaced},
			MissingShareCount: max(1, s.agent.countAbsentShares(key, lacking)),
		})
	case CommitUnconfirmed:
		s.queue.addUnconfirmedKey(id)
	case CommitRegular:
	}
}

// ListUndecodableKeys returns up to limit keys of committed writes that [Backlog.UndecodableCount] or, after those,
// [Backlog.UndecodableRetainedCount] counts, in cyclic order from start.
// Each is from this member's last inventory, which it repeats every few seconds.
func (s *Scheduler) ListUndecodableKeys(start placement.KeyID, limit int) []placement.KeyID {
	return s.queue.listUndecodableKeys(start, limit)
}

// Statistics describe one node's part in repair.
type Statistics struct {
	Backlog
	// IsScanComplete is true if Backlog covers every owned key in the active epoch.
	// Until then, its ItemCount includes an estimate.
	IsScanComplete bool
	// RebuiltFromThreeCount and RebuiltFromFourCount count the items that this
	// process rebuilt, by number of helpers.
	RebuiltFromThreeCount, RebuiltFromFourCount uint64
	// DigestMismatchCount counts the sums that were discarded.
	DigestMismatchCount uint64
}

// GetStatistics returns the current statistics.
func (s *Scheduler) GetStatistics() Statistics {
	view := s.agent.GetView()
	isScanComplete := s.hasScanned(view) && s.hasAnnounced(view)
	// A key moves between the queues by entering one before it leaves the other.
	returnCount := s.returns.getBacklog().StripeCount
	backlog := s.queue.getBacklog()
	backlog.ReturnCount = max(returnCount, s.returns.getBacklog().StripeCount)
	if latest := s.scans.latest.Load(); latest != nil {
		backlog.ItemCount += latest.estimateRemainingItems()
	}
	pending := s.pending.inspection.Load()
	if pending != nil {
		backlog.addBacklog(&pending.backlog)
	}
	isScanComplete = isScanComplete && pending != nil && pending.epoch == view.Epoch
	return Statistics{
		IsScanComplete: isScanComplete && backlog.UnverifiedCount == 0, Backlog: backlog, DigestMismatchCount: s.agent.digestMismatchCount.Load(),
		RebuiltFromThreeCount: s.agent.rebuiltCounts[3].Load(), RebuiltFromFourCount: s.agent.rebuiltCounts[4].Load(),
	}
}
