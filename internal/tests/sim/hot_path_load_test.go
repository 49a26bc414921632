package sim

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

var hotPathTableFlag = flag.Bool("hot-path-table", false, "print the latencies of one path at several write rates")

// getReferenceMap returns the placement by distance of the reference topology, with one group in each site.
var getReferenceMap = sync.OnceValue(func() *placement.Map {
	reference := topology.GetReference()
	sites, groups := make([]placement.Site, len(reference.Sites)), make([]placement.Group, len(reference.Sites))
	for index, site := range reference.Sites {
		sites[index], groups[index].Site = placement.Site{Name: site.Name, Region: site.Region}, index
	}
	roundTrips := placement.NewRoundTrips(len(sites), reference.GetRoundTripTime)
	clusterMap, err := placement.NewMapByDistance(make([]byte, placement.SaltSize), sites, groups, roundTrips)
	requireNoError(err)
	return clusterMap
})

// addRoundTripsToMap lets the clients choose relays outside the primary groups of a path.
func (w *world) addRoundTripsToMap() {
	clusterMap := *w.clusterMap
	roundTrips := placement.NewRoundTrips(len(clusterMap.Sites), func(first, second int) time.Duration {
		return 2 * w.latencies[first][second]
	})
	clusterMap.Distance = &placement.DistancePlan{RoundTrips: roundTrips, Target: clusterMap.Ranges}
	w.clusterMap, w.maps[0] = &clusterMap, &clusterMap
}

// siteGateway is a client and a worker in one site of the reference topology.
type siteGateway struct {
	*endpoint
	// roundTrips holds those to the primary groups of the path, ascending.
	roundTrips                      []time.Duration
	readContention, writeContention contentionCounter
}

// contentionCounter predicts contention by the rule of the client library.
type contentionCounter int

func (c *contentionCounter) isContended() bool { return *c > 8 }

func (c *contentionCounter) recordResult(isContended bool) {
	if isContended {
		*c = min(*c+8, 31)
	} else {
		*c = max(*c-1, 0)
	}
}

// newReferenceWorld returns a world without faults in which the first path has the sites that the reference
// map gives the key of seed. The fifth group is in the site of its delegate, or of its first handoff group.
func newReferenceWorld(seed uint64, hasWorkers bool) (*world, []*siteGateway) {
	w, reference := newWorld(runOptions{seed: firstMoveSeed + seed%(membershipPeriod/2)}), getReferenceMap()
	w.stopRandomFaults()
	w.syncTime, w.congestion, w.deathRate, w.clockRate = 4*time.Millisecond, 0, 0, 1
	w.latencies, w.clockOffsets = [maxSiteCount][maxSiteCount]time.Duration{}, [maxHostCount]time.Duration{}

	key, clusterMap := reference.HashPath(fmt.Sprint(seed)), *w.clusterMap
	sites, primaries := reference.GetPrimaries(key), clusterMap.GetPrimaries(w.paths[0].key)
	fifthSite, _ := reference.FindDelegateGroup(key)
	if slices.Contains(sites[:], fifthSite) {
		fifthSite = reference.ListHandoffGroups(key)[0]
	}
	clusterMap.Sites, clusterMap.Distance, clusterMap.Groups = reference.Sites, reference.Distance, slices.Clone(clusterMap.Groups)
	siteHosts := make([]hostSet, len(reference.Sites))
	for group := range placement.GroupID(len(clusterMap.Groups)) {
		site := int(fifthSite)
		if stripe := slices.Index(primaries[:], group); stripe >= 0 {
			site = int(sites[stripe])
		}
		clusterMap.Groups[group].Site, siteHosts[site] = site, getHosts(group, placement.AllMembers)
	}
	w.clusterMap, w.maps = &clusterMap, []*placement.Map{&clusterMap}
	for site := range siteHosts {
		siteHosts[site] |= 1 << (len(w.machines) + site)
		for other := range site {
			delay := reference.Distance.RoundTrips.Get(site, other) / 2
			w.faults = append(w.faults,
				&linkFault{senders: siteHosts[site], receivers: siteHosts[other], delay: delay, isMeasured: true},
				&linkFault{senders: siteHosts[other], receivers: siteHosts[site], delay: delay, isMeasured: true})
		}
		w.faults = append(w.faults,
			&linkFault{senders: siteHosts[site], receivers: siteHosts[site], delay: 100 * time.Microsecond, isMeasured: true})
	}
	w.startNodes()
	gateways := make([]*siteGateway, len(siteHosts))
	for site := range gateways {
		g := &siteGateway{endpoint: w.newClientEndpoint(hostIndex(len(w.machines) + site))}
		for _, primary := range sites {
			g.roundTrips = append(g.roundTrips, reference.Distance.RoundTrips.Get(site, int(primary)))
		}
		slices.Sort(g.roundTrips)
		if hasWorkers {
			delegation.StartWorker(g.coordinator)
		}
		gateways[site] = g
	}
	w.runFor(2 * time.Second)
	return w, gateways
}

// latencySamples holds the measured operations of one kind, and their floors.
type latencySamples struct {
	latencies, floors []time.Duration
	failureCount      int
}

func getPercentile(samples []time.Duration, percent int) time.Duration {
	slices.Sort(samples)
	return samples[len(samples)*percent/100].Round(time.Millisecond)
}

func (s *latencySamples) String() string {
	return fmt.Sprintf("%d, %d failed, p50/p90/p99 %v/%v/%v, floor p99 %v", len(s.latencies), s.failureCount,
		getPercentile(s.latencies, 50), getPercentile(s.latencies, 90), getPercentile(s.latencies, 99), getPercentile(s.floors, 99))
}

func (g *siteGateway) putSecret(ctx context.Context, path *pathRecord, operation *history.Operation) {
	w := g.world
	operation.Value = w.random.Uint64() | 1
	result, err := g.coordinator.RetryWrite(ctx, register.Command{Kind: register.CommandPut},
		func(command register.Command) (register.WriterResult, error) {
			_, _ = w.entropy.Read(command.WriteID[:]) // ChaCha8 never fails.
			split, err := sharing.SplitSecret(w.entropy, path.name, command.WriteID, command.WriteID[:])
			requireNoError(err)
			w.checker.addWrite(&writeRecord{
				id: command.WriteID, path: path, value: operation.Value, secret: command.WriteID[:], split: split,
			})
			isContended := g.writeContention.isContended()
			result := g.coordinator.Write(ctx, path.name, func(environment register.Environment, m *placement.Map) *register.Writer {
				return register.NewWriter(environment, m, path.name, command, split, isContended)
			})
			g.writeContention.recordResult(result.IsContended)
			return result, nil
		})
	requireNoError(err)
	if result.Status == register.StatusApplied {
		operation.Outcome, operation.Version = history.Succeeded, result.Version
	}
}

func (g *siteGateway) getSecret(ctx context.Context, path *pathRecord, operation *history.Operation) {
	result := g.coordinator.Read(ctx, path.name, g.readContention.isContended())
	g.readContention.recordResult(result.IsContended)
	if operation.Outcome = history.Refused; result.IsAnswered {
		operation.Outcome, operation.Version = history.Succeeded, result.Value.Version
	}
	if result.Value.IsReadable() {
		operation.Value = g.world.checker.checkSecret(path, result)
	}
}

// hotPathLoad is an open loop on one path, from all sites.
type hotPathLoad struct {
	writesPerSecond, readsPerSecond float64
	warmup, duration                time.Duration
	hasNoWorkers                    bool
	// injectFault, if set, runs at the end of the warmup. The gateway of the delegate then has no load.
	injectFault   hotPathFault
	reads, writes latencySamples
}

// applyLoad adds the samples of the world of seed.
func (l *hotPathLoad) applyLoad(t *testing.T, seed uint64) {
	t.Helper()
	w, gateways := newReferenceWorld(seed, !l.hasNoWorkers)
	defer w.stopTasks()
	path, rate, measuredFrom, runningCount := w.paths[0], l.writesPerSecond+l.readsPerSecond, w.now+l.warmup, 0
	if l.injectFault != nil {
		group, _ := w.clusterMap.FindDelegateGroup(path.key)
		site := w.clusterMap.GetSite(group)
		delegate := gateways[site]
		gateways = slices.Delete(gateways, site, site+1)
		w.scheduleEvent(l.warmup, func() { l.injectFault(w, delegate, getHosts(group, placement.AllMembers)) })
	}
	for w.now < measuredFrom+l.duration && w.checker.violation == nil {
		w.runFor(time.Duration(w.random.ExpFloat64() / rate * float64(time.Second)))
		g := drawElement(w, gateways)
		operation := &history.Operation{Kind: history.Get, Outcome: history.Indeterminate, CalledAt: w.now}
		runOperation, samples, floor := g.getSecret, &l.reads, g.roundTrips[placement.WriteGroupCount-1]
		if w.drawEvent(l.writesPerSecond / rate) {
			operation.Kind, runOperation, samples, floor = history.Put, g.putSecret, &l.writes, 2*floor+slices.Max(g.roundTrips)
		}
		path.operations = append(path.operations, operation)
		runningCount++
		g.startTask(func() {
			ctx, cancel := g.WithTimeout(context.Background(), defaultTimeout)
			defer cancel()
			runOperation(ctx, path, operation)
			if operation.ReturnedAt, runningCount = w.now, runningCount-1; operation.Outcome != history.Succeeded {
				samples.failureCount++
			}
			if operation.CalledAt >= measuredFrom {
				samples.latencies = append(samples.latencies, w.now-operation.CalledAt)
				samples.floors = append(samples.floors, floor)
			}
		})
	}
	w.runUntil(2*defaultTimeout, func() bool { return runningCount == 0 })
	if w.checker.checkHistory(path); w.checker.violation != nil {
		t.Errorf("seed %d: %v", seed, w.checker.violation)
	}
}

// farthestSeed selects a path whose primary sites are in the two most distant regions.
const farthestSeed = 1

// uniformWriteFloor is the 99th percentile of the write floor on the reference topology.
const uniformWriteFloor = 234 * time.Millisecond

func TestHotPathLatencyIsNearItsFloor(t *testing.T) {
	t.Parallel()
	load := hotPathLoad{writesPerSecond: 100, readsPerSecond: 200, warmup: time.Second, duration: 2 * time.Second}
	load.applyLoad(t, farthestSeed)
	load.writes.requireP99(t, "writes", 2*uniformWriteFloor)
	load.reads.requireP99(t, "reads", getPercentile(load.reads.floors, 99)*115/100)
}

func (s *latencySamples) requireP99(t *testing.T, name string, limit time.Duration) {
	t.Helper()
	if s.failureCount > 0 || getPercentile(s.latencies, 99) > limit {
		t.Errorf("%s: %v; expected no failure and a p99 of at most %v", name, s, limit)
	}
}

// hotPathFault receives the gateway and the nodes in the site that orders the writes.
type hotPathFault func(w *world, delegate *siteGateway, relays hostSet)

func (w *world) cutLinks(first, second hostSet) {
	w.addLinkFaults(time.Hour, &linkFault{senders: first, receivers: second}, &linkFault{senders: second, receivers: first})
}

var hotPathFaults = map[string]hotPathFault{
	"dead gateway": func(_ *world, delegate *siteGateway, _ hostSet) { delegate.isDead = true },
	"isolated site": func(w *world, delegate *siteGateway, relays hostSet) {
		w.cutLinks(relays|1<<delegate.host, ^(relays | 1<<delegate.host))
	},
	// Every second gateway uses another relay.
	"two delegates": func(w *world, delegate *siteGateway, relays hostSet) {
		w.cutLinks(hostSet(0b0101_0101_0101<<len(w.machines))&^(1<<delegate.host), relays)
	},
}

func TestHotPathSurvivesTheLossOfItsDelegate(t *testing.T) {
	t.Parallel()
	for name, fault := range hotPathFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := hotPathLoad{writesPerSecond: 50, warmup: time.Second, duration: 3 * time.Second, injectFault: fault}
			load.applyLoad(t, farthestSeed)
			load.writes.requireP99(t, "writes", 1200*time.Millisecond)
		})
	}
}

func TestHotPathTable(t *testing.T) {
	if !*hotPathTableFlag {
		t.Skip("needs -hot-path-table")
	}
	loads := map[string]hotPathLoad{
		"0.1":        {writesPerSecond: 0.1, readsPerSecond: 0.5, duration: 100 * time.Second},
		"no workers": {writesPerSecond: 30, readsPerSecond: 30, duration: 10 * time.Second, hasNoWorkers: true},
	}
	for _, rate := range []time.Duration{1, 10, 300} {
		loads[fmt.Sprint(int(rate))] = hotPathLoad{
			writesPerSecond: float64(rate), readsPerSecond: float64(min(5*rate, 300)),
			warmup: max(30*time.Second/rate, time.Second), duration: max(100*time.Second/rate, time.Second),
		}
	}
	for name, fault := range hotPathFaults {
		loads[name] = hotPathLoad{
			writesPerSecond: 150, readsPerSecond: 50, warmup: time.Second, duration: 5 * time.Second, injectFault: fault,
		}
	}
	for name, load := range loads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(6) {
				load.applyLoad(t, seed)
			}
			t.Logf("%s: writes %v; reads %v", name, &load.writes, &load.reads)
		})
	}
}
