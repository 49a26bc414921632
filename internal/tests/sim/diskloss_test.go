package sim

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// The fault model for rollbacks and wipes.
const (
	// maxLostDiskCount members of each group may have lost data and not caught up.
	// One group at a time may exceed it, or two while every proposal is decided and no pair can be a quorum.
	maxLostDiskCount = placement.GroupSize - placement.MinActiveMemberCount
	// maxDestroyedGroupCount groups may lose stripes beyond local repair, which
	// leaves the 8 shares of two stripes.
	maxDestroyedGroupCount = 2
)

func (w *world) loseMemberDisks() {
	w.loseDisks(w.drawMachines(maxLostDiskCount), w.drawFaultDuration())
}

func (w *world) loseSiteDisks() {
	count := min(maxLostDiskCount+1+w.random.IntN(placement.GroupSize), placement.GroupSize)
	w.loseDisks(w.listMachines(w.drawGroup(), w.drawMembers(count)), w.drawFaultDuration())
}

// loseDisksInEveryGroup is the largest loss that needs no recovery across groups.
func (w *world) loseDisksInEveryGroup() {
	for group := range w.clusterMap.Groups {
		members := w.drawMembers(1 + w.random.IntN(maxLostDiskCount))
		w.loseDisks(w.listMachines(placement.GroupID(group), members), w.drawDuration(10*time.Millisecond))
	}
}

// loseDisksInRounds replaces the votes of 9 members of each group within a second, so that a
// proposal without a commit survives only through catch-up.
func (w *world) loseDisksInRounds() {
	w.logEvent("lose disks in rounds")
	interval := 300*time.Millisecond + w.drawDuration(200*time.Millisecond)
	for group := range placement.GroupID(len(w.clusterMap.Groups)) {
		machines := w.listMachines(group, placement.AllMembers)
		w.random.Shuffle(len(machines), func(a, b int) { machines[a], machines[b] = machines[b], machines[a] })
		for round := range placement.GroupSize / maxLostDiskCount {
			lost := machines[round*maxLostDiskCount:][:maxLostDiskCount]
			w.scheduleEvent(time.Duration(round)*interval, func() { w.loseDisks(lost, 0) })
		}
	}
}

// loseSiteAfterOutage isolates one site, so that it misses writes, and then
// destroys the disks of another as the first returns.
func (w *world) loseSiteAfterOutage() {
	group, duration := w.drawGroup(), time.Second+w.drawDuration(time.Second)
	w.isolateGroup(group, duration)
	w.scheduleEvent(duration-w.drawDuration(100*time.Millisecond), func() {
		w.loseDisks(w.listMachines(w.drawGroup(), placement.AllMembers), w.drawDuration(10*time.Millisecond))
	})
}

// loseDisks restarts machines, which are members of one group. If the fault model
// permits, it also rolls back or wipes their disks, or replaces them.
func (w *world) loseDisks(machines []*machine, downtime time.Duration) {
	w.restartMachines(machines, downtime)
	isWipe, keptCounts := w.drawEvent(0.4), make([]int, len(machines))
	for index, m := range machines {
		if !isWipe {
			keptCounts[index] = max(len(m.disk.log)-1-w.random.IntN(drawElement(w, []int{4, 16, 256})), 0)
		}
	}
	w.truncateDisks(machines, keptCounts, isWipe)
}

// truncateDisks cuts the logs of machines, which are stopped, to keptCounts. It reports whether the fault model permits that.
func (w *world) truncateDisks(machines []*machine, keptCounts []int, isWipe bool) bool {
	destroyed := w.listDestroyedSlots(machines, keptCounts)
	if !w.admitLoss(machines, destroyed) {
		return false
	}
	w.destroyDisks(machines, keptCounts, destroyed, isWipe)
	return true
}

// destroyDisks is truncateDisks without a fault model. destroyed is the result of listDestroyedSlots.
func (w *world) destroyDisks(machines []*machine, keptCounts []int, destroyed map[*writeRecord]sharing.SlotSet, isWipe bool) {
	group := machines[0].id.Group
	for write, slots := range destroyed {
		write.groups[group].destroyed = slots
		write.groups[group].isBeyondRepair = write.groups[group].isBeyondRepair || !sharing.IsDecodable(int(write.groups[group].stripe), sharing.AllSlots&^slots)
	}
	for index, m := range machines {
		w.logEvent("disk of %v keeps %d of %d writes", m.id, keptCounts[index], len(m.disk.log))
		w.counters[counterLostDisks]++
		m.disk.truncateLog(keptCounts[index])
		if m.hasLostData = true; isWipe && w.drawEvent(0.3) {
			m.incarnation++
		}
	}
}

// listDestroyedSlots returns, for each affected write that is not superseded, the
// destroyed slots of the machines' group once their logs are cut to keptCounts.
func (w *world) listDestroyedSlots(machines []*machine, keptCounts []int) map[*writeRecord]sharing.SlotSet {
	destroyed := map[*writeRecord]sharing.SlotSet{}
	for index, m := range machines {
		kept := replayLog(m.disk.log[:keptCounts[index]])
		for id := range m.disk.tables[replica.TableItems] {
			if write := w.checker.writes[sharing.WriteID(id)]; kept[replica.TableItems][id] == nil && !write.isSuperseded() {
				slot := write.slots[recipient{node: m.id, incarnation: m.incarnation}]
				destroyed[write] |= write.groups[m.id.Group].destroyed.Add(slot)
			}
		}
	}
	return destroyed
}

// admitLoss reports whether the loss is within the fault model, and if so records it.
func (w *world) admitLoss(machines []*machine, destroyed map[*writeRecord]sharing.SlotSet) bool {
	var lostCounts [maxSiteCount]int
	for _, m := range w.machines {
		if m.hasLostData || slices.Contains(machines, m) || w.lostGroup != nil && w.lostGroup.id == m.id.Group {
			lostCounts[m.id.Group]++
		}
	}
	if slices.Sort(lostCounts[:]); lostCounts[maxSiteCount-3] > maxLostDiskCount ||
		lostCounts[maxSiteCount-2] > maxLostDiskCount && (w.hasUndecidedProposal() || w.hasRegionGoal()) {
		return false
	}
	group, isBeyondRepair := machines[0].id.Group, false
	for write, slots := range destroyed {
		isBeyondRepair = isBeyondRepair || !sharing.IsDecodable(int(write.groups[group].stripe), sharing.AllSlots&^slots)
	}
	if !isBeyondRepair || slices.Contains(w.destroyedGroups, group) {
		return true
	}
	if len(w.destroyedGroups) == maxDestroyedGroupCount {
		return false
	}
	w.destroyedGroups = append(w.destroyedGroups, group)
	return true
}
