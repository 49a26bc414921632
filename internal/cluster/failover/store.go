// Package failover stores the states of package suspension on the nodes, and orders them in the workers.
package failover

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// formatVersion is that of the stored register. Version 2 adds [suspension.State.Unmerged], and decodes version 1.
const formatVersion = 2

// Store is the replica of one life of a node. It is safe for concurrent use.
type Store struct {
	runtime timing.Runtime
	save    func(data []byte) error
	// replica is immutable, and mutex serializes its replacement.
	replica atomic.Pointer[suspension.Replica]

	mutex         sync.Mutex
	requiredUntil time.Time
	// synced is known to be durable.
	synced suspension.Register
	// reports holds the highest register that each node has reported.
	reports map[placement.GroupID]*suspension.GroupRegisters
}

type storedRegister struct {
	formatVersion uint64
	suspension.Register
}

func (s *storedRegister) Code(c *codec.Codec) {
	codec.Uint(c, &s.formatVersion)
	s.Register.Code(c)
}

// OpenStore returns the store whose last argument of save was data, which is nil for an empty one.
func OpenStore(runtime timing.Runtime, data []byte, save func(data []byte) error) (*Store, error) {
	stored := storedRegister{formatVersion: formatVersion}
	if data != nil {
		err := codec.Decode(data, &stored)
		if stored.formatVersion == 0 || stored.formatVersion > formatVersion {
			err = fmt.Errorf("format version is %d, expected 1 to %d", stored.formatVersion, formatVersion)
		}
		if err != nil {
			return nil, fmt.Errorf("load the suspension state: %w", err)
		}
	}
	s := &Store{runtime: runtime, save: save, reports: map[placement.GroupID]*suspension.GroupRegisters{}}
	s.replica.Store(&suspension.Replica{Register: stored.Register})
	return s, nil
}

// GetReplica returns the present content, which the caller must not modify.
func (s *Store) GetReplica() *suspension.Replica { return s.replica.Load() }

// GetState returns the present state, which the caller must not modify.
func (s *Store) GetState() *suspension.State { return &s.replica.Load().State }

// mergeLocked takes effect before the register is durable. A node that loses it catches up first.
func (s *Store) mergeLocked(other *suspension.Register) error {
	next := *s.GetReplica()
	if !next.Merge(other) {
		return nil
	}
	if err := s.save(codec.Encode(&storedRegister{formatVersion, next.Register})); err != nil {
		return fmt.Errorf("save the suspension state: %w", err)
	}
	s.replica.Store(&next)
	return nil
}

// HandleRequest merges request, and returns a status that the caller completes. Unless request is a query, it calls
// syncStorage if the register of that status may not be durable.
func (s *Store) HandleRequest(request *suspension.Request, syncStorage func() error) (*suspension.Status, error) {
	s.mutex.Lock()
	now := s.runtime.GetTime()
	if until := now.Add(time.Duration(request.RequiredMilliseconds) * time.Millisecond); until.After(s.requiredUntil) {
		s.requiredUntil = until
	}
	err := s.mergeLocked(&request.Register)
	status := &suspension.Status{Replica: *s.GetReplica(), IsRequired: now.Before(s.requiredUntil)}
	needsSync := request.Promise != 0 && status.Register != s.synced
	s.mutex.Unlock()
	if err != nil || !needsSync {
		return status, err
	}
	if err = syncStorage(); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.synced.Merge(&status.Register)
	}
	return status, err
}

// AddReport records the register of another node, and merges what two members of its group have reported.
func (s *Store) AddReport(node placement.NodeID, reported suspension.Register) error {
	if own := s.GetReplica().Register; !own.Merge(&reported) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.reports[node.Group]
	if group == nil {
		group = new(suspension.GroupRegisters)
		s.reports[node.Group] = group
	}
	group[node.Member] = new(reported)
	return s.mergeLocked(new(group.GetWitnessed()))
}

// HasStateOf reports whether at most one of members has reported a higher state than that of s. If two honest
// ones held an installed state, s then has that or a higher one.
func (s *Store) HasStateOf(group placement.GroupID, members placement.MemberSet) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	higherCount := 0
	for member := range members.All() {
		if reports := s.reports[group]; reports != nil && reports[member] != nil &&
			reports[member].State.IsAbove(s.GetState()) {
			higherCount++
		}
	}
	return higherCount <= 1
}

// MarkMerged records a finished merge, whose records must be durable.
func (s *Store) MarkMerged(mark suspension.MergeMark) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replica.Store(&suspension.Replica{Register: s.GetReplica().Register, Merged: mark})
}

// MarkBlocked records that the merge of term lacks donors.
func (s *Store) MarkBlocked(term placement.Term) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := *s.GetReplica()
	next.BlockedTerm = term
	s.replica.Store(&next)
}
