package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// makeTokenTableUnreadable gives the path of the table a version of which no node has a share.
func (c *cluster) makeTokenTableUnreadable() {
	c.announceValue(access.TokenTablePath, register.Value{
		Version: 100, WriteID: sharing.WriteID{1}, CreatedAt: newBallot().Time,
		Locations: c.getHomeLocations(access.TokenTablePath),
	})
}

func TestFirstPutOfANewClusterNeedsNoTokenTable(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: noRepair}, func(t *testing.T, c *cluster) {
		clusterID := writerkey.NewClusterID(c.clusterMap.Salt)
		require.NoError(t, writerkey.CreateFirstRing(c.getFile("first.keys"), clusterID))
		require.NoError(t, writerkey.CreateFirstRing(c.getFile("foreign.keys"), writerkey.NewClusterID([]byte("other"))))
		c.verifyRingIsRefused("foreign.keys")
		c.makeTokenTableUnreadable()
		c.writeSecrets(c.openClientWithRing("first.keys", identity.RoleClient), secretSet{"path": {1}})

		operator := c.openClientWithRing("first.keys", identity.RoleOperator)
		waitUntil(t, "the table is erased", func() error {
			return embedded.ExtendClient(operator).EraseTokenTable(t.Context())
		})
		// A ring that replaces a lost one ends the first.
		require.NoError(t, writerkey.CreateClusterRing(c.getFile("later.keys"), clusterID))
		c.declareWriterKey("later.keys")
		c.verifyRingIsRefused("first.keys")
	})
}

func TestFirstPutAfterAnUpgradeNeedsTheTokenTable(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: noRepair}, func(t *testing.T, c *cluster) {
		c.makeTokenTableUnreadable()
		_, err := c.openClient("").Put(t.Context(), "path", []byte{1})
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}
