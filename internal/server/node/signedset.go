package node

import (
	"context"
	"crypto/x509"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// openSignedSet needs the store, the replica and the pool.
func (n *node) openSignedSet() (err error) {
	n.signedSet, err = signedset.OpenServer(n.ctx, signedset.Options{
		Credentials: n.pool.GetCredentials(), Map: n.clusterMap,
		Call: func(ctx context.Context, id placement.NodeID, request *signedset.Request, reply *signedset.Reply) error {
			priority := transport.PriorityClient
			if !n.signedSet.IsCurrent() { // Only the catch-up can ask all voters.
				priority = n.pool.GetOccasionalPriority(id.Group)
			}
			return rpc.CallNode(ctx, n.pool, id, priority, request, reply)
		},
		// A node has the revoked keys of its group only after its catch-up.
		MayBeRevoked: func(peer identity.Peer, certificate *x509.Certificate) bool {
			return !n.replica.IsReady() || n.denylist.IsCertificateRevoked(peer, certificate)
		},
	}, n.self.Node, n.store)
	if err == nil && n.store.Count(replica.TableRecords) == 0 {
		n.signedSet.MarkEmpty()
	}
	return err
}

func (n *node) runSignedSet() {
	n.signedSet.Run(n.ctx, func(err error) { n.logFailure("synchronize the signed set", err) })
}

func (n *node) serveSignedSet(request *transport.Request) {
	serveTask(n, request, func(ctx context.Context, message *signedset.Request) (codec.Message, error) {
		return n.signedSet.HandleRequest(ctx, &request.Peer, message)
	})
}
