package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	// In workerlessSeedCount seeds from firstWorkerlessOffset of each million, clients pause, and
	// no worker runs until workerlessPeriod has passed.
	firstWorkerlessOffset = firstMoveSeed / 2
	workerlessSeedCount   = 100_000
	workerlessPeriod      = defaultFaultPeriod + 2*time.Second

	counterLearnedCommits counter = "commits that a node learned from votes"
	counterClientPauses   counter = "client pauses"
)

func (o runOptions) isWorkerless() bool {
	offset := o.seed % firstMoveSeed
	return offset >= firstWorkerlessOffset && offset < firstWorkerlessOffset+workerlessSeedCount
}

func TestFaultsWithoutWorkers(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstWorkerlessOffset, 30, counterLearnedCommits, counterClientPauses)
	checkSeeds(t, firstLiarSeed+firstMoveSeed+firstWorkerlessOffset, 10, counterClientPauses)
}

func (w *world) startWorkers() {
	for index := range hostIndex(workerCount) {
		w.startWorker(firstWorkerHost + index)
	}
}

func (w *world) handleLearnedCommit(path string, proposal *register.Proposal) {
	w.counters[counterLearnedCommits]++
	if state := w.checker.proposals[proposal.Ballot]; state == nil || state.Value != proposal.State.Value {
		w.checker.reportViolation(errDivergentState, "no client proposed the learned state of ballot %v", proposal.Ballot)
		return
	}
	w.checker.checkChosenState(w.findPath(path), proposal.Ballot, &proposal.State)
}

// scheduleWorkerlessFaults pauses clients and dealers, and starts the workers late.
func (w *world) scheduleWorkerlessFaults() {
	w.scheduleEvent(workerlessPeriod, w.startWorkers)
	for range 8 {
		w.scheduleEvent(w.drawDuration(defaultFaultPeriod), func() {
			process := drawElement(w, slices.Concat(w.clients, w.dealers))
			process.pausedUntil = max(process.pausedUntil, w.now+w.drawFaultDuration())
			w.counters[counterClientPauses]++
		})
	}
}

// interruptionPeriod outlasts the losses of runInterruptedPut.
const interruptionPeriod = 80 * time.Second

// runInterruptedPut overwrites a secret without a worker. The client dies or pauses at its message
// number messageNumber, and loseData runs. Then the client resumes, and the secret must be readable.
func runInterruptedPut(messageNumber int, isFatal bool, loseData func(*world)) (violation error) {
	w := newWorld(runOptions{seed: uint64(firstWorkerlessOffset + 2*messageNumber)})
	defer w.stopTasks()
	w.stopRandomFaults()
	w.deathRate, w.contentionHintRate, w.clockRate = 0, 0, 1
	w.startCluster()
	path := w.paths[0]
	expectSuccess := func(kind history.Kind) {
		c, outcome := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}, history.Refused
		c.runRequest(path, kind, defaultTimeout, func(result history.Outcome) { outcome = result })
		if w.runFor(defaultTimeout); outcome != history.Succeeded {
			w.checker.reportViolation(errUnavailable, "%s of %s is %s", kind, path.name, outcome)
		}
	}
	w.runFor(2 * time.Second)
	expectSuccess(history.Put)
	writer := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
	writer.beforeSend = func() {
		if messageNumber--; messageNumber == 0 {
			writer.isDead, writer.pausedUntil = isFatal, w.now+interruptionPeriod
		}
	}
	writer.runRequest(path, history.Put, 2*interruptionPeriod, func(history.Outcome) {})
	w.runFor(2 * time.Second)
	loseData(w)
	w.runFor(writer.pausedUntil - w.now + defaultTimeout)
	expectSuccess(history.Get)
	w.startWorkers()
	w.runFor(30 * time.Second)
	expectSuccess(history.Get)
	w.checker.checkHistory(path)
	return w.checker.violation
}

// replaceMachines gives machines empty disks, and leaves time for their repair.
func (w *world) replaceMachines(machines []*machine) {
	w.restartMachines(machines, 0)
	for _, m := range machines {
		m.disk.truncateLog(0)
		m.hasLostData = true
		m.incarnation++
	}
	w.runFor(7 * time.Second)
}

func (w *world) replaceEachMember() {
	for member := range placement.AllMembers.All() {
		w.replaceMachines(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.id.Member != member }))
	}
}

// replaceThreeSites follows the loss of each site with the effect of the operator's rebuild.
func (w *world) replaceThreeSites() {
	layout := w.clusterMap.GetLayout(w.paths[0].key)
	for stripe, group := range layout.Primaries[:3] {
		w.replaceMachines(w.listMachines(group, placement.AllMembers))
		w.runFor(15 * time.Second)
		for slot := range sharing.AllSlots.All() {
			records := w.getMachine(layout.GetNode(stripe, int(slot))).life.replica
			record, err := records.GetRecord(layout.Key)
			requireNoError(err)
			write := w.checker.writes[record.GetLatest().State.WriteID]
			requireNoError(records.AddRebuiltItem(&register.Item{
				ItemHeader: register.ItemHeader{Key: layout.Key, WriteID: write.id, Birth: w.highestTimestamp, Stripe: uint8(stripe), Slot: slot},
				Digests:    write.split.Digests[stripe], Data: write.split.Items[stripe][slot],
			}))
		}
	}
}

func TestInterruptedPutLosesNoSecret(t *testing.T) {
	t.Parallel()
	losses := map[string]func(*world){"each member": (*world).replaceEachMember, "three sites": (*world).replaceThreeSites}
	for name, loseData := range losses {
		// A put sends 28 stores, 28 to 30 accepts and 40 commit notices. A pause begins after its step.
		for isFatal, messageNumbers := range map[bool][]int{false: {28, 44}, true: {20, 30, 44, 59}} {
			for _, messageNumber := range messageNumbers {
				t.Run(fmt.Sprintf("%s, message %d, fatal %t", name, messageNumber, isFatal), func(t *testing.T) {
					if err := runInterruptedPut(messageNumber, isFatal, loseData); err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// Release 669c360 acknowledged a put before its commit. The restart of an upgrade voids its votes.
func TestAcceptedPutIsCommittedAfterARestartWithoutWorkers(t *testing.T) {
	t.Parallel()
	w := newWorld(runOptions{seed: firstWorkerlessOffset})
	defer w.stopTasks()
	w.stopRandomFaults()
	w.deathRate, w.contentionHintRate, w.clockRate = 0, 0, 1
	w.startCluster()
	w.runFor(2 * time.Second)
	path := w.paths[0]
	layout := w.clusterMap.GetLayout(path.key)
	writer := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
	writer.beforeSend = func() { writer.isDead = writer.isDead || layout.IsWriteQuorum(w.getAcceptors(path)) }
	writer.runRequest(path, history.Put, defaultTimeout, func(history.Outcome) {})
	w.runFor(900 * time.Millisecond)
	expectCommittedVersion := func(expected uint64) {
		for _, group := range layout.Primaries {
			for _, m := range w.listMachines(group, placement.AllMembers) {
				record, err := m.life.replica.GetRecord(path.key)
				if requireNoError(err); record.Committed.State.Version != expected {
					t.Fatalf("node %v has committed version %d, expected %d", m.id, record.Committed.State.Version, expected)
				}
			}
		}
	}
	expectCommittedVersion(0)
	w.restartMachines(w.machines, 0)
	w.runFor(12 * time.Second)
	expectCommittedVersion(1)
	if err := w.checker.violation; err != nil {
		t.Error(err)
	}
}
