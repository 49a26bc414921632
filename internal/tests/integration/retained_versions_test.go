package integration

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebuild"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/store/storetest"
)

// versionSet holds the expected values of each version that the paths retain.
type versionSet map[uint64]secretSet

// writeVersions puts new values to the paths of secrets, putCount times. secrets then has the latest.
func (c *cluster) writeVersions(secrets secretSet, putCount uint64) versionSet {
	versions := versionSet{}
	for version := uint64(1); version <= putCount; version++ {
		versions[version] = secretSet{}
		for _, path := range secrets.listPaths() {
			secrets[path] = generateValue(smallSecretSize)
			versions[version][path] = secrets[path]
		}
		c.writeSecrets(c.client, secrets)
		delete(versions, version-retainedTestVersionCount)
	}
	return versions
}

func (c *cluster) verifyVersions(versions versionSet) {
	c.t.Helper()
	for version, secrets := range versions {
		c.runForSecrets(secrets, func(ctx context.Context, path string, expected []byte) error {
			secret, err := c.client.GetVersion(ctx, path, version)
			if err != nil || !bytes.Equal(secret.Value, expected) {
				return fmt.Errorf("version %d differs or is unreadable (%w)", version, err)
			}
			return nil
		})
	}
}

func applyCommand(ctx context.Context, opened *coordinator.Coordinator, path string, command register.Command) register.Status {
	result, _ := opened.RetryWrite(ctx, command, func(command register.Command) (register.WriterResult, error) {
		command.WriteID = sharing.WriteID(generateValue(len(command.WriteID)))
		return opened.SubmitCommand(ctx, path, command, 0), nil
	})
	return result.Status
}

func TestRetainedVersionsAreReadDegradedErasedAndAudited(t *testing.T) {
	runCluster(t, clusterOptions{repairDelay: noRepair}, func(t *testing.T, c *cluster) {
		secrets := c.createRetainingPaths(12)
		versions := c.writeVersions(secrets, 5)
		values := c.waitUntilAllWritesAreWhole(secrets)

		destroyedPath := secrets.listPaths()[0]
		destroy := register.Command{Kind: register.CommandDelete, Deletion: register.DeletionDestroyed, Versions: []uint64{4}}
		require.Equal(t, register.StatusApplied, applyCommand(t.Context(), c.getCoordinator(), destroyedPath, destroy))
		delete(values, destroyedPath+"@4")
		delete(versions[4], destroyedPath)
		waitUntil(t, "the destroyed version is erased", func() error {
			return c.readDisks(c.listNodes()...).checkNoOtherWrites(values)
		})
		require.NoError(t, c.readDisks(c.listNodes()...).checkWholeWrites(values))

		// With two sites down, the share of a dead home has no source but a degraded read.
		c.killNodes(slices.Concat([]placement.NodeID{{Group: 0}, {Group: 1}}, listSiteNodes(2), listSiteNodes(3))...)
		c.waitForReport("both groups have a new epoch", func(report *status.Report) bool {
			return len(report.Groups[0].Members) == placement.GroupSize-1 && len(report.Groups[1].Members) == placement.GroupSize-1
		})
		delete(versions, 5)
		c.verifyVersions(versions)
		require.NotZero(t, embedded.GetCoordinator(c.client).GetReadCounts().DegradedCount)
		c.verifyNoViolation()
	})
}

// No worker runs, so that a proposal that nodes deny wrongly has no other proposer.
func TestNodesEnforceTheRightsToVersions(t *testing.T) {
	runCluster(t, clusterOptions{lacksWorker: true}, func(t *testing.T, c *cluster) {
		secrets := c.createRetainingPaths(1)
		path := secrets.listPaths()[0]
		c.writeVersions(secrets, 3)
		values, layout := c.waitUntilAllWritesAreWhole(secrets), c.getLayout(path)
		time.Sleep(3 * time.Second) // Nodes send a replaced write to any reader for 2 s.
		countShares := func(grants string, request register.ReadRequest) (shareCount int) {
			pool := c.openPeerPool(c.createRestrictedPeer(grants))
			request.Key, request.Path = layout.Key, path
			for _, node := range c.listNodes() {
				var reply register.ReadReply
				c.callForReply(pool, node, &request, &reply)
				shareCount += len(reply.Shares)
			}
			return shareCount
		}
		byVersion := register.ReadRequest{Key: layout.Key, Path: path, ReadSelection: register.ReadSelection{Version: 2}}
		byWrite := register.ReadRequest{WriteID: values[path+"@2"].WriteID}
		for _, grants := range []string{"read+write+delete:*", "read:*,history:other", "history:*"} {
			c.verifyFailure(c.openPeerPool(c.createRestrictedPeer(grants)), layout.GetNode(0, 0), &byVersion, denialMessage)
		}
		for _, grants := range []string{"read:*", "read:versioned,history:other"} {
			require.Zero(t, countShares(grants, byWrite), grants)
			require.GreaterOrEqual(t, countShares(grants, register.ReadRequest{WriteID: values[path+"@3"].WriteID}), 16, grants)
		}
		for _, grants := range []string{"read+history:*", "read:*,history:versioned"} {
			require.GreaterOrEqual(t, countShares(grants, byWrite), 16, grants)
			require.GreaterOrEqual(t, countShares(grants, byVersion), 16, grants)
		}
		// The history right to one path does not extend to the key of another.
		byVersion.Path = "other"
		c.verifyFailure(c.openPeerPool(c.createRestrictedPeer("read:*,history:other")), layout.GetNode(0, 0), &byVersion, denialMessage)

		// The terms with which a dealer restores an item sum to that item.
		dealerPool := c.openPeerPool(c.createRestrictedPeer("read+write:*"))
		replaced := refresh.ListedWrite{Path: path, WriteID: byWrite.WriteID}
		c.verifyFailure(dealerPool, layout.GetNode(0, 0), &refresh.FetchRequest{ListedWrite: replaced}, denialMessage)
		c.verifyFailure(dealerPool, layout.GetNode(0, 0), &refresh.StripeTermsRequest{ListedWrite: replaced}, denialMessage)
		latest := refresh.ListedWrite{Path: path, WriteID: values[path+"@3"].WriteID}
		c.callForReply(dealerPool, layout.GetNode(0, 0), &refresh.StripeTermsRequest{ListedWrite: latest},
			new(refresh.StripeTermsReply))

		writerPool := c.openPeerPool(c.createRestrictedPeer("write:*"))
		lowering := register.Command{
			Kind: register.CommandConfigure, Change: register.SettingsChange{MaxVersions: new(uint8(1)), MayLowerLimit: true},
		}
		c.verifyFailure(writerPool, layout.GetNode(0, 0), newSubmission(writerPool, path, lowering), denialMessage)

		// Each right suffices for its own changes, whether or not the latest version is readable.
		writer := embedded.GetCoordinator(c.openRestrictedClient("write:*"))
		deleter := embedded.GetCoordinator(c.openRestrictedClient("delete:*"))
		promotion := register.Proposal{Ballot: newBallot(), State: register.State{Value: values[path+"@2"]}}
		c.verifyFailure(c.openPeerPool(c.createRestrictedPeer("read+delete:*")), layout.GetNode(0, 0),
			&register.AcceptRequest{Path: path, Proposal: promotion}, denialMessage)
		softDelete := register.Command{Kind: register.CommandDelete, Deletion: register.DeletionSoft, Retention: register.DefaultRetention}
		for _, version := range []uint64{1, 3, 2} {
			softDelete.Versions = []uint64{version}
			require.Equal(t, register.StatusApplied, applyCommand(t.Context(), deleter, path, softDelete))
		}
		state := *c.getCoordinator().ReadHistory(t.Context(), path).State
		undelete := register.Command{Kind: register.CommandUndelete, Versions: []uint64{2}, Birth: 1}
		state.Apply(&undelete)
		forged := &register.AcceptRequest{Path: path, Proposal: register.Proposal{Ballot: newBallot(), State: state}}
		c.verifyFailure(c.openPeerPool(c.createRestrictedPeer("delete:*")), layout.GetNode(0, 0), forged, denialMessage)
		labeling := register.Command{
			Kind: register.CommandConfigure, Change: register.SettingsChange{CustomMetadata: new(register.CustomMetadata("\x00"))},
		}
		for _, command := range []register.Command{undelete, labeling} {
			require.Equal(t, register.StatusApplied, applyCommand(t.Context(), writer, path, command))
		}
		require.NotEmpty(t, c.getCoordinator().ReadVersion(t.Context(), path, 2, false).Secret)
	})
}

func TestReplacedVersionsExpireAndAreErased(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const retention = 5 * time.Second
		require.NoError(t, c.client.UpdatePolicy(t.Context(), client.PolicyChange{VersionRetention: new(retention)}))
		secrets, startedAt := c.createRetainingPaths(4), time.Now()
		versions := c.writeVersions(secrets, 3)
		c.verifyVersions(versions)
		waitUntil(t, "a version has expired", func() error {
			if _, err := c.client.GetVersion(t.Context(), secrets.listPaths()[0], 1); !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("the read returned %w", err)
			}
			return nil
		})
		require.Greater(t, time.Since(startedAt), retention)
		c.waitUntilSettled(secrets)
		c.verifySecrets(c.client, secrets)
	})
}

func TestLostRetainedVersionBlocksNoOperatorTask(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, operator := c.createRetainingPaths(3), c.newMapOperator()
		c.writeSecrets(c.client, secrets)
		for site := range 3 {
			c.replaceNodes(listSiteNodes(site)...)
			c.waitUntilUndecodable((site + 1) * len(secrets))
		}
		c.writeSecrets(c.client, secrets)
		c.waitForReport("only retained stripes are lost", hasOnlyLostRetainedStripes)
		_, err := c.client.GetVersion(t.Context(), secrets.listPaths()[0], 1)
		require.ErrorAs(t, err, new(*client.UnreadableError))
		lostVersions := c.runRebuild().LostVersions
		require.Len(t, lostVersions, len(secrets))
		require.Contains(t, lostVersions, rebuild.LostVersion{Path: secrets.listPaths()[0], Version: 1})

		// Group 0 must pass on a stripe of which it has no item.
		operator.addGroup(0)
		drained := []placement.GroupID{0}
		report := operator.runUntil(rebalance.Change{Drained: rebalance.Selection{Groups: drained}}, nil)
		require.Equal(t, drained, report.RemovedGroups)
		c.killNodes(listSiteNodes(0)...)
		c.verifySecrets(c.client, secrets)
		c.runForSecrets(secrets, func(ctx context.Context, path string, _ []byte) error {
			_, err := c.client.ApplyToVersions(ctx, path, client.ActionDestroy, []uint64{1})
			return err
		})
		c.waitUntilSettled(secrets)
	})
}

func TestAuditProvesTheMaintenanceOfRetainedVersions(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createRetainingPaths(4)
		versions := c.writeVersions(secrets, 4)
		// Each of these loses the items and keeps the log.
		for _, lost := range [][]placement.NodeID{{{Group: 2}}, listSiteNodes(3)} {
			c.stopNodes(lost, func(*storetest.FS) *storetest.FS { return storetest.NewFS() })
			if c.startNodes(lost...); len(lost) > 1 {
				c.waitUntilUndecodable(len(secrets))
				c.runRebuild()
			}
			c.waitUntilAllWritesAreWhole(secrets)
		}
		report, err := c.openOperatorSession().Run(t.Context(), getRefreshOptions(0))
		require.NoError(t, err)
		require.True(t, report.IsComplete(), "report is %+v", report)
		c.waitUntilAllWritesAreWhole(secrets)
		c.verifyVersions(versions)
		c.verifyAudit()
	})
}
