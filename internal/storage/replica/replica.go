// Package replica is one node's copy of registers and items. It applies the
// register's acceptor rules to durable storage, and erases items that a chosen
// state proves obsolete. It starts no goroutine and has no network access.
package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/storage/pathindex"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// Tables of the store. The numbers and the record layouts are part of disk format 1.
const (
	TableRecords  store.Table = 0
	TableItems    store.Table = 1
	TableBindings store.Table = 2
	TableMetadata store.Table = 3
)

// Storage is the part of [store.Store] that a replica uses.
type Storage interface {
	Get(table store.Table, id store.ID) ([]byte, error)
	Read(table store.Table, id store.ID, options store.ReadOptions) ([]byte, error)
	ReadEach(table store.Table, ids []store.ID, visit store.IndexedVisitor)
	Count(table store.Table) int
	Has(table store.Table, id store.ID) bool
	HasIntact(table store.Table, id store.ID) bool
	HasEach(table store.Table, ids []store.ID, results []bool)
	Prefetch(table store.Table, ids []store.ID)
	ReadAhead(ctx context.Context, table store.Table, ids []store.ID)
	LocateRecords(table store.Table, ids []store.ID, positions []store.Position)
	Put(table store.Table, id store.ID, value []byte) error
	Delete(table store.Table, id store.ID) error
	DeferErasure(table store.Table, id store.ID, tag store.ErasureTag)
	ExpediteErasures(tag store.ErasureTag)
	ListIDs(table store.Table, prefix uint16) []store.ID
	VisitValues(ctx context.Context, table store.Table, options store.VisitOptions, visit store.Visitor) error
	OnDurable(callback func())
	OnDurableWithin(slack time.Duration, callback func())
	GetStatistics() store.Statistics
}

// PieceCipher encrypts repair pieces at rest under keys that the group key wraps.
type PieceCipher interface {
	SealPiece(associatedData, plaintext []byte) ([]byte, error)
	// OpenPiece may overwrite ciphertext.
	OpenPiece(associatedData, ciphertext []byte) ([]byte, error)
}

// Options are the dependencies of a [Replica]. The callbacks must not block or
// call the replica.
type Options struct {
	Map     *placement.LiveMap
	Self    placement.NodeID
	Storage Storage
	Pieces  PieceCipher
	// Life identifies this process among the [placement.Substitutes], and differs at every start.
	Life uint64
	// GetEpoch returns the installed epoch, or zero between epochs.
	GetEpoch func() (epoch placement.Epoch, isActive bool)
	// GetSuspension, if set, returns the node's suspension state.
	GetSuspension func() *suspension.State
	// GetTime returns a monotonic time.
	GetTime func() time.Duration
	// GetWallTime, if set, lets [Replica.Sweep] report expired soft deletions.
	GetWallTime func() register.Timestamp
	// OnCommit reports each new or changed write whose stripe this group holds.
	// isNotice is false if the write came from a peer's records, or if its item
	// arrived after it.
	OnCommit func(key placement.KeyID, stripe Stripe, isNotice bool)
	// OnStripeChange, if set, reports a change of a key's committed value or bindings.
	OnStripeChange func(key placement.KeyID)
	// OnItemLoss reports that a stored item of key is unreadable, or was corrupt and is removed.
	OnItemLoss func(key placement.KeyID)
	// OnRecordLoss reports an unreadable record. The replica has stopped serving,
	// and the node must restart, because it may have lost a vote.
	OnRecordLoss func(error)
	// OnPresenceChange, if set, reports that a secret is being created or deleted.
	OnPresenceChange func(path string, presence pathindex.Presence)
}

// Replica is safe for concurrent use.
type Replica struct {
	Options
	isReady atomic.Bool
	// hasLostRecord keeps a replica with an unreadable record from becoming ready.
	hasLostRecord atomic.Bool
	// hasScannedItems is true once [Replica.ScanItems] has classified every item.
	hasScannedItems atomic.Bool
	// isLoadingPresences is true during [Replica.LoadPresences].
	isLoadingPresences atomic.Bool
	// inheritedVersion is the highest map version up to which the node has inherited the
	// votes of each key range that its group joined.
	inheritedVersion atomic.Uint64
	ranges           [placement.RangeCount]keyRange
	bindings         bindingLog
	metadata         metadata
	reads            readCache
	// needsSweep is true for each range that has an active key or a scheduled expiry.
	needsSweep [placement.RangeCount]atomic.Bool
	leases     leaseTable
	// initialItems is nil from the start of the first [Replica.ScanItems].
	initialItems atomic.Pointer[itemSums]
	retired      retirementQueue
	departed     retirementQueue
	// destroys has the destroyed keys that may have a departure, and lateCommits the keys outside the group's ranges
	// whose commit has found an abandoned item.
	destroys, lateCommits recentKeys
	withheld              withheldKeys
}

// keyRange guards the records of one key range.
type keyRange struct {
	mutex sync.Mutex
	// inheritedVersion is the join version of the last [Replica.MarkRangeInherited].
	inheritedVersion atomic.Uint64
	// digests is nil if the range has no record.
	digests *rangeDigests
	// summary is nil until it first differs from zero.
	summary *RangeSummary
	// exceptions has the fingerprint of a key for each of its exceptions, and vacancies that of each vacant write.
	exceptions, vacancies fingerprintTable
	expiries              expirySchedule
	holders               []holderCount
	handoffs              map[placement.GroupID]*handoffSet
	active                map[placement.KeyID]*keyState
	// primaryCount counts the stripes for which a committed value names this group as the primary group.
	primaryCount int
	// readableCount counts the paths whose committed latest version is readable.
	readableCount int
	// peakActiveCount is the largest size that a sweep found in the current active map.
	peakActiveCount int
	// changeCount counts the calls of [Replica.invalidateRead].
	changeCount uint64
	// hasRestoredWrite is true once a commit may have named a write again that awaited its erasure.
	hasRestoredWrite bool
}

// keyState is the decoded record of a key. It stays in memory while the key is
// unsettled or was changed recently.
type keyState struct {
	key    placement.KeyID
	record register.Record
	// isActive is true once [keyRange.active] has the state.
	isActive bool
	// retraction belongs to record.Accepted, which keeps the key active.
	retraction register.Retraction
	// renewedBallot is that of the last inherited proposal that [Replica.renewVote] tried to accept.
	renewedBallot register.Ballot
	// undecided holds the stored items whose write may still commit.
	undecided []undecidedItem
	// formerWrites is in order of time.
	formerWrites []formerWrite
	// unsyncedCount counts the accepts that are not durable yet.
	unsyncedCount atomic.Int32
	changedAt     time.Duration
	// floorChangedAt is when the highest ballot last changed or was accepted. Lower ballots, which the
	// other voters can choose without this one, must not postpone its resolution.
	floorChangedAt time.Duration
	// acceptedAt is when the latest proposal last gained a write, or 0 if that was in an earlier life.
	acceptedAt time.Duration
	// reservation orders the prepares of competing proposers.
	reservation register.Reservation
	// resolveAt is the earliest time of the next attempt to resolve the key.
	resolveAt time.Duration
}

type undecidedItem struct {
	header   register.ItemHeader
	storedAt time.Duration
	// mapVersion is that of the node when it stored the item, or 0 if that was in an earlier life.
	mapVersion uint64
	// isFromEarlierLife is true if storedAt is the time at which this life found the item.
	isFromEarlierLife bool
}

// IsReady reports whether the replica has caught up since it was opened.
func (r *Replica) IsReady() bool { return r.isReady.Load() && !r.hasLostRecord.Load() }

// HasLostRecord reports whether a record became unreadable since [Open].
func (r *Replica) HasLostRecord() bool { return r.hasLostRecord.Load() }

// ReportRecordLoss stops the replica from serving.
func (r *Replica) ReportRecordLoss(cause error) {
	if !r.hasLostRecord.Swap(true) {
		r.OnRecordLoss(cause)
	}
}

// ListKeys returns the keys in bucket that have a record.
func (r *Replica) ListKeys(bucket Bucket) []placement.KeyID {
	ids := r.Storage.ListIDs(TableRecords, uint16(bucket))
	if len(ids) == 0 {
		return nil
	}
	keys := make([]placement.KeyID, len(ids))
	for index, id := range ids {
		keys[index] = placement.KeyID(id)
	}
	return keys
}

// GetRecord returns the record of key, which is empty for an unknown key.
func (r *Replica) GetRecord(key placement.KeyID) (register.Record, error) {
	record, _, err := r.GetRecordWithRole(key)
	return record, err
}

func (r *Replica) lockRange(key placement.KeyID) *keyRange {
	keys := &r.ranges[key.GetRange()]
	keys.mutex.Lock()
	return keys
}

// loadKey returns the active state of key, or decodes a temporary one.
func (r *Replica) loadKey(keys *keyRange, key placement.KeyID) (*keyState, error) {
	if state := keys.active[key]; state != nil {
		return state, nil
	}
	state, scratch := &keyState{key: key}, acquireScratch()
	defer releaseScratch(scratch)
	if err := r.decodeRecord(key, store.ReadOptions{Buffer: scratch.buffer[:]}, &state.record); err != nil {
		return nil, err
	}
	return state, nil
}

// decodeRecord fills the zero value record, which stays empty for an unknown key and
// does not alias options.Buffer. An error other than [store.ErrNotCached] stops the replica.
func (r *Replica) decodeRecord(key placement.KeyID, options store.ReadOptions, record *register.Record) error {
	data, err := r.Storage.Read(TableRecords, store.ID(key), options)
	switch {
	case err == nil:
		err = codec.Decode(data, record)
	case errors.Is(err, store.ErrNotFound):
		return nil
	case errors.Is(err, store.ErrNotCached):
		return err
	}
	if err != nil {
		err = fmt.Errorf("read register record: %w", err)
		r.ReportRecordLoss(err)
	}
	return err
}

func (r *Replica) reportStripeChange(key placement.KeyID) {
	if r.OnStripeChange != nil {
		r.OnStripeChange(key)
	}
}

func (r *Replica) activateKey(keys *keyRange, state *keyState) {
	if keys.active == nil {
		keys.active = map[placement.KeyID]*keyState{}
	}
	if state.changedAt = r.GetTime(); !state.isActive {
		keys.active[state.key], state.isActive = state, true
		r.needsSweep[state.key.GetRange()].Store(true)
	}
}

// saveRecord replaces the record of state. On error, nothing changes.
func (r *Replica) saveRecord(keys *keyRange, state *keyState, record *register.Record) error {
	var err error
	codec.UseEncoding(record, func(data []byte) { err = r.Storage.Put(TableRecords, store.ID(state.key), data) })
	if err != nil {
		return err
	}
	if state.record.IsSettled() {
		r.invalidateRead(state.key)
	}
	r.reportPresence(record.Path, &state.record, record)
	if record.Accepted != nil && addsWrite(&record.Accepted.State, &state.record.GetLatest().State) {
		state.acceptedAt = r.GetTime()
	}
	if record.GetFloor() != state.record.GetFloor() || record.HasUnresolvedPromise() != state.record.HasUnresolvedPromise() {
		state.floorChangedAt = r.GetTime()
	}
	if state.record.Committed.Ballot == record.Committed.Ballot {
		state.record = *record
	} else {
		scratch := acquireScratch()
		defer releaseScratch(scratch)
		previous := &scratch.previous
		*previous, state.record = state.record.Committed, *record
		keys.replaceBallot(state.key, previous.Ballot, record.Committed.Ballot)
		keys.countReadablePath(&previous.State, -1)
		keys.countReadablePath(&record.Committed.State, 1)
		r.indexChangedWrites(keys, state.key, &previous.State, &record.Committed.State)
		r.scheduleExpiry(keys, state.key, &previous.State, &record.Committed.State)
		r.retireItems(state, &previous.State)
		r.reportStripeChange(state.key)
	}
	// Catch-up merges millions of settled records, which must not stay in memory.
	if !record.IsSettled() || state.isActive {
		r.activateKey(keys, state)
	}
	return nil
}
