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

// createPutWriter returns a writer that takes the states of the peers from environment.
func (c *scriptedCluster) createPutWriter(t *testing.T, environment Environment) *Writer {
	t.Helper()
	command := makePut(1, 1)
	split, err := sharing.SplitSecret(seedtest.GetStream(t), scenarioPath, command.WriteID, []byte("secret"))
	require.NoError(t, err)
	return NewWriter(environment, c.clusterMap, scenarioPath, command, split, false)
}

func (c *scriptedCluster) runPutIn(t *testing.T, environment Environment) WriterResult {
	t.Helper()
	writer := c.createPutWriter(t, environment)
	c.runOperation(writer)
	return writer.GetResult()
}

// failedGroupCluster also has a group that answers nothing, and is unavailable from detectedAt.
type failedGroupCluster struct {
	slowGroupCluster
	failedGroup placement.GroupID
	detectedAt  time.Duration
}

func (c failedGroupCluster) GetPeerState(node placement.NodeID) PeerState {
	if node.Group == c.failedGroup && c.now >= c.detectedAt {
		return PeerState{}
	}
	return c.slowGroupCluster.GetPeerState(node)
}

// runPutWithSlowAndFailedGroup uses 5 sites. The indexes are stripes, or 4 for the handoff group.
func runPutWithSlowAndFailedGroup(t *testing.T, slowIndex, failedIndex int, detectedAt time.Duration) WriterResult {
	t.Helper()
	scripted := newScriptedCluster(t)
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 5),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}})
	require.NoError(t, err)
	key := clusterMap.HashPath(scenarioPath)
	primaries := clusterMap.GetPrimaries(key)
	groups := append(primaries[:], clusterMap.ListHandoffGroups(key)...)
	scripted.clusterMap = clusterMap
	scripted.isLost = func(node placement.NodeID, _ protocol.Request) bool { return node.Group == groups[failedIndex] }
	slow := slowGroupCluster{scripted, map[placement.GroupID]time.Duration{groups[slowIndex]: 400 * time.Millisecond}}
	return scripted.runPutIn(t, failedGroupCluster{slow, groups[failedIndex], detectedAt})
}

func TestSlowGroupLeavesTheHandoffSiteToAFailedGroup(t *testing.T) {
	for slowIndex := range placement.StripeCount {
		for offset := 1; offset < placement.StripeCount; offset++ {
			failedIndex := (slowIndex + offset) % placement.StripeCount
			result := runPutWithSlowAndFailedGroup(t, slowIndex, failedIndex, 0)
			require.Equal(t, StatusApplied, result.Status, "slow stripe %d, failed stripe %d", slowIndex, failedIndex)
			require.True(t, result.Command.Locations[failedIndex].IsHandedOff)
		}
	}
}

func TestWriteIsRetriedIfASlowGroupTookTheHandoffSiteBeforeAFailure(t *testing.T) {
	result := runPutWithSlowAndFailedGroup(t, 0, 1, tickInterval)
	require.Equal(t, StatusUnavailable, result.Status)
	require.True(t, result.HasAvoidedNode)
}

func TestWriteReturnsToTheSlowGroupIfItsHandoffFails(t *testing.T) {
	result := runPutWithSlowAndFailedGroup(t, 0, placement.StripeCount, tickInterval)
	require.Equal(t, StatusApplied, result.Status)
	require.False(t, result.Command.Locations[0].IsHandedOff)
	require.NotZero(t, result.Command.Locations[0].OtherSites)
}

func countUsedSpares(result WriterResult) (usedCount int) {
	for _, location := range result.Command.Locations {
		for _, slots := range location.PrimarySpares {
			usedCount += slots.Count()
		}
	}
	return usedCount
}

// Every home would store its item: only the estimates of their reply times are high.
func TestLateHomesLeaveAStripeASpare(t *testing.T) {
	for deadCount := range placement.SpareCount {
		for lateCount := range placement.SlotsPerStripe {
			scripted := newScriptedCluster(t)
			layout := scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath))
			scripted.isCutOff = func(node placement.NodeID) bool {
				return node.Group == layout.Primaries[0] && getPosition(&layout, node) >= placement.GroupSize-deadCount
			}
			isLate := func(node placement.NodeID) bool {
				return node.Group == layout.Primaries[0] && getPosition(&layout, node) < lateCount
			}
			result := scripted.runPutIn(t, lateMembersCluster{scripted, isLate})
			require.Equal(t, StatusApplied, result.Status)
			require.Less(t, deadCount+countUsedSpares(result), placement.SpareCount, "%d late homes", lateCount)
		}
	}
}

// loadedCluster gives every node peakDelay, and the first home of each group the estimate lateDelay.
type loadedCluster struct {
	*scriptedCluster
	layout               placement.Layout
	peakDelay, lateDelay time.Duration
}

func (c loadedCluster) GetPeerState(node placement.NodeID) PeerState {
	state := PeerState{IsAvailable: true, PeakDelay: c.peakDelay}
	if getPosition(&c.layout, node) == 0 {
		state.Estimate = replytime.Estimate{Typical: c.lateDelay, Tail: c.lateDelay, IsFrequent: true}
	}
	return state
}

func TestHomeThatIsLateUnderGeneralLoadCostsNoSpare(t *testing.T) {
	const millisecond = time.Millisecond
	for name, testCase := range map[string]struct {
		peakDelay, lateDelay time.Duration
		expectedSpareCount   int
	}{
		"slow homes in a quiet cluster":    {2 * millisecond, 250 * millisecond, placement.StripeCount},
		"late homes under load":            {100 * millisecond, 250 * millisecond, 0},
		"stalled homes under a light load": {100 * millisecond, time.Second, placement.StripeCount},
	} {
		scripted := newScriptedCluster(t)
		layout := scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath))
		result := scripted.runPutIn(t, loadedCluster{scripted, layout, testCase.peakDelay, testCase.lateDelay})
		require.Equal(t, StatusApplied, result.Status, name)
		require.Equal(t, testCase.expectedSpareCount, countUsedSpares(result), name)
	}
}

// The store of one home in each group stays unanswered for 1 s, which is no timeout at that load.
func TestOverdueStoreUnderGeneralLoadCostsNoSpare(t *testing.T) {
	for peakDelay, isSpareExpected := range map[time.Duration]bool{0: true, 400 * time.Millisecond: false} {
		scripted := newScriptedCluster(t)
		layout := scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath))
		scripted.isLost = func(node placement.NodeID, _ protocol.Request) bool { return getPosition(&layout, node) == 1 }
		scripted.runPutIn(t, loadedCluster{scripted, layout, peakDelay, 0})
		spare := layout.GetNode(0, placement.SlotsPerStripe)
		require.Equal(t, isSpareExpected, len(scripted.items[spare]) > 0, peakDelay)
	}
}
