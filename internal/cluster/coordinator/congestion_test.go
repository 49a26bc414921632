package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
)

type congestedCaller struct {
	cannedCaller
	congestion time.Duration
}

func (c *congestedCaller) GetCongestion() time.Duration { return c.congestion }

func TestOccasionalDelayCountsOnlyWithoutCongestion(t *testing.T) {
	synctest.Test(t, checkEstimatesUnderCongestion)
}

func checkEstimatesUnderCongestion(t *testing.T) {
	const delay = 80 * time.Millisecond
	caller, node := new(congestedCaller), placement.NodeID{Member: 1}
	c := NewWithOptions(Options{Pool: caller, Runtime: timing.System})
	for now := 100 * time.Millisecond; now < 500*time.Millisecond; now += 100 * time.Millisecond {
		c.voteTimes.AddReply(node, now-delay, now)
		c.voteTimes.AddReply(node, now, now)
	}
	quiet := c.newExecution(false)
	caller.congestion = 5 * time.Millisecond
	congested := c.newExecution(false)

	require.Equal(t, delay, quiet.GetPeerState(node).Tail)
	require.Zero(t, congested.GetPeerState(node).Estimate)
	require.Equal(t, 3*quiet.GetPeerState(node).PeakDelay, congested.GetPeerState(node).PeakDelay)
	require.Equal(t, 3*quiet.GetTolerance()+congested.batchDelay, congested.GetTolerance())
}

func TestFrequentDelayCountsUnderCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 50 * time.Millisecond
		node := placement.NodeID{Member: 1}
		c := NewWithOptions(Options{Pool: &congestedCaller{congestion: 5 * time.Millisecond}, Runtime: timing.System})
		for now := 100 * time.Millisecond; now < time.Second; now += 100 * time.Millisecond {
			c.readTimes.AddReply(node, now-delay, now)
			c.readTimes.AddReply(node, now, now)
		}
		require.Equal(t, replytime.Estimate{Tail: delay, IsFrequent: true}, c.newExecution(true).GetPeerState(node).Estimate)
	})
}

func TestOnlyNearCallsOfAReadWaitForABatch(t *testing.T) {
	const near, middle, far = time.Millisecond, 25 * time.Millisecond, 40 * time.Millisecond
	c := NewWithOptions(Options{Pool: &congestedCaller{congestion: time.Second}, Runtime: timing.System})
	read, write := c.newExecution(true), c.newExecution(false)
	require.Equal(t, maxBatchDelay, read.getCallDelay(near))
	require.Equal(t, maxBatchedReadTime-middle, read.getCallDelay(middle))
	require.Zero(t, read.getCallDelay(far))
	require.Equal(t, maxBatchDelay, write.getCallDelay(far))
}

func TestRandomDelayExcludesLoad(t *testing.T) {
	const millisecond, tail = time.Millisecond, 150 * time.Millisecond
	for name, testCase := range map[string]struct {
		median, congestion   time.Duration
		isShedding, isRandom bool
	}{
		"starved hosts":     {6 * millisecond, 6 * millisecond, false, true},
		"shedding":          {6 * millisecond, 6 * millisecond, true, false},
		"long queues":       {20 * millisecond, 6 * millisecond, false, false},
		"sudden congestion": {6 * millisecond, 50 * millisecond, false, false},
	} {
		c := NewWithOptions(Options{Pool: &congestedCaller{congestion: testCase.congestion}, Runtime: timing.System})
		c.SetSheddingSource(func() bool { return testCase.isShedding })
		for range 2000 {
			c.readTimes.AddReply(placement.NodeID{}, time.Second, time.Second+testCase.median)
			c.readTimes.AddReply(placement.NodeID{}, time.Second, time.Second-millisecond) // This ends a series of late replies.
			c.readDelay.AddSample(tail)
		}
		require.Equal(t, testCase.isRandom, c.newExecution(true).GetRandomDelay() > tail/2, name)
	}
}
