package refresh

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// rotatePrimaries gives each of the first stripeCount stripes the primary group of the next.
func (c *memoryCluster) rotatePrimaries(stripeCount int) {
	next := c.dealer.Map.CreateSuccessor()
	primaries := next.Ranges[c.layout.Key.GetRange()][:stripeCount]
	copy(primaries, slices.Concat(primaries[1:], primaries[:1]))
	c.dealer.Map = next
	for _, holder := range c.holders {
		require.True(c.t, holder.Replica.Map.Install(next))
	}
}

func (c *memoryCluster) moveStripes() error {
	_, err := c.dealer.RefreshPath(c.t.Context(), NewMoveTarget(testPath, c.chosen.State.WriteID, register.MoveByRefresh))
	return err
}

// listItems returns the items of the chosen write.
func (c *memoryCluster) listItems() (items [][]byte) {
	for _, holder := range c.holders {
		if item, isPresent := holder.Replica.GetItem(c.layout.Key, c.chosen.State.WriteID); isPresent {
			items = append(items, item.Data)
		}
	}
	return items
}

func TestRefreshSwapsStripesAndKeepsTheOldOnesUntilItsCommit(t *testing.T) {
	for stripeCount := 2; stripeCount <= placement.StripeCount; stripeCount++ {
		c := newMemoryCluster(t)
		c.commitWrite(dueAge, isAnyNode)
		c.rotatePrimaries(stripeCount)
		items, payloads := c.listItems(), make(chan []byte, 2*itemCount)
		c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if deal, isDeal := request.(*DealRequest); isDeal {
				assert.Equal(t, int(deal.Header.Stripe) < stripeCount, deal.IsPadded())
				payloads <- slices.Clone(deal.Delta)
			}
			return c.callHolder(ctx, node, request, reply)
		}
		c.dealer.Submit = func(ctx context.Context, path string, command register.Command) register.Status {
			require.Len(t, c.listItems(), itemCount)
			return c.submitCommand(ctx, path, command)
		}
		require.NoError(t, c.moveStripes())
		require.Equal(t, register.GetHomeLocations(c.dealer.Map.GetPrimaries(c.layout.Key)), c.chosen.State.Locations)
		c.verifyItems()

		// A delta leaves the body of a compact item unchanged, so an unpadded payload would contain it.
		close(payloads)
		items = append(items, c.listItems()...)
		for payload := range payloads {
			require.False(t, slices.ContainsFunc(items, func(item []byte) bool {
				return bytes.Contains(payload, item[:8]) || bytes.Contains(payload, item[len(item)-8:])
			}))
		}
	}
}

func TestRefreshMovesAWriteThatHasLostTwoStripes(t *testing.T) {
	c := newMemoryCluster(t)
	writeID := c.commitWrite(dueAge, isAnyNode)
	for slot := range placement.SlotsPerStripe {
		require.NoError(t, c.getReplica(0, slot).RemoveItem(c.layout.Key, writeID))
		require.NoError(t, c.getReplica(3, slot).RemoveItem(c.layout.Key, writeID))
	}
	c.rotatePrimaries(2)
	require.NoError(t, c.moveStripes())
	c.verifyItems()
}

func TestRefreshCompletesAStripeThatStaysInItsGroup(t *testing.T) {
	for slot := range placement.SlotsPerStripe {
		c := newMemoryCluster(t)
		require.NoError(t, c.getReplica(3, slot).RemoveItem(c.layout.Key, c.commitWrite(dueAge, isAnyNode)))
		c.rotatePrimaries(2)
		require.NoError(t, c.moveStripes())
		c.verifyItems()
	}
}

func TestMessagesForTheLongestItemsFitTheTransport(t *testing.T) {
	c := newMemoryCluster(t)
	c.format, c.secret = sharing.FormatShamir, seedtest.GenerateBytes(t, sharing.MaxSecretSize)
	writeID := c.commitWrite(dueAge, isAnyNode)
	for slot := range placement.SlotsPerStripe {
		require.NoError(t, c.getReplica(0, slot).RemoveItem(c.layout.Key, writeID))
		require.NoError(t, c.getReplica(3, slot).RemoveItem(c.layout.Key, writeID))
	}
	c.rotatePrimaries(placement.StripeCount)
	c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		err := c.callHolder(ctx, node, request, reply)
		assert.LessOrEqual(t, len(codec.Encode(request)), transport.MaxClientBodySize)
		assert.LessOrEqual(t, len(codec.Encode(reply)), transport.MaxBodySize)
		return err
	}
	require.NoError(t, c.moveStripes())
	c.verifyItems()
}

func TestRefreshCommitsNoMoveWithAWrongTerm(t *testing.T) {
	c := newMemoryCluster(t)
	writeID := c.commitWrite(dueAge, isAnyNode)
	c.rotatePrimaries(2)
	for slot := range placement.SlotsPerStripe {
		c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			err := c.callHolder(ctx, node, request, reply)
			if terms, hasTerms := reply.(*StripeTermsReply); hasTerms && node == c.layout.GetNode(0, slot) {
				for _, term := range terms.terms {
					term[0] ^= 1
				}
			}
			return err
		}
		require.ErrorIs(t, c.moveStripes(), errSumsDiffer)
		require.Equal(t, writeID, c.chosen.State.WriteID)
	}
}

// computeRank returns the rank of slots, and whether they determine the item at stripe and slot.
func computeRank(slots stripeSlots, stripe int, slot sharing.Slot) (rank int, hasItem bool) {
	var basis sharing.Basis
	for source := range slots {
		for helper := range slots[source].All() {
			if basis.AddItem(source, helper) {
				rank++
			}
		}
	}
	return rank, !basis.AddItem(stripe, slot)
}

// listLiarSets returns each choice of one slot of each stripe of found that has any.
func listLiarSets(found stripeSlots) []stripeSlots {
	sets := []stripeSlots{{}}
	for stripe, slots := range found {
		var extended []stripeSlots
		for slot := range slots.All() {
			for _, liars := range sets {
				liars[stripe] = liars[stripe].Add(slot)
				extended = append(extended, liars)
			}
		}
		if slots != 0 {
			sets = extended
		}
	}
	return sets
}

func TestSomeSumOmitsTheLiarsOfAllGroups(t *testing.T) {
	const all = sharing.AllSlots
	random := seedtest.GetRandom(t)
	testCases := []stripeSlots{{all, all, all, all}, {0, all, all, all}, {0, 0, all, all}, {0, 0, all, all - 1}}
	for range 200 {
		var found stripeSlots
		for stripe := range found {
			found[stripe] = all & sharing.SlotSet(random.Uint32()|random.Uint32())
		}
		testCases = append(testCases, found)
	}
	for _, found := range testCases {
		slot := sharing.Slot(random.IntN(placement.SlotsPerStripe))
		sums, liarSets := selectSums(found, 0, slot), listLiarSets(found)
		if sums == nil {
			require.True(t, slices.ContainsFunc(liarSets, func(liars stripeSlots) bool {
				for stripe := range liars {
					liars[stripe] ^= found[stripe]
				}
				_, hasItem := computeRank(liars, 0, slot)
				return !hasItem
			}), "slot %d is verifiable from %v", slot, found)
			continue
		}
		for _, sum := range sums {
			rank, hasItem := computeRank(sum, 0, slot)
			require.True(t, hasItem)
			require.Equal(t, sum[0].Count()+sum[1].Count()+sum[2].Count()+sum[3].Count(), rank)
		}
		for _, liars := range liarSets {
			require.True(t, slices.ContainsFunc(sums, func(sum stripeSlots) bool {
				return sum[0]&liars[0]|sum[1]&liars[1]|sum[2]&liars[2]|sum[3]&liars[3] == 0
			}), "each sum of %v has one of %v", found, liars)
		}
	}
	for slot := range all.All() {
		for stripe := range placement.StripeCount {
			require.Len(t, selectSums(testCases[0], stripe, slot), 2)
			found := testCases[0]
			found[stripe] = 0
			require.Len(t, selectSums(found, stripe, slot), 9)
		}
	}
}
