package enrollment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/revocation"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// leaseWaitTime bounds the wait for the lease of another collector.
	leaseWaitTime      = 15 * time.Second
	maxLeaseRetryDelay = 500 * time.Millisecond
	// leaseUseTime leaves the rest of a lease for a partial reservation to spread among the nodes.
	leaseUseTime = revocation.JoinLeaseDuration * 2 / 3
)

// siteLease is a [revocation.JoinLease] that a majority has granted.
type siteLease struct {
	usableUntil  time.Time
	releaseLease func()
}

func (s *Service) acquireLease(ctx context.Context, clusterMap *placement.Map, group placement.GroupID) (*siteLease, error) {
	for deadline := time.Now().Add(leaseWaitTime); ; {
		request := revocation.JoinLease{Site: uint32(clusterMap.GetSite(group)), Nonce: rand.Uint64()}
		lease := &siteLease{usableUntil: time.Now().Add(leaseUseTime), releaseLease: func() {
			// A node that misses the release drops the lease at its expiry.
			revocation.SendLease(ctx, s.Pool, clusterMap, revocation.JoinLease{Site: request.Site, Nonce: request.Nonce, IsRelease: true})
		}}
		if revocation.SendLease(ctx, s.Pool, clusterMap, request) {
			return lease, nil
		}
		lease.releaseLease()
		if time.Now().After(deadline) || timing.SleepFor(ctx, rand.N(maxLeaseRetryDelay)) != nil {
			return nil, fmt.Errorf("%w: another collector is joining a node of the site, or no majority answers", ErrUnavailable)
		}
	}
}
