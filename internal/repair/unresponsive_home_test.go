package repair

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/rpc"
)

func TestReachableHomeThatNeverAnswersBlocksAReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newHandoffGroup(t)
		unresponsive := placement.NodeID{Group: 1, Member: placement.GetPositions(g.key, 1)[2]}
		isPaused := true
		var receiversMutex sync.Mutex
		for _, agent := range g.agents {
			callNode := agent.Call
			agent.RunAll = rpc.RunAll
			agent.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
				if node == unresponsive && isPaused {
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
		owner := g.agents[GetOwner(new(placement.GetPositions(g.key, 0)), g.view.Members)]
		runSteps := func() {
			for step := 0; step < 15 && !g.isEnded; step++ {
				ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
				owner.RepairStripes(ctx, g.view, []placement.KeyID{g.key})
				<-ctx.Done()
				cancel()
			}
		}
		runSteps()
		knownbugtest.ExpectSymptom(t, "failed-link-stops-refresh", !g.isEnded && g.receivers.Count() == 6,
			"the primary group has %d items; the handoff has ended: %t", g.receivers.Count(), g.isEnded)

		isPaused, g.refusing = false, g.refusing.Add(unresponsive.Member)
		runSteps()
		require.True(t, g.isEnded, "a home that refuses gets no spare either")
	})
}
