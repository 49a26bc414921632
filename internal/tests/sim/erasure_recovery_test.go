package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

// restartHandoffGroup stops the handoff group of a put, and starts 6 homes again, which are too few to catch up.
// It returns the number of the put's items a minute later, and a function that counts them after a start of all.
func restartHandoffGroup(t *testing.T, beforeCrash, afterCrash func(*handoffScenario)) (itemCount int, completeRestart func() int) {
	t.Helper()
	w, layout := startPolledWorld()
	t.Cleanup(w.stopTasks)
	s := &handoffScenario{client: &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}, t: t, path: w.paths[0]}
	w.cutOffGroup(layout.Primaries[3])
	w.runFor(2 * time.Second)
	s.runWrite(history.Put)
	value := s.path.chosen.State.Value
	w.runFor(time.Minute)
	beforeCrash(s)
	holder := value.Locations[3].HandoffGroup
	var machines []*machine
	for _, member := range placement.GetPositions(layout.Key, holder) {
		machines = append(machines, w.getMachine(placement.NodeID{Group: holder, Member: member}))
		machines[len(machines)-1].crashNode()
	}
	afterCrash(s)
	w.runFor(10 * time.Second) // No commit notice is in flight at the start.
	startMachines := func(started []*machine) int {
		for _, m := range started {
			m.startNode(false)
		}
		w.runFor(time.Minute)
		require.NoError(t, w.checker.violation)
		return w.countItems(value.WriteID)
	}
	itemCount = startMachines(machines[:placement.MinActiveMemberCount-1])
	require.False(t, machines[0].life.replica.IsReady())
	return itemCount, func() int { return startMachines(machines[placement.MinActiveMemberCount-1:]) }
}

func skipStep(*handoffScenario) {}

func TestHandoffGroupErasesBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	itemCount, _ := restartHandoffGroup(t, skipStep, func(s *handoffScenario) { s.runWrite(history.Destroy) })
	require.Equal(t, 1, itemCount, "only the home that stays down keeps its item")

	itemCount, _ = restartHandoffGroup(t, skipStep, skipStep)
	require.Equal(t, placement.StripeCount*placement.SlotsPerStripe, itemCount, "items of a write that has not ended")
}

// The group stops between the commit of a destroy and the erasure.
func TestInterruptedErasureResumesBeforeTheCatchUp(t *testing.T) {
	t.Parallel()
	itemCount, completeRestart := restartHandoffGroup(t, func(s *handoffScenario) {
		s.runWrite(history.Destroy)
		s.world.runFor(1500 * time.Millisecond)
	}, skipStep)
	require.Equal(t, 1, itemCount, "only the home that stays down keeps its item")
	require.Zero(t, completeRestart())
}

// A primary group is down during a destroy, and too few of its members return to catch up.
func TestPrimaryGroupErasesAMissedDestroyBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	w, layout := startPolledWorld()
	t.Cleanup(w.stopTasks)
	s := &handoffScenario{client: &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}, t: t, path: w.paths[0]}
	s.runWrite(history.Put)
	writeID := s.path.chosen.State.WriteID
	w.runFor(time.Minute)
	var machines []*machine
	for _, member := range placement.GetPositions(layout.Key, layout.Primaries[3]) {
		machines = append(machines, w.getMachine(placement.NodeID{Group: layout.Primaries[3], Member: member}))
		machines[len(machines)-1].crashNode()
	}
	s.runWrite(history.Destroy)
	w.runFor(10 * time.Second) // No commit notice is in flight at the start.
	for _, m := range machines[:placement.MinActiveMemberCount-1] {
		m.startNode(false)
	}
	w.runFor(3 * time.Minute)
	require.NoError(t, w.checker.violation)
	require.False(t, machines[0].life.replica.IsReady())
	require.Equal(t, 1, w.countItems(writeID), "only the home that stays down keeps its item")
}
