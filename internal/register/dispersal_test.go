package register

import (
	"crypto/rand"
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

// stalledCluster reports the first stalledCount homes of one group as late.
type stalledCluster struct {
	*scriptedCluster
	layout       placement.Layout
	stalledCount int
}

func (c stalledCluster) GetPeerState(node placement.NodeID) PeerState {
	isLate := node.Group == c.layout.Primaries[0] && c.layout.Positions[0].FindPosition(node.Member) < c.stalledCount
	return PeerState{IsAvailable: true, IsLate: isLate}
}

func TestWriteAvoidsFewLateHomes(t *testing.T) {
	for lateCount, expectedSpareCount := range []int{0, 1, 2, 0, 0} {
		scripted := newScriptedCluster(t)
		cluster := stalledCluster{scripted, scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath)), lateCount}
		// A second group is silent in the accept phase, so the group with the late homes must vote.
		scripted.isLost = func(node placement.NodeID, request protocol.Request) bool {
			isStalled := expectedSpareCount > 0 && cluster.GetPeerState(node).IsLate
			return isStalled || node.Group == cluster.layout.Primaries[1] && request.GetType() == protocol.TypeAccept
		}
		command := makePut(1, 1)
		split, err := sharing.SplitSecret(rand.Reader, scenarioPath, command.WriteID, []byte("secret"))
		if err != nil {
			t.Fatal(err)
		}
		writer := NewWriter(cluster, scripted.clusterMap, scenarioPath, command, split, false)
		scripted.runOperation(writer)
		result, spareCount := writer.GetResult(), 0
		for _, slots := range result.Command.Locations[0].PrimarySpares {
			spareCount += slots.Count()
		}
		if result.Status != StatusApplied || scripted.now != 0 || spareCount != expectedSpareCount {
			t.Errorf("with %d late homes, write has status %v after %v and used %d spares, expected success before any timer and %d spares",
				lateCount, result.Status, scripted.now, spareCount, expectedSpareCount)
		}
	}
}
