package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

// Three groups return from snapshots while the accepts of a put are delayed, so only the fourth accepts it.
// They then copy its proposal, as in a recovery.
func TestAcknowledgedVersionIsKeptAndRepairedBelowAPutWithoutItems(t *testing.T) {
	t.Parallel()
	const recoveryTime = 8 * time.Second
	w := newWorld(runOptions{seed: firstWorkerlessOffset})
	defer w.stopTasks()
	w.stopRandomFaults()
	w.deathRate, w.contentionHintRate, w.clockRate = 0, 0, 1
	w.startCluster()
	w.runFor(2 * time.Second)
	layout, host := w.clusterMap.GetLayout(w.paths[0].key), hostIndex(len(w.machines))
	newClient := func() *client { return &client{endpoint: w.newClientEndpoint(host)} }
	getRecord := func(m *machine) register.Record {
		record, err := m.life.replica.GetRecord(layout.Key)
		require.NoError(t, err)
		return record
	}
	require.Equal(t, history.Succeeded, newClient().runUntilReturn(history.Put).Outcome)
	w.runFor(defaultTimeout)
	snapshotWriteCounts := map[*machine]int{}
	for _, m := range w.machines {
		snapshotWriteCounts[m] = m.disk.durableCount
	}

	writer, messageCount := newClient(), 0
	writer.beforeSend = func() {
		if messageCount++; messageCount == placement.StripeCount*placement.SlotsPerStripe+1 {
			w.addLinkFaults(time.Second, &linkFault{senders: 1 << host, receivers: ^hostSet(0), delay: 3 * recoveryTime})
		}
	}
	writer.runRequest(w.paths[0], history.Put, defaultTimeout, func(history.Outcome) {})
	w.runFor(250 * time.Millisecond)
	writer.isDead = true
	for _, group := range layout.Primaries[1:] {
		machines := w.listMachines(group, placement.AllMembers)
		w.restartMachines(machines, 0)
		for _, m := range machines {
			m.disk.truncateLog(snapshotWriteCounts[m])
			m.hasLostData = true
		}
		w.runFor(recoveryTime)
	}
	w.runFor(time.Second)
	source := getRecord(w.getMachine(layout.GetNode(0, 0)))
	require.NotNil(t, source.Accepted)
	w.paths[0].lostWrite = &lostWrite{id: source.Accepted.State.WriteID, predecessor: source.Committed.State.WriteID}
	for _, group := range layout.Primaries[1:] {
		for _, m := range w.listMachines(group, placement.AllMembers) {
			require.Nil(t, getRecord(m).Accepted)
			require.NoError(t, m.life.replica.MergeRecord(&source))
		}
	}

	expectFirstVersion := func(step string) {
		for stripe := range layout.Primaries {
			for position := range placement.SlotsPerStripe {
				m := w.getMachine(layout.GetNode(stripe, position))
				require.True(t, new(getRecord(m)).Committed.State.HasWrite(source.Committed.State.WriteID), "node %v %s", m.id, step)
				require.True(t, m.life.replica.HasItem(source.Committed.State.WriteID), "node %v %s", m.id, step)
			}
		}
	}
	w.runFor(20 * time.Second)
	expectFirstVersion("after the vote queries")
	w.startWorkers()
	w.runFor(40 * time.Second)
	expectFirstVersion("after the ballots of the workers")
	w.replaceMachines([]*machine{w.getMachine(layout.GetNode(1, 0))})
	expectFirstVersion("after the repair of a lost disk")

	require.True(t, w.paths[0].chosen.State.IsLost)
	require.Equal(t, history.Refused, newClient().runUntilReturn(history.Get).Outcome)
	require.Equal(t, history.Succeeded, newClient().runUntilReturn(history.Put).Outcome)
	require.EqualValues(t, 3, newClient().runUntilReturn(history.Get).Version)
	w.checker.checkHistory(w.paths[0])
	require.NoError(t, w.checker.violation)
}
