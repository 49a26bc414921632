package register

import (
	"testing"

	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/sharing"
)

func TestSparesReceiveOnlySlotsThatTheyCanCover(t *testing.T) {
	for _, testCase := range []struct {
		name                                string
		silentHomeCount, expectedSpareCount int
	}{
		{"one silent home", 1, 1},
		{"three silent homes", 3, 3},
		{"four silent homes", 4, 0},
		{"silent group", placement.SlotsPerStripe, 0},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			cluster := newScriptedCluster(t)
			layout := cluster.clusterMap.GetLayout(cluster.clusterMap.HashPath(scenarioPath))
			cluster.isLost = func(node placement.NodeID, _ protocol.Request) bool {
				return node.Group == layout.Primaries[0] && layout.Positions[0].FindPosition(node.Member) < testCase.silentHomeCount
			}
			cluster.writeSecret(t, Command{Kind: CommandPut, WriteID: sharing.WriteID{1}, Birth: 1}, "secret")
			spareCount := 0
			for position := placement.SlotsPerStripe; position < placement.GroupSize; position++ {
				spareCount += len(cluster.items[layout.GetNode(0, position)])
			}
			if spareCount != testCase.expectedSpareCount {
				t.Errorf("spares received %d items, expected %d", spareCount, testCase.expectedSpareCount)
			}
		})
	}
}
