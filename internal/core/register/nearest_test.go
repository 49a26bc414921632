package register

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
)

// spacedCluster gives each stripe a round trip, and records the messages of a write by stripe.
type spacedCluster struct {
	*scriptedCluster
	layout     placement.Layout
	roundTrips [placement.StripeCount]time.Duration
	// late holds the positions whose estimate is late, and silent those that lose every accept.
	late, silent                    [placement.StripeCount][]int
	accepts, confirmations, notices [placement.StripeCount]int
	firstTimer                      time.Duration
}

func (c *spacedCluster) containsNode(positions *[placement.StripeCount][]int, node placement.NodeID) bool {
	stripe, _ := c.layout.FindStripe(node.Group)
	return slices.Contains(positions[stripe], getPosition(&c.layout, node))
}

func (c *spacedCluster) GetPeerState(node placement.NodeID) PeerState {
	stripe, _ := c.layout.FindStripe(node.Group)
	state := PeerState{IsAvailable: true, RoundTripTime: c.roundTrips[stripe]}
	if c.containsNode(&c.late, node) {
		state.Estimate = replytime.Estimate{Tail: time.Millisecond}
	}
	return state
}

func (c *spacedCluster) SetTimer(delay time.Duration) {
	if delay < tickInterval && c.firstTimer == 0 {
		c.firstTimer = delay
	}
}

func (c *spacedCluster) runPut(t *testing.T) {
	c.scriptedCluster = newScriptedCluster(t)
	c.layout = c.clusterMap.GetLayout(c.clusterMap.HashPath(scenarioPath))
	c.isLost = func(node placement.NodeID, request protocol.Request) bool {
		stripe, _ := c.layout.FindStripe(node.Group)
		switch accept, isAccept := request.(*AcceptRequest); {
		case isAccept && accept.IsChosen:
			c.confirmations[stripe]++
		case isAccept:
			c.accepts[stripe]++
			return c.containsNode(&c.silent, node)
		case request.GetType() == protocol.TypeCommit:
			c.notices[stripe]++
		}
		return false
	}
	require.Equal(t, StatusApplied, c.runPutIn(t, c).Status)
	for node := range c.clusterMap.AllNodes() {
		require.Equal(t, uint64(1), c.records[node].Committed.State.Version, "node %v", node)
	}
}

func TestPutAsksOnlyTheNearestWriteQuorum(t *testing.T) {
	const ms = time.Millisecond
	type counts = [placement.StripeCount]int
	spaced := [...]time.Duration{70 * ms, 10 * ms, 40 * ms, 20 * ms}
	for name, testCase := range map[string]struct {
		cluster  spacedCluster
		expected counts
	}{
		"distinct distances":   {spacedCluster{roundTrips: spaced}, counts{0, 8, 9, 8}},
		"one late member":      {spacedCluster{roundTrips: spaced, late: [4][]int{1: {0}}}, counts{0, 9, 9, 8}},
		"late farthest member": {spacedCluster{roundTrips: spaced, late: [4][]int{0: {0}}}, counts{1, 8, 9, 8}},
		"three late members":   {spacedCluster{roundTrips: spaced, late: [4][]int{1: {0, 1, 2}}}, counts{9, 10, 8, 8}},
		"unknown distance":     {spacedCluster{roundTrips: [...]time.Duration{0, ms, ms, ms}}, counts{8, 8, 8, 8}},
	} {
		t.Run(name, func(t *testing.T) {
			c := &testCase.cluster
			c.runPut(t)
			require.Equal(t, testCase.expected, c.accepts)
			require.Equal(t, testCase.expected, c.confirmations)
			for stripe, count := range c.notices {
				require.Equal(t, placement.GroupSize-testCase.expected[stripe], count)
			}
			require.Zero(t, c.now)
		})
	}
}

func TestPutInOneRoomHas168Messages(t *testing.T) {
	c := &spacedCluster{roundTrips: [...]time.Duration{100, 200, 300, 400}}
	c.runPut(t)
	messageCount := 2 * placement.StripeCount * placement.SlotsPerStripe
	for stripe := range c.notices {
		messageCount += 2*c.accepts[stripe] + 2*c.confirmations[stripe] + c.notices[stripe]
	}
	require.Equal(t, 168, messageCount)
}

func TestOverdueAcceptIsHedgedAtTheRoundTripOfTheQuorum(t *testing.T) {
	const ms = time.Millisecond
	roundTrips := [...]time.Duration{70 * ms, 10 * ms, 40 * ms, 20 * ms}
	c := &spacedCluster{roundTrips: roundTrips, silent: [4][]int{2: {0}}}
	c.runPut(t)
	require.Zero(t, c.now, "the reserve replaces one member of the third group")

	c = &spacedCluster{roundTrips: roundTrips, silent: [4][]int{1: {0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}}
	c.runPut(t)
	require.Equal(t, roundTrips[2], c.firstTimer)
	require.Equal(t, tickInterval, c.now, "the first timer ends the wait")
	require.Equal(t, [...]int{10, 10, 10, 10}, c.accepts)
}
