package revocation

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

const (
	// informedMemberCount members of a group include 2 of the 7 that confirmed a revocation, so one is honest.
	informedMemberCount = placement.GroupSize - placement.MinActiveMemberCount + 2
	// A [Follower] pulls at followInterval, and at followRetryInterval after a failure.
	followInterval      = 4 * time.Second
	followRetryInterval = 200 * time.Millisecond
	// maxListAge is the time after the start of its last pull at which a [Follower] accepts no key.
	maxListAge = 20 * time.Second
	// hedgeDelay is the time after which a pull on demand also asks the next group.
	hedgeDelay = 250 * time.Millisecond
	// maxNodeSourceCount bounds the groups that a node asks.
	maxNodeSourceCount = 4
)

// ErrStaleOrders reports that a [Follower] cannot tell which keys are revoked.
var ErrStaleOrders = fmt.Errorf("the revoked keys are unknown, because no group has %d members that answer", informedMemberCount)

// PullFromGroup adds the orders of the members of group that the others do not refute. It returns true if memberCount
// have answered, and false once too many have failed, or after [PullInterval].
func (d *Denylist) PullFromGroup(ctx context.Context, pool *transport.Pool, group placement.GroupID, memberCount int) bool {
	review, priority := orderReview{denylist: d}, pool.GetOccasionalPriority(group)
	review.pollMembers(ctx, pool, group, priority, memberCount)
	if priority == transport.PriorityBackground && !review.isDecided() {
		// Bulk transfers must not delay the refutation of a liar's order.
		review.pollMembers(context.WithoutCancel(ctx), pool, group, transport.PriorityClient, memberCount)
	}
	_ = review.addUnrefutedOrders() // The valid orders take effect, and the next pull retries the save.
	return review.answered.Count() >= memberCount
}

// Follower keeps a [Denylist] current, for a process that must not trust a key on an outdated list.
// It is safe for concurrent use.
type Follower struct {
	*Denylist
	clusterMap *placement.LiveMap
	// avoidedRights covers the groups that f never asks.
	avoidedRights identity.JoinRights
	// pool is nil before [Follower.SetPool].
	pool atomic.Pointer[transport.Pool]
	// pulledAt is the start of the last successful pull, or nil.
	pulledAt atomic.Pointer[time.Time]
	// isPulling excludes a second pull in the background, and guards failedGroups.
	isPulling atomic.Bool
	// failedGroups holds the groups that have failed since the last success.
	failedGroups []placement.GroupID
	// isFirstPullDeferred is true from [Follower.StartPulls] until its first pull starts.
	isFirstPullDeferred atomic.Bool
	// firstPullEnded is closed when the first pull of [Follower.StartPulls] has succeeded or failed.
	firstPullEnded chan struct{}
}

// NewFollower returns a follower that adds to denylist. Its pulls fail until [Follower.SetPool].
func NewFollower(denylist *Denylist, clusterMap *placement.LiveMap) *Follower {
	return &Follower{Denylist: denylist, clusterMap: clusterMap, firstPullEnded: make(chan struct{})}
}

// NewMemoryFollower is [NewFollower] with an empty list that is not saved.
func NewMemoryFollower(credentials *identity.Credentials, clusterMap *placement.LiveMap) *Follower {
	denylist := newDenylist(credentials, "")
	denylist.publishSubjectsLocked()
	return NewFollower(denylist, clusterMap)
}

// SetPool lets [Follower.AwaitOrders] pull through pool.
func (f *Follower) SetPool(pool *transport.Pool) { f.pool.Store(pool) }

// StartPulls calls [Follower.SetPool], and pulls periodically until pool is closed. The first pull starts on demand
// or after followRetryInterval, so a process that only reads one secret saves its handshakes.
func (f *Follower) StartPulls(pool *transport.Pool) {
	f.SetPool(pool)
	f.isPulling.Store(true)
	f.isFirstPullDeferred.Store(true)
	pool.StartPeriodicTask(followRetryInterval, func(ctx context.Context) {
		f.RequestFirstPull()
		f.pullInBackground(ctx)
	})
}

// RequestFirstPull starts the first pull of [Follower.StartPulls], unless it has started. It does not block.
func (f *Follower) RequestFirstPull() {
	if !f.isFirstPullDeferred.Load() || !f.isFirstPullDeferred.Swap(false) {
		return
	}
	go func() {
		defer close(f.firstPullEnded)
		defer f.isPulling.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), PullInterval)
		defer cancel()
		_ = f.pullFromAnyGroup(ctx) // Its calls fail once the pool is closed, and the periodic task retries.
	}()
}

// AwaitFirstPull waits until the first pull of [Follower.StartPulls] has ended, which takes at
// most [PullInterval], or until ctx ends. A nil Follower returns at once.
func (f *Follower) AwaitFirstPull(ctx context.Context) {
	if f == nil {
		return
	}
	f.RequestFirstPull()
	select {
	case <-f.firstPullEnded:
	case <-ctx.Done():
	}
}

// MayBeRevoked reports whether the key of certificate is revoked, or the list is too old to tell. It does not block.
func (f *Follower) MayBeRevoked(peer identity.Peer, certificate *x509.Certificate) bool {
	f.RequestFirstPull()
	return !f.hasPulledWithin(maxListAge) || f.IsCertificateRevoked(peer, certificate)
}

// AwaitOrders returns nil once the list is younger than maxListAge, and [ErrStaleOrders] if every group
// has failed or ctx has ended. Frequent calls never wait, because it renews an ageing list in the background.
func (f *Follower) AwaitOrders(ctx context.Context) error {
	if !f.hasPulledWithin(maxListAge) {
		return f.pullFromAnyGroup(ctx)
	}
	if !f.hasPulledWithin(maxListAge / 2) {
		go f.pullInBackground(context.WithoutCancel(ctx))
	}
	return nil
}

func (f *Follower) hasPulledWithin(maxAge time.Duration) bool {
	pulledAt := f.pulledAt.Load()
	return pulledAt != nil && time.Since(*pulledAt) < maxAge
}

func (f *Follower) pullOrders(ctx context.Context, group placement.GroupID) (isComplete bool) {
	startedAt := time.Now()
	if isComplete = f.PullFromGroup(ctx, f.pool.Load(), group, informedMemberCount); isComplete {
		f.pulledAt.Store(&startedAt)
	}
	return isComplete
}

// pullInBackground tries one group, if a pull is due.
func (f *Follower) pullInBackground(ctx context.Context) {
	if f.hasPulledWithin(followInterval) || !f.isPulling.CompareAndSwap(false, true) {
		return
	}
	defer f.isPulling.Store(false)
	if groups := f.rankGroups(f.failedGroups); len(groups) == 0 || f.pullOrders(ctx, groups[0]) {
		f.failedGroups = nil
	} else {
		f.failedGroups = append(f.failedGroups, groups[0])
	}
}

// pullFromAnyGroup asks one more group after each failure and each hedgeDelay, until the list is current.
func (f *Follower) pullFromAnyGroup(ctx context.Context) error {
	if f.pool.Load() == nil {
		return ErrStaleOrders
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	groups, pendingCount := f.rankGroups(nil), 0
	completions := make(chan bool, len(groups))
	for !f.hasPulledWithin(maxListAge) {
		if ctx.Err() != nil || len(groups) == 0 && pendingCount == 0 {
			return ErrStaleOrders
		}
		if len(groups) > 0 {
			group := groups[0]
			groups, pendingCount = groups[1:], pendingCount+1
			go func() { completions <- f.pullOrders(ctx, group) }()
		}
		select {
		case <-completions:
			pendingCount--
		case <-time.After(hedgeDelay):
		}
	}
	return nil
}

// rankGroups returns the groups outside excluded by descending number of connections, and else in the
// order of [listSourceGroups].
func (f *Follower) rankGroups(excluded []placement.GroupID) (groups []placement.GroupID) {
	clusterMap, connectedCounts := f.clusterMap.Get(), map[placement.GroupID]int{}
	for _, node := range f.pool.Load().ListConnectedNodes() {
		connectedCounts[node.Group]++
	}
	groups = slices.DeleteFunc(listSourceGroups(clusterMap, f.credentials.GetPeer()), func(group placement.GroupID) bool {
		return slices.Contains(excluded, group) || f.avoidedRights.CoversGroup(group)
	})
	slices.SortStableFunc(groups, func(a, b placement.GroupID) int { return cmp.Compare(connectedCounts[b], connectedCounts[a]) })
	return groups
}

// listSourceGroups returns the groups that self may ask. A node has its own and a few at even distances in the map:
// a pool keeps every link, so at a start of the cluster each node would otherwise connect to all others. Any other
// process has all groups, in random order.
func listSourceGroups(clusterMap *placement.Map, self identity.Peer) (groups []placement.GroupID) {
	for index := range clusterMap.Groups {
		if group := placement.GroupID(index); !clusterMap.IsRemoved(group) {
			groups = append(groups, group)
		}
	}
	ownIndex := slices.Index(groups, self.Node.Group)
	if self.Role != identity.RoleNode || ownIndex < 0 {
		rand.Shuffle(len(groups), func(a, b int) { groups[a], groups[b] = groups[b], groups[a] })
		return groups
	}
	sources := make([]placement.GroupID, min(len(groups), maxNodeSourceCount))
	for index := range sources {
		sources[index] = groups[(ownIndex+index*len(groups)/len(sources))%len(groups)]
	}
	return sources
}
