package repair

import (
	"context"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
)

// lossNotice tells a member that a stripe lacks an item that the absence of members does not explain.
type lossNotice struct{ members placement.MemberSet }

func (n *lossNotice) Code(c *codec.Codec) { codec.Index(c, &n.members, placement.AllMembers+1) }

func (s session) serveLossNotice(notice *lossNotice) (result, error) {
	s.absences.endHoldOff(notice.members &^ s.view.Members)
	return result{isSuccess: true}, nil
}

// reportLoss ends the wait for absent, on this member and by [Scheduler.runLossNotices] on the others.
func (p *plannedAbsences) reportLoss(absent placement.MemberSet) {
	p.endHoldOff(absent)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addReportedMembers(absent)
}

// isReported reports whether this member has found a loss during the present absence of each of absent.
func (p *plannedAbsences) isReported(absent placement.MemberSet) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return absent&^p.reported == 0
}

// addReportedMembers requires the mutex.
func (p *plannedAbsences) addReportedMembers(absent placement.MemberSet) {
	if absent&^p.reported != 0 {
		p.reported, p.informed = p.reported|absent, 0
	}
}

// getLossNotice returns the notice in a view of members, and those of them that have yet to confirm it.
func (p *plannedAbsences) getLossNotice(members placement.MemberSet) (notice lossNotice, recipients placement.MemberSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reported &^= members; p.reported == 0 {
		return lossNotice{}, 0
	}
	return lossNotice{p.reported}, members &^ p.informed
}

func (p *plannedAbsences) markInformed(notice lossNotice, members placement.MemberSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reported&^notice.members == 0 {
		p.informed |= members
	}
}

// runLossNotices repeats the notice of a loss until each member has confirmed it.
func (s *Scheduler) runLossNotices(ctx context.Context) {
	for s.runtime.SleepFor(ctx, idleInterval) == nil {
		view := s.agent.GetView()
		if view == nil {
			continue
		}
		notice, recipients := s.agent.absences.getLossNotice(view.Members)
		if recipients = recipients.Remove(s.agent.Self.Member); recipients == 0 {
			continue
		}
		callContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
		getNotices := func(placement.MemberIndex) []lossNotice { return []lossNotice{notice} }
		_, answered := callMembers[result](callContext, session{Agent: s.agent, view: view}, protocol.TypeEndHoldOff, recipients, getNotices)
		cancel()
		s.agent.absences.markInformed(notice, answered)
	}
}
