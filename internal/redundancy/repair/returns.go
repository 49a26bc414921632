package repair

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A return costs the cluster most of a write, and a site that comes back is owed one for each write that it
// missed. The workers admit the ballots that end handoffs only while no calls queue. An owner follows them by
// the size of its steps, so that its ballots wait there for less than their timeout.
const (
	minReturnBatchSize = 4
	maxReturnBatchSize = 64
	maxReturnStepTime  = 2500 * time.Millisecond
	// maxExaminedCount bounds the stripes that one step postpones. During an outage the job then reads that many
	// records in each idleInterval, however long the queue grows.
	maxExaminedCount = 1024
)

// getNextReturnBatchSize returns the size of the step after one that returned returnedCount stripes in duration.
// Failures keep it small, because each costs an empty ballot.
func getNextReturnBatchSize(returnedCount int, duration time.Duration) int {
	size := min(max(2*returnedCount, minReturnBatchSize), maxReturnBatchSize)
	if duration > maxReturnStepTime/2 {
		size = min(size, max(int(time.Duration(returnedCount)*maxReturnStepTime/duration), 1))
	}
	return size
}

func (s *Scheduler) isReturnDue(state *groupState) bool {
	_, hasKeys := s.returns.getTopPriority(s.runtime.GetTime())
	return hasKeys && state.view != nil
}

// returnQueuedStripes moves the whole stripes of s.returns to their primary groups, until none is due.
func (s *Scheduler) returnQueuedStripes(ctx context.Context, _ *groupState) {
	for groups, batchSize := s.primaryGroups, minReturnBatchSize; ctx.Err() == nil; {
		view := s.agent.GetView()
		ids, unreachable := s.takeReturnableStripes(ctx, view, groups, batchSize)
		if len(ids)+len(unreachable) == 0 {
			return
		}
		startedAt := s.runtime.GetTime()
		returnedCount, byteCount := s.runReturnStep(ctx, view, groups, ids)
		offeredCount, offerBytes := s.offerReturns(ctx, view, groups, unreachable)
		batchSize = getNextReturnBatchSize(returnedCount+offeredCount, s.runtime.GetTimeSince(startedAt))
		s.budget.addDeficit(ctx, byteCount+offerBytes)
	}
}

// runReturnStep performs one step for each of ids, and counts those that it completes.
func (s *Scheduler) runReturnStep(
	ctx context.Context, view *View, groups map[placement.GroupID]groupReachability, ids []stripeID,
) (returnedCount, byteCount int) {
	ctx, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	primaries := make([]placement.GroupID, len(ids))
	s.agent.RunAll(len(ids), func(index int) {
		stripe, _ := s.agent.getStripe(ids[index])
		if primaries[index] = stripe.PrimaryGroup; !s.agent.canReturn(ids[index]) {
			s.agent.addReturnSpares(ctx, ids[index])
		}
	})
	findings, byteCount := s.agent.repairStripes(ctx, view, ids)
	for index := range findings {
		finding := &findings[index]
		switch {
		case finding.IsComplete:
			returnedCount++
		case finding.AwaitsReturn:
			group := groups[primaries[index]]
			group.isReady = false
			groups[primaries[index]] = group
		default:
			damaged := *finding
			if !damaged.isRetained {
				damaged.WriteID = sharing.WriteID{}
			}
			if damaged.IsUndecodable {
				// Each of its steps causes a ballot, so this must not reset its backoff.
				s.queue.addUnconfirmedKey(damaged.getID())
			} else {
				s.queue.addKey(&damaged)
			}
			finding.IsComplete = true
		}
		s.returns.finishStep(finding, s.runtime.GetTime())
	}
	return returnedCount, byteCount
}

// takeReturnableStripes returns up to limit stripes, and postpones those whose primary group is still
// unreachable or catching up. Those in unreachable must be passed to [Scheduler.offerReturns].
func (s *Scheduler) takeReturnableStripes(
	ctx context.Context, view *View, groups map[placement.GroupID]groupReachability, limit int,
) (ids, unreachable []stripeID) {
	now := s.runtime.GetTime()
	s.returns.groupByVoters(now, s.agent.Map.Get())
	for takenCount := 0; view != nil && len(ids)+len(unreachable) < limit && takenCount < maxExaminedCount; {
		taken := s.returns.takeKeys(now, limit-len(ids)-len(unreachable))
		if takenCount += len(taken); len(taken) == 0 {
			break
		}
		for _, id := range taken {
			stripe, isHeld := s.agent.getStripe(id)
			isReachable := s.agent.canReturnStripe(id.Key, &stripe) || s.mayUseSpares(stripe.PrimaryGroup, groups, now)
			if isReachable && (!isHeld || !stripe.IsHandoff || s.checkReadiness(ctx, stripe.PrimaryGroup, groups)) {
				ids = append(ids, id)
				continue
			}
			// Any member that inspects a stripe queues it. Only its owner keeps it, and so counts it.
			isOwned := s.agent.isOwner(view, id.Key, new(placement.GetPositions(id.Key, s.agent.Self.Group)))
			if isOwned && !isReachable && groups[stripe.PrimaryGroup].isOfferDue(now) {
				unreachable = append(unreachable, id)
			} else {
				s.returns.finishStep(&Finding{subject: subject{stripeID: id}, IsComplete: !isOwned}, now)
			}
		}
	}
	return ids, unreachable
}

// readinessCheckInterval is the least time between two checks of a primary group.
const readinessCheckInterval = time.Second

// checkReadiness reports whether group may store items. A group that is catching up refuses them all, and the
// empty ballots that follow would compete with that catch-up.
func (s *Scheduler) checkReadiness(
	ctx context.Context, group placement.GroupID, groups map[placement.GroupID]groupReachability,
) bool {
	known := groups[group]
	if !known.isReady && s.runtime.GetTimeSince(known.checkedAt) >= readinessCheckInterval {
		known.isCatchingUp = s.agent.countMembersInCatchUp(ctx, group) > placement.SpareCount
		known.isReady, known.checkedAt = !known.isCatchingUp, s.runtime.GetTime()
		groups[group] = known
	}
	return !known.isCatchingUp
}

// countMembersInCatchUp omits the members of group that do not answer.
func (a *Agent) countMembersInCatchUp(ctx context.Context, group placement.GroupID) int {
	ctx, cancel := a.Runtime.WithTimeout(ctx, readinessCheckInterval)
	defer cancel()
	var memberCount atomic.Int32
	a.RunAll(placement.GroupSize, func(member int) {
		var reply DescribeReply
		node := placement.NodeID{Group: group, Member: placement.MemberIndex(member)}
		if a.Map.HasGroup(group) && a.IsReachable(node) && a.Call(ctx, node, new(DescribeRequest), &reply) == nil &&
			reply.IsCatchingUp {
			memberCount.Add(1)
		}
	})
	return int(memberCount.Load())
}

// groupReachability is the time since which exactly members of a primary group have seemed reachable.
type groupReachability struct {
	members placement.MemberSet
	since   time.Time
	// declinedAt is the time of the last offer of returns that no member took over.
	declinedAt time.Time
	// isCatchingUp is the result of the check at checkedAt. isReady is true if no return has failed since it was false.
	isCatchingUp, isReady bool
	checkedAt             time.Time
}

// minReturnSpareDelay outlasts the interval in which the nodes of a returning site start.
const minReturnSpareDelay = 10 * time.Second

// mayUseSpares reports whether a primary group is active, and has lacked the same
// members for as long as its own repair would wait for them.
func (s *Scheduler) mayUseSpares(
	group placement.GroupID,
	groups map[placement.GroupID]groupReachability,
	now time.Time,
) bool {
	members, known := s.agent.findReachableMembers(group), groups[group]
	if known.members != members {
		known = groupReachability{members: members, since: now}
		groups[group] = known
	}
	return members.Count() >= placement.MinActiveMemberCount &&
		now.Sub(known.since) >= max(s.getDelay(members), minReturnSpareDelay)
}
