package sim

import (
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	counterSlowMembers counter = "slow-member faults"
	counterSlowSites   counter = "slow-site faults"
)

// drawSlowDuration returns a duration in which a coordinator sees enough late replies to avoid their sender.
func (w *world) drawSlowDuration() time.Duration {
	return max(w.drawFaultDuration(), w.drawDuration(w.faultPeriod+time.Second-w.now))
}

func (w *world) slowMembers() {
	w.counters[counterSlowMembers]++
	hosts := getHosts(w.drawGroup(), w.drawMembers(1+w.random.IntN(3)))
	w.delayReplies(hosts, w.drawLogDuration(10*time.Millisecond, 400*time.Millisecond), w.drawSlowDuration())
}

// delayReplies leaves the measured round trips of hosts as they are, as a slow disk does.
func (w *world) delayReplies(hosts hostSet, delay, duration time.Duration) {
	w.addLinkFaults(duration, &linkFault{senders: hosts, receivers: ^hosts, delay: delay})
}

func (w *world) slowSite() {
	w.counters[counterSlowSites]++
	hosts := w.getSiteHosts(w.drawGroup())
	w.lengthenRoutes(hosts, w.drawLogDuration(20*time.Millisecond, 200*time.Millisecond), w.drawSlowDuration())
}

// lengthenRoutes adds delay in each direction between hosts and all others.
func (w *world) lengthenRoutes(hosts hostSet, delay, duration time.Duration) {
	w.addLinkFaults(duration,
		&linkFault{senders: hosts, receivers: ^hosts, delay: delay, isMeasured: true},
		&linkFault{senders: ^hosts, receivers: hosts, delay: delay, isMeasured: true})
}

// measureSlowestOperation performs count operations, one after another, and returns the longest virtual time of one.
func (c *client) measureSlowestOperation(t *testing.T, kind history.Kind, count int) (longest time.Duration) {
	t.Helper()
	w := c.world
	for range count {
		startedAt, isDone := w.now, false
		c.runRequest(w.paths[0], kind, defaultTimeout, func(outcome history.Outcome) {
			if isDone = true; outcome != history.Succeeded {
				t.Errorf("%s at %v is %s", kind, startedAt, outcome)
			}
		})
		w.runUntil(2*defaultTimeout, func() bool { return isDone })
		longest = max(longest, w.now-startedAt)
		w.runFor(200 * time.Millisecond)
	}
	return longest
}

// startQuietWorld starts a cluster without faults, and returns the layout of its first path. The first
// client host is in the site of stripe 0, and later stripes are farther. The scenario of seed must
// select 5 sites, so that a stripe can avoid one.
func startQuietWorld(seed uint64) (*world, *placement.Layout) {
	w := newWorld(runOptions{seed: seed})
	w.stopRandomFaults()
	w.syncTime, w.congestion, w.contentionHintRate, w.clockRate = time.Millisecond, 0, 0, 1
	w.latencies = [maxSiteCount][maxSiteCount]time.Duration{}
	layout := w.clusterMap.GetLayout(w.paths[0].key)
	for distance, group := range append(layout.Primaries[:], w.clusterMap.ListHandoffGroups(layout.Key)...) {
		latency := time.Duration(1+distance) * time.Millisecond
		w.latencies[layout.Primaries[0]][group], w.latencies[group][layout.Primaries[0]] = latency, latency
	}
	w.sites[len(w.machines)] = int(layout.Primaries[0])
	w.startCluster()
	w.runFor(2 * time.Second)
	return w, &layout
}

func TestOperationsStopWaitingForSlowNodes(t *testing.T) {
	t.Parallel()
	// The delay is below every timeout, so only the selection by reply times can avoid it.
	const delay = 250 * time.Millisecond
	for name, inject := range map[string]func(*world, *placement.Layout){
		"member": func(w *world, layout *placement.Layout) {
			w.delayReplies(1<<getHost(layout.GetNode(0, 0)), delay, time.Hour)
		},
		"two members of a group": func(w *world, layout *placement.Layout) {
			w.delayReplies(getHostsAt(layout, 0, 0, 5), delay, time.Hour)
		},
		"one member of each group": func(w *world, layout *placement.Layout) {
			for stripe := range layout.Primaries {
				w.delayReplies(getHostsAt(layout, stripe, 5), delay, time.Hour)
			}
		},
		"site": func(w *world, layout *placement.Layout) {
			w.lengthenRoutes(getHosts(layout.Primaries[1], placement.AllMembers), delay, time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, layout := startQuietWorld(firstMoveSeed)
			defer w.stopTasks()
			host := hostIndex(len(w.machines))
			c := &client{endpoint: w.newClientEndpoint(host)}
			c.measureSlowestOperation(t, history.Put, 5)
			c.measureSlowestOperation(t, history.Get, 5)
			quiet := map[history.Kind]time.Duration{}
			kinds := []history.Kind{history.Get, history.Put}
			for _, kind := range kinds {
				quiet[kind] = c.measureSlowestOperation(t, kind, 10)
			}
			inject(w, layout)
			for _, kind := range kinds {
				first := c.measureSlowestOperation(t, kind, 10)
				later := c.measureSlowestOperation(t, kind, 10)
				t.Logf("%s: %v when quiet, %v at first, then %v", kind, quiet[kind], first, later)
				if limit := 2 * quiet[kind]; later > limit {
					t.Errorf("the slowest %s takes %v after the adaptation, expected at most %v", kind, later, limit)
				}
			}
			if w.checker.violation != nil {
				t.Error(w.checker.violation)
			}
		})
	}
}
