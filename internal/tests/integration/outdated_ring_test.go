package integration

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/core/access"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

// An import replaces only the values whose read returns a [client.UnreadableError].
func TestOnlyARecreatedRingTreatsAnUnknownKeyAsLost(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		rotated, addedID := c.loadWriterKeys().AddKey()
		rotated, err := rotated.ActivateKey(addedID)
		require.NoError(t, err)
		require.NoError(t, rotated.SaveCopy(c.getFile("rotated.keys")))
		c.writeSecrets(c.openClientWithRing("rotated.keys", identity.RoleClient), secretSet{"path": []byte("value")})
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

		c.createForeignRings()
		for _, name := range []string{"foreign.keys", "unbound.keys"} {
			require.NotErrorAs(t, readError(c.openClientWithRing(name, identity.RoleClient)), new(*client.UnreadableError), name)
		}
		require.NoError(t, writerkey.CreateClusterRing(c.getFile("recreated.keys"), writerkey.NewClusterID(c.clusterMap.Salt)))
		require.ErrorAs(t, readError(c.openClientWithRing("recreated.keys", identity.RoleClient)), new(*client.UnreadableError))
	})
}

func TestRewriteContinuesPastAVersionOfALostRing(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		require.NoError(t, c.client.UpdatePolicy(t.Context(), client.PolicyChange{MaxVersions: new(3)}))
		c.writeSecrets(c.client, secretSet{"path": []byte("lost")})
		require.NoError(t, writerkey.CreateClusterRing(c.getFile("recreated.keys"), writerkey.NewClusterID(c.clusterMap.Salt)))
		c.declareWriterKey("recreated.keys")
		c.writeSecrets(c.openClientWithRing("recreated.keys", identity.RoleClient), secretSet{"path": []byte("restored")})

		recreated, err := writerkey.LoadRing(c.getFile("recreated.keys"))
		require.NoError(t, err)
		rotated, addedID := recreated.AddKey()
		rotated, err = rotated.ActivateKey(addedID)
		require.NoError(t, err)
		require.NoError(t, rotated.SaveCopy(c.getFile("rotated.keys")))
		vault := c.openClientWithRing("rotated.keys", identity.RoleClient)
		usage, err := keyadmin.ScanValues(t.Context(), vault, keyadmin.ScanOptions{RewriteRing: rotated})
		require.NoError(t, err)
		require.Equal(t, 1, usage.ValueCounts[addedID.String()])
		require.Equal(t, 1, usage.UnreadableOldCount)
	})
}

func (c *cluster) openClientWithRing(name string, role identity.Role) *client.Client {
	settings := c.createClientConfig(role, "")
	settings.WriterKeyFile = c.getFile(name)
	vault, err := embedded.OpenConfig(settings)
	require.NoError(c.t, err)
	registerCleanup(c.t, func() { _ = vault.Close() })
	vault.Connect(c.t.Context())
	return vault
}

// declareWriterKey does the part of `keys sign` that concerns the ring in the file name.
func (c *cluster) declareWriterKey(name string) {
	registry := token.Registry{Store: embedded.ExtendClient(c.openClientWithRing(name, identity.RoleOperator))}
	waitUntil(c.t, "the writer key is declared", func() error { return registry.SignTable(c.t.Context()) })
}

func (c *cluster) createForeignRings() {
	require.NoError(c.t, writerkey.CreateClusterRing(c.getFile("foreign.keys"), writerkey.NewClusterID([]byte("other salt"))))
	require.NoError(c.t, writerkey.CreateRing(c.getFile("unbound.keys")))
}

func TestForeignOrOutdatedRingWritesNothing(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := secretSet{"path": []byte("value")}
		c.writeSecrets(c.client, secrets)
		requireRefusal := func(name string) {
			_, err := c.openClientWithRing(name, identity.RoleClient).Put(t.Context(), "path", []byte("other"))
			require.ErrorIs(t, err, client.ErrUnauthenticated, name)
		}
		c.createForeignRings()
		requireRefusal("foreign.keys")

		previous := c.loadWriterKeys()
		added, addedID := previous.AddKey()
		rotated, err := added.ActivateKey(addedID)
		require.NoError(t, errors.Join(err, previous.SaveCopy(c.getFile("previous.keys")), added.SaveCopy(c.getFile("added.keys")),
			rotated.SaveCopy(c.getFile("rotated.keys"))))
		c.declareWriterKey("rotated.keys")
		for _, name := range []string{"foreign.keys", "unbound.keys", "previous.keys", "added.keys"} {
			requireRefusal(name)
		}
		outdated := c.openClientWithRing("previous.keys", identity.RoleClient)
		_, err = outdated.RewriteValue(t.Context(), "path", 0, func(client.KeyUsage) (bool, error) { return true, nil })
		require.ErrorIs(t, err, client.ErrUnauthenticated)
		c.verifySecrets(c.client, secrets)

		require.NoError(t, rotated.Save(c.getFile("previous.keys")))
		c.writeSecrets(outdated, secrets)
		require.NoError(t, writerkey.CreateClusterRing(c.getFile("recreated.keys"), writerkey.NewClusterID(c.clusterMap.Salt)))
		c.writeSecrets(c.openClientWithRing("recreated.keys", identity.RoleClient), secrets)
	})
}

func (c *cluster) verifyRingIsRefused(name string) {
	vault := c.openClientWithRing(name, identity.RoleClient)
	var err error
	waitUntil(c.t, "the put succeeds or is refused for its ring", func() error {
		if _, err = vault.Put(c.t.Context(), "path", []byte("value")); client.IsTransient(err) {
			return err
		}
		return nil
	})
	require.ErrorIs(c.t, err, client.ErrUnauthenticated)
}

func TestUnboundRingNeedsADeclaredKey(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *cluster) {
		c.createForeignRings()
		c.verifyRingIsRefused("unbound.keys")
		c.declareWriterKey("unbound.keys")
		c.writeSecrets(c.openClientWithRing("unbound.keys", identity.RoleClient), secretSet{"path": {1}})
	})
}

// The table is one of release 4434d3a, which no gateway has copied yet.
func TestOutdatedRingIsRefusedWithoutAReadableTokenTable(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: noRepair}, func(t *testing.T, c *cluster) {
		require.NoError(t, c.loadWriterKeys().SaveCopy(c.getFile("previous.keys")))
		ring, _ := c.activateNewWriterKey()

		// No node has a share of this version.
		c.announceValue(access.TokenTablePath, register.Value{
			Version: 100, WriteID: writerkey.TagWriteID(sharing.WriteID{1}, ring.GetActiveID()), CreatedAt: newBallot().Time,
			Locations: c.getHomeLocations(access.TokenTablePath),
		})
		c.writeSecrets(c.openClient(""), secretSet{"path": {1}})
		_, err := c.openClientWithRing("previous.keys", identity.RoleClient).Put(t.Context(), "path", []byte{2})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.ErrorContains(t, err, "to check writer_key_file")

		operator := c.openClientWithRing(writerKeyFileName, identity.RoleOperator)
		waitUntil(t, "the table is erased", func() error {
			return embedded.ExtendClient(operator).EraseTokenTable(t.Context())
		})
		c.verifyRingIsRefused("previous.keys")
		c.writeSecrets(c.openClient(""), secretSet{"path": {4}}) // The destroyed version keeps the tag of its key.
		c.declareWriterKey(writerKeyFileName)
		c.verifyRingIsRefused("previous.keys")
		c.writeSecrets(c.openClient(""), secretSet{"path": {3}})
	})
}

func TestOutdatedRingDeclaresNoKey(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		require.NoError(t, c.loadWriterKeys().SaveCopy(c.getFile("previous.keys")))
		c.declareWriterKey("previous.keys")
		outdated := c.openClientWithRing("previous.keys", identity.RoleOperator)
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		delayed, err := embedded.ExtendClient(outdated).PlanWriterKeyEntry(ctx)
		require.NoError(t, err)
		c.activateNewWriterKey()
		c.declareWriterKey(writerKeyFileName)
		require.ErrorIs(t, token.Registry{Store: embedded.ExtendClient(outdated)}.SignTable(ctx), client.ErrUnauthenticated)
		set := embedded.ExtendClient(outdated).OpenSignedSet()
		require.NoError(t, set.WriteEntries(ctx, set.SignEntries(delayed)...))
		c.verifyRingIsRefused("previous.keys")
	})
}

func TestLibraryRefusesToChangeTheTokenTable(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		operator := c.openClientWithRing(writerKeyFileName, identity.RoleOperator)
		_, putErr := operator.Put(t.Context(), access.TokenTablePath, []byte{1})
		for action := range client.ActionPurge + 1 {
			_, err := operator.ApplyAction(t.Context(), access.TokenTablePath, action, 0)
			require.ErrorContains(t, err, "token revoke --all")
		}
		require.ErrorIs(t, putErr, client.ErrInvalidPath)
	})
}
