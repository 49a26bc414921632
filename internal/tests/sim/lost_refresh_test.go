package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

// getAcceptors returns the voters of path that hold an uncommitted proposal.
func (w *world) getAcceptors(path *pathRecord) (acceptors placement.VoterSet) {
	for stripe, group := range w.clusterMap.GetPrimaries(path.key) {
		for _, m := range w.listMachines(group, placement.AllMembers) {
			record, err := m.life.replica.GetRecord(path.key)
			if requireNoError(err); record.Accepted != nil {
				acceptors[stripe] = acceptors[stripe].Add(m.id.Member)
			}
		}
	}
	return acceptors
}

// loseRefresh has a write quorum accept the refresh of version 1 of path, and its dealer die. Two groups and
// the share homes of a third then return to their earlier disks, which leaves the refresh 4 shares.
func (w *world) loseRefresh(path *pathRecord) {
	layout, snapshotSizes := w.clusterMap.GetLayout(path.key), map[*machine]int{}
	for _, m := range w.machines {
		snapshotSizes[m] = m.disk.durableCount
	}
	e := w.newClientEndpoint(hostIndex(len(w.machines)))
	e.beforeSend = func() { e.isDead = e.isDead || layout.IsWriteQuorum(w.getAcceptors(path)) }
	target := refresh.Target{Path: path.name, WriteID: path.chosen.State.FindVersion(1).WriteID}
	e.startTask(func() { _, _ = e.newDealer().RefreshPath(context.Background(), target) })
	w.runUntil(defaultTimeout, func() bool { return e.isDead })

	stripes, acceptors := []int{0, 1, 2, 3}, w.getAcceptors(path)
	slices.SortStableFunc(stripes, func(a, b int) int { return acceptors[b].Count() - acceptors[a].Count() })
	var restored []*machine
	for position := range placement.SharesPerStripe {
		restored = append(restored, w.getMachine(layout.GetNode(stripes[1], position)))
	}
	for _, stripe := range stripes[2:] {
		restored = append(restored, w.listMachines(layout.Primaries[stripe], placement.AllMembers)...)
	}
	w.restartMachines(restored, 0)
	for _, m := range restored {
		m.disk.truncateLog(snapshotSizes[m])
		m.hasLostData = true
	}
}

func TestLostRefreshKeepsItsVersionAndBlocksNoWrite(t *testing.T) {
	t.Parallel()
	for name, versionCount := range map[string]int{"latest": 1, "retained": 2} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(runOptions{seed: firstHistorySeed + firstWorkerlessOffset + 1})
			defer w.stopTasks()
			w.stopRandomFaults()
			w.deathRate, w.contentionHintRate, w.clockRate, w.faultPeriod = 0, 0, 1, 0
			w.policy = register.Policy{MaxVersions: 5, Retention: register.Timestamp(longRetention.Microseconds())}
			w.startCluster()
			path := w.paths[0]
			runRequest := func(kind history.Kind, version uint64) (outcome history.Outcome) {
				c := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
				c.runVersionRequest(path, kind, version, defaultTimeout, func(result history.Outcome) { outcome = result })
				w.runFor(defaultTimeout + time.Second)
				require.NoError(t, w.checker.violation)
				return outcome
			}
			w.runFor(2 * time.Second)
			for range versionCount {
				require.Equal(t, history.Succeeded, runRequest(history.Put, 0))
			}

			w.loseRefresh(path)
			w.runFor(time.Minute)
			require.Equal(t, history.Succeeded, runRequest(history.Get, 1), "the read after the vote queries")
			w.startWorkers()
			w.runFor(time.Minute)
			require.Equal(t, history.Succeeded, runRequest(history.Get, 1), "the read after the ballots of the workers")
			require.Equal(t, history.Succeeded, runRequest(history.Put, 0))
			require.Equal(t, history.Succeeded, runRequest(history.Get, 1), "the read after a put")

			require.Equal(t, history.Succeeded, runRequest(history.Destroy, 1))
			require.Equal(t, history.Succeeded, runRequest(history.Put, 0))
			require.Equal(t, history.Succeeded, runRequest(history.Get, 0))
			w.checker.checkHistory(path)
			require.NoError(t, w.checker.violation)
		})
	}
}
