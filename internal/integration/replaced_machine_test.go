package integration

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/config"
	"sharevault/internal/identity"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/store/storetest"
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

// A partition separates a client and 8 share holders from the rest. One of the 8 is replaced although
// it runs, and its successor is the ninth share position of a write quorum.
func TestReplacedMachineCompletesAStaleReadQuorum(t *testing.T) {
	c := startCluster(t, clusterOptions{lacksWorker: true, repairDelay: noRepair})
	secrets := c.createSecrets("accounts", 1, smallSecretSize)
	c.waitUntilSettled(secrets)
	path := secrets.listPaths()[0]
	layout := c.getLayout(path)
	replaced, isolatedSite := layout.GetNode(0, 0), int(layout.Primaries[3])
	isolated := append(listSiteNodes(isolatedSite), replaced, layout.GetNode(1, 0), layout.GetNode(1, 1), layout.GetNode(1, 2))
	c.setPartitions(append(c.listAddresses(isolated...), c.block.GetSiteClientAddress(isolatedSite)))

	settings := c.createClientConfig(identity.RoleClient, c.block.GetSiteClientAddress(int(replaced.Group)).String())
	settings.MapFile = c.replaceRunningNode(replaced)
	c.writeSecrets(c.openConfiguredClient(settings), secretSet{path: nil})

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	secret, err := c.openSiteClient(isolatedSite).Get(ctx, path)
	knownbugtest.ExpectSymptom(t, "replaced-machine-stale-read", err == nil && bytes.Equal(secret.Value, secrets[path]),
		"the read after an acknowledged destroy returned version %d and error %v", secret.Version, err)
}
