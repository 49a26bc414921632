package integration

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// activateNewWriterKey returns the new ring, and the ID of the key that was active.
func (c *cluster) activateNewWriterKey() (*writerkey.Ring, writerkey.KeyID) {
	previous := c.loadWriterKeys()
	ring, newID := previous.AddKey()
	ring, err := ring.ActivateKey(newID)
	require.NoError(c.t, errors.Join(err, ring.Save(c.getFile(writerKeyFileName))))
	return ring, previous.GetActiveID()
}

func (c *cluster) scanWriterKeys(vault keyadmin.Vault, rewriteRing *writerkey.Ring) (usage *keyadmin.WriterKeyUsage) {
	waitUntil(c.t, "the scan succeeds", func() (err error) {
		usage, err = keyadmin.ScanValues(c.t.Context(), vault, keyadmin.ScanOptions{RewriteRing: rewriteRing})
		return err
	})
	return usage
}

func TestRotationKeepsDeletedSecretsAndVersions(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := secretSet{"deleted": {1}, "destroyed": {2}, "live": {3}, "undeleted": {4}}
		c.writeSecrets(c.client, secrets)
		c.applyAction(c.client, client.ActionDelete, secretSet{"deleted": nil, "undeleted": nil})
		before := c.readValues(secrets)
		ring, oldID := c.activateNewWriterKey()
		// The documented rights of a rewrite do not include delete.
		vault := &racingVault{Client: c.openRestrictedClient("read+write:*")}
		require.Equal(t, map[string]int{oldID.String(): 4}, c.scanWriterKeys(vault, nil).ValueCounts)

		vault.changes.Store("undeleted", func() error { return c.client.Undelete(t.Context(), "undeleted") })
		vault.changes.Store("destroyed", func() error { return c.client.Destroy(t.Context(), "destroyed") })
		c.scanWriterKeys(vault, ring)
		require.Equal(t, map[string]int{ring.GetActiveID().String(): 3}, c.scanWriterKeys(vault, nil).ValueCounts)
		after := c.readValues(secrets)
		for path, value := range after {
			require.Equal(t, before[path].Version, value.Version, path)
			require.Equal(t, before[path].CreatedAt, value.CreatedAt, path)
		}
		require.Equal(t, before["deleted"].RetainedUntil, after["deleted"].RetainedUntil)

		ring, err := ring.RemoveKey(oldID)
		require.NoError(t, errors.Join(err, ring.Save(c.getFile(writerKeyFileName))))
		reader := c.openClient("")
		c.verifySecrets(reader, secretSet{"deleted": nil})
		c.applyAction(reader, client.ActionUndelete, secretSet{"deleted": nil})
		secrets["destroyed"] = nil
		c.verifySecrets(reader, secrets)
		c.waitUntilSettled(secrets)
	})
}
