package repair

import (
	"context"
	"sync"
	"time"

	"sharevault/internal/placement"
)

const (
	urgentWorkerCount = 4
	// maxUrgentKeyCount bounds the keys that wait. A read beyond it is answered at
	// once without the share, and its client asks another site.
	maxUrgentKeyCount = 4 * maxBatchSize
	urgentStepTimeout = 500 * time.Millisecond
)

// urgentQueue holds the keys for which reads are waiting.
type urgentQueue struct {
	mutex sync.Mutex
	// waiters has an entry for each key that is queued or in a step.
	waiters map[placement.KeyID][]func()
	keys    []placement.KeyID
	wakeup  chan struct{}
}

// RepairNow repairs the stripe of key outside the budget, and then calls onDone,
// whether it succeeded or not. It does not block.
func (s *Scheduler) RepairNow(key placement.KeyID, onDone func()) {
	q := &s.urgent
	q.mutex.Lock()
	waiters, isQueued := q.waiters[key]
	if !isQueued && len(q.waiters) >= maxUrgentKeyCount {
		q.mutex.Unlock()
		onDone()
		return
	}
	if q.waiters == nil {
		q.waiters = map[placement.KeyID][]func(){}
	}
	if q.waiters[key] = append(waiters, onDone); !isQueued {
		q.keys = append(q.keys, key)
	}
	q.mutex.Unlock()
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

func (q *urgentQueue) takeKeys() []placement.KeyID {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := min(len(q.keys), maxBatchSize)
	keys := q.keys[:count:count]
	q.keys = q.keys[count:]
	return keys
}

func (q *urgentQueue) releaseWaiters(key placement.KeyID) {
	q.mutex.Lock()
	waiters := q.waiters[key]
	delete(q.waiters, key)
	q.mutex.Unlock()
	for _, onDone := range waiters {
		onDone()
	}
}

func (s *Scheduler) runUrgentSteps(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.urgent.wakeup:
		}
		for keys := s.urgent.takeKeys(); len(keys) > 0; keys = s.urgent.takeKeys() {
			if view := s.agent.GetView(); view != nil {
				stepContext, cancel := context.WithTimeout(ctx, urgentStepTimeout)
				findings, _ := s.agent.RepairStripes(stepContext, view, keys, true)
				cancel()
				// The home may have been alive. The owner's scan would then miss the spare's copy.
				for _, finding := range findings {
					if finding.HasProgressed {
						s.AddKey(finding.Key)
					}
				}
			}
			for _, key := range keys {
				s.urgent.releaseWaiters(key)
			}
		}
	}
}
