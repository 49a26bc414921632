package coordinator

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/replytime"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

func TestItemChecksAreNotCountedAsVoteTimes(t *testing.T) {
	e := &execution{coordinator: &Coordinator{voteTimes: new(replytime.Tracker)}}
	require.Same(t, e.coordinator.voteTimes, e.selectTracker(new(register.AcceptRequest)))
	require.Nil(t, e.selectTracker(new(register.ItemCheckRequest)))
}

func TestExpiredCallKeepsANodeLateUntilItsNextReply(t *testing.T) {
	const callTimeout = 30 * time.Second
	for callError, expectedDelay := range map[error]time.Duration{transport.ErrCallExpired: callTimeout, transport.ErrConnectionLost: 0} {
		synctest.Test(t, func(t *testing.T) {
			c, node := NewWithOptions(Options{Pool: new(cannedCaller), Runtime: timing.System}), placement.NodeID{Member: 1}
			c.voteTimes.ExpectReply(node, 0)
			time.Sleep(callTimeout)
			write := c.newExecution(false)
			write.recordReplyTime(c.voteTimes, node, 0, fmt.Errorf("%w: node %s", callError, node))
			c.voteTimes.ExpectReply(node, callTimeout)
			require.Equal(t, expectedDelay, write.GetPeerState(node).Typical, "after %v", callError)

			write.recordReplyTime(c.voteTimes, node, callTimeout, nil)
			require.Zero(t, write.GetPeerState(node).Estimate, "after %v and a prompt reply", callError)
		})
	}
}
