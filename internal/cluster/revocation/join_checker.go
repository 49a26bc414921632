package revocation

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

var errForgedJoin = errors.New("a revoked key has enrolled this server, and the nodes do not know its join")

// JoinChecker keeps a client from using a machine that revoked keys have enrolled. It is safe for concurrent use.
//
// Invariant: it refuses a join only if a signer is revoked, and informedMemberCount members of one group lack the join.
// It asks only groups for which that provisioner can enrol no machine, over connections of its own. Those are not
// checked and carry no item, so no check waits for another. Without enough answers it accepts the join, because the
// last 8 shares must answer.
type JoinChecker struct {
	// List has a Denylist. A join that it holds needs no check.
	List *List
	Map  *placement.LiveMap
	// OpenPool is called once, at the first join that List lacks.
	OpenPool func() *transport.Pool

	mutex     sync.Mutex
	pool      *transport.Pool
	followers map[identity.JoinRights]*Follower
}

// Close must follow the last [JoinChecker.CheckJoin].
func (c *JoinChecker) Close() {
	if c != nil && c.pool != nil {
		c.pool.Close()
	}
}

func (c *JoinChecker) getFollower(rights identity.JoinRights) *Follower {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pool == nil {
		c.pool, c.followers = c.OpenPool(), map[identity.JoinRights]*Follower{}
	}
	if c.followers[rights] == nil {
		follower := NewFollower(c.List.options.Denylist, c.Map)
		follower.avoidedRights = rights
		follower.SetPool(c.pool)
		c.followers[rights] = follower
	}
	return c.followers[rights]
}

// CheckJoin is a [transport.PoolOptions.CheckReplacement]. It takes at most twice [PullInterval].
func (c *JoinChecker) CheckJoin(ctx context.Context, peer identity.Peer, certificate *x509.Certificate) error {
	signers := identity.ListJoinSigners(certificate)
	if len(signers) == 0 || c.List.holdsJoin(peer, certificate) {
		return nil
	}
	provisioner, err := identity.ParsePeer(signers[0])
	if err != nil {
		return err
	}
	follower := c.getFollower(provisioner.JoinRights)
	pullContext, cancel := context.WithTimeout(ctx, PullInterval)
	defer cancel()
	_ = follower.AwaitOrders(pullContext) // The check continues with the orders that are known.
	groups := follower.rankGroups(nil)
	if !c.List.hasRevokedSigner(certificate) || len(groups) == 0 {
		return nil
	}
	if isHeld, isLacking := c.pollWitnesses(ctx, groups[0], peer, certificate); isLacking {
		return errForgedJoin
	} else if isHeld {
		_ = c.List.addFromSource(sourceConfirmed, certificate.Raw) // An unwritable file costs the next process a check.
	}
	return nil
}

// pollWitnesses returns once informedMemberCount members of group hold the join of certificate, or lack it.
func (c *JoinChecker) pollWitnesses(
	ctx context.Context, group placement.GroupID, peer identity.Peer, certificate *x509.Certificate,
) (isHeld, isLacking bool) {
	ctx, cancel := context.WithTimeout(ctx, PullInterval)
	defer cancel()
	request := newSubjectRequest(c.Map.Get(), func(node placement.NodeID) bool { return node == peer.Node })
	members, original := ListMembers(group), identity.GetOriginalCertificate(certificate)
	var holderCount, lackingCount atomic.Int64
	rpc.RunAll(len(members), func(index int) {
		var reply Reply
		if rpc.CallNode(ctx, c.pool, members[index], transport.PriorityClient, request, &reply) != nil {
			return
		}
		count := &lackingCount
		if slices.ContainsFunc(reply.Certificates, func(encoded []byte) bool {
			held, err := x509.ParseCertificate(encoded)
			return err == nil && GetPublicKey(held) == GetPublicKey(original)
		}) {
			count = &holderCount
		}
		if count.Add(1) == informedMemberCount {
			cancel()
		}
	})
	isHeld = holderCount.Load() >= informedMemberCount
	return isHeld, !isHeld && lackingCount.Load() >= informedMemberCount
}
