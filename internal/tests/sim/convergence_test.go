package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	// convergenceTimeout is far below the period of the repair scheduler's rescan.
	convergenceTimeout = 3 * time.Minute
	// rescanDelay passes before the nodes' clocks skip that period. It exceeds the delay of every message.
	rescanDelay = 30 * time.Second
)

// waitForConvergence waits, without client traffic, until findDivergence finds nothing.
func (w *world) waitForConvergence(findDivergence func() error) {
	for end := w.now + convergenceTimeout; w.checker.violation == nil; w.runFor(time.Second) {
		err := findDivergence()
		if err == nil {
			return
		}
		if w.now > end-convergenceTimeout/2 {
			w.advanceWorkerClocks()
		}
		if w.now > end {
			w.checker.reportViolation(errNotConverged, "%v", err)
		}
	}
}

// findDivergence returns an error unless every node serves in a full epoch, every
// voter has settled on the chosen state, every current stripe is whole at its
// homes, and no other item remains.
func (w *world) findDivergence() error {
	for _, m := range w.listSurvivingMachines() {
		if n := m.life; n == nil || !n.replica.IsReady() || n.view == nil || n.view.Members != placement.AllMembers {
			return fmt.Errorf("node %v is not caught up in an epoch of all members", m.id)
		}
	}
	if err := cmp.Or(w.findMapDivergence(), w.findSuspensionDivergence()); err != nil {
		return err
	}
	for _, path := range w.paths {
		if err := cmp.Or(w.findPathDivergence(path), w.findOverdueExpiry(path)); err != nil {
			return fmt.Errorf("path %s: %w", path.name, err)
		}
	}
	for _, m := range w.listSurvivingMachines() {
		if err := w.findOrphan(m); err != nil {
			return err
		}
	}
	return nil
}

func (w *world) findPathDivergence(path *pathRecord) error {
	layout, state := w.clusterMap.GetLayout(path.key), &path.chosen.State
	for stripe := range layout.Primaries {
		for position := range placement.GroupSize {
			n := w.getMachine(layout.GetNode(stripe, position)).life
			record, err := n.replica.GetRecord(path.key)
			requireNoError(err)
			if !record.IsSettled() || record.Committed.Ballot != path.chosen.Ballot {
				return fmt.Errorf("node %v has committed %v and floor %v, expected %v", n.identity, record.Committed.Ballot, record.GetFloor(), path.chosen.Ballot)
			}
		}
		for value := range state.AllWrites() {
			if err := w.findIncompleteStripe(&layout, value, stripe); err != nil {
				return fmt.Errorf("version %d of %d: %w", value.Version, state.Version, err)
			}
		}
	}
	return nil
}

func (w *world) findIncompleteStripe(layout *placement.Layout, value *register.Value, stripe int) error {
	if w.checker.writes[value.WriteID].isStripeBeyondRepair(stripe) {
		return nil
	}
	if value.Locations[stripe].GetHolder() != layout.Primaries[stripe] {
		return fmt.Errorf("stripe %d of write %x is not in its primary group", stripe, value.WriteID[:4])
	}
	for position := range placement.SlotsPerStripe {
		if n := w.getMachine(layout.GetNode(stripe, position)).life; !n.replica.HasItem(value.WriteID) {
			return fmt.Errorf("node %v lacks slot %d of write %x", n.identity, position, value.WriteID[:4])
		}
	}
	return nil
}

func (r *writeRecord) isStripeBeyondRepair(stripe int) bool {
	for _, group := range r.groups {
		if group.isBeyondRepair && int(group.stripe) == stripe {
			return true
		}
	}
	return false
}

func (w *world) findOrphan(m *machine) error {
	for _, id := range m.disk.tables.listIDs(replica.TableItems) {
		write := w.checker.writes[sharing.WriteID(id)]
		state := &write.path.chosen.State
		_, isPrimary := w.clusterMap.FindStripe(write.path.key, m.id.Group)
		isLost := func(successor *register.Value) bool { return w.isSlotLost(successor, m.getItem(id)) }
		value := state.FindWrite(write.id)
		if value == nil && slices.ContainsFunc(slices.Collect(state.AllSuccessors(write.id, 0)), isLost) {
			continue // The item stays until its successor is verified. A node may not know its version.
		}
		if value == nil && write.path.getLostCommit() != nil && write.id == write.path.lostWrite.id &&
			slices.ContainsFunc(slices.Collect(state.AllSuccessors(write.id, write.version)), isLost) {
			continue // The group has erased its stripe of the source to which a ballot has reverted this refresh.
		}
		if value == nil || !value.Locations.NamesGroup(m.id.Group) && !isLost(value) {
			return fmt.Errorf("node %v (primary: %t) keeps an obsolete item of write %x of %s", m.id, isPrimary, id[:4], write.path.name)
		}
	}
	return nil
}

func (m *machine) getItem(id store.ID) *register.Item {
	item := new(register.Item)
	decodeMessage(m.disk.tables[replica.TableItems][id], item)
	return item
}

// isSlotLost reports whether faults have put the stripe of item beyond repair, and the slot's
// present home lacks it. Only then may a former holder keep item.
func (w *world) isSlotLost(value *register.Value, item *register.Item) bool {
	write, group := w.checker.writes[value.WriteID], value.Locations[item.Stripe].GetHolder()
	home := w.getMachine(placement.NodeID{Group: group, Member: placement.GetPositions(write.path.key, group)[item.Slot]})
	return write.isStripeBeyondRepair(int(item.Stripe)) &&
		(w.clusterMap.IsRemoved(group) || !home.disk.Has(replica.TableItems, store.ID(write.id)))
}

// checkSpareRelease requires that spares give up their copies of whole stripes. A
// store can reach a spare after the owner's inspection, so this may take the repair
// scheduler's periodic rescan.
func (w *world) checkSpareRelease() {
	if w.checker.violation != nil || w.findSpareCopy() == nil {
		return
	}
	w.counters[counterRescans]++
	w.runFor(rescanDelay)
	for _, m := range w.listSurvivingMachines() {
		m.life.skippedTime += repair.RescanInterval
	}
	w.waitForConvergence(func() error { return cmp.Or(w.findSpareCopy(), w.findDivergence()) })
}

func (w *world) findSpareCopy() error {
	for _, path := range w.paths {
		layout, state := w.clusterMap.GetLayout(path.key), &path.chosen.State
		for stripe := range layout.Primaries {
			for position := placement.SlotsPerStripe; position < placement.GroupSize; position++ {
				n := w.getMachine(layout.GetNode(stripe, position)).life
				for value := range state.AllVersions() {
					if n.replica.HasItem(value.WriteID) && !w.checker.writes[value.WriteID].isStripeBeyondRepair(stripe) {
						return fmt.Errorf("spare %v keeps an item of write %x", n.identity, value.WriteID[:4])
					}
				}
			}
		}
	}
	return nil
}

// checkAvailability requires a read, a put, a refresh and another read of each path
// to succeed at the first attempt.
func (w *world) checkAvailability() {
	c := &client{endpoint: w.newClientEndpoint(hostIndex(len(w.machines)))}
	c.liveMap.Install(w.clusterMap)
	c.checkVersionAvailability()
	for _, kind := range []history.Kind{history.Get, history.Put, history.Get} {
		pendingCount := len(w.paths)
		for _, path := range w.paths {
			c.runRequest(path, kind, defaultTimeout, func(outcome history.Outcome) {
				isLost := kind == history.Get && path.isLostVersion(&path.chosen.State.Value)
				if pendingCount--; outcome != history.Succeeded && outcome != history.Deleted && !isLost {
					w.checker.reportViolation(errUnavailable, "%s of %s is %s", kind, path.name, outcome)
				}
			})
		}
		if w.runUntil(2*defaultTimeout, func() bool { return pendingCount == 0 }); kind == history.Put {
			w.checkRefreshAvailability(c.endpoint)
		}
	}
}
