package repair

import (
	"context"
	"sync"
	"time"

	"sharevault/internal/placement"
)

const (
	// maxPlannedAbsence is how long repair waits for a drained member. It outlasts the reboot of a server.
	maxPlannedAbsence = 10 * time.Minute
	// maxNoticeAge bounds the time from a drain notice to the departure that it explains.
	maxNoticeAge = 15 * time.Second
	// maxPlannedAbsentCount keeps every stripe within local repair during a hold-off.
	maxPlannedAbsentCount = 2
)

// plannedAbsences holds off repair while drained members restart, so that their slots use no
// spare. The zero value is empty. It is safe for concurrent use.
type plannedAbsences struct {
	mutex    sync.Mutex
	noticeAt [placement.GroupSize]time.Time
	// members are those of the last view, and planned the absent ones that repair waits for.
	members, planned placement.MemberSet
	// reported holds the members during whose present absence this member found another loss,
	// and informed the members that have confirmed its notice of that.
	reported, informed placement.MemberSet
}

// addNotice records that member is about to stop. An absent member cannot extend its hold-off.
func (p *plannedAbsences) addNotice(member placement.MemberIndex, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.planned.Contains(member) {
		p.noticeAt[member] = now
	}
}

// updateMembers returns the end of the hold-off in a view of members, or the zero time if there is none.
// maxMissingCount is the most items that a stripe is known to lack in that view. Any loss that
// the drained members do not explain ends the hold-off.
func (p *plannedAbsences) updateMembers(members placement.MemberSet, maxMissingCount int, now time.Time) (holdUntil time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.members == 0 {
		p.members = placement.AllMembers // A notice may precede this node's first view.
	}
	departed, hasUnplannedDeparture := p.members&^members, false
	for member := range (members &^ p.members).All() {
		p.noticeAt[member] = time.Time{}
	}
	for member := range departed.All() {
		hasUnplannedDeparture = hasUnplannedDeparture || now.Sub(p.noticeAt[member]) > maxNoticeAge
	}
	p.members, p.planned = members, (p.planned|departed)&^members
	for member := range p.planned.All() {
		if deadline := p.noticeAt[member].Add(maxPlannedAbsence); holdUntil.IsZero() || deadline.Before(holdUntil) {
			holdUntil = deadline
		}
	}
	plannedCount := p.planned.Count()
	if maxMissingCount > plannedCount {
		p.addReportedMembers(p.planned)
	}
	if hasUnplannedDeparture || plannedCount > maxPlannedAbsentCount || maxMissingCount > plannedCount || !now.Before(holdUntil) {
		p.planned = 0
		return time.Time{}
	}
	return holdUntil
}

// HandleDrainNotice holds off the repair of member's items if it leaves the epoch soon.
func (s *Scheduler) HandleDrainNotice(member placement.MemberIndex) {
	s.agent.absences.addNotice(member, s.runtime.GetTime())
}

// endHoldOff ends the wait for absent, also if updateMembers has yet to see their departure.
func (p *plannedAbsences) endHoldOff(absent placement.MemberSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for member := range absent.All() {
		p.noticeAt[member] = time.Time{}
	}
	if p.planned&absent != 0 {
		p.planned = 0
	}
}

func (p *plannedAbsences) getPlannedMembers() placement.MemberSet {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.planned
}

// updateDeferral returns the deferral in view, by the repair delays and the hold-off. deferred holds the
// members of the previous one.
func (s *Scheduler) updateDeferral(ctx context.Context, view *View, deferred placement.MemberSet, delays *spareDelays) deferral {
	maxMissingCount := 0
	if s.hasScanned(view) {
		for _, finding := range s.confirmLosses(ctx, session{Agent: s.agent, view: view, deferred: deferred}) {
			if maxMissingCount = max(maxMissingCount, finding.MissingCount); finding.hasUnexplainedLoss {
				s.agent.absences.reportLoss(placement.AllMembers &^ view.Members)
			}
		}
	}
	now := s.runtime.GetTime()
	holdUntil := s.agent.absences.updateMembers(view.Members, maxMissingCount, now)
	delays.updateMembers(view.Members, s.getDelay, now)
	current := delays.getDeferral(s.agent.absences.getPlannedMembers(), holdUntil, now)
	s.isDelayed.Store(current.members != 0)
	return current
}

func (s *Scheduler) hasScanned(view *View) bool {
	scanned := s.scannedEpoch.Load()
	return scanned != nil && *scanned == view.Epoch
}
