package integration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/identity"
	"sharevault/internal/writerkey"
)

// An import replaces only the values whose read returns a [client.UnreadableError].
func TestOnlyARecreatedRingTreatsAnUnknownKeyAsLost(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	openClientWithRing := func(file string) *client.Client {
		settings := c.createClientConfig(identity.RoleClient, "")
		settings.WriterKeyFile = file
		vault, err := client.OpenConfig(settings)
		require.NoError(t, err)
		registerCleanup(t, func() { _ = vault.Close() })
		return vault
	}
	rotated, addedID := c.loadWriterKeys().AddKey()
	rotated, err := rotated.ActivateKey(addedID)
	require.NoError(t, err)
	require.NoError(t, rotated.SaveCopy(c.getFile("rotated.keys")))
	c.writeSecrets(openClientWithRing(c.getFile("rotated.keys")), secretSet{"path": []byte("value")})
	readError := func(vault *client.Client) (err error) {
		waitUntil(t, "the read finds an unknown key", func() error {
			if _, err = vault.Get(t.Context(), "path"); client.IsTransient(err) {
				return err
			}
			return nil
		})
		require.ErrorIs(t, err, writerkey.ErrUnknownKey)
		return err
	}
	require.NotErrorAs(t, readError(c.client), new(*client.UnreadableError))

	require.NoError(t, writerkey.CreateRing(c.getFile("recreated.keys")))
	require.ErrorAs(t, readError(openClientWithRing(c.getFile("recreated.keys"))), new(*client.UnreadableError))
}
