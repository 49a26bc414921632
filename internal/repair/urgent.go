package repair

import (
	"context"
	"sync"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/register"
	"sharevault/internal/timing"
)

const (
	urgentWorkerCount = 8
	urgentBatchSize   = 64
	// maxUrgentKeyCount bounds the keys that wait. A read beyond it is answered at
	// once without the share, and its client asks another site.
	maxUrgentKeyCount = urgentWorkerCount * urgentBatchSize
	urgentStepTimeout = 500 * time.Millisecond
	// maxRekeyWait is how long a read waits for the next epoch, which it checks for
	// at each rekeyPollInterval. Its client asks another site meanwhile.
	maxRekeyWait      = 50 * time.Millisecond
	rekeyPollInterval = time.Millisecond
)

// Waiter is a read that waits for a share. It is called once: with the rebuilt item, which it
// must not retain or modify, or with nil if the item is already stored or the rebuild failed.
type Waiter func(*register.Item)

// urgentQueue holds the keys for which reads are waiting.
type urgentQueue struct {
	mutex sync.Mutex
	// waiters has an entry for each key that is queued or in a step.
	waiters map[placement.KeyID][]Waiter
	demands []Demand
	wakeup  timing.Signal
}

// RepairNow rebuilds the share of demand outside the budget, and then calls onDone,
// whether it succeeded or not. It does not block.
func (s *Scheduler) RepairNow(demand Demand, onDone Waiter) {
	q, key := &s.urgent, demand.Key
	q.mutex.Lock()
	waiters, isQueued := q.waiters[key]
	if !isQueued && len(q.waiters) >= maxUrgentKeyCount {
		q.mutex.Unlock()
		onDone(nil)
		return
	}
	if q.waiters == nil {
		q.waiters = map[placement.KeyID][]Waiter{}
	}
	if q.waiters[key] = append(waiters, onDone); !isQueued {
		q.demands = append(q.demands, demand)
	}
	q.mutex.Unlock()
	s.runtime.SendSignal(q.wakeup)
}

func (q *urgentQueue) takeDemands() []Demand {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.demands), urgentBatchSize)
	demands := q.demands[:count:count]
	q.demands = q.demands[count:]
	return demands
}

// passItem answers the reads that wait for item. Its key stays in the queue until it is stored.
func (q *urgentQueue) passItem(item *register.Item) {
	q.mutex.Lock()
	waiters, isQueued := q.waiters[item.Key]
	if isQueued {
		q.waiters[item.Key] = nil
	}
	q.mutex.Unlock()
	for _, onDone := range waiters {
		onDone(item)
	}
}

func (q *urgentQueue) releaseWaiters(key placement.KeyID) {
	q.mutex.Lock()
	waiters := q.waiters[key]
	delete(q.waiters, key)
	q.mutex.Unlock()
	for _, onDone := range waiters {
		onDone(nil)
	}
}

func (s *Scheduler) runUrgentSteps(ctx context.Context) {
	for s.runtime.WaitForSignal(ctx, s.urgent.wakeup, timing.NoTimeout) {
		for demands := s.urgent.takeDemands(); len(demands) > 0; demands = s.urgent.takeDemands() {
			s.serveDemands(ctx, demands)
		}
	}
}

// serveDemands tries a direct rebuild, and then a step with an inventory.
func (s *Scheduler) serveDemands(ctx context.Context, demands []Demand) {
	ctx, cancel := s.runtime.WithTimeout(ctx, urgentStepTimeout)
	defer cancel()
	isStored := make([]bool, len(demands))
	if view := s.waitForView(ctx); view != nil {
		isStored = s.agent.RebuildDirectly(ctx, view, demands)
	}
	var remaining []placement.KeyID
	for index, demand := range demands {
		if isStored[index] {
			s.urgent.releaseWaiters(demand.Key)
			// The home may have been alive. The owner's scan would then miss the spare's copy.
			s.queue.addUnconfirmedKey(demand.Key)
		} else {
			remaining = append(remaining, demand.Key)
		}
	}
	if len(remaining) == 0 {
		return
	}
	if view := s.waitForView(ctx); view != nil {
		findings, _ := s.agent.RepairStripes(ctx, view, remaining, true)
		for _, finding := range findings {
			if finding.HasProgressed {
				s.AddKey(finding.Key)
			}
		}
	}
	for _, key := range remaining {
		s.urgent.releaseWaiters(key)
	}
}

// waitForView returns the active epoch, or nil if there is none within maxRekeyWait.
func (s *Scheduler) waitForView(ctx context.Context) *View {
	view := s.agent.GetView()
	for deadline := s.runtime.GetTime().Add(maxRekeyWait); view == nil && ctx.Err() == nil && s.runtime.GetTime().Before(deadline); view = s.agent.GetView() {
		_ = s.runtime.SleepFor(ctx, rekeyPollInterval)
	}
	return view
}
