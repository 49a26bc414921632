package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

var hotPathSeedsFlag = flag.Uint64("hot-path-seeds", 6, "the number of clusters in each test of a contended path")

// startRequestLoops makes each client repeat a request of kind for duration. The result counts the outcomes so far.
func (w *world) startRequestLoops(clients []*client, kind history.Kind, duration time.Duration) map[history.Outcome]int {
	outcomeCounts, endTime := map[history.Outcome]int{}, w.now+duration
	var sendRequest func(*client)
	sendRequest = func(c *client) {
		c.runRequest(w.paths[0], kind, defaultTimeout, func(outcome history.Outcome) {
			if outcomeCounts[outcome]++; w.now < endTime {
				c.scheduleEvent(time.Millisecond, func() { sendRequest(c) })
			}
		})
	}
	for _, c := range clients {
		sendRequest(c)
	}
	return outcomeCounts
}

// startHotPathWorld returns a cluster with equal clocks and one secret. Each link between sites
// takes between half of maxLatency and maxLatency in one direction.
func startHotPathWorld(t *testing.T, seed uint64, maxLatency time.Duration) (*world, []*client) {
	w, _, clients := startFaultlessWorld(t, firstMoveSeed+seed)
	for a := range w.latencies {
		for b := range a {
			w.latencies[a][b] = maxLatency - w.drawDuration(maxLatency/2)
			w.latencies[b][a] = w.latencies[a][b]
		}
	}
	for host := range w.clockOffsets {
		w.clockOffsets[host] = 10 * time.Second // No drawn offset is larger.
	}
	w.runConcurrently(clients[:1], history.Put, defaultTimeout)
	return w, clients
}

// runSeeds runs test in parallel for the seeds below -hot-path-seeds, and for formerFailures.
func runSeeds(t *testing.T, formerFailures []uint64, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range *hotPathSeedsFlag {
		formerFailures = append(formerFailures, seed)
	}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(formerFailures))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestCheckAndSetsTimeOutNoPut(t *testing.T) {
	runSeeds(t, []uint64{33, 63}, func(t *testing.T, seed uint64) {
		w, clients := startHotPathWorld(t, seed, 100*time.Millisecond)
		w.startRequestLoops(clients[1:], history.CheckAndSet, time.Hour)
		for range 6 {
			outcomes := w.runConcurrently(clients[:1], history.Put, defaultTimeout)
			require.NoError(t, w.checker.violation)
			require.Equal(t, []history.Outcome{history.Succeeded}, outcomes)
		}
	})
}

// The site of the first relay stops after 1 s.
func TestSiteFailureLeavesNoCheckAndSetIndeterminate(t *testing.T) {
	runSeeds(t, []uint64{15}, func(t *testing.T, seed uint64) {
		w, clients := startHotPathWorld(t, seed, 100*time.Millisecond)
		outcomeCounts := w.startRequestLoops(clients, history.CheckAndSet, 3*time.Second)
		w.runFor(time.Second)
		layout := w.clusterMap.GetLayout(w.paths[0].key)
		group, isFound := w.clusterMap.FindDelegateGroup(layout.Key)
		if !isFound {
			group = layout.Primaries[layout.Key[2]%placement.StripeCount]
		}
		w.restartMachines(w.listMachines(group, placement.AllMembers), time.Hour)
		w.runFor(2 * defaultTimeout)
		w.checker.checkHistory(w.paths[0])
		require.NoError(t, w.checker.violation)
		require.Zero(t, outcomeCounts[history.Indeterminate], "outcomes: %v", outcomeCounts)
	})
}

// The clocks of all hosts are up to 10 s apart, and the load outlasts the retention of decisions.
func TestClockSkewFailsNoCheckAndSet(t *testing.T) {
	runSeeds(t, []uint64{2}, func(t *testing.T, seed uint64) {
		w, _, clients := startFaultlessWorld(t, firstMoveSeed+seed)
		for host := range w.clockOffsets {
			w.clockOffsets[host] = w.drawDuration(10 * time.Second)
		}
		w.runConcurrently(clients[:1], history.Put, defaultTimeout)
		outcomeCounts := w.startRequestLoops(clients, history.CheckAndSet, 5*time.Second)
		w.runFor(2 * defaultTimeout)
		w.checker.checkHistory(w.paths[0])
		require.NoError(t, w.checker.violation)
		require.Zero(t, outcomeCounts[history.Indeterminate]+outcomeCounts[history.Refused], "outcomes: %v", outcomeCounts)
	})
}

// A jump of a clock leaves the ballots of a path 100 s ahead, and two workers compete for it.
func TestPutSucceedsAfterAClockHasMovedTheBallotsAhead(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 1093001, 1)
}

// Every 3 s, as many voters restart as a drain permits. With an odd seed, each client is its own delegate.
func TestRestartsFailNoContendedWrite(t *testing.T) {
	runSeeds(t, []uint64{1, 9, 21}, func(t *testing.T, seed uint64) {
		w, clients := startHotPathWorld(t, seed, 30*time.Millisecond)
		if seed%2 == 1 {
			for _, e := range w.endpoints {
				e.isDead = e.isDead || e.host >= firstWorkerHost && e.host < firstWorkerHost+workerCount
			}
			w.runFor(12 * time.Second)
		}
		w.syncTime = 40 * time.Millisecond
		puts := w.startRequestLoops(clients[:2], history.Put, 12*time.Second)
		checkAndSets := w.startRequestLoops(clients[2:3], history.CheckAndSet, 12*time.Second)
		for step := range 4 {
			first := placement.MemberIndex((2*uint64(step) + seed) % placement.GroupSize)
			for stripe, group := range w.clusterMap.GetPrimaries(w.paths[0].key) {
				members := placement.MemberSet(0).Add(first)
				if stripe%2 == step%2 {
					members = members.Add((first + 1) % placement.GroupSize)
				}
				w.restartMachines(w.listMachines(group, members), 700*time.Millisecond)
			}
			w.runFor(3 * time.Second)
		}
		w.runFor(defaultTimeout)
		w.checker.checkHistory(w.paths[0])
		require.NoError(t, w.checker.violation)
		for _, counts := range []map[history.Outcome]int{puts, checkAndSets} {
			require.Zero(t, counts[history.Indeterminate]+counts[history.Refused], "outcomes: %v", counts)
		}
	})
}
