package replytime

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	callInterval = 25 * time.Millisecond
	healthyDelay = time.Millisecond
)

// testClient calls the 10 members of a group in turn. Member 0 has the delays under test.
type testClient struct {
	*Tracker
	now time.Duration
}

// runCalls returns the fraction of the time for which member 0 had a tail delay.
func (c *testClient) runCalls(duration time.Duration, getDelay func() time.Duration) (slowFraction float64) {
	slowCount, callCount := 0, int(duration/callInterval)
	for range callCount {
		c.now += callInterval
		for member := range placement.AllMembers.Remove(0).All() {
			c.AddReply(placement.NodeID{Member: member}, c.now-healthyDelay, c.now)
		}
		c.AddReply(placement.NodeID{}, c.now-getDelay(), c.now)
		if c.GetEstimate(placement.NodeID{}, c.now).Tail > 0 {
			slowCount++
		}
	}
	return float64(slowCount) / float64(callCount)
}

func TestNodeIsSlowByItsShareOfLateReplies(t *testing.T) {
	for _, testCase := range []struct{ lateProbability, minFraction, maxFraction float64 }{
		{0, 0, 0}, {0.002, 0, 0.02}, {0.1, 0.97, 1}, {1, 0.99, 1},
	} {
		c, random := &testClient{Tracker: NewTracker(4 * time.Millisecond)}, rand.New(rand.NewPCG(1, 2))
		fraction := c.runCalls(10*time.Minute, func() time.Duration {
			if random.Float64() < testCase.lateProbability {
				return 40 * time.Millisecond
			}
			return healthyDelay
		})
		if fraction < testCase.minFraction || fraction > testCase.maxFraction {
			t.Errorf("%+v: the node was slow for a fraction %.3f of the time", testCase, fraction)
		}
		require.InEpsilon(t, 7*time.Millisecond, c.GetTolerance(), 0.1, "a slow node must not move the tolerance")
	}
}

func TestConstantDelayIsFoundAndForgotten(t *testing.T) {
	const delay = 200 * time.Millisecond
	c := &testClient{Tracker: NewTracker(4 * time.Millisecond)}
	c.runCalls(persistentReplyCount*callInterval, func() time.Duration { return delay })
	require.Equal(t, Estimate{Typical: delay, Tail: delay, IsFrequent: true}, c.GetEstimate(placement.NodeID{}, c.now))
	c.runCalls(time.Second, func() time.Duration { return delay })
	c.runCalls(callInterval, func() time.Duration { return healthyDelay })
	require.Equal(t, Estimate{Tail: delay, IsFrequent: true}, c.GetEstimate(placement.NodeID{}, c.now))
	c.runCalls(33*slotDuration, func() time.Duration { return healthyDelay })
	require.Zero(t, c.GetEstimate(placement.NodeID{}, c.now))
}

func TestOverdueNodeIsLateBeforeItReplies(t *testing.T) {
	tracker, node := NewTracker(4*time.Millisecond), placement.NodeID{Group: 3, Member: 1}
	tracker.ExpectReply(node, time.Second)
	require.Zero(t, tracker.GetEstimate(node, time.Second+tracker.GetTolerance()))
	require.Equal(t, time.Second, tracker.GetEstimate(node, 2*time.Second).Typical)
	require.False(t, tracker.NeedsProbe(node, 2*time.Second))
	tracker.CancelReply(node)
	require.Zero(t, tracker.GetEstimate(node, 2*time.Second))
	require.True(t, tracker.NeedsProbe(node, 2*time.Second))
}

func TestPeakDelayCoversTwoWindows(t *testing.T) {
	tracker, node := NewTracker(time.Second), placement.NodeID{}
	addReply := func(at, delay time.Duration) { tracker.AddReply(node, at-delay, at) }
	require.Zero(t, tracker.GetPeakDelay(node, peakWindow))
	addReply(peakWindow, 30*time.Millisecond)
	addReply(peakWindow+1, healthyDelay)
	require.Equal(t, 30*time.Millisecond, tracker.GetPeakDelay(node, 2*peakWindow))
	addReply(2*peakWindow, healthyDelay)
	require.Equal(t, 30*time.Millisecond, tracker.GetPeakDelay(node, 2*peakWindow))
	require.Equal(t, healthyDelay, tracker.GetPeakDelay(node, 3*peakWindow))
	require.Zero(t, tracker.GetPeakDelay(node, 4*peakWindow))
	addReply(5*peakWindow, 2*healthyDelay)
	require.Equal(t, 2*healthyDelay, tracker.GetPeakDelay(node, 5*peakWindow))
}

// Under load, every member is 10 times later than usual in one reply of 20.
func TestQueueingOfAllNodesMakesNoneSlow(t *testing.T) {
	const usualDelay, queueingDelay = 2 * time.Millisecond, 20 * time.Millisecond
	for slowDelay, expectedMembers := range map[time.Duration]placement.MemberSet{0: 0, 5 * queueingDelay: 0b11111} {
		tracker, random := NewTracker(4*time.Millisecond), rand.New(rand.NewPCG(1, 2))
		var slowMembers placement.MemberSet
		for now := time.Second; now < time.Minute; now += callInterval {
			for member := range placement.AllMembers.All() {
				node, delay := placement.NodeID{Member: member}, usualDelay
				if random.IntN(20) == 0 {
					delay = queueingDelay
				}
				if member < placement.GroupSize/2 {
					delay += slowDelay
				}
				if tracker.AddReply(node, now-delay, now); now > 10*time.Second && tracker.GetEstimate(node, now).Tail > 0 {
					slowMembers = slowMembers.Add(member)
				}
			}
		}
		require.Equal(t, expectedMembers, slowMembers, "half of the members are %v late", slowDelay)
	}
}
