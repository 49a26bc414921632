package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// storeOnSpare gives the member at sparePosition the item of the home at position.
func (g *scheduledGroup) storeOnSpare(t *testing.T, position, sparePosition int) {
	item, isPresent := g.agents[g.positions[position]].Replica.GetItem(g.name.Key, g.name.WriteID)
	require.True(t, isPresent)
	require.NoError(t, g.agents[g.positions[sparePosition]].Replica.AddRebuiltItem(item))
}

// A new write puts the items of absent homes on spares, and then needs no step. The scan that follows
// the return of one home thus leaves the finding from the absence of both in the queue.
func TestFindingOfAnEarlierEpochDoesNotEndAHoldOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startScheduledGroup(t, 7)
		g.scheduler.HandleDrainNotice(g.positions[0])
		g.scheduler.HandleDrainNotice(g.positions[1])
		g.runEpoch(time.Minute, 0, 1)
		require.EqualValues(t, 2, g.scheduler.queue.entries[stripeID{Key: g.name.Key}].missingCount)
		g.storeOnSpare(t, 1, 8)
		g.runEpoch(time.Minute, 1)
		require.True(t, g.scheduler.isDelayed())
	})
}

func TestLateItemDoesNotEndAHoldOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startScheduledGroup(t, 7)
		home := g.agents[g.positions[0]].Replica
		item, _ := home.GetItem(g.name.Key, g.name.WriteID)
		g.removeItem(t, 0)
		g.scheduler.HandleDrainNotice(g.positions[1])
		g.runEpoch(minPendingAge/2, 1)
		require.Positive(t, g.scheduler.queue.getBacklog().unexplainedCount)
		require.NoError(t, home.AddRebuiltItem(item))
		time.Sleep(time.Minute)
		require.True(t, g.scheduler.isDelayed())
		require.Equal(t, map[sharing.Slot]int{0: 0}, g.getTargets(), "only the home of the late item is a target")
	})
}

// The repair delay of the dead member explains its slot, so only the number of missing items shows the loss.
func TestDrainSoonAfterADeathEndsTheHoldOffOfEveryMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startScheduledGroup(t, 7)
		g.runEpoch(time.Second, 0)
		other := &g.agents[g.positions[8]].members
		applyMembers(other, placement.AllMembers.Remove(g.positions[0]), 0, time.Now())
		other.addNotice(g.positions[1], time.Now())
		applyMembers(other, placement.AllMembers.Remove(g.positions[0]).Remove(g.positions[1]), 0, time.Now())
		require.NotZero(t, other.getPlannedMembers())
		g.scheduler.HandleDrainNotice(g.positions[1])
		g.runEpoch(2*minPendingAge, 0, 1)
		require.Zero(t, g.scheduler.agent.members.getPlannedMembers())
		require.Zero(t, other.getPlannedMembers())
		require.Empty(t, g.getTargets())
	})
}

func TestLateItemsOfTwoWritesDoNotEndAHoldOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startScheduledGroup(t, 7)
		g.removeItem(t, 0)
		g.scheduler.HandleDrainNotice(g.positions[1])
		g.runEpoch(minPendingAge/2, 1)
		// The owner learns of a write of which no item has arrived.
		records := g.scheduler.agent.Replica
		record, err := records.GetRecord(g.name.Key)
		require.NoError(t, err)
		record.Committed.Ballot.Time++
		record.Committed.State.WriteID[0]++
		require.NoError(t, records.MergeRecord(&register.Record{Path: record.Path, Committed: record.Committed}))
		time.Sleep(minPendingAge)
		require.NotZero(t, g.scheduler.agent.members.getPlannedMembers())
		time.Sleep(2 * minPendingAge)
		require.Zero(t, g.scheduler.agent.members.getPlannedMembers(), "the items of the second write are still missing")
	})
}
