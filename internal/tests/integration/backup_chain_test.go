package integration

import (
	"context"
	"fmt"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/migrate"
	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
	"github.com/wayward-custody/sharevault/internal/testbed/workload"
	"github.com/wayward-custody/sharevault/internal/tests/clienttest"
)

var backupLimits = migrate.Limits{Concurrency: 32, RetryTimeout: waitTimeout}

// backupChain takes the backups of a cluster, each as an increment of the one before.
type backupChain struct {
	*cluster
	key         *age.HybridIdentity
	directories []string
	// readCount counts the reads of the exports.
	readCount atomic.Int64
}

type countingStore struct {
	migrate.Store
	readCount *atomic.Int64
}

func (s countingStore) GetWithHistory(ctx context.Context, path string) (client.Secret, client.History, error) {
	s.readCount.Add(1)
	return s.Store.GetWithHistory(ctx, path)
}

func (c *cluster) newBackupChain() *backupChain {
	key, err := age.GenerateHybridIdentity()
	require.NoError(c.t, err)
	return &backupChain{cluster: c, key: key}
}

// planBackup adds a directory to the chain, and returns its exporter.
func (b *backupChain) planBackup() (exporter *migrate.DirectoryExporter, directory string) {
	exporter = &migrate.DirectoryExporter{
		Limits: backupLimits, Store: countingStore{b.client, &b.readCount}, ClusterID: "test",
		RunLister: embedded.ExtendClient(b.client).RunLister, Recipients: []age.Recipient{b.key.Recipient()},
	}
	if count := len(b.directories); count > 0 {
		exporter.PreviousDirectory = b.directories[count-1]
	}
	directory = b.getFile("backup-" + strconv.Itoa(len(b.directories)))
	b.directories = append(b.directories, directory)
	return exporter, directory
}

// takeBackup calls interfere, unless it is nil, once the first path is read.
func (b *backupChain) takeBackup(interfere func()) migrate.ExportSummary {
	b.t.Helper()
	exporter, directory := b.planBackup()
	hasStarted, result := make(chan struct{}), make(chan error)
	markStart := sync.OnceFunc(func() { close(hasStarted) })
	exporter.OnProgress = func(progress *bulk.Progress) {
		if progress.FinishedCount > 0 {
			markStart()
		}
	}
	if interfere != nil {
		exporter.Throttle = bulk.NewThrottle(bulk.Limits{Concurrency: 32, Rate: 50})
	}
	var summary migrate.ExportSummary
	go func() {
		var err error
		summary, err = exporter.WriteDirectory(b.t.Context(), directory)
		markStart()
		result <- err
	}()
	if <-hasStarted; interfere != nil {
		interfere()
	}
	require.NoError(b.t, <-result)
	return summary
}

// restoreBackup imports the state at asOf, or the latest if that is zero, into an empty store.
func (b *backupChain) restoreBackup(asOf time.Time) secretSet {
	b.t.Helper()
	ctx, store := b.t.Context(), new(clienttest.MemoryStore)
	chain, err := migrate.OpenChain(ctx, b.directories, migrate.ChainOptions{Identities: []age.Identity{b.key}, AsOf: asOf})
	require.NoError(b.t, err)
	importer := migrate.Importer{
		Limits: backupLimits, Store: store, OnFailure: func(failure *migrate.RecordError) { b.t.Error(failure) },
		OnProgress: func(int, migrate.Position) error { return nil },
	}
	_, err = importer.ImportSource(ctx, chain.ReadRecords, migrate.Position{})
	require.NoError(b.t, err)
	return readAllSecrets(b.t, store)
}

func readAllSecrets(t *testing.T, store migrate.Store) secretSet {
	page, err := store.List(t.Context(), client.ListOptions{IsRecursive: true, Limit: client.MaxListLimit})
	require.NoError(t, err)
	secrets := secretSet{}
	for _, path := range page.Paths {
		secret, err := store.Get(t.Context(), path)
		require.NoError(t, err)
		secrets[path] = secret.Value
	}
	return secrets
}

// changeSecrets overwrites, deletes, destroys and creates some paths, other ones in each round.
func (c *cluster) changeSecrets(secrets secretSet, round int) {
	changed := generateSecrets(fmt.Sprint("created-", round), 3, smallSecretSize)
	for index, path := range secrets.listPaths() {
		if index%5 == round%5 {
			changed[path] = generateValue(smallSecretSize)
		}
	}
	deletedPath, destroyedPath := fmt.Sprintf("deleted/%04d", round), fmt.Sprintf("destroyed/%04d", round)
	delete(changed, deletedPath)
	changed[destroyedPath] = nil
	c.writeSecrets(c.client, changed)
	waitUntil(c.t, "the path is deleted", func() error { return c.client.Delete(c.t.Context(), deletedPath) })
	maps.Copy(secrets, changed)
	delete(secrets, deletedPath)
	delete(secrets, destroyedPath)
}

// verifyLoadPaths requires that restored has no version of a path of l that was replaced before startTime.
func (l *load) verifyLoadPaths(restored secretSet, startTime time.Time) {
	for path, operations := range l.histories {
		var minVersion, restoredVersion uint64
		var isDeletable bool
		id, err := workload.VerifyValue(path, restored[path])
		require.True(l.cluster.t, err == nil || restored[path] == nil, path)
		for _, operation := range operations {
			if operation.Outcome == history.Succeeded && operation.ReturnedAt < startTime.Sub(l.startTime) {
				minVersion = max(minVersion, operation.Version)
			}
			if operation.Outcome == history.Succeeded && operation.Kind != history.Delete && operation.Value == id.Sequence {
				restoredVersion = operation.Version
			}
			isDeletable = isDeletable || operation.Kind == history.Delete
		}
		if restored[path] == nil && minVersion > 0 && !isDeletable || restoredVersion > 0 && restoredVersion < minVersion {
			l.cluster.t.Errorf("%s is restored in version %d, expected at least %d", path, restoredVersion, minVersion)
		}
	}
}

func TestBackupChainUnderLoadAndFaultsRestoresExactly(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets, chain := c.createSecrets("kept", 40, smallSecretSize), c.newBackupChain()
		maps.Copy(secrets, c.createSecrets("deleted", 8, smallSecretSize))
		maps.Copy(secrets, c.createSecrets("destroyed", 8, smallSecretSize))
		l, rollBackDisks := c.startLoad(c.client), c.copyDisks(listSiteNodes(0)...)
		type checkpoint struct {
			startedTime, finishedTime time.Time
			secrets                   secretSet
		}
		var checkpoints []checkpoint
		takeBackup := func(interfere func()) {
			summary := chain.takeBackup(interfere)
			checkpoints = append(checkpoints, checkpoint{summary.StartedTime, time.Now(), maps.Clone(secrets)})
			time.Sleep(time.Millisecond)
		}
		takeBackup(nil)

		// A whole site returns to disks from before the changes.
		c.changeSecrets(secrets, 0)
		rollBackDisks()
		c.startNodes(listSiteNodes(0)...)
		takeBackup(nil)
		c.waitUntilServing()

		// A site misses the changes, and returns when another has failed.
		c.killNodes(listSiteNodes(1)...)
		c.changeSecrets(secrets, 1)
		c.startNodes(listSiteNodes(1)...)
		c.cutPower(nil, listSiteNodes(2)...)
		takeBackup(nil)
		c.startNodes(listSiteNodes(2)...)
		c.waitUntilServing()

		// Each site loses a disk during the export.
		c.changeSecrets(secrets, 2)
		takeBackup(func() {
			for site := range placement.StripeCount {
				c.replaceNode(listSiteNodes(site)[site])
			}
		})
		l.stopWorkers()
		c.changeSecrets(secrets, 3)
		chain.takeBackup(nil)
		require.Equal(t, readAllSecrets(t, c.client), chain.restoreBackup(time.Time{}))

		for _, taken := range checkpoints {
			restored := chain.restoreBackup(taken.finishedTime)
			l.verifyLoadPaths(restored, taken.startedTime)
			maps.DeleteFunc(restored, func(path string, _ []byte) bool { return strings.HasPrefix(path, "load/") })
			for round := range 4 {
				delete(taken.secrets, fmt.Sprintf("destroyed/%04d", round))
			}
			require.Equal(t, taken.secrets, restored)
		}
	})
}

func TestIncrementReadsOnlyChangedPathsAndFollowsAMove(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, chain := c.createSecrets("kept", 100, smallSecretSize), c.newBackupChain()
		c.waitUntilSettled(secrets)
		chain.takeBackup(nil)
		require.EqualValues(t, len(secrets), chain.readCount.Swap(0))

		// A restart and a new disk cost no read.
		c.killNodes(listSiteNodes(0)...)
		c.startNodes(listSiteNodes(0)...)
		c.replaceNode(listSiteNodes(1)[0])
		c.waitUntilSettled(secrets)
		changed := secretSet{"kept/0007": generateValue(smallSecretSize), "new": generateValue(smallSecretSize)}
		c.writeSecrets(c.client, changed)
		maps.Copy(secrets, changed)
		chain.takeBackup(nil)
		require.EqualValues(t, len(changed), chain.readCount.Swap(0))

		// A change of the settings alone is a change, also without a version.
		for _, path := range []string{"kept/0003", "unwritten"} {
			require.NoError(t, c.client.UpdateSettings(t.Context(), path, client.SettingsChange{MaxVersions: new(5)}))
		}
		expectedCounts := map[bulk.Outcome]int{migrate.OutcomeExported: 1, migrate.OutcomeDeleted: 1}
		require.Equal(t, expectedCounts, chain.takeBackup(nil).Counts)

		operator := c.newMapOperator()
		operator.addGroup(0)
		c.changeSecrets(secrets, 0)
		chain.takeBackup(func() { operator.runUntil(rebalance.Change{}, nil) })
		require.Equal(t, secrets, chain.restoreBackup(time.Time{}))
		c.changeSecrets(secrets, 1)
		chain.takeBackup(nil)
		require.Equal(t, secrets, chain.restoreBackup(time.Time{}))
	})
}

func TestRestoreOmitsAVersionThatWasDestroyedAfterItsEviction(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		chain := c.newBackupChain()
		c.setMaxVersions(3)
		c.putValues("leaked", "1")
		c.putValues("other", "1")
		chain.takeBackup(nil)
		firstTime := time.Now()
		time.Sleep(time.Second)
		c.putValues("leaked", "2", "3", "4")
		c.putValues("other", "2", "3", "4")
		c.applyToVersions("leaked", client.ActionDestroy, 1)
		chain.takeBackup(nil)
		require.Equal(t, secretSet{"other": []byte("1")}, chain.restoreBackup(firstTime))
	})
}

func TestLiarsAndWrongClocksHideNoChangeFromAnIncrement(t *testing.T) {
	runCluster(t, clusterOptions{hasLiars: true}, func(t *testing.T, c *cluster) {
		defer c.endInterception()
		s, chain := c.createTargetSecret("target", hasLiarsAtShares), c.newBackupChain()
		secrets := c.createSecrets("kept", 60, smallSecretSize)
		// The backup knows a ballot that is days ahead of the later ones of other paths.
		s.abandonPromiseAt(newBallot().Time + register.Timestamp((72 * time.Hour).Microseconds()))
		secrets[s.path] = generateValue(smallSecretSize)
		c.writeSecrets(c.client, secretSet{s.path: secrets[s.path]})
		chain.takeBackup(nil)
		falsifyReplies(s, func(_ *exchange, reply *listing.DigestReply) { reply.Buckets = nil },
			protocol.TypeCompareCommitDigests)
		falsifyReplies(s, func(_ *exchange, reply *listing.CommitsReply) {
			reply.Differences = make([]listing.BucketDifference, 1)
		}, protocol.TypeCompareCommits)
		c.changeSecrets(secrets, 0)
		chain.takeBackup(nil)
		require.Positive(t, s.lieCount.Load(), "no liar was asked")
		require.Equal(t, secrets, chain.restoreBackup(time.Time{}))
	})
}
