package refresh

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// Repair rebuilds the item on its home after that has answered, and the spare erases its copy before it answers.
func TestRefreshFindsAnItemThatReturnsToItsHomeDuringTheSurvey(t *testing.T) {
	c := newMemoryCluster(t)
	c.commitWrite(0, isAnyNode)
	home, spare, isRebuilt := c.layout.GetNode(3, 1), c.layout.GetNode(3, placement.SlotsPerStripe), false
	c.dealer.RunAll = func(count int, task func(index int)) {
		for index := range count {
			task(index)
		}
	}
	c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		isRebuilt = isRebuilt || node == spare
		err := c.callHolder(ctx, node, request, reply)
		if located, isLocate := reply.(*LocateReply); isLocate && node == home && !isRebuilt {
			located.ItemSize = 0
		}
		return err
	}
	outcome, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath})
	require.NoError(t, err)
	require.Equal(t, OutcomeRefreshed, outcome)
}

// The writer has used a spare, and only 3 members of that group have its commit when the refresh starts.
func TestRefreshRightAfterAPutWithASpareSucceeds(t *testing.T) {
	c := newMemoryCluster(t)
	c.chosen = *c.storeWrite(0)
	name := sharing.WriteName{Key: c.layout.Key, WriteID: c.chosen.State.WriteID}
	item, _ := c.getReplica(3, 1).GetItem(name.Key, name.WriteID)
	require.NoError(t, c.getReplica(3, placement.SlotsPerStripe).AddRebuiltItem(item))
	require.NoError(t, c.getReplica(3, 1).RemoveItem(name.Key, name.WriteID))
	c.chosen.State.Locations[3].PrimarySpares[0] = sharing.SlotSet(0).Add(1)
	c.mergeRecord(register.Record{Committed: c.chosen}, func(node placement.NodeID) bool {
		return node.Group != c.layout.Primaries[3] || node.Member < 3
	})
	for _, holder := range c.holders {
		holder.GetSpareSlots = func(name sharing.WriteName) register.SpareSlots {
			stripe, _ := holder.Replica.GetStripeOfWrite(name)
			return stripe.WriterSpares
		}
	}
	outcome, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath})
	require.NoError(t, err)
	require.Equal(t, OutcomeRefreshed, outcome)
}
