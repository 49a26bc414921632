package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

func TestOnlyAClientThatMayUndeleteObtainsSoftDeletedShares(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("app", 1, smallSecretSize)
		path := secrets.listPaths()[0]
		c.waitUntilSettled(secrets)
		request := &register.ReadRequest{Key: c.clusterMap.HashPath(path), Path: path, WriteID: c.readValues(secrets)[path].WriteID}
		countShares := func(rights string) (shareCount int) {
			pool := c.openPeerPool(c.createRestrictedPeer(rights))
			for _, node := range c.listNodes() {
				var reply register.ReadReply
				c.callForReply(pool, node, request, &reply)
				shareCount += len(reply.Shares)
			}
			return shareCount
		}
		c.applyAction(c.client, client.ActionDelete, secrets)
		time.Sleep(5 * time.Second)
		for _, rights := range []string{"read:app", "read+delete:app", "read+history:*"} {
			require.Zero(t, countShares(rights), rights)
		}
		require.GreaterOrEqual(t, countShares("read+write:app"), placement.ShareThreshold)

		c.applyAction(c.client, client.ActionUndelete, secrets)
		time.Sleep(5 * time.Second)
		require.GreaterOrEqual(t, countShares("read:app"), placement.ShareThreshold)
	})
}

func TestReadOnlyClientReadsFromASiteThatHasMissedAnUndelete(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("app", 4, smallSecretSize)
		c.waitUntilSettled(secrets)
		c.applyAction(c.client, client.ActionDelete, secrets)
		time.Sleep(5 * time.Second)
		c.setPartitions(c.listAddresses(listSiteNodes(3)...))
		time.Sleep(10 * time.Second)
		c.applyAction(c.openSiteClient(0), client.ActionUndelete, secrets)
		time.Sleep(20 * time.Second)
		c.killNodes(append(listSiteNodes(1), listSiteNodes(2)...)...)
		c.setPartitions()
		reader := c.openRestrictedClient("read:app")
		for path, expected := range secrets {
			secret, err := reader.Get(t.Context(), path)
			require.NoError(t, err)
			require.Equal(t, expected, secret.Value)
		}
	})
}

func TestWriterWithoutHistoryObtainsAReplacedVersion(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		secrets := c.createRetainingPaths(1)
		path := secrets.listPaths()[0]
		c.writeVersions(secrets, 3)
		replaced := c.waitUntilAllWritesAreWhole(secrets)[path+"@1"]
		time.Sleep(3 * time.Second) // Nodes send a replaced write to any reader for 2 s.
		pool, shareCount := c.openPeerPool(c.createRestrictedPeer("read+write:versioned")), 0
		promotion := &register.AcceptRequest{Path: path, Proposal: register.Proposal{Ballot: newBallot(), State: register.State{Value: replaced}}}
		for _, node := range c.listNodes() {
			var reply register.ReadReply
			c.callForReply(pool, node, promotion, promotion.NewReply())
			c.callForReply(pool, node, &register.ReadRequest{Key: c.clusterMap.HashPath(path), Path: path, WriteID: replaced.WriteID}, &reply)
			shareCount += len(reply.Shares)
		}
		knownbugtest.ExpectSymptom(t, "modified-reader-gets-deleted-shares", shareCount >= placement.ShareThreshold, "the nodes gave %d shares", shareCount)
	})
}
