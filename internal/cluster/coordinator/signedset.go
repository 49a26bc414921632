package coordinator

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const voterUpdateTimeout = time.Minute

// NewSignedSet returns an empty replica that uses the connections of a coordinator from [Open].
func (c *Coordinator) NewSignedSet(omitsTokens bool) *signedset.Replica {
	return signedset.NewReplica(signedset.Options{
		Credentials: c.connections.GetCredentials(), Map: c.clusterMap, GetPeerState: c.connections.GetPeerState,
		Call: func(ctx context.Context, id placement.NodeID, request *signedset.Request, reply *signedset.Reply) error {
			c.follower.RequestFirstPull() // A write, which follows, then need not wait for it.
			return rpc.CallNode(ctx, c.connections, id, transport.PriorityClient, request, reply)
		},
		MayBeRevoked: c.follower.MayBeRevoked, SearchMap: func() { c.startMapSearch() }, OmitsTokens: omitsTokens,
	})
}

// UpdateVoters gives the signed set the voters of the latest map. It needs a maintainer's certificate.
func (c *Coordinator) UpdateVoters(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, voterUpdateTimeout)
	defer cancel()
	c.FetchLatestMap(ctx)
	replica := c.NewSignedSet(false)
	if _, err := replica.ReadEntries(ctx); err != nil {
		return err
	}
	return replica.UpdateVoters(ctx)
}
