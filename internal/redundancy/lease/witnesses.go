package lease

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// ErrNoQuorum means that a lease is not recorded.
var ErrNoQuorum = errors.New("too few groups in other sites have 7 members that answer for the lease")

// mapRecordID is the ID in [replica.TableMetadata] of the record of [Witnesses.SaveMapVersion]: the
// format version, then the map version in 8 bytes. Any other content counts as another map.
var mapRecordID = store.ID{2}

const mapRecordFormatVersion = 1

// collectTimeout bounds the wait for a node that never answers, so that the member has time to ask its donors.
const collectTimeout = 10 * time.Second

// Replica is the part of [replica.Replica] that holds the known leases.
type Replica interface {
	GetLeases() replica.Leases
	MergeLeases(leases replica.Leases, unixSeconds uint64) error
}

// Storage is the part of [replica.Storage] that holds the map version.
type Storage interface {
	Get(table store.Table, id store.ID) ([]byte, error)
	Put(table store.Table, id store.ID, value []byte) error
}

// Witnesses connects one member to its witness groups. It has no state, and is safe for concurrent use.
type Witnesses struct {
	Self    placement.NodeID
	Map     *placement.Map
	Replica Replica
	Storage Storage
	Runtime timing.Runtime
	Call    func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error
	// RunAll calls task for each index below count, possibly concurrently, and waits.
	RunAll func(count int, task func(index int))
	// IsReachable is the failure detector's estimate for node.
	IsReachable    func(node placement.NodeID) bool
	GetUnixSeconds func() uint64
}

// CanRecord reports whether enough witnesses seem reachable for [Witnesses.RecordLeases].
func (w *Witnesses) CanRecord() bool {
	q := newQuorum(w.Map, w.Self.Group)
	return q.isRecordQuorum(w.selectReachable(q.witnesses))
}

// RecordLeases returns nil once a quorum of witnesses holds the member's known leases durably. If the
// preferred witnesses form no quorum, it asks all that are reachable.
func (w *Witnesses) RecordLeases(ctx context.Context) error {
	q := newQuorum(w.Map, w.Self.Group)
	isValid := func(*catchup.CompareReply) bool { return true }
	reachable := w.selectReachable(q.witnesses)
	preferred := q.selectRecorders(reachable)
	if w.exchangeLeases(ctx, preferred, isValid, q.isRecordQuorum) ||
		len(preferred) < len(reachable) && w.exchangeLeases(ctx, reachable, isValid, q.isRecordQuorum) {
		return nil
	}
	return ErrNoQuorum
}

// OpenConnections calls, one after another within duration, the nodes that [Witnesses.RecordLeases] would
// ask first. It records nothing. Their handshakes would otherwise hold the member's processor all at once.
func (w *Witnesses) OpenConnections(ctx context.Context, duration time.Duration) {
	q := newQuorum(w.Map, w.Self.Group)
	nodes := w.listReachableNodes(q.selectRecorders(w.selectReachable(q.witnesses)))
	w.RunAll(len(nodes), func(index int) {
		if w.Runtime.SleepFor(ctx, duration*time.Duration(index)/time.Duration(len(nodes))) == nil {
			// After a failure, the lease dials again.
			_ = w.Call(ctx, nodes[index], new(catchup.CompareRequest), new(catchup.CompareReply))
		}
	})
}

// CollectLeases merges the leases that the witnesses know, and reports whether those include
// every lease under which an earlier life of the member has granted a binding.
func (w *Witnesses) CollectLeases(ctx context.Context) bool {
	ctx, cancel := w.Runtime.WithTimeout(ctx, collectTimeout)
	defer cancel()
	q, hasSameMap := newQuorum(w.Map, w.Self.Group), w.hasSavedMapVersion()
	// An earlier life may have had a later map, with more witnesses.
	isValid := func(reply *catchup.CompareReply) bool { return reply.MapVersion <= w.Map.Version }
	isQuorum := func(groups []placement.GroupID) bool { return q.isCollectQuorum(groups, hasSameMap) }
	return w.exchangeLeases(ctx, w.selectReachable(q.witnesses), isValid, isQuorum)
}

// SaveMapVersion lets a later start tolerate an absent witness, unless the map changes. The member's
// bindings must be complete and durable. The record need not become durable.
func (w *Witnesses) SaveMapVersion() error {
	if w.hasSavedMapVersion() {
		return nil
	}
	return w.Storage.Put(replica.TableMetadata, mapRecordID, w.encodeMapRecord())
}

func (w *Witnesses) encodeMapRecord() []byte {
	return binary.BigEndian.AppendUint64([]byte{mapRecordFormatVersion}, w.Map.Version)
}

func (w *Witnesses) hasSavedMapVersion() bool {
	record, err := w.Storage.Get(replica.TableMetadata, mapRecordID)
	return err == nil && bytes.Equal(record, w.encodeMapRecord())
}

func (w *Witnesses) listReachableMembers(group placement.GroupID) (nodes []placement.NodeID) {
	for member := range placement.AllMembers.All() {
		if node := (placement.NodeID{Group: group, Member: member}); w.IsReachable(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (w *Witnesses) listReachableNodes(groups []placement.GroupID) (nodes []placement.NodeID) {
	for _, group := range groups {
		nodes = append(nodes, w.listReachableMembers(group)...)
	}
	return nodes
}

func (w *Witnesses) selectReachable(groups []placement.GroupID) []placement.GroupID {
	return slices.DeleteFunc(slices.Clone(groups), func(group placement.GroupID) bool {
		return len(w.listReachableMembers(group)) < placement.MinActiveMemberCount
	})
}

// exchangeLeases merges the known leases with those of groups, in both directions. It reports whether
// the groups in which 7 caught-up members hold them durably, and sent a valid reply, form a quorum.
func (w *Witnesses) exchangeLeases(
	ctx context.Context, groups []placement.GroupID,
	isValid func(*catchup.CompareReply) bool, isQuorum func([]placement.GroupID) bool,
) bool {
	if !isQuorum(groups) {
		return false
	}
	ctx, cancel := w.Runtime.WithCancel(ctx)
	defer cancel()
	nodes := w.listReachableNodes(groups)
	// A comparison of no key range carries the leases.
	request := &catchup.CompareRequest{Scope: replica.ScopeAll, Leases: w.Replica.GetLeases()}
	getNumber := func(leases replica.Leases) uint64 { return leases.GetGroup(w.Self.Group)[w.Self.Member].Number }
	var mutex sync.Mutex
	var answered []placement.GroupID
	memberCounts := map[placement.GroupID]int{}
	addAnswer := func(group placement.GroupID) (isComplete bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if memberCounts[group]++; memberCounts[group] == placement.MinActiveMemberCount {
			answered = append(answered, group)
		}
		return isQuorum(answered)
	}
	w.RunAll(len(nodes), func(index int) {
		var reply catchup.CompareReply
		isRecorded := w.Call(ctx, nodes[index], request, &reply) == nil && reply.IsReady &&
			w.Replica.MergeLeases(reply.Leases, w.GetUnixSeconds()) == nil &&
			getNumber(reply.Leases) >= getNumber(request.Leases)
		if isRecorded && isValid(&reply) && addAnswer(nodes[index].Group) {
			cancel()
		}
	})
	return isQuorum(answered)
}
