package revocation

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// JoinLeaseDuration is the time for which a node keeps a [JoinLease] that is not released.
const JoinLeaseDuration = 30 * time.Second

var errLeaseHeld = errors.New("another collector holds the join lease of the site")

// JoinLease lets one collector at a time count and add the joins of a site.
//
// Invariant: a node grants the leases of a site to one collector at a time, and a collector needs a majority of the
// nodes. Each join is thus at the nodes before another collector counts them.
type JoinLease struct {
	Site uint32
	// Nonce distinguishes the leases of one collector, which orders its own joins.
	Nonce     uint64
	IsRelease bool
}

// Code implements [codec.Message].
func (l *JoinLease) Code(c *codec.Codec) {
	codec.Uint(c, &l.Site)
	codec.Uint(c, &l.Nonce)
	c.Bool(&l.IsRelease)
}

type leaseID struct {
	collector PublicKey
	site      uint32
	nonce     uint64
}

type leaseState struct {
	expiresAt time.Time
	// isReleased keeps a delayed request from taking the lease again.
	isReleased bool
}

// leaseTable holds the leases that a node has granted. It is safe for concurrent use.
type leaseTable struct {
	mutex  sync.Mutex
	states map[leaseID]leaseState
}

// HandleLease returns nil if it has granted or released lease. The caller checks that a collector has that key.
func (l *List) HandleLease(collector PublicKey, lease *JoinLease) error {
	table, now := &l.leases, time.Now()
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.states, func(_ leaseID, state leaseState) bool { return now.After(state.expiresAt) })
	id := leaseID{collector, lease.Site, lease.Nonce}
	for other, state := range table.states {
		if !lease.IsRelease && (other == id && state.isReleased || other.site == id.site && other.collector != collector && !state.isReleased) {
			return errLeaseHeld
		}
	}
	if table.states == nil {
		table.states = map[leaseID]leaseState{}
	}
	table.states[id] = leaseState{expiresAt: now.Add(JoinLeaseDuration), isReleased: lease.IsRelease}
	return nil
}

// SendLease reports whether a majority of the nodes has granted or released lease. It returns once that is decided, or
// after [PullInterval]. The other calls continue until then.
func SendLease(ctx context.Context, pool *transport.Pool, clusterMap *placement.Map, lease JoinLease) bool {
	nodes := slices.Collect(clusterMap.AllNodes())
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), PullInterval)
	decisions := make(chan bool, len(nodes))
	var successCount, failureCount atomic.Int64
	go func() {
		defer cancel()
		rpc.RunAll(len(nodes), func(index int) {
			if rpc.CallNode(ctx, pool, nodes[index], transport.PriorityClient, &Request{Lease: &lease}, new(Reply)) == nil {
				if 2*successCount.Add(1) > int64(len(nodes)) {
					decisions <- true
				}
			} else if 2*failureCount.Add(1) >= int64(len(nodes)) {
				decisions <- false
			}
		})
	}()
	return <-decisions
}
