package status

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

func TestLaterMapOfTwoMembersIsAProblem(t *testing.T) {
	var group Group
	group.Nodes[0], group.Nodes[1] = &Node{MapVersion: 3}, &Node{MapVersion: 4}
	group.checkMapVersion(3)
	require.Empty(t, group.Problem)
	group.Nodes[0].MapVersion = 4
	group.checkMapVersion(3)
	require.Contains(t, group.Problem, "may lack groups")
}

func TestForkedMapOfTwoMembersIsAProblem(t *testing.T) {
	clusterMap := &placement.Map{Version: 3, Signature: &placement.Signature{Value: []byte("signature")}}
	var group Group
	group.Nodes[0], group.Nodes[1] = &Node{MapVersion: 3, MapFingerprint: clusterMap.GetFingerprint()}, &Node{MapVersion: 3, MapFingerprint: 1}
	group.Nodes[2] = &Node{MapVersion: 2, MapFingerprint: 2}
	group.checkMapFork(clusterMap)
	require.Empty(t, group.Problem)
	group.Nodes[0].MapFingerprint = 1
	group.checkMapFork(clusterMap)
	require.Contains(t, group.Problem, "another cluster map")
}

func TestMapThatTheServiceHasNotOrderedIsUnhealthy(t *testing.T) {
	earlier := replicatest.NewMap(t, placement.StripeCount).CreateSuccessor()
	for node := range earlier.AllNodes() {
		earlier.Groups[node.Group].Addresses[node.Member] = fmt.Sprintf("127.0.0.%d:%d", node.Group+1, node.Member+1)
	}
	installed := earlier.CreateSuccessor()
	collector := &Collector{exchanger: &mapsync.Exchanger{Map: placement.NewLiveMap(installed)}}
	checkService := func(stored *placement.Map, requestErr error) *Report {
		report := &Report{IsHealthy: true}
		collector.CheckMapService(t.Context(), report, func(context.Context) (uint64, []byte, error) { return 1, mapsync.EncodeMap(stored), requestErr })
		return report
	}
	require.Equal(t, &Report{IsHealthy: true}, checkService(installed, nil))

	report := checkService(earlier, nil)
	require.False(t, report.IsHealthy)
	require.Contains(t, report.MapServiceProblem, "has not ordered version")

	report = &Report{Servers: Servers{MapServers: []mapservice.ServerStatus{{IsLeader: true}}}}
	collector.CheckMapService(t.Context(), report, func(context.Context) (uint64, []byte, error) { return 1, mapsync.EncodeMap(earlier), nil })
	require.Contains(t, report.MapServiceProblem, "has not ordered version", "beside another problem")

	report = checkService(earlier, context.DeadlineExceeded)
	require.True(t, report.IsHealthy)
	require.Contains(t, report.MapServiceProblem, "was not compared")
}

func TestMapOfASupersededGenerationIsAProblem(t *testing.T) {
	clusterMap, group := &placement.Map{Version: placement.GenerationSize + 1}, new(Group)
	group.Nodes[0], group.Nodes[1] = &Node{MapVersion: placement.GenerationSize}, &Node{MapVersion: 7}
	group.checkMapFork(clusterMap)
	require.Empty(t, group.Problem)
	group.Nodes[0].MapVersion = 7
	group.checkMapFork(clusterMap)
	require.Contains(t, group.Problem, "2 nodes have a cluster map of a superseded generation")
}

func TestForkedMapIsReportedBesideAnotherProblem(t *testing.T) {
	clusterMap, group := &placement.Map{Version: placement.GenerationSize + 1}, &Group{Problem: "5 stripes await repair"}
	group.Nodes[0], group.Nodes[1] = &Node{MapVersion: 7, IsCaughtUp: true}, &Node{MapVersion: 7, IsCaughtUp: true}
	group.checkMapFork(clusterMap)
	require.True(t, group.NeedsMapChange())
	require.Contains(t, group.Problem, "superseded generation")
	require.Contains(t, group.Problem, "5 stripes await repair")
}
