package sim

import (
	"context"
	"math/rand/v2"
	"time"
)

// The constants and loops of this file follow package node. A loop that would
// poll without effect is started by an event instead.
const (
	catchUpInterval     = 200 * time.Millisecond
	sweepInterval       = 500 * time.Millisecond
	memberSyncInterval  = 3 * time.Second
	partnerSyncInterval = 10 * time.Second
	maxResolutionCount  = 4
)

type maintenanceState struct {
	isCatchingUp, isRecovering, hasRecoveryRequest, isInheriting bool
}

func (n *node) startMaintenance(skipsCatchUp bool) {
	if skipsCatchUp {
		n.isCatchingUp = true
		n.startTask(func() {
			for n.catchUp.CompleteCatchUp(context.Background()) != nil {
				n.sleepFor(catchUpInterval)
			}
			n.handleReadiness()
		})
	}
	n.scheduleEvent(n.world.drawDuration(sweepInterval), n.sweepReplica)
	if n.world.getScenario() >= firstMoveSeed {
		n.scheduleMapExchange()
		n.wakeInheritance()
	}
}

func (n *node) wakeCatchUp(delay time.Duration) {
	n.scheduleEvent(delay, func() {
		if n.isCatchingUp || n.replica.IsReady() || n.view == nil || !n.view.isActive() {
			return
		}
		n.isCatchingUp = true
		n.startTask(func() {
			_ = n.catchUp.AttemptCatchUp(context.Background()) // A failed attempt is repeated.
			if n.isCatchingUp = false; n.replica.IsReady() {
				n.world.counters[counterCatchUps]++
				n.handleReadiness()
			} else {
				n.wakeCatchUp(catchUpInterval)
			}
		})
	})
}

func (n *node) wakeGroupRecovery() {
	if n.hasRecoveryRequest = true; n.isRecovering {
		return
	}
	n.isRecovering = true
	n.world.counters[counterGroupRecoveries]++
	n.startTask(func() {
		for n.hasRecoveryRequest {
			n.sleepFor(n.world.drawDuration(catchUpInterval))
			n.hasRecoveryRequest = false
			err := n.catchUp.AttemptGroupRecovery(context.Background())
			n.world.logEvent("group recovery on %v: error %v", n.identity, err)
		}
		n.isRecovering = false
	})
}

func (n *node) handleReadiness() {
	n.world.logEvent("ready %v", n.identity)
	if n.machine.hasLostData {
		n.machine.hasLostData = false
		for _, path := range n.world.paths {
			n.world.checker.checkQuorums(path)
		}
	}
	n.scheduleSynchronization(memberSyncInterval, n.catchUp.SynchronizeMember)
	n.scheduleSynchronization(partnerSyncInterval, n.catchUp.SynchronizePartner)
	_, _ = n.replica.ScanItems(context.Background()) // The simulated disk's visit never fails.
	n.wakeRepair()
}

func (n *node) scheduleSynchronization(meanInterval time.Duration, synchronize func(context.Context, *rand.Rand) error) {
	n.scheduleEvent(meanInterval/2+n.world.drawDuration(meanInterval), func() {
		n.startTask(func() {
			_ = synchronize(context.Background(), n.world.random) // The next round repeats it.
			n.scheduleSynchronization(meanInterval, synchronize)
		})
	})
}

func (n *node) sweepReplica() {
	n.broker.ApplyTimeouts()
	resolutions, _ := n.replica.Sweep(min(n.broker.CountWorkers(), 1) * maxResolutionCount)
	for _, resolution := range resolutions {
		n.world.counters[counterResolutions]++
		n.world.logEvent("resolve %s on %v: fence %d", resolution.Path, n.identity, resolution.Command.Birth)
		n.broker.RequestMaintenance(n.replica, resolution.Path, resolution.Command, func(bool) {})
	}
	n.scheduleEvent(n.world.sweepInterval, n.sweepReplica)
}
