package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
)

func TestInterruptedImportRefusesReadsOfItsEarlierVersion(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const path = "imported"
		earlier, latest := secretSet{path: []byte("earlier")}, secretSet{path: []byte("latest")}
		_, err := c.client.PutImported(t.Context(), path, earlier[path], client.Metadata{Version: 4, IsSuperseded: true}, client.Condition{})
		require.NoError(t, err)
		verifyRefusals := func() {
			_, err := c.client.Get(t.Context(), path)
			require.ErrorIs(t, err, client.ErrUnavailable)
			_, err = c.client.GetVersion(t.Context(), path, 0)
			require.ErrorIs(t, err, client.ErrUnavailable)
			_, _, err = c.client.GetForUpdate(t.Context(), path)
			require.ErrorIs(t, err, client.ErrUnavailable)
			secret, err := c.client.GetVersion(t.Context(), path, 4)
			require.NoError(t, err)
			require.Equal(t, earlier[path], secret.Value)
		}
		verifyRefusals()
		c.waitUntilSettled(earlier)
		c.refreshPath(c.openOperatorSession().GetDealer(), path)
		verifyRefusals()

		_, err = c.client.PutImported(t.Context(), path, latest[path], client.Metadata{Version: 5}, client.Condition{Version: 4})
		require.NoError(t, err)
		c.verifySecrets(c.client, latest)
	})
}
