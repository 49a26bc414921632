package register

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/sharing"
)

// createPutWriter returns a writer that takes the states of the peers from environment.
func (c *scriptedCluster) createPutWriter(t *testing.T, environment Environment) *Writer {
	t.Helper()
	command := makePut(1, 1)
	split, err := sharing.SplitSecret(rand.Reader, scenarioPath, command.WriteID, []byte("secret"))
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
	slow := slowGroupCluster{scripted, map[placement.GroupID]time.Duration{groups[slowIndex]: 200 * time.Millisecond}}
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

// Every home would store its item: only the estimates of their reply times are high, as under overload.
func TestLateHomesUseEverySpareOfAStripe(t *testing.T) {
	scripted := newScriptedCluster(t)
	layout := scripted.clusterMap.GetLayout(scripted.clusterMap.HashPath(scenarioPath))
	result := scripted.runPutIn(t, stalledCluster{scripted, layout, placement.SpareCount})
	require.Equal(t, StatusApplied, result.Status)
	usedCount := 0
	for _, slots := range result.Command.Locations[0].PrimarySpares {
		usedCount += slots.Count()
	}
	knownbugtest.ExpectSymptom(t, "k17-overload-uses-spares", usedCount == placement.SpareCount, "the put used %d spares", usedCount)
}
