package retirement

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
)

const (
	// An idle worker makes up to maxIdleCallsPerSecond calls, in rounds of at least minRoundInterval.
	maxIdleCallsPerSecond = 50
	minRoundInterval      = time.Second
	// burstCount makes up for late timers. A larger burst delays requests.
	burstCount = 2
	// overloadRateFraction keeps the most exposed writes served under a lasting overload.
	overloadRateFraction = 0.1
	maxConcurrentCount   = 512
	// maxConfirmerCount members are asked about a page. A binding may be unknown to 3, and one may lie.
	maxConfirmerCount = placement.SpareCount + 2
	logInterval       = time.Minute
)

// maxAwaitedSkew bounds the time for which a worker ignores a retirement that is ahead of its clock.
const maxAwaitedSkew = 10 * time.Minute

// Cluster is a worker's access to the nodes.
type Cluster struct {
	GetMap      func() *placement.Map
	Call        CallFunc
	RefreshPath func(ctx context.Context, target refresh.Target) (refresh.Outcome, error)
}

// ConnectSession returns the cluster of session.
func ConnectSession(session *refresh.Session) Cluster {
	return Cluster{GetMap: session.GetMap().Get, Call: session.GetDealer().Call, RefreshPath: session.RefreshPath}
}

// roundState is what the last survey found.
type roundState struct {
	table             Table
	tableDigest       uint64
	unavailableGroups []placement.GroupID
	repairingGroups   []placement.GroupID
}

// newRoundState modifies surveyed.
func newRoundState(surveyed, previous Table) *roundState {
	state, now := new(roundState), convertTime(time.Now())
	for group := range surveyed {
		if surveyed[group] == unknownGroup {
			state.unavailableGroups = append(state.unavailableGroups, placement.GroupID(group))
		}
		for index := range surveyed[group] {
			if member := &surveyed[group][index]; member.RetiredAt > now {
				member.redateRetirement(&previous.GetGroup(placement.GroupID(group))[index], now)
			}
		}
	}
	state.table = surveyed.inheritGroups(previous)
	state.tableDigest = state.table.computeDigest()
	return state
}

// redateRetirement takes a time of the future. Each refresh would leave that holder counted, and be repeated
// endlessly. The holder counts once a near time has come, and otherwise from the worker's first sight of its
// retirement, which is an upper bound too.
func (m *MemberState) redateRetirement(previous *MemberState, now register.Timestamp) {
	if m.RetiredAt-now <= register.Timestamp(maxAwaitedSkew.Microseconds()) {
		m.RetiredAt = m.ExpiredAt
		return
	}
	m.RetiredAt = now
	if previous.RetiredAt != 0 && m.Incarnation == previous.Incarnation && m.DiskCreatedAt == previous.DiskCreatedAt &&
		m.IsDead == previous.IsDead {
		m.RetiredAt = previous.RetiredAt
	}
	if m.RetiredAt < getExpiryLimit() {
		m.ExpiredAt = m.RetiredAt
	}
}

// worker is the state of one [RefreshDueWrites].
type worker struct {
	Cluster
	options  refresh.RenewalOptions
	assigned refresh.NodeAssignment
	logger   *slog.Logger
	queue    *jobQueue
	damage   damageTracker
	round    atomic.Pointer[roundState]
	// rateBits holds the float64 refreshes per second of this worker without an overload.
	rateBits atomic.Uint64
	// dueCounts maps each placement.NodeID to the DueCount of its last [Page].
	dueCounts                   sync.Map
	refreshedCount, failedCount atomic.Int64
	lastError                   atomic.Pointer[error]
}

// RefreshDueWrites refreshes the due writes of the nodes that assigned gives it, those with the most retired
// holders first, until ctx ends. options must be valid. The worker keeps no state that it cannot fetch again.
func RefreshDueWrites(
	ctx context.Context, cluster Cluster, assigned refresh.NodeAssignment, options refresh.RenewalOptions,
	logger *slog.Logger,
) {
	w := &worker{Cluster: cluster, options: options, assigned: assigned, logger: logger, queue: newJobQueue()}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { w.runJobs(ctx) })
	var survey Survey
	var table Table
	var loggedAt time.Time
	pacer := pacer{maxRate: options.MaxSecretsPerSecond}
	for ctx.Err() == nil {
		clusterMap := w.GetMap()
		round := newRoundState(survey.FetchTable(ctx, w.Call, clusterMap), table)
		round.repairingGroups, table = survey.listRepairingGroups(), round.table
		w.round.Store(round)
		nodes := slices.Collect(clusterMap.AllNodes())
		nodeCount := len(nodes)
		nodes = slices.DeleteFunc(nodes, func(node placement.NodeID) bool { return !assigned.OwnsNode(node) })
		secretsPerSecond := pacer.updateRate(w.countDueWrites(nodes), len(nodes), nodeCount)
		w.rateBits.Store(math.Float64bits(secretsPerSecond))
		for _, node := range nodes {
			tasks.Go(func() { w.serveNode(ctx, node) })
		}
		if time.Since(loggedAt) >= logInterval && w.logResults() {
			loggedAt = time.Now()
		}
		callTime := time.Duration(len(nodes)+len(table)) * time.Second / maxIdleCallsPerSecond
		_ = timing.SleepFor(ctx, max(minRoundInterval, callTime))
	}
}

func (w *worker) countDueWrites(nodes []placement.NodeID) (total float64) {
	for _, node := range nodes {
		if count, isKnown := w.dueCounts.Load(node); isKnown {
			total += float64(count.(uint32)) / listerCount
		}
	}
	return total
}

// serveNode takes pages from node for as long as each leads to a refresh. A node that lists false or
// failing writes thus gets one page in each round.
func (w *worker) serveNode(ctx context.Context, node placement.NodeID) {
	for hasProgress := true; hasProgress && w.assigned.OwnsNode(node); {
		page := w.takePage(ctx, node)
		writes := w.confirmWrites(ctx, node, page.Writes)
		minPriority, results, jobCount := w.queue.getNextPriority(node), make(chan bool, len(writes)), 0
		for _, write := range writes {
			id := jobID{write.ListedWrite, getPriority(write.HolderCount, page.IsStalled)}
			if id.priority >= minPriority && w.queue.addJob(job{id, node, results}) {
				jobCount++
			}
		}
		hasProgress = false
		for range jobCount {
			select {
			case isRefreshed := <-results:
				hasProgress = hasProgress || isRefreshed
			case <-ctx.Done():
				return
			}
		}
	}
}

// takePage asks only for writes that precede those that the worker already has of node.
func (w *worker) takePage(ctx context.Context, node placement.NodeID) (page Page) {
	round := w.round.Load()
	request := &TakeRequest{
		TableDigest: round.tableDigest, MinPriority: w.queue.getNextPriority(node),
		UnavailableGroups: round.unavailableGroups, RepairingGroups: round.repairingGroups,
		DamagedGroups: w.damage.listDamagedGroups(),
	}
	err := w.Call.callWithTimeout(ctx, node, request, &page)
	if err == nil && page.NeedsTable {
		request.Table = round.table
		err = w.Call.callWithTimeout(ctx, node, request, &page)
	}
	if err != nil {
		page = Page{} // The next round retries.
	}
	w.dueCounts.Store(node, page.DueCount)
	return page
}

// confirmWrites returns those of claims that another member of lister's group also finds due, with the
// lower of the two counts.
func (w *worker) confirmWrites(ctx context.Context, lister placement.NodeID, claims []DueWrite) (writes []DueWrite) {
	if len(claims) == 0 {
		return nil
	}
	deadMembers := w.round.Load().table.GetGroup(lister.Group).getDeadMembers()
	members := slices.Collect((placement.AllMembers &^ deadMembers).Remove(lister.Member).All())
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	confirmedCounts := map[refresh.ListedWrite]uint8{}
	pending := slices.Clone(claims)
	for _, member := range members[:min(len(members), maxConfirmerCount)] {
		var page Page
		node := placement.NodeID{Group: lister.Group, Member: member}
		if len(pending) == 0 || w.Call.callWithTimeout(ctx, node, &ConfirmRequest{Page{Writes: pending}}, &page) != nil {
			continue
		}
		for _, write := range page.Writes {
			confirmedCounts[write.ListedWrite] = max(confirmedCounts[write.ListedWrite], write.HolderCount)
		}
		pending = slices.DeleteFunc(pending, func(claim DueWrite) bool {
			return confirmedCounts[claim.ListedWrite] >= claim.HolderCount
		})
	}
	for _, claim := range claims {
		claim.HolderCount = min(claim.HolderCount, confirmedCounts[claim.ListedWrite])
		if delete(confirmedCounts, claim.ListedWrite); claim.HolderCount > 0 {
			writes = append(writes, claim)
		}
	}
	return writes
}

func (w *worker) runJobs(ctx context.Context) {
	var tasks errgroup.Group
	tasks.SetLimit(maxConcurrentCount)
	limiter := rate.NewLimiter(1, burstCount)
	for {
		taken, isFound := w.queue.takeJob(ctx)
		secretsPerSecond := math.Float64frombits(w.rateBits.Load())
		if taken.priority > DueHolderCount {
			// These are a hundredth of the refreshes and nearly all of the risk: see journal/most-exposed-writes.md.
			secretsPerSecond = w.options.MaxSecretsPerSecond
		}
		if w.options.IsOverloaded != nil && w.options.IsOverloaded() {
			secretsPerSecond *= overloadRateFraction
		}
		if limiter.SetLimit(rate.Limit(max(secretsPerSecond, 1))); !isFound || limiter.Wait(ctx) != nil {
			break
		}
		tasks.Go(func() error {
			// It fails until the available groups have repaired all items, so repair stays inside the site.
			target := refresh.Target{Path: taken.Path, WriteID: taken.WriteID, MayHandOff: true}
			outcome, err := w.RefreshPath(ctx, target)
			if err != nil {
				w.lastError.Store(&err)
				w.failedCount.Add(1)
				w.damage.recordFailure(err)
			} else if outcome == refresh.OutcomeRefreshed {
				w.refreshedCount.Add(1)
			}
			w.queue.finishJob(taken, outcome == refresh.OutcomeRefreshed)
			return nil
		})
	}
	_ = tasks.Wait() // No task fails.
}

// logResults logs and resets the counts, unless they are zero.
func (w *worker) logResults() (isLogged bool) {
	refreshedCount, failedCount := w.refreshedCount.Swap(0), w.failedCount.Swap(0)
	if refreshedCount+failedCount == 0 {
		return false
	}
	attributes := []any{"refreshed", refreshedCount, "failed", failedCount}
	if err := w.lastError.Swap(nil); err != nil {
		attributes = append(attributes, "last_error", *err)
	}
	w.logger.Info("refreshed writes with retired holders", attributes...)
	return true
}
