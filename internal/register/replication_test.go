package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

// The writer stops after groups 0 and 1 have accepted version 2.
func TestReadWritesAChosenProposalBackToEveryReachableGroup(t *testing.T) {
	for _, reachableCount := range []placement.GroupID{2, 3} {
		c := newScriptedCluster(t)
		c.writeSecret(t, makePut(1, 10), "first")
		c.isLost = func(node placement.NodeID, request protocol.Request) bool {
			return request.GetType() == protocol.TypeAccept && node.Group >= 2
		}
		c.writeSecret(t, makePut(2, 10), "second")
		c.isLost, c.isCutOff = nil, func(node placement.NodeID) bool { return node.Group >= reachableCount }
		c.expectSecret(t, "the read", "second")

		holderCounts := map[placement.GroupID]int{}
		for node, record := range c.records {
			if record.GetLatest().State.Version == 2 {
				holderCounts[node.Group]++
			}
		}
		for group := range reachableCount {
			require.GreaterOrEqual(t, holderCounts[group], placement.MinActiveMemberCount, "holders in group %d of %d", group, reachableCount)
		}
	}
}
