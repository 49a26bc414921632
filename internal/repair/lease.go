package repair

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"sharevault/internal/catchup"
	"sharevault/internal/placement"
	"sharevault/internal/replica"
	"sharevault/internal/timing"
)

// A member grants claims only under a lease, whose number it first records in other sites. Once
// it is idle, it records on its own disk that the lease is closed. After a start, a disk that has
// closed the latest recorded lease therefore has every binding that the member ever granted.
const (
	witnessGroupCount = 3
	// witnessQuorum groups record a lease if they answer. One suffices, so a starting member asks all.
	witnessQuorum = 2
)

var errNoWitnesses = errors.New("too few witness groups in other sites have 7 members that answer")

type lease struct {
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

// ListWitnessGroups returns the groups that record the leases of self. They are of distinct other
// sites: the lower identifiers in descending order, then the higher ones. An added group, which
// has no history, thus displaces none.
func ListWitnessGroups(clusterMap *placement.Map, self placement.GroupID) (witnesses []placement.GroupID) {
	sites := placement.SiteSet(0).Add(clusterMap.GetSite(self))
	for index := 0; index < len(clusterMap.Groups) && len(witnesses) < witnessGroupCount; index++ {
		group := placement.GroupID(index)
		if group < self {
			group = self - 1 - group
		}
		if site := clusterMap.GetSite(group); !sites.Contains(site) && !clusterMap.IsRemoved(group) {
			witnesses, sites = append(witnesses, group), sites.Add(site)
		}
	}
	return witnesses
}

func (a *Agent) findReachableMembers(group placement.GroupID) (members placement.MemberSet) {
	for member := range placement.AllMembers.All() {
		if a.IsReachable(placement.NodeID{Group: group, Member: member}) {
			members = members.Add(member)
		}
	}
	return members
}

// listReachableWitnesses returns the reachable members of each witness group that has at least 7.
func (a *Agent) listReachableWitnesses() (nodes []placement.NodeID) {
	for _, group := range ListWitnessGroups(a.Map.Get(), a.Self.Group) {
		if members := a.findReachableMembers(group); members.Count() >= placement.MinActiveMemberCount {
			for member := range members.All() {
				nodes = append(nodes, placement.NodeID{Group: group, Member: member})
			}
		}
	}
	return nodes
}

// exchangeLeases merges the known leases with those of witnesses, in both directions. It returns
// the number of groups, up to groupLimit, in which 7 caught-up members hold them durably.
func (a *Agent) exchangeLeases(ctx context.Context, witnesses []placement.NodeID, groupLimit int) (groupCount int) {
	ctx, cancel := a.Runtime.WithCancel(ctx)
	defer cancel()
	// A comparison of no key range carries the leases.
	request := &catchup.CompareRequest{Scope: replica.ScopeAll, Leases: a.Replica.GetLeases()}
	getNumber := func(leases replica.Leases) uint64 { return leases.GetGroup(a.Self.Group)[a.Self.Member].Number }
	memberCounts := make([]atomic.Int32, len(a.Map.Get().Groups))
	var completeCount atomic.Int32
	a.RunAll(len(witnesses), func(index int) {
		var reply catchup.CompareReply
		isRecorded := a.Call(ctx, witnesses[index], request, &reply) == nil && reply.IsReady &&
			a.Replica.MergeLeases(
				reply.Leases,
				a.GetUnixSeconds(),
			) == nil && getNumber(reply.Leases) >= getNumber(request.Leases)
		if isRecorded && memberCounts[witnesses[index].Group].Add(1) == placement.MinActiveMemberCount &&
			int(completeCount.Add(1)) == groupLimit {
			cancel()
		}
	})
	return min(int(completeCount.Load()), groupLimit)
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
	witnesses, isRecorded, err := s.prepareLease(spare)
	if isRecorded || err != nil {
		return err
	}
	// One group suffices if no second one answers: reads with two sites down depend on repair.
	// Catch-up and synchronization then carry the lease to the others.
	if s.exchangeLeases(ctx, witnesses, witnessQuorum) == 0 {
		return errNoWitnesses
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
func (s session) prepareLease(spare placement.MemberIndex) (witnesses []placement.NodeID, isRecorded bool, err error) {
	l := &s.lease
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.number != 0 && l.recorded[spare] == s.view.Incarnations[spare] {
		return nil, true, nil
	}
	if witnesses = s.listReachableWitnesses(); len(witnesses) == 0 {
		return nil, false, errNoWitnesses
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
	return witnesses, false, err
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

func (a *Agent) closeLease(ctx context.Context, number uint64) error {
	if err := a.Sync(ctx); err != nil {
		return err
	}
	if err := a.Replica.SetClosedLease(number); err != nil {
		return err
	}
	return a.Sync(ctx)
}
