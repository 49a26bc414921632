package integration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/rollback"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
)

// interruptedStore calls interrupt before each change of a rollback, and fails the change with its error.
type interruptedStore struct {
	*client.Client
	interrupt func(path string) error
}

func (s interruptedStore) PutForRollback(
	ctx context.Context, path string, value []byte, change client.RollbackChange,
) (client.Metadata, error) {
	if err := s.interrupt(path); err != nil {
		return client.Metadata{}, err
	}
	return s.Client.PutForRollback(ctx, path, value, change)
}

func (s interruptedStore) ApplyForRollback(
	ctx context.Context, path string, action client.Action, change client.RollbackChange,
) (client.Metadata, error) {
	if err := s.interrupt(path); err != nil {
		return client.Metadata{}, err
	}
	return s.Client.ApplyForRollback(ctx, path, action, change)
}

// newRollbackOptions returns options for "app" whose target time is now. failures receives each failed path.
func newRollbackOptions() (options rollback.Options, failures map[string]error) {
	time.Sleep(time.Second)
	failures = map[string]error{}
	options = rollback.Options{Prefix: "app", TargetTime: time.Now(), OnStep: func(step rollback.Step, err error) {
		if err != nil {
			failures[step.Path] = err
		}
	}}
	time.Sleep(time.Second)
	return options, failures
}

func TestRollbackUndoesNoConcurrentDeletion(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(3)
		ctx := t.Context()
		changes := map[string]func(path string) error{
			"app/deleted":   func(path string) error { return c.client.Delete(ctx, path) },
			"app/destroyed": func(path string) error { return c.client.Destroy(ctx, path) },
			"app/purged":    func(path string) error { return c.client.Purge(ctx, path) },
			"app/source": func(path string) error {
				_, err := c.client.ApplyToVersions(ctx, path, client.ActionDestroy, []uint64{1})
				return err
			},
			"app/rewritten": func(path string) error {
				_, err := c.client.RewriteValue(ctx, path, 0, func(client.KeyUsage) (bool, error) { return true, nil })
				return err
			},
		}
		for path := range changes {
			c.putValues(path, "good")
		}
		options, failures := newRollbackOptions()
		for path := range changes {
			c.putValues(path, "bad")
		}
		counts, err := c.runRollback(interruptedStore{c.client, func(path string) error { return changes[path](path) }}, options)
		require.ErrorIs(t, err, bulk.ErrIncomplete)
		require.Equal(t, map[bulk.Outcome]int{rollback.OutcomeRestored: 1}, counts)
		require.Len(t, failures, 4)
		for _, path := range []string{"app/deleted", "app/destroyed", "app/purged"} {
			_, err := c.client.Get(ctx, path)
			require.ErrorIs(t, err, client.ErrNotFound, path)
		}
		c.requireVersions("app/source", map[uint64]string{1: "", 2: "bad"})
		c.requireVersions("app/rewritten", map[uint64]string{1: "good", 2: "bad", 3: "good"})
	})
}

func TestRepeatedRollbackChangesNoPathTwice(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(3)
		ctx := t.Context()
		for _, path := range []string{"app/undeleted", "app/closed", "app/evicted"} {
			c.putValues(path, "good")
		}
		time.Sleep(stableVersionAge)
		options, failures := newRollbackOptions()
		options.DeletesCreated = true
		require.NoError(t, c.client.Delete(ctx, "app/undeleted"))
		require.NoError(t, c.client.Delete(ctx, "app/closed"))
		c.putValues("app/evicted", "bad")
		c.putValues("app/created", "bad")
		c.putValues("app/reopened", "new")
		expected := map[bulk.Outcome]int{rollback.OutcomeRestored: 3, rollback.OutcomeDeleted: 2}
		counts, err := c.runRollback(c.client, options)
		require.NoError(t, err)
		require.Equal(t, expected, counts)

		c.putValues("app/undeleted", "rotated")
		require.NoError(t, c.client.Delete(ctx, "app/closed"))
		c.putValues("app/evicted", "rotated", "rotated", "rotated") // This evicts the copy, but not the original.
		c.putValues("app/created", "rotated")
		require.NoError(t, c.client.Undelete(ctx, "app/reopened"))
		counts, err = c.runRollback(c.client, options)
		require.ErrorIs(t, err, client.ErrConflict)
		require.Empty(t, counts)
		require.Len(t, failures, 5)
		c.requireVersions("app/undeleted", map[uint64]string{1: "good", 2: "rotated"})

		options.OverwritesLaterWrites = true
		counts, err = c.runRollback(c.client, options)
		require.NoError(t, err)
		require.Equal(t, expected, counts)
	})
}

func TestRollbackNamesAnUnavailablePathAndLeavesItsSourceDeleted(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(3)
		c.putValues("app/path", "good")
		options, failures := newRollbackOptions()
		require.NoError(t, c.client.Delete(t.Context(), "app/path"))
		c.putValues("app/path", "bad")
		refusingStore := interruptedStore{c.client, func(string) error { return client.ErrUnavailable }}
		_, err := rollback.Run(t.Context(), refusingStore, options, bulk.Options{})
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Equal(t, map[string]error{"app/path": client.ErrUnavailable}, failures)
		c.requireVersions("app/path", map[uint64]string{1: "", 2: "bad"})

		_, err = c.runRollback(c.client, options)
		require.NoError(t, err)
		c.requireVersions("app/path", map[uint64]string{1: "", 2: "bad", 3: "good"})
	})
}

func TestRollbackKnowsThePathsThatWereAbsent(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(1)
		ctx := t.Context()
		for _, path := range []string{"app/purged-before", "app/purged-after", "app/backdated"} {
			c.putValues(path, "old")
		}
		require.NoError(t, c.client.Purge(ctx, "app/purged-before"))
		options, failures := newRollbackOptions()
		require.NoError(t, c.client.Purge(ctx, "app/purged-after"))
		for _, path := range []string{"app/purged-before", "app/purged-after", "app/created"} {
			c.putValues(path, "first", "second")
		}
		original := client.Metadata{Version: 5, CreatedAt: options.TargetTime.Add(-time.Hour)}
		for path, version := range map[string]uint64{"app/backdated": 1, "app/imported": 0} {
			_, err := c.client.PutImported(ctx, path, []byte("imported"), original, client.Condition{Version: version})
			require.NoError(t, err)
		}
		counts, err := c.runRollback(c.client, options)
		require.ErrorIs(t, err, rollback.ErrNotRestorable)
		require.Equal(t, map[bulk.Outcome]int{rollback.OutcomeKept: 3}, counts)
		require.ErrorIs(t, failures["app/purged-after"], rollback.ErrNotRestorable)
		require.ErrorIs(t, failures["app/backdated"], rollback.ErrNotRestorable)
	})
}

func TestRollbackRevivesNoSecretThatWasDeletedAtItsTarget(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		c.setMaxVersions(3)
		ctx := t.Context()
		deletePath := func(path string) { require.NoError(t, c.client.Delete(ctx, path)) }
		undeletePath := func(path string) { require.NoError(t, c.client.Undelete(ctx, path)) }
		deletedPaths := []string{"app/deleted-again", "app/overwritten", "app/undeleted-twice"}
		for _, path := range append(deletedPaths, "app/undeleted-before") {
			c.putValues(path, "withdrawn")
			deletePath(path)
		}
		undeletePath("app/undeleted-before")
		c.putValues("app/undeleted-after", "good")
		options, failures := newRollbackOptions()
		deletePath("app/undeleted-after")
		for _, path := range append(deletedPaths, "app/undeleted-after") {
			undeletePath(path)
		}
		deletePath("app/undeleted-twice")
		undeletePath("app/undeleted-twice")
		for _, path := range []string{"app/deleted-again", "app/undeleted-twice", "app/undeleted-before", "app/undeleted-after"} {
			deletePath(path)
		}
		c.putValues("app/overwritten", "current")

		counts, err := c.runRollback(c.client, options)
		require.ErrorIs(t, err, rollback.ErrNotRestorable)
		require.Equal(t, map[bulk.Outcome]int{rollback.OutcomeRestored: 2, rollback.OutcomeKept: 1, rollback.OutcomeUnchanged: 1}, counts)
		require.ErrorContains(t, failures["app/undeleted-twice"], "deleted at unrecorded times")
		for path, expected := range map[string]string{
			"app/overwritten": "current", "app/undeleted-before": "withdrawn", "app/undeleted-after": "good",
		} {
			secret, err := c.client.Get(ctx, path)
			require.NoError(t, err)
			require.Equal(t, expected, string(secret.Value), path)
		}
		_, err = c.client.Get(ctx, "app/deleted-again")
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}
