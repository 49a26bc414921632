package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/embedded"
)

// Handshakes take most of the time of `sharevault get`.
func TestFirstReadOfAClientDialsOnlyTheShareHolders(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.writeSecrets(c.client, secretSet{"path": []byte("value")})
		vault := c.openClient("")
		secret, err := vault.Get(t.Context(), "path")
		require.NoError(t, err)
		require.Equal(t, "value", string(secret.Value))
		nodes := embedded.GetCoordinator(vault).GetPool().ListConnectedNodes()
		require.LessOrEqual(t, len(nodes), placement.StripeCount*placement.SharesPerStripe)
		_, err = vault.Put(t.Context(), "path", []byte("next"))
		require.NoError(t, err)
	})
}
