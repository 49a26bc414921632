package revocation

import (
	"context"
	"crypto/x509"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// The holder of a provisioner's and a collector's key chooses the time in a join, so only the nodes' lists tell
// whether it has preceded the revocation of those keys.
//
// Invariant: a node that knows such a revocation adds a join by that key only if informedMemberCount members of one
// group hold it. At most 3 members lack a confirmed revocation, and one lies, so another has added the join earlier.
// No node removes a join, so a revocation ends no node that has joined before it.

// source is the origin of evidence.
type source uint8

const (
	// sourceCaller is any peer that has connected to this process.
	sourceCaller source = iota
	// sourceDialed is one node at its address in the cluster map.
	sourceDialed
	// sourceConfirmed is the list's own file, or informedMemberCount members of a group.
	sourceConfirmed
)

func (l *List) hasRevokedSigner(certificate *x509.Certificate) bool {
	return l.options.Denylist != nil && slices.ContainsFunc(identity.ListJoinSigners(certificate), func(signer *x509.Certificate) bool {
		peer, err := identity.ParsePeer(signer)
		return err != nil || l.options.Denylist.IsCertificateRevoked(peer, signer)
	})
}

// isCredible reports whether the list may add the original certificate of a node.
func (l *List) isCredible(certificate *x509.Certificate, from source) bool {
	switch {
	case from == sourceConfirmed:
		return true
	case certificate.Equal(identity.GetOriginalCertificate(l.options.Credentials.GetSnapshot().Certificate)):
		return true
	case from == sourceCaller && l.options.IsCatchingUp != nil && l.options.IsCatchingUp():
		// Otherwise a caller could give a join to each new node, until they suffice as its witnesses.
		return len(identity.ListJoinSigners(certificate)) == 0
	default:
		return !l.hasRevokedSigner(certificate)
	}
}

// IsUnconfirmedJoin reports whether a revoked key has enrolled peer, and the list holds neither that join nor a later
// incarnation. A node refuses such a caller. It takes no lock.
func (l *List) IsUnconfirmedJoin(peer identity.Peer, certificate *x509.Certificate) bool {
	if peer.Role != identity.RoleNode || peer.Incarnation <= 1 {
		return false
	}
	return !l.holdsJoin(peer, certificate) && l.hasRevokedSigner(certificate)
}

// CheckDialedJoin is the [transport.PoolOptions.CheckReplacement] of a node, which has the rule for its callers.
func (l *List) CheckDialedJoin(_ context.Context, peer identity.Peer, certificate *x509.Certificate) error {
	if l.IsUnconfirmedJoin(peer, certificate) {
		return errForgedJoin
	}
	return nil
}

// holdsJoin reports whether the list has the key of certificate for peer, or a later incarnation.
func (l *List) holdsJoin(peer identity.Peer, certificate *x509.Certificate) bool {
	known := (*l.entries.Load())[peer.Node]
	return known.incarnation > peer.Incarnation ||
		known.incarnation == peer.Incarnation && GetPublicKey(known.certificate) == GetPublicKey(certificate)
}

func (l *List) needsWitnesses(encoded []byte) bool {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return false
	}
	peer, err := identity.ParsePeer(certificate)
	return err == nil && l.IsUnconfirmedJoin(peer, certificate)
}

// fetchWitnessedEvidence returns the certificates with which informedMemberCount members of group answer request.
func fetchWitnessedEvidence(
	ctx context.Context, pool *transport.Pool, group placement.GroupID, priority transport.Priority, request *Request,
) (witnessed [][]byte) {
	var mutex sync.Mutex
	witnesses := map[string]placement.MemberSet{}
	members := ListMembers(group)
	rpc.RunAll(len(members), func(index int) {
		var reply Reply
		if rpc.CallNode(ctx, pool, members[index], priority, request, &reply) != nil {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, encoded := range reply.Certificates {
			witnesses[string(encoded)] = witnesses[string(encoded)].Add(members[index].Member)
		}
	})
	for encoded, holders := range witnesses {
		if holders.Count() >= informedMemberCount {
			witnessed = append(witnessed, []byte(encoded))
		}
	}
	return witnessed
}
