package refresh

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

// newClusterWithOutage returns 5 sites with a committed write, whose group of stripe is down.
func newClusterWithOutage(t *testing.T, stripe int) *memoryCluster {
	c := newClusterWithMap(t, replicatest.NewMap(t, placement.StripeCount+1))
	c.commitWrite(dueAge, isAnyNode)
	c.stopMembers(stripe, placement.GroupSize)
	return c
}

// verifyItems requires that the chosen write has 28 items, and that its stripes are one split of the secret.
func (c *memoryCluster) verifyItems() {
	value := &c.chosen.State.Value
	var items [placement.StripeCount][placement.SlotsPerStripe][]byte
	for node, holder := range c.holders {
		if item, isPresent := holder.Replica.GetItem(c.layout.Key, value.WriteID); isPresent {
			require.Equal(c.t, value.Locations[item.Stripe].GetHolder(), node.Group)
			items[item.Stripe][item.Slot] = item.Data
		}
	}
	for stripe := range items {
		require.False(c.t, slices.ContainsFunc(items[stripe][:], func(item []byte) bool { return item == nil }),
			"stripe %d", stripe)
		var shares []sharing.Share
		for index := range placement.ShareThreshold {
			source, slot := (stripe+index/placement.SharesPerStripe)%len(items), index%placement.SharesPerStripe
			shares = append(shares, sharing.Share{Stripe: source, Slot: sharing.Slot(slot), Data: items[source][slot]})
		}
		secret, err := sharing.CombineShares(testPath, value.GetPayloadWriteID(), shares)
		require.NoError(c.t, err)
		require.Equal(c.t, c.secret, secret)
	}
}

func TestRenewalContinuesWhileASiteIsUnreachable(t *testing.T) {
	for stripe := range placement.StripeCount {
		c := newClusterWithOutage(t, stripe)
		previous, handoffGroup := c.chosen.State.Value, c.dealer.Map.ListHandoffGroups(c.layout.Key)[0]
		delete(c.holders,
			placement.NodeID{Group: handoffGroup, Member: placement.GetPositions(c.layout.Key, handoffGroup)[2]})
		require.NoError(t, c.getReplica((stripe+1)%placement.StripeCount, 0).RemoveItem(c.layout.Key, previous.WriteID))

		outcome, err := c.dealer.renewPath(t.Context(),
			Target{Path: testPath, WriteID: previous.WriteID, MayRestoreItems: true})
		require.NoError(t, err)
		require.Equal(t, OutcomeRefreshed, outcome)
		expected := previous.Locations
		expected[stripe] = register.StripeLocation{
			PrimaryGroup: c.layout.Primaries[stripe], IsHandedOff: true, HandoffGroup: handoffGroup,
			HandoffSpares: register.SpareSlots{1 << 2}, OtherSites: placement.SiteSet(0).Add(c.dealer.Map.GetSite(handoffGroup)),
		}
		require.Equal(t, expected, c.chosen.State.Locations)
		require.Equal(t, previous.Version, c.chosen.State.Version)
		c.verifyItems()

		// The dealer restores a share from the pieces, which it checks against their digests.
		require.NoError(t, c.holders[placement.NodeID{
			Group: handoffGroup, Member: placement.GetPositions(c.layout.Key, handoffGroup)[0],
		}].Replica.RemoveItem(c.layout.Key, c.chosen.State.WriteID))
		c.spareSlots = map[placement.GroupID]register.SpareSlots{handoffGroup: expected[stripe].HandoffSpares}
		_, err = c.dealer.renewPath(t.Context(), Target{Path: testPath, MayRestoreItems: true})
		require.NoError(t, err)
		c.verifyItems()
	}
}

func TestStripeTermsAreMaskedAndAWrongOneIsDetected(t *testing.T) {
	// The stripes 1 and 2 supply all helpers.
	for liarStripe := 1; liarStripe <= 2; liarStripe++ {
		c := newClusterWithOutage(t, 0)
		previousID := c.chosen.State.WriteID
		c.dealer.Call = func(
			ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message,
		) error {
			if deal, isDeal := request.(*DealRequest); isDeal {
				assert.Nil(t, deal.Digests, "no node may store an item")
			}
			err := c.callHolder(ctx, node, request, reply)
			if fetch, isFetch := request.(*StripeTermsRequest); isFetch && len(fetch.sums.specs) > 0 && err == nil {
				// Without masks, a term would depend only on the item and its coefficient.
				other, otherReply, terms := *fetch, new(StripeTermsReply), reply.(*StripeTermsReply).terms
				other.sums.specs = slices.Clone(other.sums.specs)
				for index := range other.sums.specs {
					other.sums.specs[index].RebuildID[0]++
				}
				assert.NoError(t, c.callHolder(ctx, node, &other, otherReply))
				for index, term := range terms {
					assert.NotEqual(t, otherReply.terms[index], term)
					if node == c.layout.GetNode(liarStripe, 1) && fetch.sums.specs[index].Target.Slot == 6 {
						term[0] ^= 1
					}
				}
			}
			return err
		}
		_, err := c.dealer.renewPath(t.Context(), Target{Path: testPath})
		require.ErrorIs(t, err, errSumsDiffer)
		require.Equal(t, previousID, c.chosen.State.WriteID)
	}
}

func TestDealerHandsOffAStripeAndRestoresFourItems(t *testing.T) {
	c := newClusterWithOutage(t, 0)
	for index := range placement.SharesPerStripe {
		require.NoError(t, c.getReplica(1+index/2, index%2).RemoveItem(c.layout.Key, c.chosen.State.WriteID))
	}
	_, err := c.dealer.renewPath(t.Context(), Target{Path: testPath, MayRestoreItems: true})
	require.NoError(t, err)
	c.verifyItems()
}

func TestRenewalHandsOffOnlyWithinTheRegionLimit(t *testing.T) {
	var sites []placement.Site
	var groups []placement.Group
	for site := range 12 {
		sites = append(sites, placement.Site{Name: fmt.Sprint("site", site), Region: fmt.Sprint("region", site/4)})
		groups = append(groups, placement.Group{Site: site})
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	for index := range 100 {
		s := &survey{layout: clusterMap.GetLayout(clusterMap.HashPath(fmt.Sprint(index)))}
		s.latest.Value.Locations = register.GetHomeLocations(s.layout.Primaries)
		for stripe := range placement.StripeCount {
			receivers := s.listReceivingGroups(clusterMap, &s.latest.Value.Locations, stripe)
			require.NotEmpty(t, receivers)
			for _, receiver := range receivers {
				holders, stripeCounts := s.layout.Primaries, map[string]int{}
				require.NotContains(t, holders, receiver)
				holders[stripe] = receiver
				for _, holder := range holders {
					stripeCounts[clusterMap.GetRegion(holder)]++
				}
				require.LessOrEqual(t, stripeCounts[clusterMap.GetRegion(receiver)], 2)
			}
		}
	}
}

func TestRenewalWithoutAFifthSiteChangesNothing(t *testing.T) {
	c := newMemoryCluster(t)
	writeID := c.commitWrite(dueAge, isAnyNode)
	c.stopMembers(1, placement.GroupSize)
	_, err := c.dealer.renewPath(t.Context(), Target{Path: testPath})
	require.ErrorContains(t, err, "no available group within the region limit")
	require.Equal(t, writeID, c.chosen.State.WriteID)
}
