package repair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// RescanInterval is the period of the scans that do not rely on summaries.
	RescanInterval = 30 * time.Minute
	// itemsPerMultiLossStripe is the ratio above which stripes that lack several items are
	// not worth a second inventory of all others. The loss of two members gives a ratio of 3.
	itemsPerMultiLossStripe = 20
	// maxSampleItemCount is the number of missing items at which a scan waits for the end of a repair delay.
	maxSampleItemCount = 400
	// maxSampleWait bounds that wait, during which the backlog is only an estimate.
	maxSampleWait = 15 * time.Second
)

// scanScope selects the keys of a scan. Each scope includes the previous ones.
type scanScope uint8

const (
	// scopeSuspects has the owned keys that the survey does not show to be complete.
	scopeSuspects scanScope = iota
	scopeOwned
	scopeAll
)

// scan is one pass over the keys, which the steps share. It holds only keys and their suspects, so it
// continues in later epochs until the next scan starts at its position.
type scan struct {
	basis scanBasis
	scope scanScope
	// survey is valid only in the epoch of basis.
	survey *Survey
	cursor keyCursor
	size   inspectionSizer
	// awaitingCount counts the items that the scan has found awaiting repair, and
	// multiLossCount the decodable stripes that lacked several.
	awaitingCount, multiLossCount atomic.Int64
	// isCovered is true if the members that can answer were scanned before, so that the backlog stays complete.
	isCovered bool

	mutex sync.Mutex
	// isExhausted is true once the cursor has returned its last key. stepCount counts the steps in progress.
	isExhausted bool
	stepCount   int
	// retainedKeys holds the inspected keys that have stripes of retained writes. Those follow all latest ones.
	retainedKeys []retainedKey
	// overdueKeys holds the retainedKeys of an unfinished earlier scan. They get one of stepCycleLength steps, because
	// frequent epochs let no scan reach its own. takeCount counts the calls of takeStripes in all scans.
	overdueKeys []retainedKey
	takeCount   int
	// slowStripes holds the stripes that need a slow member. They share steps, so that no other stripe waits for it.
	slowStripes []stripeID
}

type retainedKey struct {
	key         placement.KeyID
	stripeCount uint8
}

// scanProgress is the state of the scans of one life.
type scanProgress struct {
	// latest is nil before the first scan.
	latest atomic.Pointer[scan]
	// synchronized is the basis of the last complete synchronization.
	synchronized atomic.Pointer[scanBasis]
	// requestCount counts the calls of [Scheduler.RequestScan], and servedCount those that latest covers.
	requestCount, servedCount atomic.Uint64
	// rescanAt belongs to the job that starts scans.
	rescanAt time.Time
}

// RequestScan starts a scan of all keys, owned or not, after the node lost items
// whose keys it does not know.
func (s *Scheduler) RequestScan() { s.scans.requestCount.Add(1) }

func (p *scanProgress) isRequested() bool { return p.servedCount.Load() != p.requestCount.Load() }

func (p *scanProgress) isSynchronized(basis scanBasis) bool {
	synchronized := p.synchronized.Load()
	return synchronized != nil && *synchronized == basis
}

// hasScanned reports whether the queue has every incomplete stripe that this member owns in view.
func (s *Scheduler) hasScanned(view *View) bool {
	// A new scan is published before it counts as the answer to a request.
	isRequested, basis, latest := s.scans.isRequested(), s.state.Load().getBasis(), s.scans.latest.Load()
	return view != nil && basis.epoch == view.Epoch && !isRequested && s.scans.isSynchronized(basis) &&
		latest != nil && latest.basis == basis && (latest.isCovered || latest.isFinished())
}

// isUrgent reports whether a scan in state can find a loss or a target that the latest scan could not. Any
// other scan first waits for the members that are catching up, without which it must inspect every key.
func (s *Scheduler) isUrgent(state *groupState) bool {
	latest, basis := s.scans.latest.Load(), state.getBasis()
	return s.scans.isRequested() || latest != nil &&
		(latest.basis.members&^basis.members != 0 || basis.getReadyMembers()&^latest.basis.getReadyMembers() != 0)
}

// mayScan reports whether enough members of state answer, and no other is worth a wait.
func (s *Scheduler) mayScan(state *groupState) bool {
	return state.isProbed && state.getBasis().getReadyMembers().Count() >= placement.MinActiveMemberCount &&
		(!state.awaitsReadiness || s.isUrgent(state))
}

func (s *Scheduler) isSynchronizationDue(state *groupState) bool {
	return !s.scans.isSynchronized(state.getBasis()) && s.mayScan(state)
}

// synchronizeRecords merges the commits that this member has missed. Each queues its key if that needs a step.
func (s *Scheduler) synchronizeRecords(ctx context.Context, state *groupState) {
	synchronizationContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	s.agent.SynchronizeMembers(synchronizationContext)
	cancel()
	if latest := s.scans.latest.Load(); latest == nil || latest.basis == state.getBasis() || s.isUrgent(state) {
		s.updateComparison(ctx, state.view) // The scan has not waited, and its comparison may have more differences.
	}
	s.scans.synchronized.Store(new(state.getBasis()))
}

func (s *Scheduler) isScanDue(state *groupState) bool {
	latest, basis := s.scans.latest.Load(), state.getBasis()
	switch {
	case !s.mayScan(state):
		return false
	case latest == nil || s.isUrgent(state):
		return true
	case latest.basis != basis:
		// A member that returns from a partition would own every key whose record it has yet to merge.
		return s.scans.isSynchronized(basis)
	default:
		return latest.isFinished() && s.runtime.GetTime().After(s.scans.rescanAt)
	}
}

// startScan replaces the latest scan by one for state. That starts where an unfinished scan has stopped.
func (s *Scheduler) startScan(ctx context.Context, state *groupState) {
	previous, requestCount, view := s.scans.latest.Load(), s.scans.requestCount.Load(), state.view
	next := &scan{basis: state.getBasis(), scope: s.chooseScanScope(previous)}
	next.isCovered = next.scope == scopeOwned && s.hasScanned(view)
	takesSurvey := next.scope == scopeSuspects && state.unready == 0 && s.budget.permitsSurvey()
	comparison := s.updateComparison(ctx, view)
	if takesSurvey {
		surveyContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
		var byteCount int
		next.survey, byteCount = s.agent.TakeSurvey(surveyContext, view)
		cancel()
		comparison.addSuspects(next.survey)
		s.budget.addScanDebt(byteCount)
	}
	if !s.newSession(state).isCurrent() {
		// The results are void. Unless a scan is in progress, a list for the new epoch keeps the steps busy.
		if view = s.agent.GetView(); view == nil || previous != nil && previous.hasKeys() {
			return
		}
		next.survey, next.isCovered = nil, false
	}
	listedView := &View{Epoch: view.Epoch, Members: view.Members} // The scan must not retain the epoch's keys.
	next.cursor = s.newKeyCursor(func(bucket replica.Bucket) []placement.KeyID {
		if next.scope == scopeAll {
			return s.agent.Replica.ListKeys(bucket)
		}
		return s.agent.ListKeysToInspect(listedView, next.survey, bucket)
	})
	if next.cursor.startFraction = uint16(view.Epoch.Nonce); previous != nil {
		next.cursor.start = previous.cursor.getPosition()
		next.inheritOverdueKeys(previous)
	}
	next.cursor.listFirstWindow()
	if s.scans.latest.Store(next); next.scope != scopeSuspects || previous == nil {
		s.scans.rescanAt = s.runtime.GetTime().Add(RescanInterval)
	}
	s.scans.servedCount.Store(requestCount)
}

// chooseScanScope keeps the scope of an unfinished scan: the summaries do not show the losses that it seeks.
func (s *Scheduler) chooseScanScope(previous *scan) (scope scanScope) {
	if previous != nil && !previous.isFinished() {
		scope = previous.scope
	}
	switch {
	case s.scans.isRequested():
		return scopeAll
	case previous != nil && s.runtime.GetTime().After(s.scans.rescanAt):
		return max(scope, scopeOwned)
	default:
		return scope
	}
}

func (s *Scheduler) newKeyCursor(listKeys func(replica.Bucket) []placement.KeyID) keyCursor {
	return keyCursor{
		bucketCount: s.agent.countBuckets(), gate: s.agent.Gate, listKeys: listKeys,
		hasRecords: s.agent.Replica.HasRecords, locateRecords: s.agent.Replica.Storage.LocateRecords,
	}
}

func (s *Scheduler) hasScanDebt(*groupState) bool { return s.budget.hasScanDebt() }

// updateComparison compares the records of the members of view, within the budget.
func (s *Scheduler) updateComparison(ctx context.Context, view *View) *recordComparison {
	comparisonContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	comparison, byteCount := s.agent.compareRecords(comparisonContext, view)
	cancel()
	s.budget.addScanDebt(byteCount)
	return comparison
}

func (s *scan) hasKeys() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !s.isExhausted || len(s.retainedKeys)+len(s.slowStripes) > 0
}

func (s *scan) isFinished() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isExhausted && len(s.retainedKeys)+len(s.slowStripes) == 0 && s.stepCount == 0
}

// isRunnable reports whether s has keys for a step in state. A parked key needs a second inventory, so
// shortly before the end of a repair delay the scan takes only a sample.
func (s *scan) isRunnable(state *groupState, now time.Time) bool {
	delay := state.deferralEndAt.Sub(now)
	isSampled := state.deferred != 0 && delay < maxSampleWait && s.awaitingCount.Load() >= maxSampleItemCount
	return s.hasKeys() && (!isSampled || s.hasMultiLossStripes())
}

// removeSlowStripes returns the stripes of findings that need a slow member, and has their findings end their queue entries.
func removeSlowStripes(findings []Finding) (ids []stripeID) {
	for index := range findings {
		if id := findings[index].getID(); findings[index].needsSlowMember {
			ids, findings[index] = append(ids, id), Finding{subject: subject{stripeID: id}, IsComplete: true}
		}
	}
	return ids
}

// addSlowStripes has later steps inspect ids, which must not be in a step.
func (s *scan) addSlowStripes(ids []stripeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.slowStripes = append(s.slowStripes, ids...)
}

// takeSlowStripes returns size of those stripes or none, and after the last key also fewer.
func (s *scan) takeSlowStripes(size int) (ids []stripeID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.slowStripes) >= size || s.isExhausted {
		size = min(size, len(s.slowStripes))
		ids, s.slowStripes = s.slowStripes[:size:size], s.slowStripes[size:]
	}
	return ids
}

// takeStripes returns the next stripes of one step.
func (s *scan) takeStripes(ctx context.Context, step session, minStripeCount int) []stripeID {
	size := max(s.size.getKeyCount(), minStripeCount)
	s.mutex.Lock()
	s.takeCount++
	isExhausted, isOverdueTurn := s.isExhausted, len(s.overdueKeys) > 0 && s.takeCount%stepCycleLength == 0
	s.mutex.Unlock()
	switch {
	case isExhausted:
		return s.takeRetainedStripes(ctx, step, &s.retainedKeys, size)
	case isOverdueTurn:
		return s.takeRetainedStripes(ctx, step, &s.overdueKeys, size)
	}
	keys := s.cursor.takeKeys(size)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(keys) < size {
		s.isExhausted, s.overdueKeys = true, nil
	}
	return listLatestStripes(keys)
}

// inheritOverdueKeys must precede the first step of s. If previous still has overdueKeys, its retainedKeys are omitted, which
// bounds the list. A later cycle of the cursor finds them again.
func (s *scan) inheritOverdueKeys(previous *scan) {
	previous.mutex.Lock()
	defer previous.mutex.Unlock()
	// No scan overwrites an element of either list.
	if s.overdueKeys, s.takeCount = previous.overdueKeys, previous.takeCount; len(s.overdueKeys) == 0 {
		s.overdueKeys = previous.retainedKeys
	}
}

// takeRetainedStripes removes the next keys of list, a field of s, that had at most size stripes at their
// inspection, or one key. It returns their stripes.
func (s *scan) takeRetainedStripes(ctx context.Context, step session, list *[]retainedKey, size int) []stripeID {
	s.mutex.Lock()
	keyCount := 0
	for stripeCount := 0; keyCount < len(*list); keyCount++ {
		if stripeCount += int((*list)[keyCount].stripeCount); stripeCount > size && keyCount > 0 {
			break
		}
	}
	taken := (*list)[:keyCount]
	if *list = (*list)[keyCount:]; len(*list) == 0 {
		*list = nil
	}
	s.mutex.Unlock()
	keys := make([]placement.KeyID, len(taken))
	for index := range taken {
		keys[index] = taken[index].key
	}
	return step.listRetainedStripes(ctx, keys)
}

// addRetainedKeys has later steps inspect the retained writes of the keys of findings.
func (s *scan) addRetainedKeys(findings []Finding) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range findings {
		if stripeCount := len(findings[index].retained); stripeCount > 0 {
			s.retainedKeys = append(s.retainedKeys, retainedKey{findings[index].Key, uint8(stripeCount)})
		}
	}
}

// beginStep must precede the taking of stripes, and endStep follow their step.
func (s *scan) beginStep() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stepCount++
}

func (s *scan) endStep() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stepCount--
}

// countLosses adds the findings of the latest writes of tasks to the sample.
func (s *scan) countLosses(tasks []*stripeTask) {
	for _, task := range tasks {
		if finding := task.finding; !finding.IsUndecodable && !finding.isRetained {
			if s.awaitingCount.Add(int64(finding.AwaitingCount)); finding.MissingCount > 1 {
				s.multiLossCount.Add(1)
			}
		}
	}
}

// hasMultiLossStripes reports whether enough stripes lack several items that all others should wait for them.
func (s *scan) hasMultiLossStripes() bool {
	return s.multiLossCount.Load()*itemsPerMultiLossStripe > s.awaitingCount.Load()
}

// estimateRemainingItems extrapolates to the keys that the scan has not reached.
func (s *scan) estimateRemainingItems() int {
	return s.cursor.extrapolateCount(int(s.awaitingCount.Load()))
}
