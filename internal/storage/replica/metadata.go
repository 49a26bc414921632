package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// FormatVersion is the version of the record layouts in the store's tables. Format 2 adds
// signatures and soft deletion, format 3 [register.Value.CheckedVersion], format 4
// [register.Record.Origin], format 5 marks of copied proposals, which a decoding now skips, format 6
// [register.Record.Unconfirmed], format 7 the second layout of [register.Item] and compact items,
// format 8 [register.History] and [register.CustomMetadata], and format 9 [register.Revision], [register.Rollback],
// the times of each put, [register.Predecessors] and over 2,048 decisions.
// A record of an earlier format is also one of format 9.
const FormatVersion = 9

// metadataRecord is the record of [TableMetadata] with the zero ID.
type metadataRecord struct {
	formatVersion uint64
	owner         placement.NodeID
	// isComplete is true if the replica has caught up at least once on this disk
	// and no damage was found since.
	isComplete bool
	// generations holds the recovery generation of each group.
	generations []uint64
}

func (m *metadataRecord) Code(c *codec.Codec) {
	codec.Uint(c, &m.formatVersion)
	codec.Uint(c, &m.owner.Group)
	codec.Uint(c, &m.owner.Member)
	c.Bool(&m.isComplete)
	codec.List(c, &m.generations, func(generation *uint64, c *codec.Codec) { codec.Uint(c, generation) })
}

func (m *metadataRecord) checkFormat() error {
	if m.formatVersion < 1 || m.formatVersion > FormatVersion {
		return fmt.Errorf("data directory has record format version %d, expected 1 to %d", m.formatVersion, FormatVersion)
	}
	return nil
}

// metadata holds an immutable record; mutex serializes its replacement.
type metadata struct {
	mutex  sync.Mutex
	record atomic.Pointer[metadataRecord]
	// volatileGenerations is nil, or holds the generations that a full disk could not store.
	volatileGenerations atomic.Pointer[[]uint64]
}

func (r *Replica) loadMetadata() error {
	record := &metadataRecord{formatVersion: FormatVersion, owner: r.Self}
	data, err := r.Storage.Get(TableMetadata, store.ID{})
	if err == nil {
		err = codec.Decode(data, record)
	}
	switch {
	case record.checkFormat() != nil:
		return record.checkFormat()
	case err != nil && !errors.Is(err, store.ErrNotFound) && !errors.Is(err, store.ErrCorrupt):
		return fmt.Errorf("read node metadata: %w", err)
	case record.owner != r.Self:
		return fmt.Errorf("data directory belongs to node %v, but the certificate names node %v", record.owner, r.Self)
	}
	record.generations = append(record.generations, make([]uint64, max(0, len(r.Map.Get().Groups)-len(record.generations)))...)
	r.metadata.record.Store(record)
	if record.formatVersion == FormatVersion {
		return nil
	}
	// An earlier release must refuse the directory before it holds a record of this format.
	record.formatVersion = FormatVersion
	return r.Storage.Put(TableMetadata, store.ID{}, codec.Encode(record))
}

func (r *Replica) updateMetadata(update func(*metadataRecord)) error {
	r.metadata.mutex.Lock()
	defer r.metadata.mutex.Unlock()
	previous := r.metadata.record.Load()
	record := *previous
	record.generations = slices.Clone(previous.generations)
	update(&record)
	if record.isComplete == previous.isComplete && slices.Equal(record.generations, previous.generations) {
		return nil
	}
	if err := r.Storage.Put(TableMetadata, store.ID{}, codec.Encode(&record)); err != nil {
		return err
	}
	r.metadata.record.Store(&record)
	return nil
}

// IsComplete reports whether the disk held a caught-up replica at some time and
// has no known damage. It may still have been rolled back.
func (r *Replica) IsComplete() bool { return r.metadata.record.Load().isComplete }

// SetComplete records whether the disk holds a caught-up replica.
func (r *Replica) SetComplete(isComplete bool) error {
	if !isComplete {
		// The damage may include bindings.
		if err := r.SetClosedLease(0); err != nil {
			return err
		}
	}
	return r.updateMetadata(func(record *metadataRecord) { record.isComplete = isComplete })
}

// MarkReady lets the replica vote and answer reads. The merged records must be durable.
func (r *Replica) MarkReady() { r.isReady.Store(true) }

// GetGenerations returns the recovery generation of each group. It may omit the groups
// that were added since the last [Replica.MergeGenerations]. The caller must not modify
// the result.
func (r *Replica) GetGenerations() []uint64 { return r.metadata.record.Load().generations }

// MergeGenerations raises each group's generation to at least that in generations.
func (r *Replica) MergeGenerations(generations []uint64) error {
	return r.updateMetadata(func(record *metadataRecord) {
		record.generations = r.combineGenerations(record.generations, generations)
	})
}

// GetEchoedGenerations returns the maximum of [Replica.GetGenerations] and the arguments of
// [Replica.MergeVolatileGenerations]. The caller must not modify the result.
func (r *Replica) GetEchoedGenerations() []uint64 {
	if volatile := r.metadata.volatileGenerations.Load(); volatile != nil {
		return r.combineGenerations(r.GetGenerations(), *volatile)
	}
	return r.GetGenerations()
}

// MergeVolatileGenerations makes the votes of this process echo at least generations. It writes nothing.
func (r *Replica) MergeVolatileGenerations(generations []uint64) {
	r.metadata.mutex.Lock()
	defer r.metadata.mutex.Unlock()
	r.metadata.volatileGenerations.Store(new(r.combineGenerations(r.GetEchoedGenerations(), generations)))
}

// combineGenerations returns a copy of known, extended to the groups of the map and raised to reported.
func (r *Replica) combineGenerations(known, reported []uint64) []uint64 {
	combined := make([]uint64, max(len(known), len(r.Map.Get().Groups)))
	copy(combined, known)
	for group := range min(len(reported), len(combined)) {
		combined[group] = max(combined[group], reported[group])
	}
	return combined
}

// getVoter must be called with the key's range locked. A donor enters the new
// epoch and generation before it locks a range, so a vote under the old ones is
// part of what it donates.
func (r *Replica) getVoter(clusterMap *placement.Map, key placement.KeyID) (voter register.Voter, isActive bool) {
	voter.Epoch, isActive = r.GetEpoch()
	generations := r.GetEchoedGenerations()
	for stripe, group := range clusterMap.GetPrimaries(key) {
		if int(group) < len(generations) {
			voter.Generations[stripe] = generations[group]
		}
	}
	return voter, isActive
}
