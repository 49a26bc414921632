package integration

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// replaceRunningNode replaces id at another address, as after a false --powered-off, and returns the new
// map file. The old machine keeps running. The other members restart to adopt the address.
func (c *cluster) replaceRunningNode(id placement.NodeID) (mapFile string) {
	predecessor := c.nodes[id]
	registerCleanup(c.t, func() {
		predecessor.cancel()
		<-predecessor.exited
	})
	successor := &testNode{id: id, incarnation: predecessor.incarnation, disk: storetest.NewFS()}
	c.renewIdentity(successor)
	address := netip.AddrPortFrom(c.block.GetNodeAddress(int(id.Group), 1, int(id.Member)), publicPort)
	successor.settings.DataDirectory += "-successor"
	successor.settings.ListenAddress, successor.settings.SourceAddress = address.String(), address.Addr().String()
	newMap, mapFile := *c.clusterMap, c.getFile("new-cluster.json")
	newMap.Groups = slices.Clone(newMap.Groups)
	newMap.Groups[id.Group].Addresses[id.Member] = address.String()
	require.NoError(c.t, config.SaveMap(mapFile, &newMap))
	c.nodes[id] = successor
	members := listSiteNodes(int(id.Group))
	c.killNodes(members...)
	for _, member := range members {
		c.nodes[member].settings.MapFile = mapFile
	}
	c.startNodes(members...)
	return mapFile
}

// A partition separates a client and one site from the rest, with some share holders of a second site.
// A share holder of a third site is on that side too, and is replaced although it runs. Its successor
// answers on the other side. With 8 share holders the client can read, and with 7 the others can write.
func TestReplacedMachineCompletesNoStaleReadQuorum(t *testing.T) {
	t.Parallel()
	for _, secondSiteCount := range []int{2, 3} {
		t.Run(fmt.Sprintf("%d holders of the second site", secondSiteCount), func(t *testing.T) {
			runCluster(t, clusterOptions{lacksWorker: true, repairDelay: noRepair}, func(t *testing.T, c *cluster) {
				verifyPartitionWithAReplacedMachine(t, c, secondSiteCount)
			})
		})
	}
}

func verifyPartitionWithAReplacedMachine(t *testing.T, c *cluster, secondSiteCount int) {
	secrets := c.createSecrets("accounts", 1, smallSecretSize)
	c.waitUntilSettled(secrets)
	path := secrets.listPaths()[0]
	layout := c.getLayout(path)
	replaced, isolatedSite := layout.GetNode(0, 0), int(layout.Primaries[3])
	isolated := append(listSiteNodes(isolatedSite), replaced)
	for position := range secondSiteCount {
		isolated = append(isolated, layout.GetNode(1, position))
	}
	c.setPartitions(append(c.listAddresses(isolated...), c.block.GetSiteClientAddress(isolatedSite)))

	settings := c.createClientConfig(identity.RoleClient, c.block.GetSiteClientAddress(int(replaced.Group)).String())
	settings.MapFile = c.replaceRunningNode(replaced)
	writer, reader := c.openConfiguredClient(settings), c.openSiteClient(isolatedSite)
	if secondSiteCount == 2 {
		c.writeSecrets(writer, secretSet{path: nil})
		c.verifyRefusal(reader, path)
		return
	}
	// Only the cut-off members are then missing from the quorum of the write.
	for _, member := range listSiteNodes(int(replaced.Group)) {
		waitUntil(t, "the restarted member has caught up", func() error {
			var reply register.ReadReply
			pool := embedded.GetCoordinator(writer).GetPool()
			err := rpc.CallNode(t.Context(), pool, member, transport.PriorityClient, new(register.ReadRequest), &reply)
			if err == nil && !reply.IsReady {
				return fmt.Errorf("node %v is catching up", member)
			}
			return err
		})
	}
	require.ErrorIs(t, writer.Destroy(t.Context(), path), client.ErrUnavailable)
	c.verifySecrets(reader, secrets)
}
