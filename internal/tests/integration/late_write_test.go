package integration

import (
	"errors"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// startLateWrites stores the items of secrets, and returns a function that submits their puts
// at its first call. That function sets the value of a fenced write to nil.
func (c *cluster) startLateWrites(secrets secretSet) (commitWrites func()) {
	pool, commands := c.openPeerPool(getTestPeer(identity.RoleClient)), map[string]register.Command{}
	for path, value := range secrets {
		writeID, birth := sharing.WriteID(generateValue(len(sharing.WriteID{}))), newBallot().Time
		commands[path] = register.Command{Kind: register.CommandPut, WriteID: writeID, Birth: birth, IssuedAt: birth, Locations: c.getHomeLocations(path)}
		c.storeItems(pool, path, writeID, birth, c.loadWriterKeys().SealValue(path, writeID, value))
	}
	return sync.OnceFunc(func() {
		delegate := embedded.GetCoordinator(c.client)
		delegate.FetchLatestMap(c.t.Context())
		for path, command := range commands {
			reply := delegate.DecideCommand(path, command, 0)
			waitUntil(c.t, "the late write reaches a quorum", func() error {
				if reply.Status != register.StatusUnavailable {
					return nil
				}
				reply = delegate.DecideCommand(path, command, 0)
				return errors.New("the command was unavailable")
			})
			// On a slow machine, the nodes fence the write before the rebalancing waits for it.
			if require.Contains(c.t, []register.Status{register.StatusApplied, register.StatusFenced}, reply.Status); reply.Status == register.StatusFenced {
				secrets[path] = nil
			}
		}
	})
}

// verifyLateWrites requires that each applied write of secrets is readable and on its homes,
// and that each fenced write has left no version and no item.
func (c *cluster) verifyLateWrites(secrets secretSet) {
	c.t.Helper()
	c.waitUntilSettled(secrets)
	applied := secretSet{}
	for path, value := range c.readValues(secrets) {
		if secrets[path] == nil {
			require.Zero(c.t, value.Version, "version of %s, whose only write was fenced", path)
		} else {
			applied[path] = secrets[path]
		}
	}
	require.NotEmpty(c.t, applied, "every late write was fenced")
	c.verifySecrets(c.openClient(""), applied)
}

// runBeforeLateWrites calls commitWrites as late as the rebalancing allows: once it has
// reported 3 times that it waits for them, or else after its end.
func (o *mapOperator) runBeforeLateWrites(change rebalance.Change, commitWrites func(), onProgress func(*rebalance.Report)) {
	waitCount := 0
	options := rebalance.Options{
		Change: change, BytesPerSecond: rebalance.DefaultBytesPerSecond, BatchRangeCount: placement.RangeCount, StallTimeout: waitTimeout,
		OnProgress: func(report *rebalance.Report) {
			if onProgress(report); report.Phase == rebalance.PhaseDeciding && strings.Contains(report.LastError, "earlier write") {
				if waitCount++; waitCount == 3 {
					commitWrites()
				}
			}
		},
	}
	require.NoError(o.t, o.runSession(func(session *rebalance.Session) error {
		_, err := session.Run(o.t.Context(), options)
		return err
	}))
	commitWrites()
}

func TestLateWriteIsRebuiltAfterASiteLoss(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(_ *testing.T, c *cluster) {
		secrets, operator := generateSecrets("late", 10, smallSecretSize), c.newMapOperator()
		commitWrites := c.startLateWrites(secrets)
		c.killNodes(listSiteNodes(0)...)
		operator.runBeforeLateWrites(rebalance.Change{Lost: rebalance.Selection{Groups: []placement.GroupID{0}}}, commitWrites, func(*rebalance.Report) {})
		c.verifyLateWrites(secrets)
	})
}

// No node answers the operator when the wait begins.
func TestLateWriteIsMovedAfterAPartitionOfTheOperator(t *testing.T) {
	runCluster(t, clusterOptions{}, func(_ *testing.T, c *cluster) {
		secrets, operator, address := generateSecrets("late", 20, smallSecretSize), c.newMapOperator(), c.block.GetSiteClientAddress(0)
		operator.settings.SourceAddress, operator.settings.PartitionFile = address.String(), c.getFile(partitionFileName)
		operator.addGroup(0)
		isolateOperator, healPartition := sync.OnceFunc(func() { c.setPartitions([]netip.Addr{address}) }), sync.OnceFunc(func() { c.setPartitions() })
		hasBegunWait := false
		operator.runBeforeLateWrites(rebalance.Change{}, c.startLateWrites(secrets), func(report *rebalance.Report) {
			if hasBegunWait = hasBegunWait || report.Phase == rebalance.PhaseDeciding; !hasBegunWait {
				return
			}
			if isolateOperator(); report.LastError != "" {
				healPartition()
			}
		})
		c.verifyLateWrites(secrets)
	})
}

// No fence retires an item of the current write in a site that its locations do not name.
func TestRebalanceIgnoresItemsThatNoFenceDecides(t *testing.T) {
	const path = "app/a"
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := secretSet{path: generateValue(smallSecretSize)}
		c.writeSecrets(c.client, secrets)
		key, writeID, pool := c.clusterMap.HashPath(path), c.readValues(secrets)[path].WriteID, c.openPeerPool(getTestPeer(identity.RoleClient))
		group := c.clusterMap.ListHandoffGroups(key)[0]
		split, err := sharing.SplitSecret(seedtest.GetStream(t), path, writeID, secrets[path])
		require.NoError(t, err)
		for slot, data := range split.Items[0] {
			var vote register.Vote
			c.callForReply(pool, placement.NodeID{Group: group, Member: placement.GetPositions(key, group)[slot]}, &register.StoreRequest{
				PrepareRequest: register.PrepareRequest{Path: path},
				Item: register.Item{
					ItemHeader: register.ItemHeader{Key: key, WriteID: writeID, Birth: newBallot().Time, Slot: sharing.Slot(slot)},
					Digests:    split.Digests[0], Data: data,
				},
			}, &vote)
			require.True(t, vote.IsReady)
		}
		// The holders learn the current write, as they would from their first fence.
		notice := register.NewCommitNotice(path, c.getCoordinator().DecideCommand(path, register.Command{}, 0).Proposal)
		for _, node := range listSiteNodes(int(group)) {
			pool.Notify(node, uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
			c.callForReply(pool, node, new(register.ReadRequest), new(register.ReadReply))
		}
		require.Equal(t, rebalance.PhaseDone, c.newMapOperator().runUntil(rebalance.Change{}, nil).Phase)
	})
}
