package integration

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/maintenance"
	"github.com/wayward-custody/sharevault/internal/admin/rollback"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// firstSiteEnvironment sends the first accept, or with sendsCommit the first commit, to all members of site 0, and then
// discards every message.
type firstSiteEnvironment struct {
	register.Environment
	onAccept    context.CancelFunc
	isCrashed   bool
	sendsCommit bool
}

func (e *firstSiteEnvironment) Send(node placement.NodeID, call register.Call) {
	switch accept, isAccept := call.(*register.AcceptRequest); {
	case e.isCrashed:
	case isAccept && accept.IsChosen == e.sendsCommit:
		for _, voter := range listSiteNodes(0) {
			e.Environment.Send(voter, call)
		}
		e.isCrashed = true
		time.AfterFunc(time.Second, e.onAccept)
	default:
		e.Environment.Send(node, call)
	}
}

func (e *firstSiteEnvironment) Notify(node placement.NodeID, notice protocol.Request) {
	if !e.isCrashed {
		e.Environment.Notify(node, notice)
	}
}

// environmentWrapper changes the messages of a writer.
type environmentWrapper = func(register.Environment) register.Environment

// loseWrites has only site 0 accept one write of each of secrets, and returns the other sites to their earlier disks.
func (c *cluster) loseWrites(secrets secretSet, write func(ctx context.Context, path string, wrap environmentWrapper)) {
	c.interruptWrites(secrets, false, write)
}

// interruptWrites is loseWrites. With sendsCommit, the writes are chosen, and site 0 also gets their commits.
func (c *cluster) interruptWrites(
	secrets secretSet, sendsCommit bool, write func(ctx context.Context, path string, wrap environmentWrapper),
) {
	restored := slices.Concat(listSiteNodes(1), listSiteNodes(2), listSiteNodes(3))
	time.Sleep(announcementDuration) // The earlier commits become durable, and their counters are announced.
	rollBackDisks := c.copyDisks(restored...)
	for _, path := range secrets.listPaths() {
		ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
		crashing := &firstSiteEnvironment{onAccept: cancel, sendsCommit: sendsCommit}
		write(ctx, path, func(environment register.Environment) register.Environment {
			crashing.Environment = uniformEnvironment{environment}
			return crashing
		})
		cancel()
		require.True(c.t, crashing.isCrashed, "the write of %s sent no accept", path)
	}
	rollBackDisks()
	c.startNodes(restored...)
	// The other sites may have learned a commit from site 0. Their counters then prove the rollback.
	report := c.waitForReport("the cluster serves, or needs consent", func(report *status.Report) bool {
		return report.IsServing || sendsCommit && namesRemedy(report, "force-recovery", 1, 2, 3)
	})
	if !report.IsServing {
		waitUntil(c.t, "the forced recovery has finished", func() error {
			_, err := maintenance.ForceRecovery(c.t.Context(), c.collector, catchup.EvidenceGap{LacksDisks: true}, waitTimeout)
			return err
		})
	}
	c.waitUntilServing()
}

// runBulkJobs expects that the status, a rebuild, a refresh and a drain succeed.
func (c *cluster) runBulkJobs() {
	c.waitUntilHealthy()
	c.replaceNodes(listSiteNodes(1)...)
	c.waitForReport("the loss is reported", func(report *status.Report) bool {
		return report.IsServing && report.UndecodableStripeCount > 0 || hasOnlyLostRetainedStripes(report)
	})
	require.Empty(c.t, c.runRebuild().LostVersions)
	c.waitUntilHealthy()
	report, err := c.openOperatorSession().Run(c.t.Context(), getRefreshOptions(0))
	require.NoError(c.t, err)
	require.True(c.t, report.IsComplete(), "report is %+v", report)
	operator, drained := c.newMapOperator(), []placement.GroupID{0}
	operator.addGroup(0)
	moves := operator.runUntil(rebalance.Change{Drained: rebalance.Selection{Groups: drained}}, nil)
	require.Equal(c.t, drained, moves.RemovedGroups)
	c.killNodes(listSiteNodes(0)...)
}

func TestLostPutsBlockNoOperation(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		secrets, deleted := c.createSecrets("live", 3, smallSecretSize), c.createSecrets("deleted", 1, smallSecretSize)
		paths, deletedPath, all := secrets.listPaths(), deleted.listPaths()[0], secretSet{"unwritten": nil}
		c.waitUntilHealthy()
		require.NoError(t, c.client.Delete(t.Context(), deletedPath))
		maps.Copy(all, secrets)
		maps.Copy(all, deleted)
		time.Sleep(time.Second)
		targetTime := time.Now()
		time.Sleep(time.Second)
		commands := map[string]register.Command{}
		c.loseWrites(all, func(ctx context.Context, path string, wrap environmentWrapper) {
			commands[path] = c.runWriter(ctx, path, generateValue(smallSecretSize), time.Now(), wrap).Command
		})
		c.startWorker()
		c.runBulkJobs()

		page, err := c.client.List(t.Context(), client.ListOptions{IsRecursive: true})
		require.NoError(t, err)
		require.Equal(t, all.listPaths(), page.Paths)
		for path, value := range all {
			_, err := c.client.Get(t.Context(), path)
			var lost *client.UnreadableError
			require.ErrorAs(t, err, &lost, path)
			require.True(t, lost.IsLost && !client.IsTransient(err), "the error of %s is %v", path, err)
			require.Equal(t, secrets[path] != nil, lost.RemainingVersion == 1, "the error of %s is %v", path, err)
			require.Equal(t, register.StatusIndeterminate, c.getCoordinator().SettleCommand(t.Context(), path, commands[path]).Status)
			if secrets[path] != nil {
				previous, err := c.client.GetVersion(t.Context(), path, 1)
				require.NoError(t, err)
				require.Equal(t, value, previous.Value)
			}
		}
		_, err = c.client.GetVersion(t.Context(), deletedPath, 1)
		require.ErrorAs(t, err, new(*client.DeletedError))
		usage, err := c.client.RewriteValue(t.Context(), paths[0], 0, func(client.KeyUsage) (bool, error) { return true, nil })
		require.NoError(t, err)
		require.True(t, usage.Version == 1 && usage.IsRewritten, "usage is %+v", usage)

		require.NoError(t, c.client.Delete(t.Context(), paths[1]))
		_, err = c.client.Get(t.Context(), paths[1])
		require.ErrorIs(t, err, client.ErrNotFound)
		_, err = c.client.CheckAndSet(t.Context(), deletedPath, deleted[deletedPath], 2)
		require.NoError(t, err)
		c.verifySecrets(c.client, deleted)
		_, err = c.runRollback(c.client, rollback.Options{Prefix: "live", TargetTime: targetTime})
		require.NoError(t, err)
		c.verifySecrets(c.client, secrets)
	})
}

// No client reads the paths before the holders of their first versions have asked for a ballot.
func TestLostCommitsRestoreTheAcknowledgedVersion(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 3, smallSecretSize)
		c.waitUntilSettled(secrets)
		commands := map[string]register.Command{}
		c.interruptWrites(secrets, true, func(ctx context.Context, path string, wrap environmentWrapper) {
			commands[path] = c.runWriter(ctx, path, generateValue(smallSecretSize), time.Now(), wrap).Command
		})
		c.startWorker()
		for path, value := range secrets {
			var previous client.Secret
			waitUntil(t, "the first version is retained again", func() (err error) {
				previous, err = c.client.GetVersion(t.Context(), path, 1)
				return err
			})
			require.Equal(t, value, previous.Value)
			require.Equal(t, register.StatusIndeterminate, c.getCoordinator().SettleCommand(t.Context(), path, commands[path]).Status)
			_, err := c.client.CheckAndSet(t.Context(), path, previous.Value, 2)
			require.NoError(t, err)
		}
		c.verifySecrets(c.client, secrets)
		c.waitUntilHealthy()
	})
}

func TestLostRefreshesChangeNothingForClients(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		secrets, session := c.createSecrets("accounts", 2, smallSecretSize), c.openOperatorSession()
		c.waitUntilSettled(secrets)
		original := c.readValues(secrets)
		c.loseWrites(secrets, func(ctx context.Context, path string, wrap environmentWrapper) {
			dealer := session.GetDealer()
			dealer.Submit = func(ctx context.Context, path string, command register.Command) register.Status {
				return c.getCoordinator().Write(ctx, path, func(environment register.Environment, clusterMap *placement.Map) *register.Writer {
					return register.NewCommandWriter(wrap(environment), clusterMap, path, command, 0)
				}).Status
			}
			_, err := dealer.RefreshPath(ctx, refresh.Target{Path: path})
			require.ErrorIs(t, err, refresh.ErrUnavailable)
		})
		c.verifySecrets(c.client, secrets)
		c.startWorker()
		c.waitUntilSettled(secrets)
		require.Equal(t, original, c.readValues(secrets))
		c.runBulkJobs()
		c.verifySecrets(c.client, secrets)
		require.NoError(t, c.client.Delete(t.Context(), secrets.listPaths()[0]))
	})
}
