package sim

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/repair"
	"sharevault/internal/replica"
)

// The constants and logic of this file follow repair.Scheduler, without its byte
// budget and its periodic scan.
const (
	idleInterval     = 200 * time.Millisecond
	readinessTimeout = 20 * time.Second
	minRetryDelay    = 250 * time.Millisecond
	maxRetryShift    = 4
)

type repairState struct {
	isRepairing    bool
	scannedEpoch   placement.Epoch
	scannedMembers placement.MemberSet
	resumeAt       time.Duration
	queue          []*queueEntry
	urgentWaiters  map[placement.KeyID][]func()
}

type queueEntry struct {
	key                      placement.KeyID
	awaitsReturn, isRequeued bool
	failureCount             int
	retryAt                  time.Duration
}

// startRepairMaintenance starts the loops that complete the bindings, close leases and confirm departures.
func (n *node) startRepairMaintenance(isNewCluster bool) {
	if isNewCluster {
		n.agent.MarkBindingsComplete()
	}
	n.startTask(func() {
		for n.sleepFor(n.world.drawDuration(idleInterval)); ; n.sleepFor(idleInterval) {
			_ = n.agent.MaintainBindings(context.Background()) // The next attempt repeats it.
			if n.agent.HasCompleteBindings() {
				n.agent.ConfirmDepartures(context.Background())
				n.sleepFor(repair.LeaseInterval / 2)
			}
		}
	})
}

func (n *node) findEntry(key placement.KeyID) int {
	return slices.IndexFunc(n.queue, func(entry *queueEntry) bool { return entry.key == key })
}

func (n *node) queueKey(finding *repair.Finding) {
	if index := n.findEntry(finding.Key); index >= 0 {
		entry := n.queue[index]
		entry.isRequeued, entry.awaitsReturn, entry.failureCount = true, finding.AwaitsReturn, 0
	} else {
		n.queue = append(n.queue, &queueEntry{key: finding.Key, awaitsReturn: finding.AwaitsReturn})
	}
	n.wakeRepair()
}

func (n *node) wakeRepair() {
	if !n.isRepairing {
		n.isRepairing = true
		n.scheduleEvent(n.world.drawDuration(idleInterval), func() { n.startTask(n.runRepair) })
	}
}

func (n *node) runRepair() {
	for view := n.agent.GetView(); view != nil && n.replica.IsReady(); view = n.agent.GetView() {
		if n.scannedMembers&^view.Members != 0 || n.scannedMembers == 0 && view.Members != placement.AllMembers {
			n.resumeAt = n.world.now + n.world.repairDelay
		}
		if n.scannedMembers = view.Members; n.scannedEpoch != view.Epoch {
			n.scanKeys(view)
			continue
		}
		if len(n.queue) == 0 {
			break
		}
		if n.world.now >= n.resumeAt {
			n.runRepairStep(view)
		}
		n.sleepFor(idleInterval)
	}
	n.isRepairing = false
}

func (n *node) listOwnedKeys(view *repair.View, survey *repair.Survey) (keys []placement.KeyID) {
	for _, path := range n.world.paths {
		keys = append(keys, n.agent.ListKeysToInspect(view, survey, replica.Bucket(binary.BigEndian.Uint16(path.key[:])))...)
	}
	return keys
}

// mayOwnKey reports whether n owns some path in view. The scan of any other node
// has no effect, and is omitted for speed.
func (n *node) mayOwnKey(view *repair.View) bool {
	return slices.ContainsFunc(n.world.paths, func(path *pathRecord) bool {
		positions := placement.GetPositions(path.key, n.identity.Group)
		return repair.GetOwner(&positions, view.Members) == n.identity.Member
	})
}

func (n *node) scanKeys(view *repair.View) {
	isCurrent := func() bool {
		current := n.agent.GetView()
		return current != nil && current.Epoch == view.Epoch
	}
	if n.mayOwnKey(view) {
		for end := n.world.now + readinessTimeout; n.world.now < end && isCurrent() && !n.agent.IsGroupReady(context.Background(), view); {
			n.sleepFor(idleInterval)
		}
		if n.catchUp.SynchronizeMembers(context.Background()); !isCurrent() {
			return
		}
		survey, _ := n.agent.TakeSurvey(context.Background(), view)
		for _, finding := range n.agent.InspectStripes(context.Background(), view, survey, n.listOwnedKeys(view, survey)).Findings {
			if n.world.logEvent("scan on %v: %+v", n.identity, finding); !finding.IsComplete {
				n.queueKey(&finding)
			}
		}
	}
	n.scannedEpoch = view.Epoch
}

func (n *node) runRepairStep(view *repair.View) {
	var keys []placement.KeyID
	for _, entry := range slices.Clone(n.queue) {
		if entry.retryAt > n.world.now {
			continue
		}
		onlyAwaitsReturn := entry.awaitsReturn && !entry.isRequeued
		if entry.isRequeued = false; onlyAwaitsReturn && !n.agent.CanReturn(entry.key) {
			n.finishRepairStep(&repair.Finding{Key: entry.key, AwaitsReturn: true})
		} else {
			keys = append(keys, entry.key)
		}
	}
	if len(keys) == 0 {
		return
	}
	findings, _ := n.agent.RepairStripes(context.Background(), view, keys, false)
	for _, finding := range findings {
		n.world.logEvent("repair step on %v: %+v", n.identity, finding)
		n.finishRepairStep(&finding)
	}
}

func (n *node) finishRepairStep(finding *repair.Finding) {
	index := n.findEntry(finding.Key)
	switch entry := n.queue[index]; {
	case entry.isRequeued:
	case finding.IsComplete:
		n.queue = slices.Delete(n.queue, index, index+1)
	case finding.HasProgressed:
		entry.failureCount, entry.awaitsReturn = 0, finding.AwaitsReturn
	default:
		entry.retryAt, entry.awaitsReturn = n.world.now+minRetryDelay<<entry.failureCount, finding.AwaitsReturn
		entry.failureCount = min(entry.failureCount+1, maxRetryShift)
	}
}

// repairNow rebuilds a share for a waiting read, and then calls onDone.
func (n *node) repairNow(demand repair.Demand, onDone func()) {
	key := demand.Key
	if n.urgentWaiters == nil {
		n.urgentWaiters = map[placement.KeyID][]func(){}
	}
	if n.urgentWaiters[key] = append(n.urgentWaiters[key], onDone); len(n.urgentWaiters[key]) > 1 {
		return
	}
	n.startTask(func() {
		if view := n.agent.GetView(); view != nil && n.agent.RebuildDirectly(context.Background(), view, []repair.Demand{demand})[0] {
			n.world.logEvent("direct rebuild on %v: %+v", n.identity, demand)
			n.queueKey(&repair.Finding{Key: key})
		} else if view := n.agent.GetView(); view != nil {
			findings, _ := n.agent.RepairStripes(context.Background(), view, []placement.KeyID{key}, true)
			if n.world.logEvent("urgent step on %v: %+v", n.identity, findings[0]); findings[0].HasProgressed {
				n.queueKey(&repair.Finding{Key: key})
			}
		}
		waiters := n.urgentWaiters[key]
		delete(n.urgentWaiters, key)
		for _, waiter := range waiters {
			waiter()
		}
	})
}
