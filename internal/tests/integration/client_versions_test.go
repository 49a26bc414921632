package integration

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
)

func (c *cluster) setMaxVersions(maxVersions int) {
	c.t.Helper()
	require.NoError(c.t, c.client.UpdatePolicy(c.t.Context(), client.PolicyChange{MaxVersions: &maxVersions}))
}

// putValues returns the metadata of the last put.
func (c *cluster) putValues(path string, values ...string) (metadata client.Metadata) {
	c.t.Helper()
	for _, value := range values {
		var err error
		metadata, err = c.client.Put(c.t.Context(), path, []byte(value))
		require.NoError(c.t, err)
	}
	return metadata
}

// requireVersions compares the retained versions of path with expected, in which "" is one that is deleted.
func (c *cluster) requireVersions(path string, expected map[uint64]string) {
	c.t.Helper()
	history, err := c.client.GetHistory(c.t.Context(), path)
	require.NoError(c.t, err)
	actual := map[uint64]string{}
	for _, info := range history.Versions {
		secret, err := c.client.GetVersion(c.t.Context(), path, info.Version)
		if actual[info.Version] = string(secret.Value); info.IsReadable() {
			require.NoError(c.t, err)
			require.Equal(c.t, info.CreatedAt, secret.CreatedAt)
		} else {
			require.ErrorAs(c.t, err, new(*client.DeletedError))
		}
	}
	require.Equal(c.t, expected, actual)
}

func (c *cluster) applyToVersions(path string, action client.Action, versions ...uint64) {
	c.t.Helper()
	_, err := c.client.ApplyToVersions(c.t.Context(), path, action, versions)
	require.NoError(c.t, err)
}

func TestLibraryReadsAndChangesVersions(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		ctx, path := t.Context(), "app/a"
		c.putValues(path, "1", "2")
		c.requireVersions(path, map[uint64]string{2: "2"}) // The map is that of an earlier release.
		c.setMaxVersions(3)
		c.putValues(path, "3", "4", "5")
		c.requireVersions(path, map[uint64]string{3: "3", 4: "4", 5: "5"})
		for _, version := range []uint64{2, 6} {
			_, err := c.client.GetVersion(ctx, path, version)
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		c.applyToVersions(path, client.ActionDelete, 3, 5, 9)
		c.applyToVersions(path, client.ActionDestroy, 5)
		c.requireVersions(path, map[uint64]string{3: "", 4: "4", 5: ""})
		c.applyToVersions(path, client.ActionUndelete, 3, 5)
		c.requireVersions(path, map[uint64]string{3: "3", 4: "4", 5: ""})

		for _, other := range []string{"app/b/deleted", "app/c", "app/destroyed", "app/readable", "other"} {
			c.putValues(other, "1", "2")
			require.NoError(t, c.client.Delete(ctx, other))
		}
		require.NoError(t, c.client.Destroy(ctx, "app/destroyed"))
		require.NoError(t, c.client.Undelete(ctx, "app/readable"))
		options := client.ListOptions{Prefix: "app", IsDeleted: true, Limit: 2}
		for _, expected := range [][]string{{path, "app/b/deleted"}, {"app/c"}} {
			page, err := c.client.List(ctx, options)
			require.NoError(t, err)
			require.Equal(t, expected, page.Paths)
			options.After = page.Next
		}
		require.Empty(t, options.After)

		original := client.Metadata{Version: 7, CreatedAt: time.Unix(9e8, 0).UTC()}
		replaced, err := c.client.GetHistory(ctx, path)
		require.NoError(t, err)
		_, err = c.client.PutImported(ctx, path, []byte("7"), original, client.Condition{Version: 6})
		require.ErrorIs(t, err, client.ErrConflict)
		imported, err := c.client.PutImported(ctx, path, []byte("7"), original,
			client.Condition{Version: replaced.Versions[0].Version})
		require.NoError(t, err)
		require.Equal(t, original, imported)
		_, err = c.client.PutImported(ctx, path, []byte("7"), original, client.Condition{Version: 7})
		require.ErrorIs(t, err, client.ErrConflict)
		require.NoError(t, c.client.Purge(ctx, path))
		_, err = c.client.GetHistory(ctx, path)
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

func TestLibraryAppliesSettingsAndRights(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		ctx, path, writer := t.Context(), "app/a", c.openRestrictedClient("read+write:app")
		labels, err := client.NewCustomMetadata(map[string]string{"owner": "billing"})
		require.NoError(t, err)
		require.NoError(t, writer.UpdateSettings(ctx, path,
			client.SettingsChange{MaxVersions: new(4), CustomMetadata: &labels}))
		require.Equal(t, labels, c.putValues(path, "1", "2").CustomMetadata)
		older, err := c.client.GetVersion(ctx, path, 1)
		require.NoError(t, err)
		require.Equal(t, labels, older.CustomMetadata)

		latest, err := writer.GetVersion(ctx, path, 2)
		require.NoError(t, err)
		require.Equal(t, "2", string(latest.Value))
		_, err = writer.GetVersion(ctx, path, 1)
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		lower := client.SettingsChange{MaxVersions: new(0)}
		require.ErrorIs(t, writer.UpdateSettings(ctx, path, lower), client.ErrPermissionDenied)
		require.ErrorIs(t, writer.UpdatePolicy(ctx, client.PolicyChange{MaxVersions: new(5)}), client.ErrPermissionDenied)
		lower.RequiredRevision = &client.Revision{Number: 2}
		require.ErrorIs(t, c.client.UpdateSettings(ctx, path, lower), client.ErrConflict)
		c.requireVersions(path, map[uint64]string{1: "1", 2: "2"})

		operator := c.openClientWithRing(writerKeyFileName, identity.RoleOperator)
		require.NoError(t, operator.UpdatePolicy(ctx, client.PolicyChange{RequiresCAS: new(true)}))
		require.NoError(t, c.client.UpdatePolicy(ctx, client.PolicyChange{VersionRetention: new(time.Minute)}))
		time.Sleep(client.MaxPolicyAge)
		_, err = writer.Put(ctx, path, []byte("3"))
		require.ErrorIs(t, err, client.ErrCASRequired)
		_, err = writer.CheckAndSet(ctx, path, []byte("3"), 2)
		require.NoError(t, err)
		history, err := writer.GetHistory(ctx, path)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(time.Minute), history.Versions[1].ExpiresAt, 5*time.Second)
	})
}

func TestRewriteCoversEveryVersionWithASecret(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(5)
		c.putValues("a", "1", "2", "3", "4", "5")
		c.applyToVersions("a", client.ActionDestroy, 3, 5)
		c.applyToVersions("a", client.ActionDelete, 2)
		c.declareWriterKey(writerKeyFileName)
		file, oldID := c.getFile(writerKeyFileName), c.loadWriterKeys().GetActiveID()
		require.NoError(t, keyadmin.UpdateWriterKeys(file, func(ring *writerkey.Ring) (*writerkey.Ring, error) {
			ring, newID := ring.AddKey()
			return ring.ActivateKey(newID)
		}))
		c.declareWriterKey(writerKeyFileName)
		ring := c.loadWriterKeys()
		options := keyadmin.ScanOptions{RewriteRing: ring}
		usage, err := keyadmin.ScanValues(t.Context(), c.openClient(""), options)
		require.NoError(t, err)
		require.Equal(t, map[string]int{ring.GetActiveID().String(): 3}, usage.ValueCounts)
		_, err = keyadmin.ScanValues(t.Context(), c.openRestrictedClient("read+write:*"), options)
		require.ErrorContains(t, err, "history", "a scan that cannot read a version must fail")

		require.NoError(t, keyadmin.UpdateWriterKeys(file, func(ring *writerkey.Ring) (*writerkey.Ring, error) {
			return ring.RemoveKey(oldID)
		}))
		c.client = c.openClient("")
		c.applyToVersions("a", client.ActionUndelete, 2)
		c.requireVersions("a", map[uint64]string{1: "1", 2: "2", 3: "", 4: "4", 5: ""})
	})
}

func TestDeletedErrorStatesTheExpiryOfAReplacedVersion(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		ctx, retention := t.Context(), 20*time.Second
		require.NoError(t, c.client.UpdatePolicy(ctx, client.PolicyChange{MaxVersions: new(3), VersionRetention: &retention}))
		c.putValues("path", "first")
		require.NoError(t, c.client.Delete(ctx, "path"))
		c.putValues("path", "second")
		_, err := c.client.GetVersion(ctx, "path", 1)
		deleted, isDeleted := errors.AsType[*client.DeletedError](err)
		require.True(t, isDeleted, err)
		require.WithinDuration(t, time.Now().Add(retention), deleted.RetainedUntil, retention/2)
	})
}
