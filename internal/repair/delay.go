package repair

import (
	"context"
	"sync"
	"time"

	"sharevault/internal/placement"
)

const (
	// DefaultDelay is the least result of [GetDefaultDelay].
	DefaultDelay = 2 * time.Second
	// restartTimePerRecord is twice what a restart under load takes on one processor. The rest
	// covers the service manager's wait, and records outside the page cache.
	restartTimePerRecord = 4 * time.Microsecond
	// A machine counts as dead after minSilentProbeCount probes in a row, so that one lost packet
	// spends no spare. Each waits for hostProbeTimeout.
	minSilentProbeCount = 3
	hostProbeTimeout    = 250 * time.Millisecond
)

// GetDefaultDelay returns how long members wait before spares take the slots of the
// others. If only one is absent, the delay outlasts its restart with recordCount
// records: a spare stays bound for life, so a rolling restart would use up all 3.
func GetDefaultDelay(members placement.MemberSet, recordCount int) time.Duration {
	if members.Count() < placement.GroupSize-1 {
		return DefaultDelay
	}
	return max(DefaultDelay, time.Duration(recordCount)*restartTimePerRecord)
}

// spareDelay decides from when spares may take the slots of absent members. It shortens the delay
// only on this node's own probes and on the authority's signature, never on a member's word.
type spareDelay struct {
	mutex sync.Mutex
	// members are those of the last view, and incarnations the last that each had in a view.
	members      placement.MemberSet
	incarnations [placement.GroupSize]placement.Incarnation
	// resumeAt ends the wait for a restart. isAfterStart is true if it counts from the start of this
	// node: the machines of the absent members are then probably booting too.
	resumeAt     time.Time
	isAfterStart bool
	absences     [placement.GroupSize]absence
}

// absence is what is known of a member since it left the epoch.
type absence struct {
	silentProbeCount int
	// replacementDueAt is zero unless the member is declared replaced. It leaves a replacement
	// that is already running the time to join.
	replacementDueAt time.Time
}

// updateView must precede the other methods, in each view.
func (d *spareDelay) updateView(view *View, getDelay func(placement.MemberSet) time.Duration, now time.Time) {
	switch {
	case view.Members == placement.AllMembers:
		d.resumeAt = time.Time{} // No repair needs a spare.
	case d.members == 0:
		d.resumeAt, d.isAfterStart = now.Add(getDelay(placement.AllMembers)), true
	case d.members&^view.Members != 0:
		d.resumeAt, d.isAfterStart = now.Add(getDelay(view.Members)), false
	}
	d.members = view.Members
	for member := range view.Members.All() {
		d.incarnations[member], d.absences[member] = view.Incarnations[member], absence{}
	}
}

// getResumeTime returns resumeAt, or an earlier time if no absent member can be restarting.
func (d *spareDelay) getResumeTime() (resumeAt time.Time) {
	for member := range (placement.AllMembers &^ d.members).All() {
		switch known := &d.absences[member]; {
		case known.silentProbeCount >= minSilentProbeCount && !d.isAfterStart:
		case known.replacementDueAt.IsZero() || known.replacementDueAt.After(d.resumeAt):
			return d.resumeAt
		case known.replacementDueAt.After(resumeAt):
			resumeAt = known.replacementDueAt
		}
	}
	return resumeAt
}

// updateDelay returns the time from which spares may take slots in the current view.
func (s *Scheduler) updateDelay() (bindAt time.Time) {
	d := &s.delay
	d.mutex.Lock()
	defer d.mutex.Unlock()
	view, now := s.agent.GetView(), s.runtime.GetTime()
	if view == nil {
		return now.Add(idleInterval)
	}
	d.updateView(view, s.getDelay, now)
	for member := range (placement.AllMembers &^ view.Members).All() {
		known, declared := &d.absences[member], s.agent.GetDeclaredIncarnation(member)
		if d.incarnations[member] != 0 && declared > d.incarnations[member] && known.replacementDueAt.IsZero() {
			known.replacementDueAt = now.Add(s.getDelay(0))
		}
		if !known.replacementDueAt.IsZero() && !now.Before(known.replacementDueAt) {
			s.absences.removeNotice(member)
		}
	}
	return s.applyHoldOff(view, d.getResumeTime())
}

// listMembersToProbe returns the absent members while their silence can shorten the delay.
func (s *Scheduler) listMembersToProbe() (members []placement.MemberIndex) {
	d := &s.delay
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isAfterStart || !s.runtime.GetTime().Before(d.resumeAt) {
		return nil
	}
	for member := range (placement.AllMembers &^ d.members).All() {
		members = append(members, member)
	}
	return members
}

// probeAbsentMembers probes the machine of each absent member once.
func (s *Scheduler) probeAbsentMembers(ctx context.Context) {
	members := s.listMembersToProbe()
	s.agent.RunAll(len(members), func(index int) {
		node := placement.NodeID{Group: s.agent.Self.Group, Member: members[index]}
		isSilent := s.agent.IsHostSilent(ctx, node, hostProbeTimeout)
		s.delay.mutex.Lock()
		defer s.delay.mutex.Unlock()
		known := &s.delay.absences[members[index]]
		if known.silentProbeCount++; !isSilent {
			known.silentProbeCount = 0
		}
	})
}

// runHostProbes starts a probe in each hostProbeTimeout, until ctx ends.
func (s *Scheduler) runHostProbes(ctx context.Context) {
	for s.agent.IsHostSilent != nil && ctx.Err() == nil {
		startedAt := s.runtime.GetTime()
		s.probeAbsentMembers(ctx)
		_ = s.runtime.SleepFor(ctx, hostProbeTimeout-s.runtime.GetTimeSince(startedAt))
	}
}

// deferSpareTasks returns the tasks that spend no spare, and marks the findings of the others.
func deferSpareTasks(tasks []*stripeTask) (remaining []*stripeTask) {
	for _, task := range tasks {
		for _, order := range task.plan.Orders {
			if task.status.Positions.FindPosition(order.Target.Member) >= placement.SlotsPerStripe {
				task.finding.IsDeferred = true
			}
		}
		if !task.finding.IsDeferred {
			remaining = append(remaining, task)
		}
	}
	return remaining
}
