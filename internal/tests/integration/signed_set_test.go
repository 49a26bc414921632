package integration

import (
	"context"
	"crypto/x509"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/cluster/signedset"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/security/identity"
)

// No gateway changes the voters. The reader stands for a restricted gateway that is cut off together with
// 2 of the 4 voting groups just before their removal.
func TestDrainedGroupsAreNoReadQuorumAtTheirRemoval(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		registry := token.Registry{Store: embedded.ExtendClient(c.openClientWithRing(writerKeyFileName, identity.RoleOperator))}
		_, _, err := registry.CreateToken(t.Context(), "test", access.GetFullRights(), 0)
		require.NoError(t, err)
		pool, outdatedMap := embedded.GetCoordinator(c.openClient("")).GetPool(), placement.NewLiveMap(c.clusterMap)
		reader := signedset.NewReplica(signedset.Options{
			Credentials: pool.GetCredentials(), Map: outdatedMap, GetPeerState: pool.GetPeerState,
			MayBeRevoked: func(identity.Peer, *x509.Certificate) bool { return false },
			Call: func(ctx context.Context, id placement.NodeID, request *signedset.Request, reply *signedset.Reply) error {
				if id.Group > 1 {
					return errors.New("the group is unreachable")
				}
				return rpc.CallNode(ctx, pool, id, transport.PriorityClient, request, reply)
			},
		})
		readEntries := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), token.DefaultMaxAge)
			defer cancel()
			_, err := reader.ReadEntries(ctx)
			return err
		}
		require.NoError(t, readEntries())

		operator := c.newMapOperator()
		operator.addGroup(0)
		operator.runUntil(rebalance.Change{}, nil)
		operator.addGroup(1)
		change := rebalance.Change{Drained: rebalance.Selection{Groups: []placement.GroupID{0, 1}}}
		operator.runUntil(change, func(report *rebalance.Report) bool { return report.Phase == rebalance.PhaseErasing })
		require.ErrorIs(t, readEntries(), signedset.ErrNoQuorum)
	})
}

// Site 3 misses the revocation, site 0 is restored and site 2 is lost, so only site 1 has it.
func TestForcedRecoveryKeepsARevocation(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		openRegistry := func() token.Registry {
			return token.Registry{Store: embedded.ExtendClient(c.openClientWithRing(writerKeyFileName, identity.RoleOperator))}
		}
		var records [2]token.Record
		for index := range records {
			var err error
			_, records[index], err = openRegistry().CreateToken(t.Context(), "test", access.GetFullRights(), 0)
			require.NoError(t, err)
		}
		rollBackDisks := c.copyDisks(listSiteNodes(0)...)
		c.killNodes(listSiteNodes(3)...)
		_, err := openRegistry().RevokeToken(t.Context(), records[0].Accessor)
		require.NoError(t, err)

		c.killNodes(slices.Concat(listSiteNodes(1), listSiteNodes(2))...)
		rollBackDisks()
		c.startNodes(slices.Concat(listSiteNodes(0), listSiteNodes(3), listSiteNodes(1))...)
		c.waitForRemedy("`sharevault node force-recovery --without-group 2`", 0, 1, 3)
		ctx, cancel := context.WithTimeout(t.Context(), client.DefaultTimeout)
		defer cancel()
		_, err = openRegistry().ListTokens(ctx)
		require.ErrorIs(t, err, client.ErrUnavailable)

		gap := catchup.EvidenceGap{AbsentGroups: []placement.GroupID{2}, LacksDisks: true}
		_, err = maintenance.ForceRecovery(t.Context(), c.collector, gap, waitTimeout)
		require.NoError(t, err)
		c.killNodes(listSiteNodes(1)...)
		remaining, err := openRegistry().ListTokens(t.Context())
		require.NoError(t, err)
		require.Equal(t, records[1:], remaining)
	})
}
