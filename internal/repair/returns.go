package repair

import (
	"context"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/timing"
)

// A return costs the cluster as much as a write, and a site that comes back is
// owed one for each write that it missed. Each owner therefore returns few
// stripes at a time and idles in proportion to the step's duration, which slows
// the returns when the cluster is busy.
const (
	returnBatchSize  = 16
	returnIdleFactor = 2
)

// runReturns moves the whole stripes of s.returns to their primary groups.
func (s *Scheduler) runReturns(ctx context.Context) {
	for ctx.Err() == nil {
		view := s.agent.GetView()
		keys := s.takeReturnableKeys(view)
		if len(keys) == 0 {
			_ = timing.SleepFor(ctx, idleInterval)
			continue
		}
		startedAt := time.Now()
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		findings, byteCount := s.agent.RepairStripes(stepContext, view, keys, false)
		cancel()
		for index := range findings {
			finding := &findings[index]
			if !finding.IsComplete && !finding.AwaitsReturn {
				s.queue.addKey(finding)
				finding.IsComplete = true
			}
			s.returns.finishStep(finding, time.Now())
		}
		_ = timing.SleepFor(ctx, returnIdleFactor*time.Since(startedAt))
		s.budget.addDeficit(ctx, byteCount)
	}
}

// takeReturnableKeys postpones the keys whose primary group is still unreachable.
func (s *Scheduler) takeReturnableKeys(view *View) (keys []placement.KeyID) {
	now := time.Now()
	for view != nil && len(keys) < returnBatchSize {
		taken := s.returns.takeKeys(now, returnBatchSize-len(keys))
		if len(taken) == 0 {
			break
		}
		for _, key := range taken {
			if s.agent.CanReturn(key) {
				keys = append(keys, key)
			} else {
				s.returns.finishStep(&Finding{Key: key}, now)
			}
		}
	}
	return keys
}
