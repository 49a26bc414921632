package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

const (
	// firstMoveSeed is the first of the seeds in which an operator moves key ranges.
	firstMoveSeed = 1_000_000
	// operatorHost follows the hosts of the clients and dealers.
	operatorHost = maxHostCount - 1
	// maxPassCount bounds the passes of one batch while faults can occur. The next batch
	// then starts with secrets left behind, as after a write that commits late.
	maxPassCount = 4

	counterMaps         counter = "published maps"
	counterInheritances counter = "inheritances"
	counterMovedStripes counter = "moved stripes"
)

func TestMapChanges(t *testing.T) {
	t.Parallel()
	checkSeeds(t, firstMoveSeed, 40, counterMaps, counterInheritances, counterMovedStripes)
}

// operator follows package rebalance, but chooses its moves at random, and waits for
// nothing that safety does not need. It scans the nodes without the network.
type operator struct {
	*endpoint
	dealer *refresh.Dealer
	// ignoredWrites holds the writes that moveSecrets leaves where they are.
	ignoredWrites []sharing.WriteID
	// faultyStepAt is the start of the last step that began while map exchanges could fail.
	faultyStepAt time.Duration
}

func (o *operator) recordStep() {
	if o.world.mapExchangeRate < 1 {
		o.faultyStepAt = o.world.now
	}
}

func (w *world) startOperator() {
	if w.mapExchangeRate = drawElement(w, []float64{0, 0.02, 1}); w.hasPairedMoves() {
		w.mapExchangeRate = 1
	}
	o := &operator{endpoint: w.newClientEndpoint(operatorHost)}
	o.dealer = o.newDealer()
	o.startTask(func() {
		if o.sleepFor(w.drawDuration(2 * time.Second)); w.lostGroup != nil {
			o.loseGroup()
		}
		for ; w.now < w.faultPeriod; o.sleepFor(w.drawLogDuration(time.Millisecond, time.Second)) {
			o.runBatch(o.drawMoves())
		}
		o.recordStep()
		w.mapExchangeRate = 1
		o.sleepFor(2 * time.Second)
		hasLateRefresh := o.hasOtherActiveDealer()
		for o.moveSecrets() > 0 {
			o.sleepFor(time.Second)
		}
		// A later run must not hide a write that these passes missed.
		for _, path := range w.paths {
			for value := range path.chosen.State.AllVersions() {
				o.ignoredWrites = append(o.ignoredWrites, value.WriteID)
			}
		}
		finished := w.clusterMap.CreateSuccessor()
		finished.Moves = nil
		finished.SetSubstitutes(w.getServingProcess)
		o.publishMap(finished)
		o.exchangeMap(context.Background(), w.listSurvivingMachines()[0].id)
		if hasLateRefresh {
			o.moveLateSecrets()
		}
	})
	w.operator = o
}

func (o *operator) hasOtherActiveDealer() bool {
	return slices.ContainsFunc(o.world.dealers, func(e *endpoint) bool { return e != o.endpoint && e.isActive() })
}

// moveLateSecrets is a later run of rebalance. A refresh that was dealt under an earlier map
// can commit after the last pass, and its stripe is then in the former group.
func (o *operator) moveLateSecrets() {
	w := o.world
	lacksMap := func(m *machine) bool { return m.life == nil || m.life.liveMap.Get() != w.clusterMap }
	for o.hasOtherActiveDealer() || slices.ContainsFunc(w.listSurvivingMachines(), lacksMap) || o.moveSecrets() > 0 {
		o.sleepFor(time.Second)
	}
}

// runBatch publishes next, and returns once the targets of its moves vote.
func (o *operator) runBatch(next *placement.Map) {
	o.recordStep()
	o.publishMap(next)
	o.waitForInheritance()
	for range o.world.random.IntN(maxPassCount + 1) {
		o.moveSecrets()
	}
	o.waitForInheritance()
}

// drawMoves gives a stripe of some paths to the one group that is not among their primaries.
func (o *operator) drawMoves() *placement.Map {
	w := o.world
	next := w.clusterMap.CreateSuccessor()
	next.Moves = nil
	for index, path := range w.paths {
		if _, isMoving := next.FindMove(path.key.GetRange()); !isMoving && (index == 0 || w.drawEvent(0.5)) {
			next.StartMove(path.key.GetRange(), w.random.IntN(placement.StripeCount), next.ListHandoffGroups(path.key)[0])
		}
	}
	next.SetSubstitutes(w.getServingProcess)
	return next
}

// getServingProcess returns what node would answer to the operator under the latest map.
func (w *world) getServingProcess(node placement.NodeID) placement.ServingProcess {
	n := w.getMachine(node).life
	if n == nil || !n.replica.IsReady() || n.liveMap.Get() != w.clusterMap {
		return placement.ServingProcess{}
	}
	return placement.ServingProcess{Life: n.replica.Life, InheritedVersion: n.replica.GetInheritedVersion()}
}

// publishMap sends next to some nodes. The others get it from their peers.
func (o *operator) publishMap(next *placement.Map) {
	w := o.world
	w.logEvent("publish map %d: %v, moves %v", next.Version, next.Ranges, next.Moves)
	w.counters[counterMaps]++
	w.maps, w.clusterMap, o.dealer.Map = append(w.maps, next), next, next
	o.liveMap.Install(next)
	w.interruptInheritance(next)
	for group := range placement.GroupID(len(next.Groups)) {
		memberCount := drawElement(w, []int{0, 0, 1, 5, placement.GroupSize, placement.GroupSize})
		for _, m := range w.listMachines(group, w.drawMembers(memberCount)) {
			o.startTask(func() { o.exchangeMap(context.Background(), m.id) })
		}
	}
}

func (o *operator) waitForInheritance() {
	w := o.world
	for _, move := range w.clusterMap.Moves {
		members := w.listMachines(w.clusterMap.Ranges[move.Range][move.Stripe], placement.AllMembers)
		for ; ; o.sleepFor(50 * time.Millisecond) {
			voterCount := 0
			for _, m := range members {
				if n := m.life; n != nil && n.replica.IsReady() && n.replica.GetInheritedVersion() >= w.clusterMap.GetRangeVersion(move.Range) {
					voterCount++
				} else if n != nil && n.liveMap.Get() != w.clusterMap {
					o.startTask(func() { o.exchangeMap(context.Background(), m.id) })
				}
			}
			if voterCount >= placement.MinActiveMemberCount {
				break
			}
		}
	}
}

// moveSecrets performs one step for each version that a node reports, and returns their number.
func (o *operator) moveSecrets() int {
	w := o.world
	var ranges []placement.RangeIndex
	for index := range placement.RangeIndex(rangeCount) {
		ranges = append(ranges, index)
	}
	type pathVersion struct {
		path    string
		version uint64
	}
	var moved []pathVersion
	for _, index := range w.random.Perm(len(w.machines)) {
		n := w.machines[index].life
		if n == nil || n.liveMap.Get() != w.clusterMap || w.clusterMap.IsRemoved(n.identity.Group) {
			continue
		}
		var entries []rebalance.Entry
		// A node that is catching up reports nothing.
		_ = keyscan.ScanPages(keyscan.SelectRanges(ranges), func(span keyscan.Span) (keyscan.Position, error) {
			reply, err := rebalance.HandleScan(n.replica, 0, &rebalance.ScanRequest{Span: span, IsExhaustive: true, ListsTransits: true})
			if err != nil {
				return 0, err
			}
			entries = append(entries, reply.Entries...)
			return reply.Next, nil
		})
		for _, entry := range entries {
			name := pathVersion{path: entry.Path}
			if w.hasHistory() {
				name.version = entry.Value.Version
			}
			if !slices.Contains(moved, name) && !slices.Contains(o.ignoredWrites, entry.Value.WriteID) {
				moved = append(moved, name)
				o.moveKey(n.identity, w.findPath(entry.Path), &entry.Value)
			}
		}
	}
	return len(moved)
}

func (o *operator) moveKey(reporter placement.NodeID, path *pathRecord, value *register.Value) {
	o.recordStep()
	w := o.world
	step, command := register.PlanMove(w.clusterMap, path.key, value)
	w.logEvent("move %s, reported by %v: step %d, stripe %d", path.name, reporter, step, command.Stripe)
	if step == register.MoveAfterRefresh || step == register.MoveByRefresh {
		outcome, err := o.dealer.RefreshPath(context.Background(), refresh.NewMoveTarget(path.name, value.WriteID, step))
		w.logEvent("refresh of %s before its move: %q, error %v", path.name, outcome, err)
	}
	if write := w.checker.writes[value.WriteID]; w.now > w.faultPeriod && path.chosen.State.HasWrite(write.id) && write.isBeyondRepair() {
		// The simulation has no rebuild, so a new version replaces a write that needs one, and a destroy ends it.
		kind, version := history.Put, uint64(0)
		if w.hasHistory() && path.knownVersion > value.Version {
			kind, version = history.Destroy, value.Version
		}
		o.awaitCallback(func(callback func()) {
			(&client{endpoint: o.endpoint}).runVersionRequest(path, kind, version, defaultTimeout, func(history.Outcome) { callback() })
		})
	}
	down := w.drawMembers(drawElement(w, []int{0, 0, 1, 3}))
	isAvailable := func(node placement.NodeID) bool {
		return o.isReachable(node) && (w.now > w.faultPeriod || !down.Contains(node.Member))
	}
	if command, _ = register.AddSpares(path.key, value, command, isAvailable); command.Kind != register.CommandMove {
		command = register.Command{Kind: register.CommandFence}
	}
	decision := o.submitCommand(path.name, command, 0, 10*time.Second).Decision
	if decision == nil {
		return
	}
	delegation.AnnounceToGroup(w.clusterMap, reporter.Group, path.name, decision.Proposal, o.coordinator.NotifyNode)
	if step == register.MoveByCommand && decision.Value.Locations[command.Stripe] == command.Target {
		w.counters[counterMovedStripes]++
	}
}

func (r *writeRecord) isBeyondRepair() bool {
	return slices.ContainsFunc(r.groups[:], func(group stripeRecord) bool { return group.isBeyondRepair })
}

// findMapDivergence returns an error unless the operator has finished, and every node votes under its last map.
func (w *world) findMapDivergence() error {
	if w.operator != nil && len(w.operator.tasks) > 0 {
		return fmt.Errorf("the operator has not finished the moves %v", w.clusterMap.Moves)
	}
	for _, m := range w.listSurvivingMachines() {
		if m.life.liveMap.Get() != w.clusterMap || m.life.catchUp.NeedsInheritance() {
			return fmt.Errorf("node %v does not vote under map %d", m.id, w.clusterMap.Version)
		}
	}
	return nil
}
