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

// publishCycle swaps the first two primary groups of path without its secret, in three moves, and
// returns the former primary groups. The last move is unfinished.
func (c *cluster) publishCycle(operator *mapOperator, path string) [placement.StripeCount]placement.GroupID {
	key := c.clusterMap.HashPath(path)
	primaries := c.clusterMap.GetPrimaries(key)
	for _, move := range []placement.PlannedMove{{To: c.clusterMap.ListHandoffGroups(key)[0]}, {Stripe: 1, To: primaries[0]}, {To: primaries[1]}} {
		operator.publishChange(func(next *placement.Map) { next.StartMove(key.GetRange(), move.Stripe, move.To) })
		c.waitForInheritedVotes(move.To)
	}
	return primaries
}

func TestRebalanceMovesStripesThatAwaitEachOthersSite(t *testing.T) {
	c := startCluster(t, clusterOptions{hasHandoffSite: true, changesGroups: true})
	secrets, operator := c.createSecrets("cycle", 1, smallSecretSize), c.newMapOperator()
	c.waitUntilSettled(secrets)
	c.publishCycle(operator, secrets.listPaths()[0])

	operator.runUntil(rebalance.Change{}, nil)
	require.Empty(t, c.clusterMap.Moves)
	c.waitUntilSettled(secrets)
	c.verifySecrets(c.openClient(""), secrets)
	c.verifyAudit()
}

// The lost site holds stripe 0 and is the target of stripe 1, whose site the unfinished move needs.
func TestRebalanceRebuildsALostSiteOfACycle(t *testing.T) {
	c := startCluster(t, clusterOptions{hasHandoffSite: true, changesGroups: true})
	secrets, operator := c.createSecrets("cycle", 1, smallSecretSize), c.newMapOperator()
	c.waitUntilSettled(secrets)
	lost := c.publishCycle(operator, secrets.listPaths()[0])[0]
	c.killNodes(listSiteNodes(int(lost))...)

	operator.runUntil(rebalance.Change{Lost: rebalance.Selection{Groups: []placement.GroupID{lost}}}, nil)
	require.Empty(t, c.clusterMap.Moves)
	c.waitUntilSettled(secrets)
	c.verifySecrets(c.openClient(""), secrets)
	c.verifyAudit()
}
