package register

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// newRegionalCluster has one site and group for each letter of regions. Groups 0 to 3 are the primary groups of scenarioPath.
func newRegionalCluster(t *testing.T, regions string) *scriptedCluster {
	t.Helper()
	var sites []placement.Site
	var groups []placement.Group
	for site, region := range regions {
		sites, groups = append(sites, placement.Site{Region: string(region)}), append(groups, placement.Group{Site: site})
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	clusterMap.Ranges[clusterMap.HashPath(scenarioPath).GetRange()] = [placement.StripeCount]placement.GroupID{0, 1, 2, 3}
	scripted := newScriptedCluster(t)
	scripted.clusterMap = clusterMap
	return scripted
}

// runPutWithSilentGroup runs a put during which silentGroup answers nothing, and is unavailable from detectedAt.
func (c *scriptedCluster) runPutWithSilentGroup(t *testing.T, silentGroup placement.GroupID, detectedAt time.Duration, slowGroups ...placement.GroupID) WriterResult {
	t.Helper()
	delays := map[placement.GroupID]time.Duration{}
	for _, group := range slowGroups {
		delays[group] = 400 * time.Millisecond
	}
	c.isLost = func(node placement.NodeID, _ protocol.Request) bool { return node.Group == silentGroup }
	writer := c.createPutWriter(t, failedGroupCluster{slowGroupCluster{c, delays}, silentGroup, detectedAt})
	c.runOperation(writer)
	for !writer.IsDone() && c.now < detectedAt+time.Second {
		c.runOperation(startedWriter{writer})
	}
	return writer.GetResult()
}

// startedWriter lets runOperation continue a write after its limit of ticks.
type startedWriter struct{ *Writer }

func (startedWriter) Start() {}

// getHolderRegions returns the region of the holder of each stripe of an applied put.
func (c *scriptedCluster) getHolderRegions(t *testing.T, result WriterResult) string {
	t.Helper()
	require.Equal(t, StatusApplied, result.Status)
	var regions strings.Builder
	for _, location := range result.Command.Locations {
		regions.WriteString(c.clusterMap.GetRegion(location.GetHolder()))
	}
	return regions.String()
}

// detectionTimes are before a write, before its stores are overdue, and after that.
var detectionTimes = []time.Duration{0, tickInterval, 3 * minStoreTimeout}

func TestHandoffKeepsTheRegionLimit(t *testing.T) {
	for _, handoffRegions := range []string{"caa", "aca", "aac"} {
		eligibleGroup := placement.GroupID(placement.StripeCount + strings.Index(handoffRegions, "c"))
		for _, slowGroups := range [][]placement.GroupID{nil, {eligibleGroup}} {
			for _, detectedAt := range detectionTimes {
				c := newRegionalCluster(t, "aabc"+handoffRegions)
				require.Equal(t, "aacc", c.getHolderRegions(t, c.runPutWithSilentGroup(t, 2, detectedAt, slowGroups...)),
					"handoff regions %s, slow groups %v, detection at %v", handoffRegions, slowGroups, detectedAt)
			}
		}
	}
}

func TestSlowGroupCausesNoHandoffBeyondTheRegionLimit(t *testing.T) {
	for _, detectedAt := range detectionTimes {
		// Group 5 is the only handoff group within the limit.
		c := newRegionalCluster(t, "aabcac")
		require.Equal(t, "aabc", c.getHolderRegions(t, c.runPutWithSilentGroup(t, 5, detectedAt, 2)), "detection at %v", detectedAt)
	}
}

func TestRegionLimitCountsTheHandoffAndPrimaryGroupsOfOtherStripes(t *testing.T) {
	c := newRegionalCluster(t, "abcdaa")
	require.Equal(t, "aacd", c.getHolderRegions(t, c.runPutWithSilentGroup(t, 1, 0, 2)))

	// Stripe 0 can return to region a before stripe 2 leaves it.
	d := dispersal{clusterMap: newRegionalCluster(t, "aabcda").clusterMap}
	for group := range placement.StripeCount + 1 {
		d.attempts = append(d.attempts, &stripeAttempt{stripe: group % placement.StripeCount, group: placement.GroupID(group)})
	}
	require.True(t, d.exceedsRegionLimit(2, 5))
	require.False(t, d.exceedsRegionLimit(1, 5))
}

func TestWriteIsRetriedIfASlowGroupTookTheOnlySiteWithinTheRegionLimit(t *testing.T) {
	result := newRegionalCluster(t, "aabcad").runPutWithSilentGroup(t, 2, tickInterval, 3)
	require.Equal(t, StatusUnavailable, result.Status)
	require.True(t, result.HasAvoidedNode)

	c := newRegionalCluster(t, "aabcad")
	require.Equal(t, "aadc", c.getHolderRegions(t, c.runPutWithSilentGroup(t, 2, 0, 3)))
}

func TestPutWithoutASiteWithinTheRegionLimitIsRefused(t *testing.T) {
	for _, detectedAt := range detectionTimes {
		for _, slowGroups := range [][]placement.GroupID{nil, {0}} {
			c := newRegionalCluster(t, "aabba")
			result := c.runPutWithSilentGroup(t, 2, detectedAt, slowGroups...)
			require.Equal(t, StatusUnavailable, result.Status, "slow groups %v, detection at %v", slowGroups, detectedAt)
			for node, record := range c.records {
				require.Zero(t, record.GetLatest().Ballot, "node %v", node)
			}
		}
		// The same sites tolerate a failure in the region of three.
		c := newRegionalCluster(t, "aabba")
		require.Equal(t, "aabb", c.getHolderRegions(t, c.runPutWithSilentGroup(t, 0, detectedAt)))
	}
}

// The loss of region a leaves fewer than 8 shares with or without the handoff.
func TestPutHandsOffTheOnlyStripeOutsideALargeRegion(t *testing.T) {
	for _, detectedAt := range detectionTimes {
		c := newRegionalCluster(t, "aaaba")
		require.Equal(t, "aaaa", c.getHolderRegions(t, c.runPutWithSilentGroup(t, 3, detectedAt)))
	}
}

// The test enumerates the regions of 6 sites, with one failed and up to one slow primary group.
func TestNoAcknowledgedPutExceedsTheRegionLimit(t *testing.T) {
	appliedCount := 0
	for _, primaryRegions := range []string{"aabb", "aabc"} {
		for _, handoffRegions := range []string{"aa", "ab", "ac", "bb", "bc", "cc"} {
			for silentGroup := range placement.GroupID(placement.StripeCount) {
				for slowGroup := range placement.GroupID(placement.StripeCount) {
					for _, detectedAt := range detectionTimes {
						c := newRegionalCluster(t, primaryRegions+handoffRegions)
						result := c.runPutWithSilentGroup(t, silentGroup, detectedAt, slowGroup)
						if result.Status != StatusApplied {
							require.Equal(t, StatusUnavailable, result.Status)
							continue
						}
						appliedCount++
						regions := c.getHolderRegions(t, result)
						for _, region := range regions {
							require.LessOrEqual(t, strings.Count(regions, string(region)), 2, regions)
						}
					}
				}
			}
		}
	}
	require.Greater(t, appliedCount, 400)
}

// Stripe 1 is handed off into region a, and stripe 2 out of it. Stripe 0 moves into that region.
func TestMoveCountsAStripeThatIsYetToReturnToTheRegion(t *testing.T) {
	clusterMap := newRegionalCluster(t, "bbacaac").clusterMap.CreateSuccessor()
	key := clusterMap.HashPath(scenarioPath)
	value := Value{Version: 1, Locations: GetHomeLocations(clusterMap.GetPrimaries(key))}
	value.Locations[1].IsHandedOff, value.Locations[1].HandoffGroup = true, 4
	value.Locations[2].IsHandedOff, value.Locations[2].HandoffGroup = true, 6
	clusterMap.StartMove(key.GetRange(), 0, 5)
	step, _ := PlanMove(clusterMap, key, &value)
	require.Equal(t, MoveAfterReturn, step)

	value.Locations[1].endHandoff()
	step, _ = PlanMove(clusterMap, key, &value)
	require.Equal(t, MoveByCommand, step)
}

func TestMoveAwaitsAReturnThatKeepsTheRegionLimit(t *testing.T) {
	// Stripe 0 moves from group 0 to group 5, and group 4 holds stripe 1 for group 1.
	for name, testCase := range map[string]struct {
		regions       string
		removedGroups []placement.GroupID
		expectedStep  MoveStep
	}{
		"third stripe of the region":  {"bbacaa", nil, MoveAfterReturn},
		"second stripe of the region": {"bbccaa", nil, MoveByCommand},
		"move inside the region":      {"abacaa", nil, MoveByCommand},
		"lost source":                 {"bbacaa", []placement.GroupID{0}, MoveByCommand},
	} {
		clusterMap := newRegionalCluster(t, testCase.regions).clusterMap.CreateSuccessor()
		key := clusterMap.HashPath(scenarioPath)
		value := Value{Version: 1, Locations: GetHomeLocations(clusterMap.GetPrimaries(key))}
		value.Locations[1].IsHandedOff, value.Locations[1].HandoffGroup = true, 4
		for _, group := range testCase.removedGroups {
			clusterMap.Groups[group].State = placement.GroupRemoved
		}
		clusterMap.StartMove(key.GetRange(), 0, 5)
		step, _ := PlanMove(clusterMap, key, &value)
		require.Equal(t, testCase.expectedStep, step, name)
		require.False(t, AwaitsLostMove(clusterMap, key, &value), name)

		value.Locations[1].endHandoff()
		step, _ = PlanMove(clusterMap, key, &value)
		require.Equal(t, MoveByCommand, step, "%s, after the return", name)
	}
}

// queueingCluster has the queueing delay that late replies can cause, which lengthens the store timeout.
type queueingCluster struct {
	slowGroupCluster
	queueingDelay time.Duration
}

func (c queueingCluster) GetQueueingDelay() time.Duration { return c.queueingDelay }

func TestPutHandsOffTheStripeOfAStalledSite(t *testing.T) {
	const putTimeout = 5 * time.Second
	for _, estimatedDelay := range []time.Duration{0, time.Second, 2 * putTimeout} {
		// The members of group 2 answer pings, so they stay available.
		c := newRegionalCluster(t, "aabbc")
		c.isLost = func(node placement.NodeID, _ protocol.Request) bool { return node.Group == 2 }
		stalled := slowGroupCluster{c, map[placement.GroupID]time.Duration{2: estimatedDelay}}
		writer := c.createPutWriter(t, queueingCluster{stalled, min(estimatedDelay, time.Second)})
		for c.runOperation(writer); !writer.IsDone() && c.now < putTimeout; {
			c.runOperation(startedWriter{writer})
		}
		require.True(t, writer.IsDone(), "estimated delay %v", estimatedDelay)
		require.Equal(t, StatusApplied, writer.GetResult().Status)
		require.Less(t, c.now, putTimeout)
	}
}

func TestHandoffOfASlowGroupPermitsTheHandoffOfAStalledGroup(t *testing.T) {
	const putTimeout = 5 * time.Second
	isPutApplied := func(slowGroupDelay time.Duration) bool {
		// Group 0 is slow, group 2 is stalled, and groups 4 and 5 are free.
		c := newRegionalCluster(t, "aabbab")
		c.isLost = func(node placement.NodeID, _ protocol.Request) bool { return node.Group == 2 }
		writer := c.createPutWriter(t, slowGroupCluster{c, map[placement.GroupID]time.Duration{0: slowGroupDelay, 2: 2 * putTimeout}})
		for c.runOperation(writer); !writer.IsDone() && c.now < putTimeout; {
			c.runOperation(startedWriter{writer})
		}
		return writer.IsDone() && writer.GetResult().Status == StatusApplied
	}
	require.True(t, isPutApplied(0))
	require.True(t, isPutApplied(200*time.Millisecond))
}

func TestWriteIsRetriedIfASlowGroupFilledTheOnlyRegionWithinTheLimit(t *testing.T) {
	result := newRegionalCluster(t, "abbcaa").runPutWithSilentGroup(t, 3, tickInterval, 1)
	require.Equal(t, StatusUnavailable, result.Status)
	require.True(t, result.HasAvoidedNode)

	c := newRegionalCluster(t, "abbcaa")
	require.Equal(t, "abba", c.getHolderRegions(t, c.runPutWithSilentGroup(t, 3, 0, 1)))
}
