package integration

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The snapshots, the delete and the crash fall between two announcements of the rollback counters.
func TestRollbackBeforeTheNextCounterRevivesADeletedSecret(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := c.rollBackThreeGroups(func(secrets secretSet) { c.applyAction(c.client, client.ActionDelete, secrets) })
		c.waitUntilServing()
		path := secrets.listPaths()[0]
		secret, err := c.openClient("").Get(t.Context(), path)
		knownbugtest.ExpectSymptom(t, "three-rolled-back-groups-lose-write", err == nil && bytes.Equal(secret.Value, secrets[path]),
			"after an acknowledged delete, Get returned version %d and the error %v", secret.Version, err)
	})
}

func TestDeltasThatAreNoSharingOfZeroDestroyASecret(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, session := c.createSecrets("accounts", 1, smallSecretSize), c.openOperatorSession()
		path := secrets.listPaths()[0]
		c.waitUntilSettled(secrets)
		c.refreshPath(session.GetDealer(), path)
		c.verifySecrets(c.client, secrets)
		c.waitUntilSettled(secrets)

		previous, dealer := c.readValues(secrets)[path], session.GetDealer()
		dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if deal, isDeal := request.(*refresh.DealRequest); isDeal {
				// One constant in every share is a sharing of that constant.
				altered, header := *deal, deal.Header
				altered.Delta = bytes.Clone(deal.Delta)
				altered.Delta[0] ^= 1
				altered.DeltaDigest = sharing.HashItem(header.WriteID, int(header.Stripe), header.Slot, altered.Delta)
				request = &altered
			}
			return session.GetDealer().Call(ctx, node, request, reply)
		}
		c.refreshPath(dealer, path)
		waitUntil(t, "the previous items are erased", func() error {
			if items := c.readDisks(c.listNodes()...).items[previous.WriteID]; len(items) > 0 {
				return fmt.Errorf("%d items remain", len(items))
			}
			return nil
		})
		_, err := c.client.Get(t.Context(), path)
		knownbugtest.ExpectSymptom(t, "dishonest-dealer-destroys-secret", err != nil, "after a successful refresh, Get returned the error %v", err)
	})
}

func TestReaderBelievesADeletionThatTwoLiarsOfOneGroupForge(t *testing.T) {
	runCluster(t, clusterOptions{hasProxies: true}, func(t *testing.T, c *cluster) {
		defer c.endInterception()
		s := c.createTargetSecret("accounts", func(layout *placement.Layout) bool {
			stripe, _ := layout.FindStripe(0)
			members := layout.Positions[stripe].GetShareMembers()
			return members.Contains(liarMember) && members.Contains(liarMember+1)
		})
		forged := s.forgeDeletion()
		var liars atomic.Uint32
		falsifyReplies(s, func(e *exchange, reply *register.ReadReply) {
			if placement.MemberSet(liars.Load()).Contains(e.receiver.Member) {
				reply.Floor, reply.CommittedBallot, reply.Committed, reply.Accepted = forged.Ballot, forged.Ballot, forged.State.Value, nil
			}
		}, protocol.TypeRead)
		// The reader cannot form a quorum without group 0.
		c.killNodes(append(listSiteNodes(2), listSiteNodes(3)...)...)
		liars.Store(uint32(placement.MemberSet(0).Add(liarMember)))
		s.verifyRead(c.client)

		liars.Store(uint32(placement.MemberSet(0).Add(liarMember).Add(liarMember + 1)))
		_, err := c.client.Get(t.Context(), s.path)
		_, isDeleted := errors.AsType[*client.DeletedError](err)
		knownbugtest.ExpectSymptom(t, "two-liars-in-a-group-delete-secrets", isDeleted, "Get returned the error %v", err)
	})
}

func TestTwoRestartedSitesWaitForASiteThatIsDown(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets, restarted := c.createSecrets("accounts", 1, smallSecretSize), append(listSiteNodes(0), listSiteNodes(1)...)
		c.waitUntilSettled(secrets)
		c.killNodes(append(listSiteNodes(2), restarted...)...)
		c.startNodes(restarted...)
		c.waitForRemedy("`sharevault node force-recovery --without-group 2`", 0, 1)
		_, err := c.openClient("").Get(t.Context(), secrets.listPaths()[0])
		require.ErrorIs(t, err, client.ErrUnavailable, "the restarted disks may be snapshots from before a delete")

		c.startNodes(listSiteNodes(2)...)
		c.verifySecrets(c.client, secrets)
	})
}

func TestPurgedPathKeepsItsRecords(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := c.createSecrets("accounts", 1, smallSecretSize)
		c.applyAction(c.client, client.ActionPurge, secrets)
		time.Sleep(30 * time.Second)
		s, recordCount := &targetSecret{cluster: c, clientPool: c.openPool(getTestPeer(identity.RoleClient))}, 0
		for _, node := range c.listNodes() {
			if s.readRecord(node, secrets.listPaths()[0]).Committed.DeletedAt != 0 {
				recordCount++
			}
		}
		knownbugtest.ExpectSymptom(t, "destroyed-paths-keep-their-records", recordCount == len(c.listNodes()), "%d nodes keep a record", recordCount)
	})
}
