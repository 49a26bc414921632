package repair

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// newGroupWithVersions returns a group whose names have the writes of each version in turn. The first byte of a
// write ID is its version.
func newGroupWithVersions(t *testing.T, secretCount, versionCount int) *slowGroup {
	g := newSlowGroup(t, secretCount, func(protocol.Type) time.Duration { return time.Millisecond })
	for version := 2; version <= versionCount; version++ {
		for index := range secretCount {
			writeID := sharing.WriteID{byte(version), byte(index), byte(index >> 8)}
			g.names = append(g.names, g.commitPut(t, fmt.Sprint("path-", index), writeID, []byte("secret")))
		}
	}
	return g
}

func (g *surveyGroup) getOwnerAgent(key placement.KeyID, members placement.MemberSet) *Agent {
	return g.agents[GetOwner(new(placement.GetPositions(key, 0)), members)]
}

func TestScanRepairsRetainedWritesAfterTheLatestOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroupWithVersions(t, 100, 3)
		owner := g.agents[0]
		ownedCount := 0
		for _, name := range g.names {
			if g.getOwnerAgent(name.Key, placement.AllMembers) == owner {
				g.removeItem(t, name, 0)
				ownedCount++
			}
		}
		startScheduler(t, owner)
		time.Sleep(5 * time.Second)
		require.Zero(t, g.countMissingItems(placement.AllMembers))
		require.Len(t, g.orderedWrites, ownedCount)
		isRetained := func(writeID sharing.WriteID) bool { return writeID[0] < 3 }
		require.Equal(t, ownedCount/3, slices.IndexFunc(g.orderedWrites, isRetained))
	})
}

func TestSparesTakeRetainedWritesAndEachIsListedForRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroupWithVersions(t, 1, 3)
		positions := placement.GetPositions(g.names[0].Key, 0)
		owner, startedAt := g.agents[positions[placement.SlotsPerStripe]], time.Now()
		owner.Replica.GetTime = func() time.Duration { return time.Since(startedAt) }
		scheduler := startScheduler(t, owner)
		g.installEpoch(placement.AllMembers.Remove(positions[0]))
		time.Sleep(time.Minute)
		for _, name := range g.names {
			require.True(t, scheduler.agent.Replica.HasItem(name.WriteID), "version %d", name.WriteID[0])
		}
		require.Equal(t, Backlog{}, scheduler.GetStatistics().Backlog)

		g.installEpoch(placement.AllMembers)
		time.Sleep(time.Minute)
		counts, _ := scheduler.GetMarginCounts()
		require.Equal(t, MarginCounts{3: len(g.names)}, counts)
		var listed []sharing.WriteName
		for range g.names {
			listed = append(listed, scheduler.TakeLowMarginWrites(3, 10)...)
			time.Sleep(time.Minute)
		}
		slices.Reverse(listed)
		require.Equal(t, g.names, listed, "one write in each listing, although no refresh succeeds")
	})
}

func TestQueuedWriteIsRepairedAfterAPutHasReplacedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroupWithVersions(t, 1, 1)
		name, positions := g.names[0], placement.GetPositions(g.names[0].Key, 0)
		g.removeItem(t, name, 0)
		home := g.agents[positions[0]].Replica
		var areOrdersLost atomic.Bool
		areOrdersLost.Store(true)
		g.wrapCalls(func(
			ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message,
		) error {
			if request.GetType() == protocol.TypeRebuild && areOrdersLost.Load() {
				return errNotReady
			}
			return call(ctx, node, request, reply)
		})
		scheduler := startScheduler(t, g.agents[positions[placement.SlotsPerStripe]])
		time.Sleep(time.Minute)
		require.Equal(t, 1, scheduler.GetStatistics().ItemCount)

		g.commitPut(t, "path-0", sharing.WriteID{2}, []byte("secret"))
		areOrdersLost.Store(false)
		time.Sleep(10 * time.Second)
		require.True(t, home.HasItem(name.WriteID))
		require.Equal(t, Backlog{}, scheduler.GetStatistics().Backlog)
	})
}

func TestUndecodableRetainedStripeIsCountedApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGroupWithVersions(t, 1, 3)
		for slot := range placement.SharesPerStripe {
			g.removeItem(t, g.names[0], slot)
		}
		g.removeItem(t, g.names[1], 0)
		scheduler := startScheduler(t, g.getOwnerAgent(g.names[0].Key, placement.AllMembers))
		time.Sleep(time.Minute)
		statistics := scheduler.GetStatistics()
		require.Equal(t, Backlog{UndecodableRetainedCount: 1}, statistics.Backlog)
		require.True(t, scheduler.hasScanned(g.view))
		require.Equal(t, []placement.KeyID{g.names[0].Key}, scheduler.ListUndecodableKeys(placement.KeyID{}, 10))
		require.Equal(t, placement.SharesPerStripe, g.countMissingItems(placement.AllMembers))
	})
}

func TestHandoffReturnsAfterAPutHasReplacedItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newHandoffGroup(t)
		scheduler := newTestScheduler(g.getOwner())
		scheduler.queue.addKey(newBlankFinding(stripeID{Key: g.key}))
		scheduler.runStep(t.Context(), &groupState{view: g.view})
		require.Equal(t, 1, scheduler.returns.getBacklog().StripeCount)
		var commands []register.Command
		for _, agent := range g.agents {
			record, err := agent.Replica.GetRecord(g.key)
			require.NoError(t, err)
			record.Committed.Ballot.Time++
			record.Committed.State.Apply(&register.Command{
				Kind: register.CommandPut, WriteID: sharing.WriteID{2}, Birth: 10, Policy: register.Policy{MaxVersions: 2},
				Locations: register.GetHomeLocations(agent.Map.GetPrimaries(g.key)),
			})
			require.NoError(t, agent.Replica.MergeRecord(&record))
			agent.Submit = func(_ context.Context, _ string, command register.Command) bool {
				commands = append(commands, command)
				return true
			}
		}
		scheduler.budget.limiter.SetLimit(rate.Inf)
		scheduler.returnQueuedStripes(t.Context(), nil)
		require.Equal(t, placement.SlotsPerStripe, g.receivers.Count())
		require.Equal(t, register.CommandEndHandoff, commands[0].Kind)
		require.Equal(t, g.names[0].WriteID, commands[0].WriteID)
	})
}

// The scan that first listed the key is replaced before it reaches the retained writes.
func TestKeyThatAScanOmitsGetsItsRetainedWritesQueued(t *testing.T) {
	var stripes queue
	latest, retained, now := stripeID{}, stripeID{WriteID: sharing.WriteID{1}}, time.Now()
	finding := &Finding{subject: subject{isResolved: true, retained: []stripeID{retained}}, HasProgressed: true}
	stripes.takeListedKeys([]stripeID{latest})
	stripes.finishStep(finding, now)
	require.Equal(t, []stripeID{latest}, stripes.takeKeys(now, 10))
	listed, _ := stripes.takeListedKeys([]stripeID{latest})
	require.Empty(t, listed)
	finding.IsComplete = true
	stripes.finishStep(finding, now)
	require.Equal(t, []stripeID{latest}, stripes.takeKeys(now, 10))
	stripes.finishStep(finding, now)
	require.Equal(t, []stripeID{retained}, stripes.takeKeys(now, 10))
}
