package repair

import (
	"context"
	"time"

	"sharevault/internal/placement"
)

// Between the least and the greatest rate of its [Budget], an owner repairs as fast as the members
// still answer small requests promptly. See journal/repair-pace.md.
const (
	probeInterval = 10 * time.Millisecond
	// A probe that exceeds its round trip by maxProbeDelay is late.
	maxProbeDelay = 3 * time.Millisecond
	probeTimeout  = 20 * time.Millisecond
	// A prompt probe adds speedupStep to the speedup, and a late one multiplies it by slowdownFactor.
	// The rate therefore settles at twice the least with 14% late probes, and at ten times with 3%.
	speedupStep    = 0.02
	slowdownFactor = 0.93
	// latenessWeight is the weight of a probe in its member's mean.
	latenessWeight = 1.0 / 8
	// After speedupLifetime in which the rate has held back no step, the speedup starts again at 1.
	speedupLifetime = 5 * time.Second
)

// paceController derives an owner's rate from the delays of its probes. It belongs to one task.
type paceController struct {
	// extraSpeedup is the speedup less 1.
	extraSpeedup float64
	// lateness holds the recent fraction of late probes of each member.
	lateness [placement.GroupSize]float64
}

// addProbe records one probe. Readers avoid a single slow member, so one that is usually
// late has no effect, unless another is as late.
func (c *paceController) addProbe(member placement.MemberIndex, isLate bool) {
	isOutlier := c.lateness[member] > 0.5
	for other, lateness := range c.lateness {
		isOutlier = isOutlier && (other == int(member) || lateness <= 0.5)
	}
	if c.lateness[member] *= 1 - latenessWeight; isLate {
		c.lateness[member] += latenessWeight
	}
	switch {
	case isOutlier:
	case isLate:
		c.extraSpeedup = max((1+c.extraSpeedup)*slowdownFactor-1, 0)
	default:
		c.extraSpeedup += speedupStep
	}
}

func (c *paceController) resetSpeedup() { c.extraSpeedup = 0 }

// getPace returns the rate of the whole group within budget.
func (c *paceController) getPace(budget Budget) float64 {
	c.extraSpeedup = min(c.extraSpeedup, budget.Limit/budget.Pace-1)
	return budget.Pace * (1 + c.extraSpeedup)
}

// runPaceControl sets the owner's rate until ctx ends. It probes only while the rate holds steps back.
func (s *Scheduler) runPaceControl(ctx context.Context) {
	var controller paceController
	var member placement.MemberIndex
	var budget Budget
	var budgetAt, limitedAt time.Time
	for interval := time.Duration(0); s.runtime.SleepFor(ctx, interval) == nil; {
		view, now := s.agent.GetView(), s.runtime.GetTime()
		if interval = idleInterval; view == nil {
			continue
		}
		if now.Sub(budgetAt) >= idleInterval {
			budget, budgetAt = s.getBudget(), now
		}
		if s.budget.isLimiting(now) || s.permits.isLimiting(now) {
			limitedAt = now
		}
		switch idleTime := now.Sub(limitedAt); {
		case idleTime > speedupLifetime:
			controller.resetSpeedup()
		case idleTime < idleInterval && budget.Pace < budget.Limit:
			interval, member = probeInterval, (member+1)%placement.GroupSize
			if member != s.agent.Self.Member && view.Members.Contains(member) {
				controller.addProbe(member, s.probeMember(ctx, member))
			}
		}
		pace := controller.getPace(budget)
		s.permits.setPace(pace, view.Members.Count(), now)
		if active := s.activeScan.Load(); active != nil && active.survey != nil {
			pace = min(pace*s.agent.owners.getStragglerSpeedup(view, s.agent.Self.Member, now), budget.Limit)
		}
		s.budget.setPace(pace, budget.Limit, view.Members.Count())
	}
}

// probeMember reports whether member answers late.
func (s *Scheduler) probeMember(ctx context.Context, member placement.MemberIndex) (isLate bool) {
	ctx, cancel := s.runtime.WithTimeout(ctx, probeTimeout)
	defer cancel()
	delay, err := s.agent.MeasureDelay(ctx, placement.NodeID{Group: s.agent.Self.Group, Member: member})
	return err != nil || delay > maxProbeDelay
}
