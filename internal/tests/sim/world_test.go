package sim

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
)

const (
	maxSiteCount = regionSiteCount
	// handoffSiteCount is the number of sites of a cluster without regions that can hand off a stripe.
	handoffSiteCount = 5
	// rangeCount is the number of key ranges in use. The cluster map lists only
	// these, which makes catch-up cheap, and the paths are chosen to fall into them.
	rangeCount = 8
	// defaultFaultPeriod is the virtual time in which faults and operations start.
	defaultFaultPeriod = 6 * time.Second
	maxOperationCount  = 120
	// returnTimeout is the virtual time in which the operations of the fault period must return.
	returnTimeout = time.Minute
	// membershipPeriod is the distance between seeds that run the production
	// membership machine. The others use the oracle.
	membershipPeriod = 128
)

// counter names a kind of event whose count shows what the runs covered. Each
// history.Outcome is also a counter.
type counter string

const (
	counterFaults          counter = "scheduled faults"
	counterLostDisks       counter = "lost disks"
	counterClientDeaths    counter = "client deaths"
	counterEpochs          counter = "epochs"
	counterCatchUps        counter = "catch-ups"
	counterGroupRecoveries counter = "group recovery requests"
	counterRebuiltItems    counter = "rebuilt items"
	counterReplays         counter = "replayed repair requests"
	counterDelegatedTasks  counter = "delegated tasks"
	counterExecutions      counter = "coordinator executions"
	counterSettledWrites   counter = "settled writes"
	counterRescans         counter = "seeds that needed the periodic rescan"
	counterFencedWrites    counter = "fenced writes"
)

// runOptions selects one run. Only seed and bug affect the execution.
type runOptions struct {
	seed uint64
	bug  bug
	// eventLog, if set, receives a line for each notable event.
	eventLog io.Writer
	// hashesPayloads adds the bytes of the messages to the trace digest.
	hashesPayloads bool
}

type runResult struct {
	violation   error
	traceDigest uint64
	counters    map[counter]int
}

// parameters are drawn once per seed. The rates are probabilities.
type parameters struct {
	clientCount int
	// clockRate speeds up the replicas' monotonic clocks, so that their timeouts
	// also expire during live writes.
	clockRate                                                   int64
	thinkTime, syncTime, congestion                             time.Duration
	repairDelay                                                 time.Duration
	readRate, contentionHintRate, shortTimeoutRate, deathRate   float64
	misjudgmentRate, slowSyncRate, slowPhaseRate                float64
	mapExchangeRate                                             float64
	stragglerRate, voteInterruptionRate, repairInterruptionRate float64
}

// world is the state of one run.
type world struct {
	runOptions
	parameters
	scheduler
	network
	entropy *rand.ChaCha8
	random  *rand.Rand
	// clusterMap is the last of maps, which holds every version.
	clusterMap *placement.Map
	maps       []*placement.Map
	operator   *operator
	lostGroup  *lostGroup
	machines   []*machine
	dealers    []*endpoint
	clients    []*endpoint
	endpoints  []*endpoint
	liars      hostSet
	// deniers vote honestly, and answer each read with an empty record.
	deniers hostSet
	paths   []*pathRecord
	epochs  epochSource
	checker checker
	// policy is that of each put.
	policy register.Policy

	clockOffsets         [maxHostCount]time.Duration
	highestTimestamp     register.Timestamp
	highestProposed      map[string]register.Ballot
	corruptingMachine    *machine
	destroyedGroups      []placement.GroupID
	isDetectionScheduled bool
	holdsNextCommit      bool
	faultPeriod          time.Duration
	operationCount       int
	lastActiveTerm       placement.Term
	traceDigest          uint64
	counters             map[counter]int
}

// clusterFixture is a cluster map with paths in distinct buckets of its key ranges.
type clusterFixture struct {
	clusterMap *placement.Map
	paths      []string
}

var getFixtures = sync.OnceValue(func() []clusterFixture {
	return []clusterFixture{newFixture(placement.StripeCount), newFixture(handoffSiteCount),
		newFixture(regionSiteCount)}
})

func newFixture(siteCount int) clusterFixture {
	sites, groups := make([]placement.Site, siteCount), make([]placement.Group, siteCount)
	for index := range sites {
		sites[index], groups[index].Site = placement.Site{Name: fmt.Sprint(index), Region: fmt.Sprint(index)}, index
		if siteCount == regionSiteCount {
			sites[index].Region = fmt.Sprint(index / 2)
		}
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	requireNoError(err)
	clusterMap.Ranges = clusterMap.Ranges[:rangeCount]
	fixture, isUsed := clusterFixture{clusterMap: clusterMap}, map[uint16]bool{}
	for index := 0; len(fixture.paths) < 128; index++ {
		path := fmt.Sprint("path", index)
		if key := clusterMap.HashPath(path); key.GetRange() < rangeCount && !isUsed[binary.BigEndian.Uint16(key[:])] {
			fixture.paths, isUsed[binary.BigEndian.Uint16(key[:])] = append(fixture.paths, path), true
		}
	}
	return fixture
}

// runSeed performs one run. Equal options give equal results.
func runSeed(options runOptions) (result runResult) {
	w := newWorld(options)
	defer func() {
		if value := recover(); value != nil {
			w.checker.reportViolation(errPanic, "%s", describePanic(value))
		}
		result = runResult{violation: w.checker.violation, traceDigest: w.traceDigest, counters: w.counters}
		w.stopTasks()
	}()
	w.startCluster()
	w.selectLiars()
	if options.hasLostWrite() {
		w.loseUnfinishedWrite()
	}
	checkErasures := func() {}
	if options.hasLostNotices() {
		checkErasures = w.startNoticeLoss()
	}
	for index := range w.clientCount {
		w.startClient(w.getClientHost(index))
	}
	for index := range w.random.IntN(maxDealerCount + 1) {
		w.startDealer(w.getClientHost(w.clientCount + index))
	}
	if options.getScenario() >= firstMoveSeed {
		w.startOperator()
	}
	if scenario := options.getScenario(); scenario >= firstRollbackSeed && scenario < firstMoveSeed {
		w.scheduleEvent(w.drawDuration(time.Second), w.rollBackTwoSites)
	}
	if options.isWorkerless() {
		w.scheduleWorkerlessFaults()
	}
	if options.hasRegions() {
		w.scheduleRegionFaults()
	}
	if !options.hasRegions() || w.drawEvent(0.6) && !options.hasPairedMoves() {
		w.scheduleFaults()
	}
	w.runFor(w.faultPeriod - w.now)
	w.stopRandomFaults()
	w.runFor(2 * time.Second)
	checkErasures()
	w.checkOperationsReturn()
	w.waitForConvergence(w.findDivergence)
	w.checkLostWriteDecision()
	w.checkSpareRelease()
	if w.checker.violation == nil {
		w.checkAvailability()
	}
	for _, path := range w.paths {
		w.checker.checkHistory(path)
	}
	return result
}

// checkOperationsReturn requires each operation to return within returnTimeout. While the operator
// still blocks map exchanges, which is a fault, each of its steps is an operation of its own.
func (w *world) checkOperationsReturn() {
	w.runUntil(returnTimeout, func() bool { return len(w.faults) == 0 && !w.hasActiveOperation() })
	if o := w.operator; o != nil && !o.hasOtherActiveDealer() && !slices.ContainsFunc(w.clients, (*endpoint).isActive) {
		for o.isActive() && w.now < o.faultyStepAt+returnTimeout {
			w.runUntil(o.faultyStepAt+returnTimeout-w.now, func() bool { return !o.isActive() })
		}
	}
	if w.hasActiveOperation() {
		w.checker.reportViolation(errUnavailable, "an operation from the fault period did not return")
	}
}

func (w *world) startCluster() {
	if w.startNodes(); !w.isWorkerless() && !w.hasLostWrite() {
		w.startWorkers()
	}
}

func (w *world) startNodes() {
	for _, m := range w.machines {
		m.startNode(true)
	}
	// The cluster exists once its disks are initialized.
	w.runUntil(w.faultPeriod, func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !m.life.replica.IsReady() })
	})
}

func describePanic(value any) string { return fmt.Sprintf("%v\n%s", value, debug.Stack()) }

func (w *world) stopTasks() {
	for _, e := range w.endpoints {
		e.killProcess()
	}
	for _, t := range w.idleTasks {
		t.stop()
	}
}

func newWorld(options runOptions) *world {
	w := &world{runOptions: options, counters: map[counter]int{}, highestProposed: map[string]register.Ballot{}}
	if w.faultPeriod = defaultFaultPeriod; options.hasRegions() {
		w.faultPeriod = regionFaultPeriod
	}
	w.entropy = rand.NewChaCha8(sha256.Sum256(binary.BigEndian.AppendUint64(nil, options.seed)))
	w.random = rand.New(rand.NewPCG(w.entropy.Uint64(), w.entropy.Uint64()))
	w.checker = checker{world: w, writes: map[sharing.WriteID]*writeRecord{}, proposals: map[register.Ballot]*register.State{}}
	w.epochs = &oracle{world: w, rounds: map[*node]*oracleRound{}}
	if options.seed%membershipPeriod == membershipPeriod-1 {
		w.epochs = agreement{world: w}
	}
	fixture := drawElement(w, getFixtures()[:2])
	if options.getScenario() >= firstMoveSeed || options.hasLostNotices() {
		fixture = getFixtures()[1]
	}
	if options.hasRegions() {
		fixture = options.getRegionFixture()
	}
	w.clusterMap, w.maps = fixture.clusterMap, []*placement.Map{fixture.clusterMap}
	for _, index := range w.random.Perm(len(fixture.paths))[:1+w.random.IntN(4)] {
		name := fixture.paths[index]
		w.paths = append(w.paths, &pathRecord{name: name, key: w.clusterMap.HashPath(name), versions: map[uint64][]register.Proposal{}})
		w.logEvent("%s: %v", name, w.clusterMap.GetLayout(w.clusterMap.HashPath(name)))
	}
	for id := range w.clusterMap.AllNodes() {
		m := &machine{world: w, id: id, host: getHost(id), incarnation: 1}
		m.disk.machine, w.sites[m.host], w.machines = m, int(id.Group), append(w.machines, m)
	}
	if w.drawParameters(); options.getScenario() >= firstLossSeed {
		w.reserveLostGroup()
	}
	if options.hasLostWrite() {
		w.clockRate = 1 // Otherwise the nodes commit the write before it loses its items.
	}
	if options.hasHistory() {
		w.drawPolicy()
	}
	if options.seed%4 == 2 {
		w.addRoundTripsToMap()
	}
	return w
}

func (w *world) drawParameters() {
	drawRate := func(rates ...float64) float64 { return drawElement(w, rates) }
	w.parameters = parameters{
		clientCount: 2 + w.random.IntN(5), clockRate: drawElement(w, []int64{1, 4, 4, 8, 8, 8}),
		thinkTime: w.drawLogDuration(50*time.Millisecond, 2*time.Second), syncTime: w.drawLogDuration(time.Millisecond, 30*time.Millisecond),
		congestion:  drawElement(w, []time.Duration{0, 0, w.drawLogDuration(time.Millisecond, 30*time.Millisecond)}),
		repairDelay: drawElement(w, []time.Duration{time.Nanosecond, time.Nanosecond, repair.DefaultDelay}),
		readRate:    drawRate(0.3, 0.5, 0.8), contentionHintRate: drawRate(0, 0.1, 0.6), shortTimeoutRate: drawRate(0, 0.05, 0.3), deathRate: drawRate(0, 0.1, 0.5),
		misjudgmentRate: drawRate(0, 0.1, 0.6), slowSyncRate: drawRate(0, 0, 0.02), slowPhaseRate: drawRate(0, 0.005, 0.03),
		stragglerRate: drawRate(0, 0.1, 0.4), voteInterruptionRate: drawRate(0, 0, 0.002, 0.01), repairInterruptionRate: drawRate(0, 0.1, 0.5),
	}
	w.lossRate, w.delayRate, w.duplicateRate = drawRate(0, 0, 0.002, 0.02), drawRate(0, 0.005, 0.03, 0.15), drawRate(0, 0.02)
	maxLatency, maxSkew := w.drawLogDuration(2*time.Millisecond, 100*time.Millisecond), w.drawLogDuration(time.Microsecond, 10*time.Second)
	for a := range max(len(w.clusterMap.Groups), handoffSiteCount) {
		w.latencies[a][a] = 100 * time.Microsecond
		for b := range a {
			w.latencies[a][b] = time.Millisecond + w.drawDuration(maxLatency)
			w.latencies[b][a] = w.latencies[a][b]
		}
	}
	for host := range w.clockOffsets {
		if w.clockOffsets[host] = w.drawDuration(maxSkew); host >= len(w.machines) {
			w.sites[host] = int(w.drawGroup())
		}
	}
	w.logEvent("%+v, loss %v, delay %v, duplicates %v", w.parameters, w.lossRate, w.delayRate, w.duplicateRate)
}

func (w *world) stopRandomFaults() {
	w.lossRate, w.delayRate, w.duplicateRate, w.misjudgmentRate, w.stragglerRate = 0, 0, 0, 0, 0
	w.slowSyncRate, w.slowPhaseRate, w.voteInterruptionRate, w.repairInterruptionRate = 0, 0, 0, 0
}

func (w *world) runFor(duration time.Duration) {
	w.runUntil(duration, func() bool { return w.checker.violation != nil })
}

func (w *world) logEvent(format string, arguments ...any) {
	if w.eventLog != nil {
		_, _ = fmt.Fprintf(w.eventLog, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// getClientHost lets the clients of a large cluster share the hosts that remain.
func (w *world) getClientHost(index int) hostIndex {
	return hostIndex(len(w.machines) + index%(maxHostCount-len(w.machines)))
}

func (w *world) getMachine(id placement.NodeID) *machine { return w.machines[getHost(id)] }

func (w *world) listMachines(group placement.GroupID, members placement.MemberSet) (machines []*machine) {
	for member := range members.All() {
		machines = append(machines, w.getMachine(placement.NodeID{Group: group, Member: member}))
	}
	return machines
}

func (w *world) findPath(name string) *pathRecord {
	return w.paths[slices.IndexFunc(w.paths, func(path *pathRecord) bool { return path.name == name })]
}

func drawElement[T any](w *world, elements []T) T { return elements[w.random.IntN(len(elements))] }

func (w *world) drawEvent(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

// drawLogDuration is roughly uniform over the orders of magnitude from low to high.
// It uses integers only, so that a seed replays on every architecture.
func (w *world) drawLogDuration(low, high time.Duration) time.Duration {
	base := low << w.random.IntN(bits.Len64(uint64(high/low)))
	return min(base+w.drawDuration(base), high)
}

func (w *world) drawSyncTime() time.Duration {
	if w.drawEvent(w.slowSyncRate) {
		return w.drawDuration(time.Second)
	}
	return 50*time.Microsecond + w.drawDuration(w.syncTime)
}

func (w *world) drawGroup() placement.GroupID {
	return placement.GroupID(w.random.IntN(len(w.clusterMap.Groups)))
}

func (w *world) drawMembers(count int) (members placement.MemberSet) {
	for _, member := range w.random.Perm(placement.GroupSize)[:count] {
		members = members.Add(placement.MemberIndex(member))
	}
	return members
}
