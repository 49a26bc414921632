package degraded

import (
	"math/bits"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
)

// Most reads could use a duplicate call, which is far more than the budget admits.
func TestReadsAvoidFrequentlyLateHomesWithoutBudget(t *testing.T) {
	const delay = 5 * tolerance
	c, secrets := newLoadedCluster(t)
	c.tracker = nil
	for group := range 2 {
		for member := range 2 {
			n := &c.nodes[group][member]
			n.getDelay, n.estimate = func() time.Duration { return delay }, replytime.Estimate{Tail: delay, IsFrequent: true}
		}
	}
	require.LessOrEqual(t, getP99(c.runLoad(secrets, 4*time.Second)), oneRoundTrip)
	require.NotZero(t, c.budget.GetCounts().RefusalCount)
}

func TestReserveCoversOneLateReplyInEachGroup(t *testing.T) {
	const randomDelay = 150 * millisecond
	for index := range placement.SharesPerStripe * placement.SharesPerStripe {
		c := newCluster(t)
		c.randomDelay = randomDelay
		s := c.addSecret()
		for group, slot := range []int{index / placement.SharesPerStripe, index % placement.SharesPerStripe} {
			c.getNode(s.getHome(placement.GroupID(group), slot)).getDelay = func() time.Duration { return randomDelay }
		}
		r := c.readSecret(s, 1)
		require.LessOrEqual(t, r.latency, roundTrips[2], "slots %d", index)
		require.Equal(t, 2, bits.OnesCount(uint(r.asked[2]&shareHomes)), "slots %d", index)
	}
}

func TestReserveIsAskedOnlyIfRandomDelaysExceedItsDistance(t *testing.T) {
	for name, testCase := range map[string]struct {
		randomDelay       time.Duration
		deadGroupCount    int
		expectedCallCount int
	}{
		"quiet hosts":                {40 * millisecond, 0, 8},
		"starved hosts":              {50 * millisecond, 0, 12},
		"reserve beyond the delay":   {50 * millisecond, 1, 8},
		"no group for a reserve":     {time.Second, 2, 8},
		"far reserve and long delay": {time.Second, 1, 12},
	} {
		c := newCluster(t)
		c.randomDelay = testCase.randomDelay
		for id := range c.clusterMap.AllNodes() {
			c.getNode(id).isDead = id.Group >= 2 && int(id.Group) < 2+testCase.deadGroupCount
		}
		r := c.readSecret(c.addSecret(), 1)
		require.Equal(t, testCase.expectedCallCount, r.callCount, name)
		require.Equal(t, roundTrips[1], r.latency, name)
	}
}

// The reserve completes 8 shares of version 1 first, but only one group has 4 votes for it.
func TestReserveDoesNotReplaceTheReadQuorum(t *testing.T) {
	const randomDelay = 150 * millisecond
	c := newCluster(t)
	c.randomDelay = randomDelay
	s := c.addSecret()
	for _, position := range []int{0, 1} {
		c.getNode(s.getHome(1, position)).getDelay = func() time.Duration { return randomDelay }
	}
	r := c.startRead(s, false)
	c.runFor(roundTrips[2] + millisecond)
	require.False(t, r.reader.IsDone())
	c.runFor(time.Second)
	r.requireVersion(1)
}
