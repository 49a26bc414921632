package sim

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	// In lostWriteSeedCount scenarios from firstLostWriteSeed, an unfinished write loses three stripes before the
	// random faults begin.
	firstLostWriteSeed = 800_000
	lostWriteSeedCount = 100_000
	// From firstLostCommitSeed on, the one group that keeps its stripe has also committed the write.
	firstLostCommitSeed = 880_000
	// groupRecoveryTime outlasts the recovery of a group without faults.
	groupRecoveryTime = 5 * time.Second

	counterLostPuts       counter = "unfinished puts that lost three stripes"
	counterLostRefreshes  counter = "unfinished refreshes that lost three stripes"
	counterLostMarks      counter = "chosen marks of a lost put"
	counterRevertedWrites counter = "chosen reversions of a refresh"
	counterUnverifiedPuts counter = "chosen unverified puts that have not lost three stripes"
	counterPinnedVersions counter = "pinned versions at the end of the faults"
)

var errLostWriteSaved = errors.New("a write without 8 shares has ended its predecessor")

func TestLostWrites(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstLostWriteSeed, 8, counterLostMarks, counterRevertedWrites, counterPinnedVersions)
	checkSeeds(t, firstHistoryLiarSeed+firstLostWriteSeed, 8, counterLostMarks, counterRevertedWrites)
}

func (o *runOptions) hasLostWrite() bool {
	return o.getScenario() >= firstLostWriteSeed && o.getScenario() < firstLostWriteSeed+lostWriteSeedCount
}

// lostWrite is the unfinished write of a path that has lost three stripes.
type lostWrite struct {
	id sharing.WriteID
	// predecessor is the acknowledged write that it replaces.
	predecessor sharing.WriteID
	// isReverted is true once a chosen state has reverted the write, a refresh.
	isReverted bool
	// commit is nil unless one group has committed the write.
	commit *lostCommit
}

// loseUnfinishedWrite interrupts a put or a refresh of the first path, and destroys three of its stripes. The random
// faults then start, and destroy no further stripe. In half of the seeds no client runs.
func (w *world) loseUnfinishedWrite() {
	path, parameters, network := w.paths[0], w.parameters, [...]float64{w.lossRate, w.delayRate, w.duplicateRate}
	w.stopRandomFaults()
	w.runFor(2 * time.Second)
	c := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
	for range 1 + w.random.IntN(3) {
		c.runUntilReturn(history.Put)
	}
	if w.seed >= firstDeletionSeed && w.drawEvent(0.3) {
		c.runUntilReturn(history.Delete)
	}
	w.runFor(groupRecoveryTime)
	switch {
	case !path.chosen.State.HasSecret():
	case w.getScenario() >= firstLostCommitSeed:
		w.interruptCommitRound(path)
	default:
		w.interruptWrite(path)
	}
	w.parameters, w.lossRate, w.delayRate, w.duplicateRate = parameters, network[0], network[1], network[2]
	if w.drawEvent(0.5) {
		w.clientCount = 0
	}
	w.destroyedGroups, w.faultPeriod = []placement.GroupID{maxSiteCount, maxSiteCount + 1}, w.now+defaultFaultPeriod
	w.scheduleEvent(w.drawDuration(defaultFaultPeriod), w.startWorkers)
}

// interruptWrite either delays the accepts beyond three rollbacks, or ends the writer among its accepts.
func (w *world) interruptWrite(path *pathRecord) {
	snapshotSizes := w.takeSnapshots()
	writer := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
	isDelayed, acceptLimit, acceptCount := w.drawEvent(0.4), 1+w.random.IntN(4*placement.WriteMemberCount), 0
	var proposed *register.State
	writer.beforeRequest = func(x *exchange) {
		if x.messageType != protocol.TypeAccept {
			return
		}
		request := decodeRequest[register.AcceptRequest](x)
		if proposed = &request.Proposal.State; isDelayed && acceptCount == 0 {
			w.addLinkFaults(time.Second, &linkFault{senders: 1 << writer.host, receivers: ^hostSet(0), delay: 3 * groupRecoveryTime})
			w.scheduleEvent(time.Second/2, func() { writer.isDead = true })
		}
		acceptCount++
		writer.isDead = request.IsChosen || !isDelayed && acceptCount > acceptLimit
	}
	lost, name := w.runWriterUntilDeath(path, writer)
	if proposed == nil {
		return
	}
	lost.id = findAddedWrite(proposed, &path.chosen.State)
	if !isDelayed {
		// The read can return the write, but ends before it asks for a ballot.
		reader := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
		reader.runRequest(path, history.Get, w.drawDuration(400*time.Millisecond), func(history.Outcome) {})
		w.runFor(400 * time.Millisecond)
	}
	if lost.id == (sharing.WriteID{}) || path.chosen.State.HasWrite(lost.id) {
		return
	}
	path.lostWrite = lost
	w.counters[name]++
	w.rollBackStripes(path, snapshotSizes, isDelayed)
}

// takeSnapshots returns the size of each disk.
func (w *world) takeSnapshots() (snapshotSizes map[*machine]int) {
	snapshotSizes = map[*machine]int{}
	for _, m := range w.machines {
		snapshotSizes[m] = m.disk.durableCount
	}
	return snapshotSizes
}

// runWriterUntilDeath has writer put or refresh path. The result lacks its id.
func (w *world) runWriterUntilDeath(path *pathRecord, writer *client) (*lostWrite, counter) {
	lost, name := &lostWrite{predecessor: path.chosen.State.WriteID}, counterLostPuts
	if w.drawEvent(0.5) {
		writer.runRequest(path, history.Put, defaultTimeout, func(history.Outcome) {})
	} else {
		lost.predecessor, name = drawElement(w, slices.Collect(path.chosen.State.AllWrites())).WriteID, counterLostRefreshes
		target := refresh.Target{Path: path.name, WriteID: lost.predecessor}
		writer.startTask(func() { _, _ = writer.newDealer().RefreshPath(context.Background(), target) })
	}
	w.runUntil(defaultTimeout, func() bool { return writer.isDead })
	writer.isDead = true
	return lost, name
}

// findAddedWrite returns a write of state that base lacks, or zero.
func findAddedWrite(state, base *register.State) (writeID sharing.WriteID) {
	for value := range state.AllWrites() {
		if !base.HasWrite(value.WriteID) {
			writeID = value.WriteID
		}
	}
	return writeID
}

// rollBackMachines restarts machines, which are members of one group, from snapshotSizes.
func (w *world) rollBackMachines(machines []*machine, snapshotSizes map[*machine]int) {
	w.restartMachines(machines, 0)
	keptCounts := make([]int, len(machines))
	for index, m := range machines {
		keptCounts[index] = snapshotSizes[m]
	}
	w.destroyDisks(machines, keptCounts, w.listDestroyedSlots(machines, keptCounts), false)
}

// rollBackStripes returns three holders of the lost write of path to snapshotSizes: one at a time, or else two
// groups and the share homes of a third together. Some groups then restart.
func (w *world) rollBackStripes(path *pathRecord, snapshotSizes map[*machine]int, isSequential bool) {
	layout := w.clusterMap.GetLayout(path.key)
	for index, stripe := range w.random.Perm(placement.StripeCount)[1:] {
		members := placement.AllMembers
		if index == 0 && !isSequential {
			members = layout.Positions[stripe].GetShareMembers()
		}
		if w.rollBackMachines(w.listMachines(layout.Primaries[stripe], members), snapshotSizes); isSequential {
			w.runFor(groupRecoveryTime)
		}
	}
	for index := w.random.IntN(3); isSequential && index > 0; index-- {
		w.runFor(time.Second)
		w.crashSite()
	}
}

// checkLostWrite inspects the chosen state that follows path.chosen.
func (c *checker) checkLostWrite(path *pathRecord, state *register.State) {
	lost, previous := path.lostWrite, &path.chosen.State
	if lost == nil {
		if state.Predecessors.IsUnverified {
			c.world.counters[counterUnverifiedPuts]++
		}
		if state.Predecessors.IsCommitLost {
			c.reportViolation(errDivergentState, "a finished put of %s counts as lost", path.name)
		}
		return
	}
	if lost.commit != nil {
		c.checkLostCommit(path, state)
		return
	}
	value, write := state.FindWrite(lost.id), c.writes[lost.id]
	if value != nil && (write.previous != nil || value == &state.Value && !state.Predecessors.IsUnverified) {
		c.reportViolation(errLostWriteSaved, "version %d of %s", value.Version, path.name)
	}
	if state.IsLost && !previous.IsLost {
		c.world.counters[counterLostMarks]++
	}
	if slices.ContainsFunc(state.Decisions, func(decision register.Decision) bool { return decision.IsUnverified }) &&
		write.previous != nil && previous.HasWrite(lost.predecessor) && !lost.isReverted {
		lost.isReverted = true
		c.world.counters[counterRevertedWrites]++
	}
	isLatest := state.WriteID == lost.id && !state.IsErased()
	if version := state.FindVersion(c.writes[lost.predecessor].version); isLatest && !path.mayBeErased &&
		(version == nil || !version.HasSecret()) {
		c.reportViolation(errErasedCurrent, "the predecessor of the lost version %d of %s is erased", state.Version, path.name)
	}
}

// checkLostWriteDecision requires that no put is still unverified once every holder answers honestly.
func (w *world) checkLostWriteDecision() {
	for _, path := range w.paths {
		state := &path.chosen.State
		if path.getLostCommit() != nil {
			w.waitForConvergence(func() error { return cmp.Or(path.findUnrestoredWrite(w.checker.writes), w.findDivergence()) })
			continue
		}
		if path.lostWrite == nil || !state.Predecessors.IsUnverified {
			continue
		}
		w.counters[counterPinnedVersions]++
		w.waitForConvergence(func() error {
			if state.Predecessors.IsUnverified && !state.IsLost && w.liars == 0 {
				return errors.New("the lost put is still unverified")
			}
			return w.findDivergence()
		})
	}
}

// isLostVersion reports whether value is the put of p that the seed has destroyed, and is not erased.
func (p *pathRecord) isLostVersion(value *register.Value) bool {
	return p.lostWrite != nil && value.WriteID == p.lostWrite.id && !value.IsErased()
}

// countPinnedVersions returns the number of retained versions of state that are, or were, pinned.
func (c *checker) countPinnedVersions(p *pathRecord, state *register.State) (count int) {
	for index := range state.Retained {
		version := &state.Retained[index]
		if state.IsPinned(version) || slices.Contains(p.pinnedVersions, version.Version) || c.hasEndedPin(state, version) {
			p.pinnedVersions, count = append(p.pinnedVersions, version.Version), count+1
		}
	}
	return count
}

// hasEndedPin reports whether one ballot may have pinned version, and ended the pin by the erasure of that or of
// the latest version of state. The put of that version must then be unverified, and must have evicted version.
func (c *checker) hasEndedPin(state *register.State, version *register.RetainedVersion) bool {
	isUnverified := func(decision register.Decision) bool {
		return decision.IsUnverified && decision.Version == state.Version
	}
	if !slices.ContainsFunc(state.Decisions, isUnverified) {
		return false
	}
	if !version.HasSecret() && version.Version == state.Version-1 && c.world.policy.MaxVersions <= 1 {
		return true // The erased entry has no write ID to compare.
	}
	if !state.IsErased() {
		return false
	}
	for _, proposed := range c.proposals {
		if proposed.WriteID == state.WriteID && proposed.MayRestoreWrite(version.WriteID) {
			return true
		}
	}
	return false
}
