package repair

import (
	"context"
	"time"
)

// bindingAttemptTimeout bounds one attempt to complete the bindings, whose progress is kept.
const bindingAttemptTimeout = 30 * time.Second

// runBindingMaintenance completes the bindings after a start, and then closes idle leases.
func (s *Scheduler) runBindingMaintenance(ctx context.Context) {
	for ctx.Err() == nil {
		attemptContext, cancel := s.runtime.WithTimeout(ctx, bindingAttemptTimeout)
		_ = s.agent.MaintainBindings(attemptContext) // The next attempt repeats it.
		cancel()
		interval := LeaseInterval
		if !s.agent.HasCompleteBindings() {
			interval = idleInterval
		}
		_ = s.runtime.SleepFor(ctx, interval)
	}
}

func (s *Scheduler) runDepartures(ctx context.Context) {
	for s.runtime.SleepFor(ctx, idleInterval) == nil {
		s.agent.ConfirmDepartures(ctx)
	}
}
