package integration

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

func TestSpareCannotReturnAForgedItem(t *testing.T) {
	const path = "app/a"
	runCluster(t, clusterOptions{hasHandoffSite: true, lacksWorker: true}, func(t *testing.T, c *cluster) {
		layout, writeID, birth := c.getLayout(path), sharing.WriteID{1}, newBallot().Time
		group := c.clusterMap.ListHandoffGroups(layout.Key)[0]
		getHolder := func(position int) placement.NodeID {
			return placement.NodeID{Group: group, Member: placement.GetPositions(layout.Key, group)[position]}
		}
		createRequests := func() (requests []*register.StoreRequest) {
			split, err := sharing.SplitSecret(seedtest.GetStream(t), path, writeID, generateValue(smallSecretSize))
			require.NoError(t, err)
			for slot, data := range split.Items[0] {
				header := register.ItemHeader{Key: layout.Key, WriteID: writeID, Birth: birth, Slot: sharing.Slot(slot)}
				requests = append(requests, &register.StoreRequest{
					PrepareRequest: register.PrepareRequest{Path: path},
					Item:           register.Item{ItemHeader: header, Digests: split.Digests[0], Data: data},
				})
			}
			return requests
		}
		genuine, forged := createRequests(), createRequests()
		var vote register.Vote
		c.callForReply(
			c.getCoordinator().GetPool(),
			getHolder(placement.SlotsPerStripe-1),
			genuine[placement.SlotsPerStripe-1],
			&vote,
		)
		require.True(t, vote.IsReady)
		c.announceHandoff(path, writeID, group)

		spare := c.openPool(getNodePeer(getHolder(placement.SlotsPerStripe)))
		for slot, request := range forged {
			c.verifyFailure(spare, layout.GetNode(0, slot), request, denialMessage)
		}
		// The home that stored this item could later confirm a fence at its birth.
		future := *genuine[1]
		future.Item.Birth += 99 * year
		c.verifyFailure(c.openPool(getNodePeer(getHolder(1))), layout.GetNode(0, 1), &future, denialMessage)
		c.callForReply(spare, layout.GetNode(0, 0), genuine[0], &vote)
		require.True(t, vote.IsReady)
		require.Equal(t, sharing.SlotSet(0).Add(0), c.getStoredSlots(layout.Primaries[0], writeID))
	})
}

// A home can forge its own slot. The receiver keeps that item and refuses the genuine one, which a spare takes.
func TestHandoffEndsAfterAForgedItem(t *testing.T) {
	runCluster(t, clusterOptions{hasHandoffSite: true}, func(t *testing.T, c *cluster) {
		const path = "app/a"
		layout := c.getLayout(path)
		primarySite := listSiteNodes(c.clusterMap.GetSite(layout.Primaries[0]))
		c.killNodes(primarySite...)
		secrets := secretSet{path: generateValue(smallSecretSize)}
		c.writeSecrets(c.client, secrets)
		value := c.readValues(secrets)[path]
		require.True(t, value.Locations[0].IsHandedOff)
		group := value.Locations[0].HandoffGroup
		handoffSite := listSiteNodes(c.clusterMap.GetSite(group))
		c.killNodes(handoffSite...)
		c.startNodes(primarySite...)

		split, err := sharing.SplitSecret(seedtest.GetStream(t), path, value.WriteID, generateValue(smallSecretSize))
		require.NoError(t, err)
		forged := &register.StoreRequest{PrepareRequest: register.PrepareRequest{Path: path}, Item: register.Item{
			ItemHeader: register.ItemHeader{Key: layout.Key, WriteID: value.WriteID, Birth: 1},
			Digests:    split.Digests[0], Data: split.Items[0][0],
		}}
		liar := c.openPool(getNodePeer(placement.NodeID{Group: group, Member: placement.GetPositions(layout.Key, group)[0]}))
		waitUntil(t, "the home stores the forged item", func() error {
			var vote register.Vote
			if err := rpc.CallNode(t.Context(), liar, layout.GetNode(0, 0), transport.PriorityClient, forged, &vote); err != nil || vote.IsReady {
				return err
			}
			return errors.New("it is catching up")
		})

		c.startNodes(handoffSite...)
		waitUntil(t, "the handoff has ended", func() error {
			if c.readValues(secrets)[path].Locations[0].IsHandedOff {
				return errors.New("the stripe is handed off")
			}
			return nil
		})
		require.Equal(t, value.WriteID, c.readValues(secrets)[path].WriteID, "no refresh has run")
		c.verifySecrets(c.client, secrets)
	})
}
