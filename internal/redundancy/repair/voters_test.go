package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestQueueGroupsKeysByTheirVoters(t *testing.T) {
	clusterMap := &placement.Map{Ranges: make([][placement.StripeCount]placement.GroupID, placement.RangeCount)}
	var returns queue
	var ids []stripeID
	for index, primaries := range [][placement.StripeCount]placement.GroupID{{5, 1, 2, 3}, {0, 1, 2, 3}, {3, 2, 1, 5}, {1, 0, 2, 3}} {
		id := stripeID{Key: placement.KeyID{byte(index)}}
		clusterMap.Ranges[id.Key.GetRange()], ids = primaries, append(ids, id)
		returns.addKey(newBlankFinding(id))
	}
	returns.groupByVoters(time.Now(), clusterMap)
	require.Equal(t, []stripeID{ids[0], ids[2], ids[1], ids[3]}, returns.takeKeys(time.Now(), len(ids)+1))
}

func TestCheckOfManyReturnsSendsOneRequestToEachNode(t *testing.T) {
	const handoffCount, handoffGroup = 30, placement.GroupID(1)
	isCopied := func(key placement.KeyID) bool { return key[0]%3 != 0 }
	value := &register.Value{Locations: register.Locations{{IsHandedOff: true, HandoffGroup: handoffGroup}}}
	handoffs, expected := make([]Handoff, handoffCount), make([]bool, handoffCount)
	for index := range handoffs {
		handoffs[index] = Handoff{Key: placement.KeyID{byte(index)}, Value: value}
		expected[index] = isCopied(handoffs[index].Key)
	}
	var called []placement.NodeID
	call := func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		require.False(t, slices.Contains(called, node))
		called = append(called, node)
		answer := reply.(*DescribeReply)
		for _, name := range request.(*DescribeRequest).Names {
			var items stripeCopy
			if node.Group == handoffGroup || isCopied(name.Key) {
				items = newStripeCopy(sharing.AllSlots, name.Key[0])
			}
			answer.Items = append(answer.Items, items[placement.GetPositions(name.Key, node.Group).FindPosition(node.Member)])
		}
		return nil
	}
	runSequentially := func(count int, task func(int)) {
		for index := range count {
			task(index)
		}
	}
	require.Equal(t, expected, CheckReturns(t.Context(), call, runSequentially, handoffs))
}
