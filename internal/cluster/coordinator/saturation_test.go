package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

// slackRecorder has one round trip to all nodes, so that no call has slack for being near.
type slackRecorder struct {
	transport.Caller
	roundTrip time.Duration
	slacks    map[transport.Slack]bool
}

func (r *slackRecorder) GetPeerState(placement.NodeID) transport.PeerState {
	return transport.PeerState{IsReachable: true, RoundTripTime: r.roundTrip}
}

func (r *slackRecorder) SendWithin(
	slack transport.Slack, node placement.NodeID, messageType uint8, body []byte, onReply func([]byte, error),
) {
	r.slacks[slack] = true
	r.Caller.SendWithin(slack, node, messageType, body, onReply)
}

func TestOnlyDistantWritesWaitWhileReadsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const settlingWriteCount = 80
		c, split := newCannedCoordinator(t)
		recorder := &slackRecorder{Caller: c.pool, roundTrip: minDelayedRoundTrip}
		c.pool = recorder
		setReadDelay := func(delay time.Duration) {
			for range 1000 {
				c.medianReadDelay.addSample(time.Duration(c.getUptime()), delay)
			}
		}
		// runPuts returns the slacks of the last put's calls.
		runPuts := func(count int) map[transport.Slack]bool {
			for range count {
				recorder.slacks = map[transport.Slack]bool{}
				command := register.Command{Kind: register.CommandPut, WriteID: sharing.WriteID{2}, Birth: c.NewTimestamp(0)}
				result := c.Write(t.Context(), benchmarkPath, func(e register.Environment, m *placement.Map) *register.Writer {
					return register.NewWriter(e, m, benchmarkPath, command, split, false)
				})
				require.Equal(t, register.StatusApplied, result.Status)
			}
			return recorder.slacks
		}
		prompt := map[transport.Slack]bool{{}: true}
		delayed := map[transport.Slack]bool{{Send: saturationDelay, Reply: saturationDelay}: true}

		setReadDelay(10 * saturatedReadDelay)
		require.Equal(t, prompt, runPuts(10), "a short queue")
		require.Equal(t, delayed, runPuts(settlingWriteCount), "a standing queue")
		setReadDelay(0)
		require.Equal(t, delayed, runPuts(10), "a short gap in the queue")
		require.Equal(t, prompt, runPuts(settlingWriteCount), "no queue")

		setReadDelay(10 * saturatedReadDelay)
		require.Equal(t, delayed, runPuts(settlingWriteCount), "a second queue")
		time.Sleep(2 * maxReplyDelayAge)
		require.Equal(t, prompt, runPuts(1), "no recent reads")

		setReadDelay(10 * saturatedReadDelay)
		recorder.roundTrip = time.Millisecond
		require.Equal(t, prompt, runPuts(settlingWriteCount), "near nodes")

		recorder.slacks, recorder.roundTrip = map[transport.Slack]bool{}, minDelayedRoundTrip
		require.True(t, c.Read(t.Context(), benchmarkPath, false).IsAnswered)
		require.Equal(t, prompt, recorder.slacks, "a read")
	})
}
