package repair

import (
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// minRetryDelay doubles with each failed step, up to maxRetryShift times.
	minRetryDelay = 250 * time.Millisecond
	maxRetryShift = 4
	// maxPostponementCount steps without progress make a stripe overdue, after about 4 s.
	maxPostponementCount = maxRetryShift
)

// priority is the number of items that a stripe lacks, up to maxPriority.
type priority uint8

const (
	multiLossPriority priority = 2
	maxPriority       priority = 3
)

// getPriority ranks the stripe of a retained write like a latest one that lacks one item less.
func getPriority(missingCount int, isRetained bool) priority {
	if isRetained {
		missingCount = max(missingCount-1, 0)
	}
	return min(priority(missingCount), maxPriority)
}

// entryState tells which list of a [queue] schedules an entry.
type entryState uint8

const (
	entryReady entryState = iota
	// entryTaken is in a step.
	entryTaken
	// entryDelayed waits for its retry, and entryParked for a change of the members.
	entryDelayed
	entryParked
)

// queue holds the incomplete stripes, those with the most missing items first. It holds no
// plan and no key material, and so outlives epochs. It is safe for concurrent use.
//
// The entry of a key's latest write stands for all its writes until a step has read the record. That step
// queues the retained ones, and so does each step that finds another latest write than the previous.
type queue struct {
	mutex   sync.Mutex
	entries map[stripeID]queueEntry
	// A key stays in a list after its entry has moved to another state or priority, and is then skipped.
	ready [maxPriority + 1][]stripeID
	// delayed holds the keys to retry, by backoff; each list is in order of time.
	delayed [maxRetryShift + 1][]delayedKey
	parked  []stripeID
	// undecodable holds the keys that totals.UndecodableCount or totals.UndecodableRetainedCount counts.
	undecodable map[stripeID]struct{}
	totals      Backlog
}

type queueEntry struct {
	stripeCounts
	state        entryState
	priority     priority
	failureCount uint8
	// postponementCount counts the steps since the last progress that postponed an order with 4 helpers.
	postponementCount uint8
	// isRequeued is true if the key was added again during its step.
	isRequeued bool
	// writeTag is the [Finding.getWriteTag] of the last step, or 0 if the retained writes need an inspection.
	writeTag uint32
}

type delayedKey struct {
	key     stripeID
	retryAt time.Time
}

// setCounts replaces the counts of entry, which the caller must store under key. A new entry needs isListed.
func (q *queue) setCounts(key stripeID, entry *queueEntry, counts stripeCounts) {
	q.totals.addStripe(entry.stripeCounts, -1)
	q.totals.addStripe(counts, 1)
	switch {
	case counts.isUndecodable && q.undecodable == nil:
		q.undecodable = map[stripeID]struct{}{key: {}}
	case counts.isUndecodable:
		q.undecodable[key] = struct{}{}
	case entry.isUndecodable:
		delete(q.undecodable, key)
	}
	entry.stripeCounts = counts
}

// getEntry returns the entry of key, or else a new one that no count includes.
func (q *queue) getEntry(key stripeID) (entry queueEntry, isPresent bool) {
	if entry, isPresent = q.entries[key]; isPresent {
		return entry, true
	}
	if q.entries == nil {
		q.entries = map[stripeID]queueEntry{}
	}
	return queueEntry{stripeCounts: stripeCounts{isListed: true}, state: entryParked}, false
}

// markReady stores entry as ready.
func (q *queue) markReady(key stripeID, entry queueEntry) {
	entry.state, entry.isRequeued = entryReady, false
	q.entries[key], q.ready[entry.priority] = entry, append(q.ready[entry.priority], key)
}

// requestStep stores entry so that key gets a step that starts later, with at least minPriority. It does
// not shorten a backoff unless it raises the priority.
func (q *queue) requestStep(key stripeID, entry queueEntry, minPriority priority) {
	isRaised := minPriority > entry.priority
	entry.priority, entry.isRequeued = max(entry.priority, minPriority), entry.state == entryTaken
	if entry.state == entryParked || isRaised && entry.state != entryTaken {
		q.markReady(key, entry)
	} else {
		q.entries[key] = entry
	}
}

// addKey queues the key of finding, or updates its entry.
func (q *queue) addKey(finding *Finding) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry, _ := q.getEntry(finding.getID())
	counts := newStripeCounts(finding)
	counts.missingShareCount = max(counts.missingShareCount, entry.missingShareCount)
	q.setCounts(finding.getID(), &entry, counts)
	entry.failureCount, entry.writeTag = 0, 0
	q.requestStep(finding.getID(), entry, getPriority(max(finding.MissingCount, finding.MissingShareCount), finding.isRetained))
}

// addUnconfirmedKey queues key without changing the counts of incomplete stripes.
func (q *queue) addUnconfirmedKey(key stripeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requestInspection(key)
}

func (q *queue) requestInspection(key stripeID) {
	entry, _ := q.getEntry(key)
	if entry.isListed {
		q.setCounts(key, &entry, stripeCounts{isUnconfirmed: true})
	}
	q.requestStep(key, entry, 0)
}

// resumeKeys makes every parked or delayed key ready.
func (q *queue) resumeKeys() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	resumeKey := func(key stripeID) {
		if entry := q.entries[key]; entry.state == entryParked || entry.state == entryDelayed {
			q.markReady(key, entry)
		}
	}
	for _, key := range q.parked {
		resumeKey(key)
	}
	for _, retries := range q.delayed {
		for _, retry := range retries {
			resumeKey(retry.key)
		}
	}
	q.parked, q.delayed = nil, [len(q.delayed)][]delayedKey{}
}

// expireUndecodableStripes makes them unverified, because a new epoch may have other holders.
func (q *queue) expireUndecodableStripes() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for key := range q.undecodable {
		entry := q.entries[key]
		q.setCounts(key, &entry, stripeCounts{isUnverified: true})
		q.entries[key] = entry
	}
}

// releaseRetries makes the keys ready whose backoff has ended at now.
func (q *queue) releaseRetries(now time.Time) {
	for shift, retries := range q.delayed {
		for ; len(retries) > 0 && !retries[0].retryAt.After(now); retries = retries[1:] {
			if entry := q.entries[retries[0].key]; entry.state == entryDelayed {
				if shift == maxRetryShift {
					entry.priority = 0 // Stripes that keep failing must not starve those that lack fewer items.
				}
				q.markReady(retries[0].key, entry)
			}
		}
		q.delayed[shift] = retries
	}
}

// findReadyKey returns the next ready key of level, and leaves it at the start of its list.
func (q *queue) findReadyKey(level priority) (key stripeID, entry queueEntry, isFound bool) {
	for ; len(q.ready[level]) > 0; q.ready[level] = q.ready[level][1:] {
		key = q.ready[level][0]
		if entry, isFound = q.entries[key]; isFound && entry.state == entryReady && entry.priority == level {
			return key, entry, true
		}
	}
	q.ready[level] = nil
	return key, entry, false
}

// getTopPriority returns the highest priority of the keys that are due at now.
func (q *queue) getTopPriority(now time.Time) (top priority, hasKeys bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseRetries(now)
	for level := range maxPriority + 1 {
		if _, _, isFound := q.findReadyKey(level); isFound {
			top, hasKeys = level, true
		}
	}
	return top, hasKeys
}

// estimateReadyCount returns an upper bound of the number of ready keys.
func (q *queue) estimateReadyCount() (keyCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, keys := range q.ready {
		keyCount += len(keys)
	}
	return keyCount
}

// takeKeys returns up to limit keys, each of which must be passed to finishStep.
func (q *queue) takeKeys(now time.Time, limit int) (keys []stripeID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseRetries(now)
	for level := int(maxPriority); level >= 0 && len(keys) < limit; {
		key, entry, isFound := q.findReadyKey(priority(level))
		if !isFound {
			level--
			continue
		}
		entry.state = entryTaken
		q.entries[key], keys = entry, append(keys, key)
	}
	return keys
}

// takeListedKeys is takeKeys for the keys of a scan, which it overwrites. It omits those that are in a step,
// and requeues them with their retained writes.
// hasQueuedKeys is true if one of the others was queued, and so may differ from the survey.
func (q *queue) takeListedKeys(listed []stripeID) (keys []stripeID, hasQueuedKeys bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	keys = listed[:0]
	for _, key := range listed {
		entry, isPresent := q.getEntry(key)
		if entry.state != entryTaken {
			entry.state, keys, hasQueuedKeys = entryTaken, append(keys, key), hasQueuedKeys || isPresent
		} else if entry.isRequeued, entry.writeTag = true, 0; entry.isListed {
			// The step is of an earlier scan, so the end of this scan does not wait for it.
			q.setCounts(key, &entry, stripeCounts{isUnverified: true})
		}
		q.entries[key] = entry
	}
	return keys, hasQueuedKeys
}

// finishStep removes a taken key, or schedules its next step.
func (q *queue) finishStep(finding *Finding, now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	key := finding.getID()
	entry, _ := q.getEntry(key)
	if tag := finding.getWriteTag(); tag != 0 && tag != entry.writeTag && !entry.isRequeued {
		// A scan inspects the retained writes of its keys by itself.
		for index := 0; index < len(finding.retained) && !entry.isListed; index++ {
			q.requestInspection(finding.retained[index])
		}
		entry.writeTag = tag
	}
	if finding.HasProgressed {
		entry.postponementCount = 0
	} else if finding.hasPostponedOrder {
		entry.postponementCount = min(entry.postponementCount+1, maxPostponementCount)
	}
	action := finding.chooseAction()
	switch {
	case entry.isRequeued:
		entry.priority = max(entry.priority, finding.getPriority())
		q.markReady(key, entry)
		return
	case action == actionRemove:
		q.setCounts(key, &entry, stripeCounts{isListed: true})
		if delete(q.entries, key); len(q.entries) == 0 {
			q.entries, q.undecodable = nil, nil // A map does not shrink.
		}
		return
	}
	counts, shift := newStripeCounts(finding), entry.failureCount
	counts.isUnconfirmed = entry.isUnconfirmed && finding.MissingCount == 0 && action != actionPark &&
		(action != actionRetry || shift < maxRetryShift)
	q.setCounts(key, &entry, counts)
	// An incomplete inventory, as at the end of an epoch, does not show that a stripe has regained an item.
	if level := finding.getPriority(); level > entry.priority || !finding.IsUnverified {
		entry.priority = level
	}
	switch entry.failureCount = 0; action {
	case actionPark:
		entry.state = entryParked
		q.entries[key], q.parked = entry, append(q.parked, key)
	case actionRetry:
		entry.state, entry.failureCount = entryDelayed, min(shift+1, maxRetryShift)
		q.entries[key], q.delayed[shift] = entry, append(q.delayed[shift], delayedKey{key, now.Add(minRetryDelay << shift)})
	default:
		q.markReady(key, entry)
	}
}

// isOverdue reports whether the next step of key must not postpone an order with 4 helpers.
func (q *queue) isOverdue(key stripeID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.entries[key].postponementCount >= maxPostponementCount
}

// hasFailed reports whether the last step of key made no progress.
func (q *queue) hasFailed(key stripeID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.entries[key].failureCount > 0
}

// listSuspectedLosses returns, in ascending order, the keys whose last findings exceed the absences.
func (q *queue) listSuspectedLosses(plannedCount int) (keys []stripeID) {
	q.mutex.Lock()
	for key, entry := range q.entries {
		if exceedsAbsences(int(entry.missingCount), entry.hasUnexplainedLoss, plannedCount) {
			keys = append(keys, key)
		}
	}
	q.mutex.Unlock()
	slices.SortFunc(keys, compareStripeIDs)
	return keys
}

// listUndecodableKeys returns up to limit distinct keys, those of latest writes first, each kind in cyclic order from start.
func (q *queue) listUndecodableKeys(start placement.KeyID, limit int) (keys []placement.KeyID) {
	var latestKeys, retainedKeys []placement.KeyID
	q.mutex.Lock()
	for id := range q.undecodable {
		if id.isLatest() {
			latestKeys = append(latestKeys, id.Key)
		} else {
			retainedKeys = append(retainedKeys, id.Key)
		}
	}
	q.mutex.Unlock()
	isListed := map[placement.KeyID]bool{}
	for _, candidates := range [][]placement.KeyID{latestKeys, retainedKeys} {
		if len(keys) == limit {
			break
		}
		placement.SortKeysFrom(start, candidates)
		for _, key := range candidates {
			if len(keys) < limit && !isListed[key] {
				keys, isListed[key] = append(keys, key), true
			}
		}
	}
	return keys
}

func (q *queue) getBacklog() Backlog {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.totals
}
