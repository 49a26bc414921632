package repair

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"sharevault/internal/placement"
)

const (
	// urgencyCount is the number of priorities: up to 1, 2, and 3 or more missing items.
	urgencyCount = 3
	// minRetryDelay doubles with each failed step, up to maxRetryShift times.
	minRetryDelay = 250 * time.Millisecond
	maxRetryShift = 4
	// maxPostponementCount steps without progress make a stripe overdue, after about 4 s.
	maxPostponementCount = maxRetryShift
)

// queue holds the keys with incomplete stripes, those with the most missing items first. It is safe
// for concurrent use.
type queue struct {
	mutex   sync.Mutex
	entries map[placement.KeyID]queueEntry
	ready   [urgencyCount][]placement.KeyID
	// delayed holds the keys to retry, by backoff; each list is in order of time.
	delayed [maxRetryShift + 1][]delayedKey
	// deferred holds the keys whose entries have isDeferred, and may hold others.
	deferred []placement.KeyID
	totals   Backlog
}

type queueEntry struct {
	missingCount, awaitingCount, failureCount uint8
	missingShareCount, unplacedCount          uint8
	// postponementCount counts the steps since the last progress that postponed an order with 4 helpers.
	postponementCount           uint8
	isUndecodable, isUnverified bool
	// isUnconfirmed is true while nothing shows that the stripe lacks an item. It ends when a
	// step finds an item missing, or after maxRetryShift steps without progress.
	isUnconfirmed bool
	// isRequeued is true if the key was added again, perhaps during its step.
	isRequeued bool
	// isDeferred is true while the key gets no step until [queue.resumeDeferredKeys], or until it is added again.
	isDeferred         bool
	hasUnexplainedLoss bool
}

type delayedKey struct {
	key     placement.KeyID
	retryAt time.Time
}

// Backlog summarizes the stripes that a node has yet to complete.
type Backlog struct {
	// StripeCount counts the incomplete stripes, other than those in ReturnCount.
	StripeCount int
	// UnverifiedCount counts the stripes for which a member did not answer the last inventory.
	UnverifiedCount int
	// UnconfirmedCount counts the stripes in state [CommitUnconfirmed]. No other count has them.
	UnconfirmedCount int
	// ItemCount counts the items that await repair, and UnplacedCount those of them
	// that await the replacement of their home.
	ItemCount, UnplacedCount int
	// UndecodableCount counts the stripes that local repair cannot restore.
	UndecodableCount int
	// ReturnCount counts the whole stripes that await the move to their primary group.
	ReturnCount int
	// CountsByMissingShares partitions StripeCount by [Finding.MissingShareCount].
	// It also has the undecided stripes that only lack the items of absent homes.
	// The status page derives the fewest shares of any secret from it.
	CountsByMissingShares [placement.SharesPerStripe + 1]int
	// countsByMissingItems partitions StripeCount by [Finding.MissingCount].
	countsByMissingItems [placement.SlotsPerStripe + 1]int
	// unexplainedCount counts the stripes whose last finding has hasUnexplainedLoss.
	unexplainedCount int
}

func (b *Backlog) addEntry(entry queueEntry, sign int) {
	if entry.isUnconfirmed {
		b.UnconfirmedCount += sign
		return
	}
	if entry.isUnverified {
		if b.UnverifiedCount += sign; entry.missingCount == 0 && entry.awaitingCount == 0 {
			return
		}
	}
	b.ItemCount += sign * int(entry.awaitingCount)
	b.UnplacedCount += sign * int(entry.unplacedCount)
	if entry.isUndecodable {
		b.UndecodableCount += sign
	}
	if entry.hasUnexplainedLoss {
		b.unexplainedCount += sign
	}
	b.StripeCount += sign
	b.CountsByMissingShares[entry.missingShareCount] += sign
	b.countsByMissingItems[entry.missingCount] += sign
}

// updateEntry stores finding in entry.
func (q *queue) updateEntry(entry queueEntry, finding *Finding) queueEntry {
	entry.missingCount, entry.awaitingCount = uint8(finding.MissingCount), uint8(finding.AwaitingCount)
	entry.missingShareCount = max(entry.missingShareCount, uint8(finding.MissingShareCount))
	entry.unplacedCount, entry.isUnverified = uint8(finding.UnplacedCount), finding.IsUnverified
	entry.isUndecodable, entry.hasUnexplainedLoss = finding.IsUndecodable && finding.IsOwned, finding.hasUnexplainedLoss
	// Several members may keep a stripe queued that none can repair, so only its owner counts it.
	if (finding.IsUndecodable || finding.UnplacedCount > 0 || finding.isDeferred) && !finding.IsOwned {
		entry.awaitingCount, entry.unplacedCount = 0, 0
	}
	if previous, isPresent := q.entries[finding.Key]; isPresent {
		q.totals.addEntry(previous, -1)
		entry.postponementCount = previous.postponementCount
	} else if q.entries == nil {
		q.entries = map[placement.KeyID]queueEntry{}
	}
	q.totals.addEntry(entry, 1)
	q.entries[finding.Key] = entry
	return entry
}

func (q *queue) markReady(key placement.KeyID, entry queueEntry) {
	urgency := min(max(int(entry.missingCount), 1), urgencyCount) - 1
	q.ready[urgency] = append(q.ready[urgency], key)
}

// addKey queues the key of finding, or updates its entry.
func (q *queue) addKey(finding *Finding) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	previous, isPresent := q.entries[finding.Key]
	if !isPresent && finding.isDeferred && !finding.HasProgressed {
		q.deferKey(finding)
		return
	}
	entry := q.updateEntry(queueEntry{isRequeued: isPresent, missingShareCount: previous.missingShareCount}, finding)
	if !isPresent || previous.isDeferred {
		q.markReady(finding.Key, entry)
	}
}

func (q *queue) deferKey(finding *Finding) {
	q.updateEntry(queueEntry{isDeferred: true}, finding)
	q.deferred = append(q.deferred, finding.Key)
}

// resumeKey makes key ready if it is deferred.
func (q *queue) resumeKey(key placement.KeyID) {
	if entry := q.entries[key]; entry.isDeferred {
		entry.isDeferred = false
		q.entries[key] = entry
		q.markReady(key, entry)
	}
}

func (q *queue) resumeDeferredKeys() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range q.deferred {
		q.resumeKey(key)
	}
	q.deferred = nil
}

// addUnconfirmedKey queues key without changing the counts of incomplete stripes.
func (q *queue) addUnconfirmedKey(key placement.KeyID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if entry, isPresent := q.entries[key]; isPresent {
		entry.isRequeued = true
		q.entries[key] = entry
		q.resumeKey(key)
	} else {
		q.markReady(key, q.updateEntry(queueEntry{isUnconfirmed: true}, &Finding{Key: key}))
	}
}

// expireUndecodableStripes makes them unverified, because a new epoch may have other holders.
func (q *queue) expireUndecodableStripes() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.totals.UndecodableCount == 0 {
		return
	}
	for key, entry := range q.entries {
		if entry.isUndecodable {
			q.updateEntry(queueEntry{isRequeued: entry.isRequeued}, &Finding{Key: key, IsUnverified: true})
		}
	}
}

// takeKeys returns up to limit keys, each of which must be passed to
// finishStep.
func (q *queue) takeKeys(now time.Time, limit int) (keys []placement.KeyID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for shift, delayed := range q.delayed {
		for ; len(delayed) > 0 && !delayed[0].retryAt.After(now); delayed = delayed[1:] {
			entry := q.entries[delayed[0].key]
			if shift == maxRetryShift {
				entry.missingCount = 0 // Stripes that keep failing must not starve those that lack fewer items.
			}
			q.markReady(delayed[0].key, entry)
		}
		q.delayed[shift] = delayed
	}
	for urgency := urgencyCount - 1; urgency >= 0; urgency-- {
		count := min(len(q.ready[urgency]), limit-len(keys))
		keys, q.ready[urgency] = append(keys, q.ready[urgency][:count]...), q.ready[urgency][count:]
	}
	for _, key := range keys {
		entry := q.entries[key]
		entry.isRequeued = false
		q.entries[key] = entry
	}
	return keys
}

// finishStep removes a taken key, or schedules its next step.
func (q *queue) finishStep(finding *Finding, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.entries[finding.Key]
	if finding.HasProgressed {
		entry.postponementCount = 0
	} else if finding.hasPostponedOrder {
		entry.postponementCount++
	}
	q.entries[finding.Key] = entry
	switch {
	case entry.isRequeued:
		q.markReady(finding.Key, entry)
	case finding.IsComplete:
		q.totals.addEntry(entry, -1)
		if delete(q.entries, finding.Key); len(q.entries) == 0 {
			q.entries, q.ready = nil, [urgencyCount][]placement.KeyID{} // A map does not shrink.
		}
	case finding.HasProgressed:
		q.markReady(finding.Key, q.updateEntry(queueEntry{isUnconfirmed: entry.isUnconfirmed && finding.MissingCount == 0}, finding))
	case finding.isDeferred:
		q.deferKey(finding)
	default:
		shift := entry.failureCount
		isUnconfirmed := entry.isUnconfirmed && finding.MissingCount == 0 && shift < maxRetryShift
		q.updateEntry(queueEntry{failureCount: min(shift+1, maxRetryShift), isUnconfirmed: isUnconfirmed}, finding)
		q.delayed[shift] = append(q.delayed[shift], delayedKey{key: finding.Key, retryAt: now.Add(minRetryDelay << shift)})
	}
}

// isOverdue reports whether the next step of key must not postpone an order with 4 helpers.
func (q *queue) isOverdue(key placement.KeyID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.entries[key].postponementCount >= maxPostponementCount
}

// listSuspectedLosses returns, in ascending order, the keys whose last findings exceed the absences.
func (q *queue) listSuspectedLosses(plannedCount int) (keys []placement.KeyID) {
	q.mutex.Lock()
	hasSuspects := false
	for missingCount, stripeCount := range q.totals.countsByMissingItems {
		hasSuspects = hasSuspects || stripeCount > 0 && exceedsAbsences(missingCount, q.totals.unexplainedCount > 0, plannedCount)
	}
	if hasSuspects {
		for key, entry := range q.entries {
			if exceedsAbsences(int(entry.missingCount), entry.hasUnexplainedLoss, plannedCount) {
				keys = append(keys, key)
			}
		}
	}
	q.mutex.Unlock()
	slices.SortFunc(keys, func(first, second placement.KeyID) int { return bytes.Compare(first[:], second[:]) })
	return keys
}

func (q *queue) getBacklog() Backlog {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.totals
}
