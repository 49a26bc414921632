package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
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
	if isLate {
		return PeerState{IsAvailable: true, Estimate: replytime.Estimate{Typical: time.Second, Tail: time.Second}}
	}
	return PeerState{IsAvailable: true}
}

func TestWriteAvoidsFewLateHomes(t *testing.T) {
	for lateCount, expectedSpareCount := range []int{0, 1, 2, 0, 0} {
		scripted := newScriptedCluster(t)
		cluster := stalledCluster{scripted, scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath)), lateCount}
		// A second group is silent in the accept phase, so the group with the late homes must vote.
		scripted.isLost = func(node placement.NodeID, request protocol.Request) bool {
			isStalled := expectedSpareCount > 0 && cluster.GetPeerState(node).Tail > 0
			return isStalled || node.Group == cluster.layout.Primaries[1] && request.GetType() == protocol.TypeAccept
		}
		command := makePut(1, 1)
		split, err := sharing.SplitSecret(seedtest.GetStream(t), scenarioPath, command.WriteID, []byte("secret"))
		if err != nil {
			t.Fatal(err)
		}
		writer := NewWriter(cluster, scripted.clusterMap, scenarioPath, command, split, false)
		scripted.runOperation(writer)
		require.Equal(t, StatusApplied, writer.GetResult().Status, "%d late homes", lateCount)
		require.Equal(t, expectedSpareCount, countUsedSpares(writer.GetResult()), "%d late homes", lateCount)
		require.Zero(t, scripted.now, "%d late homes", lateCount)
	}
}

// failingCluster loses the 2 homes after the late ones, once the write has started.
type failingCluster struct{ stalledCluster }

func (c failingCluster) isFailing(node placement.NodeID) bool {
	return node == c.layout.GetNode(0, c.stalledCount) || node == c.layout.GetNode(0, c.stalledCount+1)
}

func (c failingCluster) GetPeerState(node placement.NodeID) PeerState {
	if c.now > 0 && c.isFailing(node) {
		return PeerState{}
	}
	return c.stalledCluster.GetPeerState(node)
}

func TestWriteIsRetriedIfLateHomesTookTheSparesThatAFailureNeeded(t *testing.T) {
	for waitsForLateHomes, expectedStatus := range map[bool]Status{false: StatusUnavailable, true: StatusApplied} {
		scripted := newScriptedCluster(t)
		layout := scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath))
		cluster := failingCluster{stalledCluster{scripted, layout, placement.SpareCount - 1}}
		scripted.isLost = func(node placement.NodeID, _ protocol.Request) bool { return cluster.isFailing(node) }
		command := makePut(1, 1)
		command.WaitsForLateHomes = waitsForLateHomes
		split, err := sharing.SplitSecret(seedtest.GetStream(t), scenarioPath, command.WriteID, []byte("secret"))
		require.NoError(t, err)
		writer := NewWriter(cluster, scripted.clusterMap, scenarioPath, command, split, false)
		scripted.runOperation(writer)
		require.Equal(t, expectedStatus, writer.GetResult().Status)
		require.Equal(t, !waitsForLateHomes, writer.GetResult().HasAvoidedNode)
	}
}

// slowGroupCluster has a fifth site. Every round trip takes 20 ms, and the members of some groups answer late.
type slowGroupCluster struct {
	*scriptedCluster
	delays map[placement.GroupID]time.Duration
}

func (c slowGroupCluster) GetPeerState(node placement.NodeID) PeerState {
	delay := c.delays[node.Group]
	return PeerState{IsAvailable: true, RoundTripTime: 20 * time.Millisecond, Estimate: replytime.Estimate{Typical: delay, Tail: delay}}
}

func TestWriteHandsOffOnlyAGroupThatIsSlowerThanOthers(t *testing.T) {
	const slow, fifthStripe = 400 * time.Millisecond, placement.StripeCount
	for name, testCase := range map[string]struct {
		delaysByStripe    map[int]time.Duration
		expectedHandedOff bool
	}{
		"one slow group":       {map[int]time.Duration{0: slow}, true},
		"a small gain":         {map[int]time.Duration{0: minAvoidedDelay + minHandoffGain}, false},
		"two slow groups":      {map[int]time.Duration{0: slow, 1: slow}, true},
		"three slow groups":    {map[int]time.Duration{0: slow, 1: slow, 2: slow}, false},
		"a slow handoff group": {map[int]time.Duration{0: slow, fifthStripe: slow}, false},
	} {
		scripted := newScriptedCluster(t)
		groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}}
		clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, len(groups)), groups)
		require.NoError(t, err)
		key := clusterMap.HashPath(scenarioPath)
		primaries := clusterMap.GetPrimaries(key)
		cluster := slowGroupCluster{scripted, map[placement.GroupID]time.Duration{}}
		for stripe, group := range append(primaries[:], clusterMap.ListHandoffGroups(key)...) {
			cluster.delays[group] = testCase.delaysByStripe[stripe]
		}
		command := makePut(1, 1)
		split, err := sharing.SplitSecret(seedtest.GetStream(t), scenarioPath, command.WriteID, []byte("secret"))
		require.NoError(t, err)
		writer := NewWriter(cluster, clusterMap, scenarioPath, command, split, false)
		scripted.runOperation(writer)
		require.Equal(t, StatusApplied, writer.GetResult().Status, name)
		require.Equal(t, testCase.expectedHandedOff, writer.GetResult().Command.Locations[0].IsHandedOff, name)
	}
}

func TestPreferredMembersOmitTheSlowest(t *testing.T) {
	const limit = 100 * time.Millisecond
	rare := replytime.Estimate{Tail: 30 * time.Millisecond}
	frequent := replytime.Estimate{Tail: 30 * time.Millisecond, IsFrequent: true}
	stalled := replytime.Estimate{Tail: time.Second}
	for name, testCase := range map[string]struct {
		estimates []replytime.Estimate
		expected  placement.MemberSet
	}{
		"rare delays":              {[]replytime.Estimate{rare, rare}, 0},
		"frequent delays":          {[]replytime.Estimate{rare, frequent}, 0b10},
		"one stalled among many":   {[]replytime.Estimate{stalled, frequent, frequent, frequent, frequent}, 0b1},
		"one spare is kept":        {[]replytime.Estimate{stalled, stalled, stalled}, 0},
		"more stalled than spares": {[]replytime.Estimate{stalled, stalled, stalled, stalled}, 0},
	} {
		pace := groupPace{available: placement.AllMembers, roundTrip: 90 * time.Millisecond}
		for member, estimate := range testCase.estimates {
			pace.states[member].Estimate = estimate
		}
		require.Equal(t, testCase.expected, placement.AllMembers&^pace.getPreferredMembers(limit), name)
	}
}
