package integration

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// getStoredSlots returns the slots of writeID that the running members of group store.
func (c *cluster) getStoredSlots(group placement.GroupID, writeID sharing.WriteID) (slots sharing.SlotSet) {
	for _, item := range c.readDisks(listSiteNodes(int(group))...).items[writeID] {
		if c.nodes[item.node].cancel != nil {
			slots = slots.Add(item.Slot)
		}
	}
	return slots
}

func TestLyingNodeCannotEraseByRepairMessages(t *testing.T) {
	t.Parallel()
	t.Run("release", verifyFalseRelease)
	t.Run("end_of_handoff", verifyFalseEndOfHandoff)
}

// The liar is the home of slot 2. It orders the release of the only copies of slots 0 and 1,
// and confirms every copy about which it is asked.
func verifyFalseRelease(t *testing.T) {
	runCluster(t, clusterOptions{capture: new(capture)}, func(t *testing.T, c *cluster) {
		l := c.newLyingMember(placement.NodeID{Member: 9})
		s := l.createStripe("accounts", 2)
		c.killNodes(placement.NodeID{Member: s.positions[0]}, placement.NodeID{Member: s.positions[1]})
		c.waitUntilRebuilt(secretSet{s.path: nil})
		l.waitForEpoch()
		// No repair may hide a loss.
		c.interceptReplies(func(e *exchange) {
			switch {
			case e.getType() == protocol.TypeInventory:
				e.request.Fail("inventory is withheld")
			case e.getType() == protocol.TypeConfirmCopies && e.receiver == l.id:
				l.replaceReply(e, func(c *codec.Codec) { c.Array([]byte{1, 0}) })
			default:
				e.deliverReply()
			}
		})
		for position := range placement.GroupSize {
			if l.view.Members.Contains(s.positions[position]) {
				l.orderRelease(s, position)
				l.sendBindings(s, s.getMembers(position), bindFirstSpare(0, 0)) // The reply follows a sync.
			}
		}
		require.Equal(t, sharing.AllSlots, c.getStoredSlots(0, s.WriteID))
	})
}

func (c *cluster) checkReturn(path string, value *register.Value, stripe int) bool {
	pool := c.getCoordinator().GetPool()
	return repair.CheckReturns(
		c.t.Context(),
		func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			return rpc.CallNode(ctx, pool, node, transport.PriorityClient, request, reply)
		},
		rpc.RunAll,
		[]repair.Handoff{{Key: c.clusterMap.HashPath(path), Value: value, Stripe: uint8(stripe)}},
	)[0]
}

// A proposer has ended handoffs without a copy. One member of the primary group, a home of some
// stripes and a spare of the others, tells each holder that it has that holder's item.
func verifyFalseEndOfHandoff(t *testing.T) {
	const handoffGroup placement.GroupID = 1
	runCluster(t, clusterOptions{hasHandoffSite: true, hasProxies: true}, func(t *testing.T, c *cluster) {
		liar := placement.NodeID{Member: 9}
		secrets := c.createHandedOffSecrets()
		values, expectedSlots := c.readValues(secrets), map[string]sharing.SlotSet{}
		for path, value := range values {
			stripe, _ := c.getLayout(path).FindStripe(0)
			require.False(t, c.checkReturn(path, &value, stripe), "return of %s to a site that is down", path)
			expectedSlots[path] = sharing.AllSlots
			position := c.getLayout(path).Positions[stripe].FindPosition(liar.Member)
			if position < placement.SlotsPerStripe {
				expectedSlots[path] = sharing.AllSlots.Remove(sharing.Slot(position))
			}
			c.endHandoff(path, &value, stripe, handoffGroup)
		}
		liarPool := c.openPool(getNodePeer(liar))
		c.interceptReplies(func(e *exchange) {
			if e.receiver != liar || e.getType() != protocol.TypeDescribeItems || e.request.Peer.Role != identity.RoleNode {
				e.deliverReply()
				return
			}
			liarPool.Send(
				e.request.Peer.Node,
				e.request.Type,
				e.request.Priority,
				e.request.Body,
				func(reply []byte, _ error) { e.request.Reply(reply) },
			)
		})
		c.startNodes(listSiteNodes(0)...)
		waitUntil(t, "the items that the liar confirms as their home are erased", func() error {
			disks := c.readDisks(listSiteNodes(int(handoffGroup))...)
			for path, value := range values {
				var slots sharing.SlotSet
				for _, item := range disks.items[value.WriteID] {
					slots = slots.Add(item.Slot)
				}
				if require.Zero(t, expectedSlots[path]&^slots, "erased slots of %s", path); slots != expectedSlots[path] {
					return fmt.Errorf("%s has the slots %07b", path, slots)
				}
			}
			return nil
		})
		c.waitUntilUndecodable(len(secrets))
		for path, value := range values {
			stripe, _ := c.getLayout(path).FindStripe(0)
			require.Equal(t, expectedSlots[path], c.getStoredSlots(handoffGroup, value.WriteID))
			require.False(t, c.checkReturn(path, &value, stripe), "return of %s without a copy", path)
		}
		// Once the primary group has the stripes, the former holders erase the rest.
		c.endInterception()
		c.runRebuild()
		c.waitUntilSettled(secrets)
	})
}

// endHandoff has the register end a handoff, and tells the members of holder.
func (c *cluster) endHandoff(path string, value *register.Value, stripe int, holder placement.GroupID) {
	command := value.NewHandoffEnd(uint8(stripe))
	var result *register.SubmitReply
	waitUntil(c.t, "the end of the handoff is chosen", func() error {
		if result = c.getCoordinator().DecideCommand(path, command, 0); result.Status != register.StatusApplied {
			return errors.New("the ballot failed")
		}
		return nil
	})
	notice := register.NewCommitNotice(path, result.Proposal)
	for _, id := range listSiteNodes(int(holder)) {
		c.getCoordinator().GetPool().Notify(id, uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
	}
}

// hasSpareForEachDeadHome reports whether each dead home has a live spare that was sent its slot or none.
func hasSpareForEachDeadHome(positions placement.Positions, spares register.SpareSlots, dead placement.MemberSet) bool {
	var unplaced sharing.SlotSet
	for slot := range sharing.AllSlots.All() {
		if dead.Contains(positions[slot]) {
			unplaced = unplaced.Add(slot)
		}
	}
	unusedCount := 0
	for index, slots := range spares {
		switch {
		case dead.Contains(positions[placement.SlotsPerStripe+index]):
		case slots == 0:
			unusedCount++
		case slots.Count() == 1:
			unplaced &^= slots
		}
	}
	return unplaced.Count() <= unusedCount
}

func TestHandoffReturnsToSparesOfDeadHomes(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		secrets := c.createHandedOffSecrets()
		// A writer that has yet to notice the outage can use up the spares of the primary group.
		deadMembers := placement.MemberSet(0).Add(0).Add(1)
		waitUntil(t, "every write has spares left in site 0", func() (err error) {
			for path, value := range c.readValues(secrets) {
				stripe, _ := c.getLayout(path).FindStripe(0)
				spares := value.Locations[stripe].PrimarySpares
				if !hasSpareForEachDeadHome(c.getLayout(path).Positions[stripe], spares, deadMembers) {
					err = fmt.Errorf("%s has used the spares %v", path, spares)
					t.Log(err)
					c.writeSecrets(c.client, secretSet{path: secrets[path]})
				}
			}
			return err
		})
		c.startNodes(listSiteNodes(0)[2:]...)
		c.waitForReport(
			"no stripe is handed off",
			func(report *status.Report) bool { return report.IsServing && report.HandedOffStripeCount == 0 },
		)
		values := c.readValues(secrets)
		waitUntil(t, "the primary group has every stripe, and the handoff group none", func() error {
			if items := c.readDisks(listSiteNodes(1)...).items; len(items) > 0 {
				return fmt.Errorf("the handoff group has items of %d writes", len(items))
			}
			return c.readDisks(c.listRunningNodes()...).checkWholeWrites(values)
		})
		c.killNodes(append(listSiteNodes(2), listSiteNodes(3)...)...)
		c.verifySecrets(c.client, secrets)
	})
}
