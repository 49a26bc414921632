package refresh

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

// commitDamagedWrite commits a write that lacks the first slotCount items of each stripe.
func (c *memoryCluster) commitDamagedWrite(slotCount int) {
	writeID := c.commitWrite(dueAge, isAnyNode)
	for stripe := range placement.StripeCount {
		for slot := range slotCount {
			require.NoError(c.t, c.getReplica(stripe, slot).RemoveItem(c.layout.Key, writeID))
		}
	}
}

func TestDealerRestoresAnItemOfEachStripeAndReceivesNoOther(t *testing.T) {
	c := newMemoryCluster(t)
	c.commitDamagedWrite(1)
	c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		err := c.callHolder(ctx, node, request, reply)
		if fetch, isFetch := request.(*FetchRequest); isFetch && err == nil {
			// Without masks, a term would depend only on the item and its coefficient.
			other, otherTerm := *fetch, new(register.Item)
			other.Spec.RepairID[0]++
			assert.NoError(t, c.callHolder(ctx, node, &other, otherTerm))
			assert.NotEqual(t, otherTerm.Data, reply.(*register.Item).Data)
		}
		return err
	}
	outcome, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath, MayRestoreItems: true})
	require.NoError(t, err)
	require.Equal(t, OutcomeRefreshed, outcome)
	for stripe := range placement.StripeCount {
		require.True(t, c.getReplica(stripe, 0).HasItem(c.chosen.State.WriteID))
	}
}

func TestRenewalRestoresEightItemsOfWhichTheDealerReceivesNone(t *testing.T) {
	c := newMemoryCluster(t)
	c.commitDamagedWrite(2)
	c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		assert.NotEqual(t, protocol.TypeRefreshFetch, request.GetType())
		return c.callHolder(ctx, node, request, reply)
	}
	_, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath, MayRestoreItems: true})
	require.NoError(t, err)
	c.verifyItems()
}

type fullStorage struct{ replica.Storage }

func (fullStorage) Put(store.Table, store.ID, []byte) error { return store.ErrFull }

func TestRenewalReplacesAHomeWithAFullDisk(t *testing.T) {
	c := newMemoryCluster(t)
	c.commitWrite(dueAge, isAnyNode)
	home := c.getReplica(0, 0)
	storage := home.Storage
	home.Storage = fullStorage{storage}
	c.dealer.Submit = func(ctx context.Context, path string, command register.Command) register.Status {
		home.Storage = storage // The fixture expects every node to save a commit.
		return c.submitCommand(ctx, path, command)
	}
	_, err := c.dealer.renewPath(t.Context(), Target{Path: testPath})
	require.NoError(t, err)
	require.True(t, c.getReplica(0, placement.SlotsPerStripe).HasItem(c.chosen.State.WriteID))
}
