package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/rollback"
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

func TestRollbackRestoresNoEarlierVersionOfAnImport(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const path = "imported"
		c.setMaxVersions(3)
		importVersion := func(value string, original client.Metadata) (timeAfterPut time.Time) {
			_, err := c.client.PutImported(t.Context(), path, []byte(value), original, client.Condition{Version: original.Version - 1})
			require.NoError(t, err)
			time.Sleep(time.Second)
			defer time.Sleep(time.Second)
			return time.Now()
		}
		duringImport := importVersion("earlier", client.Metadata{Version: 1, IsSuperseded: true})
		afterImport := importVersion("latest", client.Metadata{Version: 2})
		c.putValues(path, "bad")

		counts, err := c.runRollback(c.client, rollback.Options{Prefix: path, TargetTime: duringImport})
		require.ErrorIs(t, err, rollback.ErrNotRestorable)
		require.Zero(t, counts[rollback.OutcomeRestored])
		_, err = c.runRollback(c.client, rollback.Options{Prefix: path, TargetTime: afterImport})
		require.NoError(t, err)
		c.verifySecrets(c.client, secretSet{path: []byte("latest")})
	})
}
