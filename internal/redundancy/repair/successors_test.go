package repair

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

// commitRefresh commits a refresh of previous without its items. storeItems gives them to the homes but the first.
func (g *surveyGroup) commitRefresh(
	t *testing.T, previous sharing.WriteName, writeID sharing.WriteID,
) (storeItems func()) {
	record, err := g.agents[0].Replica.GetRecord(previous.Key)
	require.NoError(t, err)
	layout := g.agents[0].Map.Get().GetLayout(previous.Key)
	record.Committed.Ballot.Time++
	birth := record.Committed.Ballot.Time
	require.Equal(t, register.StatusApplied, record.Committed.State.Apply(&register.Command{
		Kind: register.CommandRefresh, WriteID: writeID, PreviousWriteID: previous.WriteID, Birth: birth,
		Locations: register.GetHomeLocations(layout.Primaries),
	}).Status)
	for _, agent := range g.agents {
		require.NoError(t, agent.Replica.MergeRecord(&record))
	}
	return func() {
		stripe, _ := layout.FindStripe(0)
		split, err := sharing.SplitSecret(seedtest.GetStream(t), record.Path, writeID, []byte("secret"))
		require.NoError(t, err)
		for slot := sharing.Slot(1); slot < placement.SlotsPerStripe; slot++ {
			require.NoError(t, g.agents[layout.Positions[stripe][slot]].Replica.AddRebuiltItem(&register.Item{
				ItemHeader: register.ItemHeader{
					Key: layout.Key, WriteID: writeID, Birth: birth, Stripe: uint8(stripe), Slot: slot,
				},
				Digests: split.Digests[stripe], Data: split.Items[stripe][slot],
			}))
		}
	}
}

func (g *surveyGroup) callDescribeHandler(
	ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message,
) error {
	answer, err := g.agents[node.Member].HandleDescribe(ctx, request.(*DescribeRequest))
	if err != nil {
		return err
	}
	return codec.Decode(codec.Encode(answer), reply)
}

func TestRestartedNodeKeepsAnItemUntilTheRefreshOfItsRetainedVersionIsVerified(t *testing.T) {
	// After the second refresh of a version, the state no longer names the write that this replaces.
	for name, isRepeated := range map[string]bool{"first refresh": false, "second refresh": true} {
		t.Run(name, func(t *testing.T) {
			g := newGroupWithSecrets(t, [][]byte{[]byte("secret")})
			g.enableRepairs()
			previous := g.names[0]
			agent := g.agents[placement.GetPositions(previous.Key, 0)[0]]
			g.commitPut(t, "path-0", sharing.WriteID{2}, []byte("secret"))
			g.commitPut(t, "path-0", sharing.WriteID{3}, []byte("secret"))
			// Version 2 has a verifiable refresh, which must not release an item of version 1.
			g.commitRefresh(t, sharing.WriteName{Key: previous.Key, WriteID: sharing.WriteID{2}}, sharing.WriteID{4})()
			if isRepeated {
				item, _ := agent.Replica.GetItem(previous.Key, previous.WriteID)
				g.commitRefresh(t, previous, sharing.WriteID{5})()
				previous.WriteID, item.WriteID = sharing.WriteID{5}, sharing.WriteID{5}
				item.Digests[item.Slot] = sharing.HashItem(item.WriteID, int(item.Stripe), item.Slot, item.Data)
				require.NoError(t, agent.Replica.AddRebuiltItem(item))
			}
			storeItems := g.commitRefresh(t, previous, sharing.WriteID{6})

			var now time.Duration
			options := agent.Replica.Options
			options.GetTime = func() time.Duration { return now }
			restarted, err := replica.Open(options)
			require.NoError(t, err)
			agent.Replica, agent.Submit = restarted, func(context.Context, string, register.Command) bool { return false }
			agent.Call = g.callDescribeHandler
			restarted.MarkReady()
			_, err = restarted.ScanItems(t.Context())
			require.NoError(t, err)
			isKept := func() bool {
				for range 10 {
					now += time.Minute
					agent.ConfirmDepartures(t.Context())
					restarted.Sweep(0)
				}
				return restarted.HasItem(previous.WriteID)
			}
			require.True(t, isKept(), "no member has an item of the refresh")
			storeItems()
			require.False(t, isKept(), "the stripe of the refresh is decodable")
		})
	}
}
