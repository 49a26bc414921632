package register

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// impairedCluster has a fifth site, and reports state for the first impairedCount positions of stripe 0.
type impairedCluster struct {
	*scriptedCluster
	layout        placement.Layout
	state         PeerState
	impairedCount int
	// isSpareImpaired adds the first spare of that stripe.
	isSpareImpaired bool
}

func newImpairedCluster(t *testing.T, state PeerState, impairedCount int) *impairedCluster {
	t.Helper()
	scripted := newScriptedCluster(t)
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 5),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}})
	require.NoError(t, err)
	scripted.clusterMap, state.RoundTripTime = clusterMap, time.Millisecond
	return &impairedCluster{scripted, clusterMap.GetLayout(clusterMap.HashPath(scenarioPath)), state, impairedCount, false}
}

func (c *impairedCluster) isImpaired(node placement.NodeID) bool {
	position := getPosition(&c.layout, node)
	return node.Group == c.layout.Primaries[0] && (position < c.impairedCount || c.isSpareImpaired && position == placement.SlotsPerStripe)
}

func (c *impairedCluster) GetPeerState(node placement.NodeID) PeerState {
	if c.isImpaired(node) {
		return c.state
	}
	return PeerState{IsAvailable: true, RoundTripTime: time.Millisecond}
}

// storeItems completes one dispersal, in which the impaired members answer after delay. It returns the number
// of items that were sent to no home of a primary group, and sets c.now to the duration.
func (c *impairedCluster) storeItems(t *testing.T, delay time.Duration) (displacedCount int) {
	t.Helper()
	d := dispersal{environment: c, clusterMap: c.clusterMap, layout: &c.layout}
	var promptReplies, lateReplies []func()
	d.sendItem = func(node placement.NodeID, stripe int, slot sharing.Slot) {
		if node != c.layout.GetNode(stripe, int(slot)) {
			displacedCount++
		}
		reply := func() { d.handleStoreReply(node, slot, &Vote{IsReady: true}) }
		if c.isImpaired(node) {
			lateReplies = append(lateReplies, reply)
		} else {
			promptReplies = append(promptReplies, reply)
		}
	}
	c.now = 0
	for d.startStores(); ; d.handleTick() {
		if c.now >= delay {
			promptReplies, lateReplies = append(promptReplies, lateReplies...), nil
		}
		for ; len(promptReplies) > 0; promptReplies = promptReplies[1:] {
			promptReplies[0]()
		}
		if d.isComplete() {
			return displacedCount
		}
		require.False(t, d.hasFailed())
		c.now += tickInterval
	}
}

func createLateState(delay time.Duration) PeerState {
	return PeerState{IsAvailable: true, Estimate: replytime.Estimate{Typical: delay, Tail: delay, IsFrequent: true}}
}

func TestPutWaitsForABrieflyLateMember(t *testing.T) {
	for impairedCount := range placement.GroupSize + 1 {
		c := newImpairedCluster(t, createLateState(minAvoidedDelay), impairedCount)
		require.Zero(t, c.storeItems(t, minAvoidedDelay), "%d late members", impairedCount)
	}
}

func TestSlowAndPausedMembersDisplaceOneItemInAHundredPuts(t *testing.T) {
	const putCount, delay, burst = 2000, 2 * time.Second, maxSpareDebt / avoidedItemCost
	for name, state := range map[string]PeerState{
		"slow": createLateState(delay), "paused": {IsSuspected: true}, "slow without an estimate": {IsAvailable: true},
	} {
		for impairedCount := 1; impairedCount <= placement.GroupSize/2; impairedCount++ {
			c, displacedCount := newImpairedCluster(t, state, impairedCount), 0
			for range putCount {
				displacedCount += c.storeItems(t, delay)
			}
			require.GreaterOrEqual(t, displacedCount, burst, "%d %s members", impairedCount, name)
			require.LessOrEqual(t, displacedCount, burst+putCount/100+placement.SlotsPerStripe, "%d %s members", impairedCount, name)
		}
	}
}

func TestFailedMembersAreReplacedWithoutBudget(t *testing.T) {
	const overdue = maxStoreDelay + tickInterval
	for name, testCase := range map[string]struct {
		state                                 PeerState
		impairedCount, expectedDisplacedCount int
		expectedDuration                      time.Duration
	}{
		"dead member":               {PeerState{}, 1, 1, 0},
		"four dead members":         {PeerState{}, 4, 7, 0},
		"silent site":               {PeerState{IsSuspected: true}, placement.GroupSize, 7, 0},
		"long silence":              {PeerState{IsSuspected: true, Estimate: replytime.Estimate{Typical: overdue}}, 1, 1, 0},
		"known stall":               {createLateState(overdue), 1, 1, 0},
		"four known stalls":         {createLateState(overdue), 4, 7, 0},
		"new silence":               {PeerState{IsSuspected: true}, 1, 1, overdue},
		"new stall":                 {PeerState{IsAvailable: true}, 1, 1, overdue},
		"new stall of four members": {PeerState{IsAvailable: true}, 4, 7, overdue},
	} {
		c := newImpairedCluster(t, testCase.state, testCase.impairedCount)
		c.spareBudget.chargeItems(2 * maxSpareDebt / avoidedItemCost)
		require.Equal(t, testCase.expectedDisplacedCount, c.storeItems(t, time.Minute), name)
		require.Equal(t, testCase.expectedDuration, c.now, name)
	}
}

func TestPutWaitsOnceForAHomeAndItsSpare(t *testing.T) {
	for name, state := range map[string]PeerState{"silence": {IsSuspected: true}, "stall": {IsAvailable: true}} {
		c := newImpairedCluster(t, state, 1)
		c.isSpareImpaired = true
		c.spareBudget.chargeItems(2 * maxSpareDebt / avoidedItemCost)
		c.storeItems(t, time.Minute)
		require.LessOrEqual(t, c.now, maxStoreDelay+minStoreTimeout+2*tickInterval, name)
		require.EqualValues(t, 2*maxSpareDebt-1, c.spareBudget.debt.Load(), "%s: only the put's credit may change the debt", name)
	}
}

func TestDeadMembersCostNoBudget(t *testing.T) {
	for impairedCount := range placement.GroupSize + 1 {
		c := newImpairedCluster(t, PeerState{}, impairedCount)
		c.storeItems(t, time.Minute)
		require.Zero(t, c.spareBudget.debt.Load(), "%d dead members", impairedCount)
	}
}

func TestSpareBudgetRecoversWithTimeUpToItsBurst(t *testing.T) {
	var budget SpareBudget
	budget.chargeItems(maxSpareDebt/avoidedItemCost + 1)
	budget.AdvanceTime(time.Second)
	require.True(t, budget.isExhausted())
	budget.AdvanceTime(2 * time.Second)
	require.False(t, budget.isExhausted())
	budget.AdvanceTime(time.Hour)
	budget.chargeItems(maxSpareDebt / avoidedItemCost)
	require.True(t, budget.isExhausted())
}
