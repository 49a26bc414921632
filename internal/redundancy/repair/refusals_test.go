package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// handoffGroup is a [surveyGroup] that holds the stripe of key for group 1.
type handoffGroup struct {
	*surveyGroup
	key placement.KeyID
	// refusing holds the members of group 1 that store nothing, and receivers those that stored an item.
	refusing, receivers placement.MemberSet
	isEnded             bool
	// commitLocation informs the members that reach group 1.
	commitLocation func(register.StripeLocation)
}

func newHandoffGroup(t *testing.T) *handoffGroup {
	g := &handoffGroup{surveyGroup: newSurveyGroup(t)}
	g.key = g.names[0].Key
	moved := g.agents[0].Map.Get().CreateSuccessor()
	stripe, _ := moved.FindStripe(g.key, 0)
	moved.StartMove(g.key.GetRange(), stripe, 1)
	g.commitLocation = func(location register.StripeLocation) {
		for _, agent := range g.agents {
			if agent.findReachableMembers(1) == 0 {
				continue
			}
			record, err := agent.Replica.GetRecord(g.key)
			require.NoError(t, err)
			record.Committed.Ballot.Time++
			record.Committed.State.Locations[stripe] = location
			require.NoError(t, agent.Replica.MergeRecord(&register.Record{Path: record.Path, Committed: record.Committed}))
		}
	}
	g.commitLocation(register.StripeLocation{PrimaryGroup: 1, IsHandedOff: true})
	for _, agent := range g.agents {
		callMember := agent.Call
		agent.Map = placement.NewLiveMap(moved)
		agent.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			vote, isStore := reply.(*register.Vote)
			if !isStore {
				return callMember(ctx, node, request, reply)
			}
			if vote.IsReady = !g.refusing.Contains(node.Member); vote.IsReady {
				g.receivers = g.receivers.Add(node.Member)
			}
			return nil
		}
		agent.Submit = func(_ context.Context, _ string, command register.Command) bool {
			if g.isEnded = command.Kind == register.CommandEndHandoff; command.Kind == register.CommandMove {
				g.commitLocation(command.Target)
			} else if g.isEnded {
				g.commitLocation(register.StripeLocation{PrimaryGroup: 1})
			}
			return true
		}
	}
	return g
}

func (g *handoffGroup) getOwner() *Agent {
	return g.agents[GetOwner(new(placement.GetPositions(g.key, 0)), g.view.Members)]
}

// attemptReturns runs the steps of one minute on the owner.
func (g *handoffGroup) attemptReturns(ctx context.Context) {
	for step := 0; step < 15 && !g.isEnded; step++ {
		g.getOwner().repairStripes(ctx, g.view, []stripeID{{Key: g.key}})
		time.Sleep(4 * time.Second)
	}
}

func TestReturnUsesASpareForAHomeThatKeepsRefusing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, startedAt := newHandoffGroup(t), time.Now()
		positions := placement.GetPositions(g.key, 1)
		g.refusing = g.refusing.Add(positions[2]).Add(positions[7])
		g.attemptReturns(t.Context())
		require.True(t, g.isEnded)
		require.Equal(t, placement.AllMembers.Remove(positions[9])&^g.refusing, g.receivers)
		require.Greater(t, time.Since(startedAt), 2*minReturnSpareDelay)
	})
}

// attemptReturnsWithoutUplinks runs attemptReturns while the holders of the first holderCount slots reach no other group.
func (g *handoffGroup) attemptReturnsWithoutUplinks(ctx context.Context, holderCount int) {
	for slot := range holderCount {
		g.agents[placement.GetPositions(g.key, 0)[slot]].IsReachable = func(node placement.NodeID) bool { return node.Group == 0 }
	}
	g.attemptReturns(ctx)
}

func TestHandoffEndsWithoutTheItemOfAHolderWithoutAnUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, startedAt := newHandoffGroup(t), time.Now()
		g.attemptReturnsWithoutUplinks(t.Context(), 1)
		require.True(t, g.isEnded)
		require.Equal(t, 6, g.receivers.Count())
		require.Greater(t, time.Since(startedAt), minReturnSpareDelay)
	})
}

func TestSparesReturnTheItemsOfHoldersWithoutAnUplink(t *testing.T) {
	for holderCount := 2; holderCount <= 3; holderCount++ {
		synctest.Test(t, func(t *testing.T) {
			g := newHandoffGroup(t)
			g.enableRepairs()
			g.enableClaims()
			g.attemptReturnsWithoutUplinks(t.Context(), holderCount)
			require.True(t, g.isEnded, "the handoff has ended with %d such holders", holderCount)
			require.Equal(t, placement.SlotsPerStripe, g.receivers.Count())
		})
	}
}

// The failure detector considers a node reachable until a call to it has failed.
func TestReturnUsesASpareForADeadHomeThatTheOwnerHasNeverCalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newHandoffGroup(t)
		g.stopHomes(1)
		owner := g.getOwner()
		owner.IsReachable = func(placement.NodeID) bool { return true }
		submitCommand := owner.Submit
		owner.Submit = func(ctx context.Context, path string, command register.Command) bool {
			// CheckReturns finds no receiver for the missing item.
			isRefused := command.Kind == register.CommandEndHandoff && g.receivers.Count() < placement.SlotsPerStripe
			return !isRefused && submitCommand(ctx, path, command)
		}
		g.attemptReturns(t.Context())
		require.True(t, g.isEnded)
	})
}
