package repair

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
)

func TestReturnUsesASpareForAReachableHomeThatNeverAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newHandoffGroup(t)
		unresponsive := placement.NodeID{Group: 1, Member: placement.GetPositions(g.key, 1)[2]}
		var receiversMutex sync.Mutex
		for _, agent := range g.agents {
			callNode := agent.Call
			agent.RunAll = rpc.RunAll
			agent.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
				if node == unresponsive {
					<-ctx.Done()
					return ctx.Err()
				}
				if node.Group == unresponsive.Group {
					receiversMutex.Lock()
					defer receiversMutex.Unlock()
				}
				return errors.Join(callNode(ctx, node, request, reply), ctx.Err())
			}
		}
		for step := 0; step < 15 && !g.isEnded; step++ {
			ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
			g.getOwner().repairStripes(ctx, g.view, []stripeID{{Key: g.key}})
			<-ctx.Done()
			cancel()
		}
		require.True(t, g.isEnded)
		positions := placement.GetPositions(g.key, 1)
		require.Equal(t, placement.AllMembers.Remove(unresponsive.Member).Remove(positions[8]).Remove(positions[9]), g.receivers)
	})
}
