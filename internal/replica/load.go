package replica

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/sharing"
	"sharevault/internal/store"
)

// Several workers overlap the disk reads of Open. Each needs a few MiB.
const (
	minOpenWorkerCount = 4
	maxOpenWorkerCount = 8
)

// recordLoader derives the replica's memory from the stored records, during [Open]. It
// processes them in batches, so that the cache misses of their lookups overlap.
type recordLoader struct {
	*Replica
	// idleBatches keeps each batch on one processor. It may drop any of batches, which has all.
	idleBatches sync.Pool
	// mutex guards the fields below, and the replica. A lock for each record would keep
	// the cache misses of a batch from overlapping.
	mutex   sync.Mutex
	batches []*recordBatch
	// remainingItemCount is the room in initialItems. The records of several keys can name one item.
	remainingItemCount int
}

type recordBatch struct {
	count    int
	keys     [store.PrefetchCount]placement.KeyID
	records  [store.PrefetchCount]register.Record
	writeIDs [store.PrefetchCount]store.ID
	hasItem  [store.PrefetchCount]bool
}

func (r *Replica) loadRecords() error {
	loader := &recordLoader{Replica: r, remainingItemCount: r.Storage.Count(TableItems)}
	r.initialItems = newFingerprintSet(loader.remainingItemCount)
	options := store.VisitOptions{WorkerCount: min(max(runtime.GOMAXPROCS(0), minOpenWorkerCount), maxOpenWorkerCount)}
	if err := r.Storage.VisitValues(context.Background(), TableRecords, options, loader.addRecord); err != nil {
		return err
	}
	for _, batch := range loader.batches {
		loader.indexBatch(batch)
	}
	return nil
}

// addRecord removes an unreadable record, which catch-up then restores.
func (l *recordLoader) addRecord(id store.ID, data []byte, readError error) error {
	if readError != nil {
		return errors.Join(l.SetComplete(false), l.Storage.Delete(TableRecords, id))
	}
	batch, isReused := l.idleBatches.Get().(*recordBatch)
	if !isReused {
		batch = new(recordBatch)
		l.mutex.Lock()
		l.batches = append(l.batches, batch)
		l.mutex.Unlock()
	}
	defer l.idleBatches.Put(batch)
	record := &batch.records[batch.count]
	if err := codec.Decode(data, (*register.BriefRecord)(record)); err != nil {
		return fmt.Errorf("read register record: %w", err)
	}
	batch.keys[batch.count], batch.writeIDs[batch.count] = placement.KeyID(id), store.ID(record.Committed.State.WriteID)
	if batch.count++; batch.count == store.PrefetchCount {
		l.indexBatch(batch)
	}
	return nil
}

// indexBatch adds the records of batch to the replica, and empties it.
func (l *recordLoader) indexBatch(batch *recordBatch) {
	writeIDs := batch.writeIDs[:batch.count]
	l.Storage.HasEach(TableItems, writeIDs, batch.hasItem[:batch.count])
	bindings := l.getBatchBindings(writeIDs)
	var terms [store.PrefetchCount]recordTerms
	for index, key := range batch.keys[:batch.count] {
		terms[index] = l.computeTerms(key, &batch.records[index].Committed, batch.hasItem[index], bindings[index])
	}
	l.mutex.Lock()
	for index, key := range batch.keys[:batch.count] {
		l.addTerms(key, &terms[index])
	}
	for index, key := range batch.keys[:batch.count] {
		l.indexRecord(&l.ranges[key.GetRange()], key, &batch.records[index])
	}
	l.mutex.Unlock()
	clear(batch.records[:batch.count])
	batch.count = 0
}

// recordTerms is what one record adds to the digests, the summaries and initialItems.
type recordTerms struct {
	digest Digest
	// fingerprint is 0 if the node lacks the item of the committed value.
	fingerprint uint64
	// vacancy is the fingerprint of a vacant write, or else 0.
	vacancy      uint64
	bindingsHash uint32
	isIrregular  bool
}

func (r *Replica) computeTerms(
	key placement.KeyID, committed *register.Proposal, hasItem bool, bindings Bindings,
) recordTerms {
	terms := recordTerms{digest: getCommitDigest(key, committed.Ballot)}
	stripe, isHeld := r.findStripe(&committed.State.Value)
	if isHeld {
		terms.bindingsHash = hashBindings(stripe.WriteID, bindings)
		terms.isIrregular = isIrregular(&stripe, r.isHome(key), hasItem)
	}
	if isHeld && hasItem {
		terms.fingerprint = getItemFingerprint(key, stripe.WriteID, stripe.Index)
	} else if isHeld && !stripe.IsHandoff {
		terms.vacancy = getItemFingerprint(key, stripe.WriteID, stripe.Index)
	}
	return terms
}

func (l *recordLoader) addTerms(key placement.KeyID, terms *recordTerms) {
	keys := &l.ranges[key.GetRange()]
	keys.addDigest(key, terms.digest)
	keys.toggleBindings(key, terms.bindingsHash)
	if terms.isIrregular {
		keys.toggleIrregular(key, l.isHome(key))
	}
	if terms.vacancy != 0 {
		keys.vacancies.addFingerprint(terms.vacancy)
	}
	if terms.fingerprint != 0 && l.remainingItemCount > 0 {
		*l.initialItems.findElement(terms.fingerprint) = terms.fingerprint
		l.remainingItemCount--
	}
}

func (r *Replica) getBatchBindings(writeIDs []store.ID) (bindings [store.PrefetchCount]Bindings) {
	r.PrefetchBindings(writeIDs)
	r.bindings.mutex.Lock()
	defer r.bindings.mutex.Unlock()
	for index, id := range writeIDs {
		bindings[index] = r.bindings.getShard(sharing.WriteID(id)).getBindings(sharing.WriteID(id))
	}
	return bindings
}

func (r *Replica) indexRecord(keys *keyRange, key placement.KeyID, record *register.Record) {
	value := &record.Committed.State.Value
	keys.countHolders(value, 1)
	r.scheduleExpiry(keys, key, value)
	keys.addExceptions(key, r.countExceptions(value))
	if !record.IsSettled() {
		// The disk may be a snapshot from before a life that lacked this proposal and
		// promised a higher ballot. The proposal is a vote only once it is accepted again.
		record.IsInherited = record.Accepted != nil
		r.activateKey(keys, &keyState{key: key, record: *record})
	}
}
