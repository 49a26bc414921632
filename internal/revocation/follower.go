package revocation

import (
	"context"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/transport"
)

const (
	// informedMemberCount members of a group include 2 of the 7 that confirmed a revocation, so one is honest.
	informedMemberCount = placement.GroupSize - placement.MinActiveMemberCount + 2
	// A [Follower] pulls at followInterval, and at followRetryInterval after a failure.
	followInterval      = 4 * time.Second
	followRetryInterval = 200 * time.Millisecond
	// maxListAge is the time after the start of its last pull at which a [Follower] accepts no key.
	maxListAge = 20 * time.Second
)

// PullFromGroup adds the orders of the members of group. It returns true as soon as memberCount
// have answered, and false once too many have failed, or after [PullInterval].
func (d *Denylist) PullFromGroup(ctx context.Context, pool *transport.Pool, group placement.GroupID, memberCount int) bool {
	ctx, cancel := context.WithTimeout(ctx, PullInterval)
	defer cancel()
	results := make(chan error, placement.GroupSize)
	for member := range placement.AllMembers.All() {
		go func() {
			results <- d.ExchangeWithNode(ctx, pool, placement.NodeID{Group: group, Member: member}, transport.PriorityClient, nil)
		}()
	}
	for pendingCount := placement.GroupSize; memberCount > 0 && pendingCount >= memberCount; pendingCount-- {
		if err := <-results; err == nil || errors.Is(err, ErrNotAdded) {
			memberCount--
		}
	}
	return memberCount <= 0
}

// Follower keeps a client informed of the revoked keys, whose signatures a lying node can relay.
// It is safe for concurrent use.
type Follower struct {
	denylist   *Denylist
	clusterMap *placement.LiveMap
	pool       *transport.Pool
	// pulledAt is the start of the last successful pull, or nil.
	pulledAt atomic.Pointer[time.Time]
	// isPulling excludes a second pull, and guards failedGroups.
	isPulling atomic.Bool
	// failedGroups holds the groups that have failed since the last success.
	failedGroups []placement.GroupID
}

// StartFollower pulls the orders at once, and then periodically until pool is closed.
func StartFollower(clusterMap *placement.LiveMap, pool *transport.Pool) (*Follower, error) {
	denylist, err := OpenDenylist(pool.GetCredentials(), "")
	if err != nil {
		return nil, err
	}
	f := &Follower{denylist: denylist, clusterMap: clusterMap, pool: pool}
	go f.pullOrders(context.Background()) // Its calls fail once pool is closed.
	pool.StartPeriodicTask(followRetryInterval, f.pullOrders)
	return f, nil
}

// MayBeRevoked reports whether the key of certificate is revoked, or the list is too old to tell. It does not block.
func (f *Follower) MayBeRevoked(peer identity.Peer, certificate *x509.Certificate) bool {
	return !f.hasPulledWithin(maxListAge) || f.denylist.IsCertificateRevoked(peer, certificate)
}

func (f *Follower) hasPulledWithin(maxAge time.Duration) bool {
	pulledAt := f.pulledAt.Load()
	return pulledAt != nil && time.Since(*pulledAt) < maxAge
}

// pullOrders tries one group, if a pull is due.
func (f *Follower) pullOrders(ctx context.Context) {
	if f.hasPulledWithin(followInterval) || !f.isPulling.CompareAndSwap(false, true) {
		return
	}
	defer f.isPulling.Store(false)
	group, isFound := f.selectGroup()
	startedAt := time.Now()
	switch {
	case !isFound:
		f.failedGroups = nil
	case f.denylist.PullFromGroup(ctx, f.pool, group, informedMemberCount):
		f.failedGroups = nil
		f.pulledAt.Store(&startedAt)
	default:
		f.failedGroups = append(f.failedGroups, group)
	}
}

// selectGroup returns a random one of the groups with the most connections, outside failedGroups.
func (f *Follower) selectGroup() (selected placement.GroupID, isFound bool) {
	clusterMap, connectedCounts := f.clusterMap.Get(), map[placement.GroupID]int{}
	for _, node := range f.pool.ListConnectedNodes() {
		connectedCounts[node.Group]++
	}
	for _, index := range rand.Perm(len(clusterMap.Groups)) {
		group := placement.GroupID(index)
		isEligible := !clusterMap.IsRemoved(group) && !slices.Contains(f.failedGroups, group)
		if isEligible && (!isFound || connectedCounts[group] > connectedCounts[selected]) {
			selected, isFound = group, true
		}
	}
	return selected, isFound
}
