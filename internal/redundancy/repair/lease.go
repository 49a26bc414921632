package repair

import (
	"context"
	"errors"
	"sync"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/redundancy/lease"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// A member grants claims only under a lease, whose number it first records in other sites. Once
// it is idle, it records on its own disk that the lease is closed. After a start, a disk that has
// closed the latest recorded lease therefore has every binding that the member ever granted.
type leaseState struct {
	mutex sync.Mutex
	// number is 0 while no lease is open.
	number uint64
	// recorded holds the incarnations that the witnesses have recorded with number.
	recorded [placement.GroupSize]placement.Incarnation
	// userCount counts the requests in progress. isUsed is true if one ended since the last closeIdleLease.
	userCount int
	isUsed    bool
	// turn, if set, has capacity 1, so that concurrent requests wait for one exchange with the witnesses.
	turn timing.Signal
}

func (a *Agent) findReachableMembers(group placement.GroupID) (members placement.MemberSet) {
	for member := range placement.AllMembers.All() {
		if a.IsReachable(placement.NodeID{Group: group, Member: member}) {
			members = members.Add(member)
		}
	}
	return members
}

func (a *Agent) getWitnesses() *lease.Witnesses {
	return &lease.Witnesses{
		Self: a.Self, Map: a.Map.Get(), Replica: a.Replica, Storage: a.Replica.Storage, Runtime: a.Runtime,
		Call: a.Call, RunAll: a.RunAll, IsReachable: a.IsReachable, GetUnixSeconds: a.GetUnixSeconds,
	}
}

// witnessDialDuration is most of the least repair delay.
const witnessDialDuration = DefaultDelay * 3 / 4

// isWitnessDialDue reports whether a member has failed since the last dial, so that spares will need a lease.
func (s *Scheduler) isWitnessDialDue(state *groupState) bool {
	return state.deferred != 0 && state.failureCount != s.dialedFailureCount
}

func (s *Scheduler) dialWitnesses(ctx context.Context, state *groupState) {
	s.dialedFailureCount = state.failureCount
	ctx, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	s.agent.getWitnesses().OpenConnections(ctx, witnessDialDuration)
}

// acquireLease returns nil once this member may grant the claims of spare. Whatever the result,
// the caller must call releaseLease, after the bindings are stored.
func (s session) acquireLease(ctx context.Context, spare placement.MemberIndex) error {
	s.lease.mutex.Lock()
	s.lease.userCount++
	s.lease.mutex.Unlock()
	if s.lease.turn != nil {
		if !s.Runtime.WaitForSignal(ctx, s.lease.turn, timing.NoTimeout) {
			return ctx.Err()
		}
		defer s.Runtime.SendSignal(s.lease.turn)
	}
	if isRecorded, err := s.prepareLease(spare); isRecorded || err != nil {
		return err
	}
	if err := s.getWitnesses().RecordLeases(ctx); err != nil {
		return err
	}
	s.lease.mutex.Lock()
	defer s.lease.mutex.Unlock()
	for member := range s.view.Members.All() {
		s.lease.recorded[member] = s.view.Incarnations[member]
	}
	return nil
}

// prepareLease adds the open lease, or else a new one, to the known leases. It opens none that
// could not be recorded, because a power loss during a lease counts as a rollback.
func (s session) prepareLease(spare placement.MemberIndex) (isRecorded bool, err error) {
	l := &s.lease
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.number != 0 && l.recorded[spare] == s.view.Incarnations[spare] {
		return true, nil
	}
	if !s.getWitnesses().CanRecord() {
		return false, lease.ErrNoQuorum
	}
	if known, _ := s.Replica.GetOwnLease(); l.number == 0 {
		l.number = known.GetSuccessor(s.GetUnixSeconds())
	}
	leases := make(replica.Leases, s.Self.Group+1)
	for member, incarnation := range s.view.Incarnations {
		leases[s.Self.Group][member].Incarnation = incarnation
	}
	leases[s.Self.Group][s.Self.Member].Number = l.number
	err = s.Replica.MergeLeases(leases, s.GetUnixSeconds())
	if known, _ := s.Replica.GetOwnLease(); err == nil && known.Number < l.number {
		err = errors.New("the lease number is too far ahead of the clock")
	}
	return false, err
}

func (a *Agent) releaseLease() {
	a.lease.mutex.Lock()
	defer a.lease.mutex.Unlock()
	a.lease.userCount--
	a.lease.isUsed = true
}

// closeIdleLease closes the lease unless it was used since the last call. The bindings must be complete.
func (a *Agent) closeIdleLease(ctx context.Context) error {
	l := &a.lease
	l.mutex.Lock()
	known, isClosed := a.Replica.GetOwnLease()
	isIdle := l.userCount == 0 && !l.isUsed
	if l.isUsed = false; isIdle {
		l.number, l.recorded = 0, [placement.GroupSize]placement.Incarnation{}
	}
	l.mutex.Unlock()
	if !isIdle || isClosed {
		return nil
	}
	return a.closeLease(ctx, known.Number)
}

// syncBindings returns once all earlier changes of bindings are durable.
func (a *Agent) syncBindings(ctx context.Context) (err error) {
	if a.Gate.RunEach(1, func(int) { err = a.Replica.SaveBindings() }); err != nil {
		return err
	}
	return a.Sync(ctx)
}

func (a *Agent) closeLease(ctx context.Context, number uint64) error {
	if err := a.syncBindings(ctx); err != nil {
		return err
	}
	if err := a.Replica.SetClosedLease(number); err != nil {
		return err
	}
	return a.Sync(ctx)
}
