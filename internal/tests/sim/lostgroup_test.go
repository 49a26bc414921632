package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// firstLossSeed is the first of the seeds in which the operator declares a group lost.
	firstLossSeed = 2_000_000

	counterRunningLosses   counter = "groups declared lost while running"
	counterDestroyedLosses counter = "groups declared lost after their destruction"
	counterLostStripes     counter = "current stripes lost with their group"
	counterPartialRefresh  counter = "refreshes without a lost stripe"
)

// lostGroup is the group that a seed loses. The fault model reserves for it, from the start,
// one loss of more than maxLostDiskCount disks and one of the destroyed groups.
type lostGroup struct {
	id placement.GroupID
	// isDestroyed is true once its machines have stopped permanently.
	isDestroyed bool
}

func TestLostGroups(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstLossSeed, 60, counterRunningLosses, counterDestroyedLosses, counterLostStripes, counterPartialRefresh, counterInheritances)
}

func (w *world) reserveLostGroup() {
	w.lostGroup = &lostGroup{id: w.drawGroup()}
	w.destroyedGroups = []placement.GroupID{w.lostGroup.id}
}

func (m *machine) isDestroyed() bool {
	lost := m.world.lostGroup
	return lost != nil && lost.isDestroyed && lost.id == m.id.Group
}

// listSurvivingMachines returns the machines that must converge.
func (w *world) listSurvivingMachines() []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), (*machine).isDestroyed)
}

// loseGroup removes the lost group from the map, in some seeds after a batch of ordinary
// moves. In half of the seeds the group keeps serving, as after `rebalance --force`.
func (o *operator) loseGroup() {
	w := o.world
	if w.drawEvent(0.5) {
		o.runBatch(o.drawMoves())
	}
	if w.now < defaultFaultPeriod/2 && w.drawEvent(0.3) {
		o.leaveOnlyAStaleDonor()
	} else {
		o.sleepFor(w.drawDuration(max(defaultFaultPeriod-w.now, 0) / 2))
	}
	if w.drawEvent(0.5) {
		w.counters[counterDestroyedLosses]++
		w.destroyLostGroup()
		o.sleepFor(w.drawLogDuration(time.Millisecond, 2*time.Second))
	} else {
		w.counters[counterRunningLosses]++
		w.scheduleEvent(w.drawDuration(max(defaultFaultPeriod-w.now, 0)), w.destroyLostGroup)
	}
	o.runBatch(w.planLoss())
	for w.now < defaultFaultPeriod {
		o.sleepFor(w.drawLogDuration(50*time.Millisecond, time.Second))
		o.moveSecrets()
	}
}

// leaveOnlyAStaleDonor lets a primary group of one path miss writes. The group that will replace the
// lost one then reaches no other, for the start of its inheritance.
func (o *operator) leaveOnlyAStaleDonor() {
	const phaseTime = 2 * time.Second
	w, key := o.world, o.world.paths[0].key
	primaries := w.clusterMap.GetPrimaries(key)
	stale := getHosts(drawElement(w, primaries[:]), placement.AllMembers)
	w.addLinkFaults(phaseTime, &linkFault{senders: stale, receivers: ^stale}, &linkFault{senders: ^stale, receivers: stale})
	o.sleepFor(phaseTime)
	side := stale | getHosts(w.clusterMap.ListHandoffGroups(key)[0], placement.AllMembers)
	others := ^side &^ (1 << operatorHost)
	w.addLinkFaults(phaseTime, &linkFault{senders: side, receivers: others}, &linkFault{senders: others, receivers: side})
}

// planLoss gives each key range of the lost group to the one group that does not have it.
func (w *world) planLoss() *placement.Map {
	next := w.clusterMap.CreateSuccessor()
	next.Moves, next.Groups[w.lostGroup.id].State = nil, placement.GroupRemoved
	for index, primaries := range next.Ranges {
		for target := range placement.GroupID(len(next.Groups)) {
			if stripe := slices.Index(primaries[:], w.lostGroup.id); stripe >= 0 && !slices.Contains(primaries[:], target) {
				next.StartMove(placement.RangeIndex(index), stripe, target)
			}
		}
	}
	return next
}

func (w *world) destroyLostGroup() {
	lost := w.lostGroup
	w.logEvent("destroy group %d", lost.id)
	lost.isDestroyed = true
	for _, m := range w.listMachines(lost.id, placement.AllMembers) {
		m.crashNode()
	}
	for _, write := range w.checker.writes {
		if record := &write.groups[lost.id]; record.hasReceived {
			if record.isBeyondRepair = true; write.path.chosen.State.HasWrite(write.id) {
				w.counters[counterLostStripes]++
			}
		}
	}
}

// recordSkippedStripe permits a refresh to omit the stripe that a removed group holds.
func (c *checker) recordSkippedStripe(value *register.Value) {
	write := c.writes[value.WriteID]
	for stripe, location := range value.Locations {
		group := location.GetHolder()
		if record := &write.groups[group]; write.previous != nil && c.world.clusterMap.IsRemoved(group) && !record.hasReceived {
			c.world.counters[counterPartialRefresh]++
			*record = stripeRecord{hasReceived: true, stripe: uint8(stripe), durable: sharing.AllSlots, isBeyondRepair: true}
		}
	}
}
