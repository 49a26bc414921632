package integration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/identity"
	"sharevault/internal/placement"
	"sharevault/internal/rebalance"
	"sharevault/internal/rpc"
	"sharevault/internal/transport"
)

func (c *cluster) waitForInheritedVotes(group placement.GroupID) {
	pool := c.openPeerPool(getTestPeer(identity.RoleOperator))
	for _, id := range listSiteNodes(int(group)) {
		waitUntil(c.t, fmt.Sprintf("node %v has inherited its votes", id), func() error {
			var reply rebalance.ScanReply
			err := rpc.CallNode(c.t.Context(), pool, id, transport.PriorityBackground, new(rebalance.ScanRequest), &reply)
			if err == nil && reply.InheritedVersion < c.clusterMap.Version {
				return fmt.Errorf("its inherited version is %d", reply.InheritedVersion)
			}
			return err
		})
	}
}

// Three moves swap two primary groups of a key range without its secret. The last one is unfinished.
func TestRebalanceMovesStripesThatAwaitEachOthersSite(t *testing.T) {
	c := startCluster(t, clusterOptions{hasHandoffSite: true, changesGroups: true})
	secrets, operator := c.createSecrets("cycle", 1, smallSecretSize), c.newMapOperator()
	c.waitUntilSettled(secrets)
	key := c.clusterMap.HashPath(secrets.listPaths()[0])
	primaries := c.clusterMap.GetPrimaries(key)
	for _, move := range []placement.PlannedMove{{To: c.clusterMap.ListHandoffGroups(key)[0]}, {Stripe: 1, To: primaries[0]}, {To: primaries[1]}} {
		operator.publishChange(func(next *placement.Map) { next.StartMove(key.GetRange(), move.Stripe, move.To) })
		c.waitForInheritedVotes(move.To)
	}

	operator.runUntil(rebalance.Change{}, nil)
	require.Empty(t, c.clusterMap.Moves)
	c.waitUntilSettled(secrets)
	c.verifySecrets(c.openClient(""), secrets)
	c.verifyAudit()
}
