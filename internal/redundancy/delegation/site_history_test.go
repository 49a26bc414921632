package delegation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// A move to a site that is missing from the history would give that site a second stripe.
func TestNodeCannotRemoveASiteFromTheHistoryOfAWrite(t *testing.T) {
	w := newTestWorker(t)
	key := w.Map.HashPath(testPath)
	actual, handoffGroup := register.GetHomeLocations(w.Map.GetPrimaries(key)), w.Map.Get().ListHandoffGroups(key)[0]
	actual[0].IsHandedOff, actual[0].HandoffGroup = true, handoffGroup
	forged := actual
	actual[0].OtherSites = actual[0].OtherSites.Add(w.Map.GetSite(handoffGroup))
	w.CheckReturns = newConstantCheck(true)
	w.IsReachable = func(node placement.NodeID) bool { return node.Member != placement.GetPositions(key, node.Group)[0] }
	changeCount := 0
	for _, kind := range []register.CommandKind{register.CommandMove, register.CommandEndHandoff, register.CommandRefresh, register.CommandPut} {
		for _, claimed := range []register.Locations{actual, forged} {
			state := register.State{Value: register.Value{Version: 1, Locations: actual}}
			request := register.SubmitRequest{Path: testPath, Command: register.Command{Kind: kind, Locations: claimed, Target: forged[0]}}
			for _, command := range w.runTask(request) {
				if state.Apply(&command); state.Locations != actual {
					changeCount++
				}
			}
			require.Equal(t, actual[0].OtherSites, state.Locations[0].OtherSites, "kind %d", kind)
		}
	}
	require.Equal(t, 2, changeCount, "only a spare and the end of the handoff may apply")

	relayed := register.SubmitRequest{Path: testPath, Command: register.Command{Kind: register.CommandPut, Locations: actual}}
	relayed.Nonce.Time = testTime
	relayed.Sign(w.issueSigner("write:app"))
	require.Len(t, w.runTask(relayed), 1)
	relayed.Command.Locations = forged
	require.Empty(t, w.runTask(relayed))
}
