package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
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
