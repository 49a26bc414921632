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

// plantFalseDigest commits a refresh in which the home of slot 0 of stripe 0 reports a false digest, and stores nothing.
func (c *memoryCluster) plantFalseDigest() {
	c.commitWrite(dueAge, isAnyNode)
	c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		if dealt, isDeal := reply.(*DealReply); isDeal && node == c.layout.GetNode(0, 0) {
			dealt.IsAdded = true
			return nil
		}
		return c.callHolder(ctx, node, request, reply)
	}
	_, err := c.dealer.RefreshPath(c.t.Context(), Target{Path: testPath})
	require.NoError(c.t, err)
	c.dealer.Call = c.callHolder
}

// falsifyTerms has the home of slot of stripe 0 add the same error to each of its terms.
func (c *memoryCluster) falsifyTerms(slot int) {
	c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		err := c.callHolder(ctx, node, request, reply)
		if term, isTerm := reply.(*register.Item); isTerm && err == nil && node == c.layout.GetNode(0, slot) {
			term.Data[0] ^= 1
		}
		return err
	}
}

// verifyFirstSlot requires that slot 0 of stripe 0 is the item that the other slots determine, with its digest on all homes.
func (c *memoryCluster) verifyFirstSlot() {
	writeID := c.chosen.State.WriteID
	stored, isPresent := c.getReplica(0, 0).GetItem(c.layout.Key, writeID)
	require.True(c.t, isPresent)
	require.NoError(c.t, c.getReplica(0, 0).RemoveItem(c.layout.Key, writeID))
	s, err := c.dealer.locateValue(c.t.Context(), testPath, WriteFilter{})
	require.NoError(c.t, err)
	slots, _ := sharing.ChooseHelpers(0, 0, s.found[0], 0)
	spec := sharing.RepairSpec{WriteID: writeID, Target: sharing.Participant{Member: c.layout.GetNode(0, 0).Member}, Helpers: s.listHelpers(0, slots)}
	c.dealer.Call = c.callHolder
	sum, isMatch, err := c.dealer.sumTerms(c.t.Context(), s, &FetchRequest{ListedWrite{Path: testPath, WriteID: writeID}, spec})
	require.NoError(c.t, err)
	require.True(c.t, isMatch)
	require.Equal(c.t, stored.Data, sum)
}

func TestRefreshReplacesAFalseDigest(t *testing.T) {
	c := newMemoryCluster(t)
	c.plantFalseDigest()
	_, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath, MayRestoreItems: true})
	require.NoError(t, err)
	c.verifyFirstSlot()
}

// The second liar has succeeded the first. Without a true digest, no sum shows which helper lies.
func TestDealerTakesNoWrongSumForAFalseDigest(t *testing.T) {
	refusalCount := 0
	for slot := 1; slot < placement.SlotsPerStripe; slot++ {
		c := newMemoryCluster(t)
		c.plantFalseDigest()
		c.falsifyTerms(slot)
		if _, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath, MayRestoreItems: true}); err != nil {
			require.ErrorIs(t, err, errWrongItem)
			refusalCount++
		} else {
			c.verifyFirstSlot()
		}
	}
	require.GreaterOrEqual(t, refusalCount, 3)
}

func TestDealerRestoresAnItemDespiteALyingHelper(t *testing.T) {
	for slot := 1; slot < placement.SlotsPerStripe; slot++ {
		c := newMemoryCluster(t)
		require.NoError(t, c.getReplica(0, 0).RemoveItem(c.layout.Key, c.commitWrite(dueAge, isAnyNode)))
		c.falsifyTerms(slot)
		_, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath, MayRestoreItems: true})
		require.NoError(t, err)
		c.verifyFirstSlot()
	}
}
