package integration

import (
	"context"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/rollback"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// stableVersionAge exceeds the time after which a retry loop no longer evicts a version.
const stableVersionAge = 61 * time.Second

func (c *cluster) runRollback(store rollback.Store, options rollback.Options) (map[bulk.Outcome]int, error) {
	progress, err := rollback.Run(c.t.Context(), store, options, bulk.Options{
		Throttle: bulk.NewThrottle(bulk.Limits{Concurrency: 16}), RetryTimeout: time.Minute,
	})
	return progress.Counts, err
}

// runBadDeploy writes secrets below "app", and then damages them in four ways. It returns their good values.
func (c *cluster) runBadDeploy() (good secretSet, options rollback.Options) {
	c.setMaxVersions(3)
	good = secretSet{}
	writeVersion := func(name string) secretSet {
		secrets := generateSecrets("app/"+name, 5, smallSecretSize)
		c.writeSecrets(c.client, secrets)
		return secrets
	}
	for _, name := range []string{"overwritten", "looped", "deleted", "recreated", "untouched"} {
		writeVersion(name)
		maps.Copy(good, writeVersion(name))
	}
	time.Sleep(stableVersionAge)
	options = rollback.Options{Prefix: "app", TargetTime: time.Now()}
	time.Sleep(time.Second)
	writeVersion("overwritten")
	for range 4 {
		writeVersion("looped")
	}
	for _, name := range []string{"deleted", "recreated"} {
		c.applyAction(c.client, client.ActionDelete, generateSecrets("app/"+name, 5, 1))
	}
	writeVersion("recreated")
	return good, options
}

// lossyStore loses the reply of every second put.
type lossyStore struct {
	*client.Client
	putCount atomic.Int64
}

func (s *lossyStore) PutForRollback(
	ctx context.Context, path string, value []byte, change client.RollbackChange,
) (client.Metadata, error) {
	metadata, err := s.Client.PutForRollback(ctx, path, value, change)
	if err == nil && s.putCount.Add(1)%2 == 0 {
		return client.Metadata{}, client.ErrIndeterminate
	}
	return metadata, err
}

// racingStore overwrites each path between its plan and its put.
type racingStore struct{ *client.Client }

func (s racingStore) GetRestorableVersion(ctx context.Context, path string, version uint64) (client.Secret, error) {
	if _, err := s.Put(ctx, path, []byte("concurrent")); err != nil {
		return client.Secret{}, err
	}
	return s.Client.GetRestorableVersion(ctx, path, version)
}

func TestRollbackUndoesABadDeploy(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.putValues("apple", "outside")
		good, options := c.runBadDeploy()
		c.putValues("apple", "later")
		c.putValues("app/created", "new")
		requireOutcomes := func(store rollback.Store, options rollback.Options, expected map[bulk.Outcome]int) {
			t.Helper()
			counts, err := c.runRollback(store, options)
			require.NoError(t, err)
			require.Equal(t, expected, counts)
		}
		planned := map[bulk.Outcome]int{rollback.OutcomeRestored: 20, rollback.OutcomeUnchanged: 5, rollback.OutcomeKept: 1}
		dryRun := options
		dryRun.IsDryRun = true
		requireOutcomes(c.client, dryRun, planned)
		requireOutcomes(&lossyStore{Client: c.client}, options, planned)
		c.verifySecrets(c.client, good)

		options.DeletesCreated = true
		requireOutcomes(c.client, options, map[bulk.Outcome]int{rollback.OutcomeUnchanged: 25, rollback.OutcomeDeleted: 1})
		requireOutcomes(c.client, options, map[bulk.Outcome]int{rollback.OutcomeUnchanged: 26})
		c.requireVersions("app/created", map[uint64]string{1: ""})
		c.requireVersions("apple", map[uint64]string{1: "outside", 2: "later"})
	})
}

func TestRollbackReportsEachPathThatItDoesNotRestore(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(3)
		for _, name := range []string{"destroyed", "evicted", "raced", "restorable"} {
			c.putValues("app/"+name, "good")
		}
		time.Sleep(time.Second)
		failures := map[string]error{}
		options := rollback.Options{Prefix: "app/raced", TargetTime: time.Now(), OnStep: func(step rollback.Step, err error) {
			failures[step.Path] = err
		}}
		time.Sleep(time.Second)
		c.putValues("app/destroyed", "bad")
		c.applyToVersions("app/destroyed", client.ActionDestroy, 1)
		c.putValues("app/evicted", "bad", "bad", "bad")
		c.putValues("app/raced", "bad")
		c.putValues("app/restorable", "bad", "bad")

		_, err := c.runRollback(racingStore{c.client}, options)
		require.ErrorIs(t, err, client.ErrConflict)
		c.requireVersions("app/raced", map[uint64]string{1: "good", 2: "bad", 3: "concurrent"})

		options.Prefix = "app"
		for range 2 { // The first run evicts the originals.
			_, err = c.runRollback(c.client, options)
			require.ErrorContains(t, err, "2 items")
			require.ErrorIs(t, failures["app/destroyed"], rollback.ErrNotRestorable)
			require.ErrorIs(t, failures["app/evicted"], rollback.ErrNotRestorable)
			c.requireVersions("app/restorable", map[uint64]string{2: "bad", 3: "bad", 4: "good"})
		}

		options.Prefix = "app/restorable"
		c.putValues(options.Prefix, "rotated")
		_, err = c.runRollback(c.client, options)
		require.ErrorIs(t, err, client.ErrConflict, "a resumed run must not undo a later write")
		options.OverwritesLaterWrites = true
		_, err = c.runRollback(c.client, options)
		require.NoError(t, err)
		c.requireVersions(options.Prefix, map[uint64]string{4: "good", 5: "rotated", 6: "good"})

		options.Prefix = "ap"
		_, err = c.runRollback(c.client, options)
		require.ErrorIs(t, err, client.ErrNotFound, "a prefix matches whole segments")
	})
}

func TestRollbackFailsForErasedAndLaterDeletedPaths(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		ctx := t.Context()
		c.setMaxVersions(3)
		for _, name := range []string{"closed", "configured", "destroyed", "misdated", "purged", "restored"} {
			c.putValues("app/"+name, "good")
		}
		require.NoError(t, c.client.Purge(ctx, "app/closed"))
		time.Sleep(time.Second)
		var failedPaths []string
		options := rollback.Options{Prefix: "app", TargetTime: time.Now(), OnStep: func(step rollback.Step, err error) {
			if err != nil {
				failedPaths = append(failedPaths, step.Path)
			}
		}}
		time.Sleep(3 * time.Second) // This exceeds the clock error that a plan accepts.
		require.NoError(t, c.client.Destroy(ctx, "app/destroyed"))
		require.NoError(t, c.client.Purge(ctx, "app/purged"))
		require.NoError(t, c.client.Purge(ctx, "app/configured"))
		require.NoError(t, c.client.UpdateSettings(ctx, "app/configured", client.SettingsChange{MaxVersions: new(5)}))
		// This is the put of a writer whose clock is slow.
		misdated := client.Metadata{Version: 2, CreatedAt: options.TargetTime.Add(-time.Millisecond)}
		_, err := c.client.PutImported(ctx, "app/misdated", []byte("bad"), misdated, client.Condition{Version: 1})
		require.NoError(t, err)
		c.putValues("app/restored", "bad")

		expected := []string{"app/configured", "app/destroyed", "app/purged"}
		counts, err := c.runRollback(c.client, options)
		require.ErrorIs(t, err, rollback.ErrNotRestorable)
		require.ElementsMatch(t, expected, failedPaths)
		require.Equal(t, map[bulk.Outcome]int{rollback.OutcomeRestored: 2, rollback.OutcomeUnchanged: 1}, counts)
		c.requireVersions("app/misdated", map[uint64]string{1: "good", 2: "bad", 3: "good"})

		options.Prefix = "app/restored"
		for _, action := range []client.Action{client.ActionDelete, client.ActionDestroy} {
			c.applyToVersions(options.Prefix, action, 3)
			_, err = c.runRollback(c.client, options)
			require.ErrorIs(t, err, client.ErrConflict, "a resumed run must not undo a later deletion")
			c.requireVersions(options.Prefix, map[uint64]string{1: "good", 2: "bad", 3: ""})
		}
	})
}

// Of the shares that were written before the deploy, fewer than 8 of most versions remain in the end.
func TestRollbackAfterTheLossOfARackAndOfSites(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		good, options := c.runBadDeploy()
		c.replaceNodes(placement.NodeID{Group: 3, Member: failedRack.Member})
		c.waitUntilHealthy()
		for site := range 2 {
			c.replaceNodes(listSiteNodes(site)...)
			c.runRebuild()
			c.waitUntilHealthy()
		}
		c.destroyNodes(listSiteNodes(2)...)
		counts, err := c.runRollback(c.client, options)
		require.NoError(t, err)
		require.Equal(t, map[bulk.Outcome]int{rollback.OutcomeRestored: 20, rollback.OutcomeUnchanged: 5}, counts)
		c.verifySecrets(c.client, good)
	})
}
