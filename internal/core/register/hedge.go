package register

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// maxAwaitedDelay bounds the known delay of a member that a read awaits before it asks others.
	maxAwaitedDelay = 250 * time.Millisecond
	// From a random delay of minRandomDelay, which quiet hosts do not reach, a read asks for reserveShareCount
	// further shares.
	minRandomDelay    = 50 * time.Millisecond
	reserveShareCount = 2
)

// awaitMembers makes the read rely on members, which it has just asked.
func (s *shareSources) awaitMembers(source *sourceGroup, members placement.MemberSet) {
	if members == 0 {
		return
	}
	replyTime := source.roundTrip + s.commonDelay
	if persistent := members & source.persistent; persistent != 0 {
		replyTime += min(source.getRankedDelay(persistent, persistent.Count()-1), maxAwaitedDelay)
	}
	source.awaited |= members
	source.dueAt = max(source.dueAt, s.environment.GetElapsedTime()+replyTime)
	s.finishAt, s.longestReplyTime = max(s.finishAt, source.dueAt), max(s.longestReplyTime, replyTime)
}

// askReserve asks for more shares and votes than the read needs, where they should shorten its tail. The
// read does not await them, and its quorum and confirmations are as without them.
func (s *shareSources) askReserve(chosen, unchosen []shareOption, request *ReadRequest) {
	if !s.askReserveForRandomDelays(chosen, unchosen, request) {
		s.askReserveForLateHome(chosen, unchosen, request)
	}
}

// askReserveForRandomDelays reports whether it has asked for further shares, and a fifth vote in each group
// on which the read relies. It does so if any reply may be later than those shares, so that no choice of
// sources avoids the delay. Nearly every read then needs these 4 calls, so the [ReadBudget] does not apply.
func (s *shareSources) askReserveForRandomDelays(chosen, unchosen []shareOption, request *ReadRequest) bool {
	if s.randomDelay == 0 || len(chosen) == 0 {
		return false
	}
	shareCount, lateReplyTime := 0, chosen[len(chosen)-1].replyTime+s.randomDelay
	for index := 0; index < len(unchosen) && shareCount < reserveShareCount; index++ {
		if reserve := &unchosen[index]; reserve.helpers == 0 && reserve.replyTime < lateReplyTime {
			s.askMembers(reserve.source, reserve.getVoters()&^reserve.source.pending, request)
			shareCount++
		}
	}
	if shareCount == 0 {
		return false
	}
	for stripe := range s.primaries {
		if source := &s.primaries[stripe]; source.awaited.Count() >= placement.AcceptMemberCount {
			s.askReserveVoter(source, request)
		}
	}
	return true
}

// askReserveVoter asks one more home of source, unless it has a call beyond those for its shares.
func (s *shareSources) askReserveVoter(source *sourceGroup, request *ReadRequest) {
	if source.pending.Count() > placement.SharesPerStripe {
		return
	}
	for voter := range (source.getHomes(sharing.AllSlots) & source.getUsableVoters() &^ source.pending &^ source.persistent).All() {
		s.askMembers(source, placement.MemberSet(0).Add(voter), request)
		return
	}
}

// askReserveForLateHome asks for one more share and one more vote, if a home in chosen is often later than
// the first home in unchosen would be. The read then ends without any one of its replies, while a
// hedge would need a second round trip. All members of a group that repairs are such homes.
func (s *shareSources) askReserveForLateHome(chosen, unchosen []shareOption, request *ReadRequest) {
	var exposed *sourceGroup
	var lateReplyTime time.Duration
	for index := range chosen {
		option := &chosen[index]
		source, home := option.source, option.source.positions[option.slot]
		replyTime := source.getDistance() + occasionalDelayDivisor*source.getDelay(home)
		if option.helpers == 0 && (source.late &^ source.persistent).Contains(home) && replyTime > lateReplyTime {
			exposed, lateReplyTime = source, replyTime
		}
	}
	index := slices.IndexFunc(unchosen, func(option shareOption) bool { return option.helpers == 0 })
	budget := s.environment.GetReadBudget()
	if index < 0 || unchosen[index].replyTime+distanceStep >= lateReplyTime || !budget.admitDuplicate() {
		return
	}
	reserve, callCount := &unchosen[index], s.callCount
	s.askMembers(reserve.source, reserve.getVoters()&^reserve.source.pending, request)
	s.askReserveVoter(exposed, request)
	budget.chargeCalls(s.callCount - callCount)
}

// getDeadline returns the elapsed time at which the awaited members of source are overdue. A near
// group has until a degraded read would still return with the replies of the farthest.
func (s *shareSources) getDeadline(source *sourceGroup) (deadline time.Duration, hasDeadline bool) {
	return max(source.dueAt+s.tolerance, s.finishAt-source.roundTrip-s.tolerance), source.awaited != 0
}

func (s *shareSources) visitGroups(visit func(*sourceGroup)) {
	for stripe := range s.primaries {
		visit(&s.primaries[stripe])
	}
	for _, source := range s.handoffs {
		visit(source)
	}
}

// limitToDeadlines returns the earliest of expiry and the deadlines of the groups.
func (s *shareSources) limitToDeadlines(expiry time.Duration) time.Duration {
	s.visitGroups(func(source *sourceGroup) {
		if deadline, hasDeadline := s.getDeadline(source); hasDeadline {
			expiry = min(expiry, deadline)
		}
	})
	return expiry
}

// markOverdueMembers ends the reliance on the members whose deadline is at or before now.
func (s *shareSources) markOverdueMembers(now time.Duration) {
	s.visitGroups(func(source *sourceGroup) {
		if deadline, hasDeadline := s.getDeadline(source); hasDeadline && deadline <= now {
			for member := range source.awaited.All() {
				source.setDelay(member, overdueDelay)
			}
			source.overdue, source.awaited = source.overdue|source.awaited, 0
		}
	})
}

// hedgeOverdueCalls replaces the overdue sources by a degraded read or a farther group, whichever
// should answer first. If the budget refuses, the read waits for its first escalation.
func (r *Reader) hedgeOverdueCalls(now time.Duration) {
	budget, callCount := r.environment.GetReadBudget(), r.sources.callCount
	if !budget.admitHedge() {
		r.isHedgeRefused = true
		return
	}
	r.sources.markOverdueMembers(now)
	r.advanceRead(true)
	if r.sources.callCount > callCount {
		budget.hedgeCount.Add(1)
		budget.chargeCalls(r.sources.callCount - callCount)
	}
}
