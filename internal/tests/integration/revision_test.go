package integration

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
)

func TestEachReadReturnsARevisionThatEachChangeAccepts(t *testing.T) {
	// Without a worker, nodes must accept the ballots of the restricted clients themselves.
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		const path = "revised"
		ctx := t.Context()
		c.setMaxVersions(3)
		writer, deleter := c.openRestrictedClient("write:*"), c.openRestrictedClient("delete:*")
		applyAction := func(vault *client.Client, action client.Action, versions ...uint64) func(client.Revision) error {
			return func(revision client.Revision) error {
				_, err := vault.ApplyAtRevision(ctx, path, action, versions, revision)
				return err
			}
		}
		putValue := func(revision client.Revision) error {
			written, err := writer.PutIf(ctx, path, []byte("value"), client.RequireRevision(revision))
			if err == nil {
				secret, err := c.client.Get(ctx, path)
				require.NoError(t, err)
				require.Equal(t, secret.Revision, written.Revision)
			}
			return err
		}
		changeSettings := func(revision client.Revision) error {
			return writer.UpdateSettings(ctx, path, client.SettingsChange{RequiresCAS: new(true), RequiredRevision: &revision})
		}
		for index, change := range []func(client.Revision) error{
			applyAction(deleter, client.ActionDelete), changeSettings, putValue, putValue,
			applyAction(deleter, client.ActionDelete, 1), applyAction(deleter, client.ActionDelete),
			applyAction(writer, client.ActionUndelete, 1), changeSettings, applyAction(writer, client.ActionUndelete),
			applyAction(deleter, client.ActionDestroy, 1), applyAction(deleter, client.ActionPurge), putValue,
		} {
			history, _ := c.client.GetHistory(ctx, path)
			require.EqualValues(t, index, history.Revision.Number)
			for version := range uint64(3) {
				secret, _ := c.client.GetVersion(ctx, path, version)
				require.Equal(t, history.Revision, secret.Revision, "version %d before change %d", version, index)
			}
			require.NoError(t, change(history.Revision), "change %d", index)
			var conflict *client.ConflictError
			require.ErrorAs(t, change(history.Revision), &conflict, "change %d", index)
			require.True(t, conflict.IsRevisionMismatch)
		}
	})
}

func TestUndeleteOfListedVersionsFailsWithoutTheRightToRead(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(3)
		writer := c.openRestrictedClient("write:*")
		c.putValues("path", "first", "second")
		c.applyToVersions("path", client.ActionDestroy, 1)
		c.applyToVersions("path", client.ActionDelete, 2)
		require.ErrorIs(t, writer.UndeleteVersions(t.Context(), "unwritten", []uint64{1}), client.ErrNotFound)
		require.ErrorIs(t, writer.UndeleteVersions(t.Context(), "path", []uint64{1, 2}), client.ErrNotFound)
		c.requireVersions("path", map[uint64]string{1: "", 2: ""})
		require.NoError(t, writer.UndeleteVersions(t.Context(), "path", []uint64{2}))
		c.requireVersions("path", map[uint64]string{1: "", 2: "second"})
	})
}

func TestPausedPutAppliesNoOutdatedVersionLimit(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(1)
		c.putValues("path", "first")
		// The check of the caller follows the stores and the client's own check of the policy.
		pauseWriter := sync.OnceFunc(func() {
			c.setMaxVersions(10)
			time.Sleep(client.MaxPolicyAge + time.Second)
			c.putValues("path", "second", "third")
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		ctx, cancel = coordinator.WithCallerCheck(ctx, func(context.Context) error {
			pauseWriter()
			return nil
		})
		defer cancel()
		_, err := c.openSiteClient(1).Put(ctx, "path", []byte("paused"))
		require.NoError(t, err)
		c.requireVersions("path", map[uint64]string{1: "first", 2: "second", 3: "third", 4: "paused"})
	})
}
