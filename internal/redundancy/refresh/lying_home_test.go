package refresh

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// The home reports its item, and refuses each delta. An operator may not restore that item on a spare, as a gateway does.
func TestOneLyingHomeFailsEveryRefresh(t *testing.T) {
	c := newMemoryCluster(t)
	writeID, liar := c.commitWrite(dueAge, isAnyNode), c.layout.GetNode(0, 0)
	c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		if _, isDeal := request.(*DealRequest); isDeal && node == liar {
			return nil
		}
		return c.callHolder(ctx, node, request, reply)
	}
	report := c.runPass()
	knownbugtest.ExpectSymptom(t, "k32-liar-stalls-and-exhausts", !report.IsComplete() && c.chosen.State.WriteID == writeID,
		"the last error of the pass is %q", report.LastError)

	// The liar is stopped, and local repair gives its item to a spare.
	item, _ := c.getReplica(0, 0).GetItem(c.layout.Key, writeID)
	delete(c.holders, liar)
	require.NoError(t, c.getReplica(0, placement.SlotsPerStripe).AddRebuiltItem(item))
	c.spareSlots = map[placement.GroupID]register.SpareSlots{liar.Group: {1}}
	outcome, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath})
	require.NoError(t, err)
	require.Equal(t, OutcomeRefreshed, outcome)
}
