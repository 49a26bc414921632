package repair

import (
	"context"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// A return costs the cluster as much as a write, and a site that comes back is
// owed one for each write that it missed. Each owner therefore returns few
// stripes at a time and idles in proportion to the step's duration, which slows
// the returns when the cluster is busy.
const (
	returnBatchSize  = 16
	returnIdleFactor = 2
)

func (s *Scheduler) isReturnDue(state *groupState) bool {
	_, hasKeys := s.returns.getTopPriority(s.runtime.GetTime())
	return hasKeys && state.view != nil
}

// returnQueuedStripes moves the whole stripes of s.returns to their primary groups, until none is due.
func (s *Scheduler) returnQueuedStripes(ctx context.Context, _ *groupState) {
	for groups := s.primaryGroups; ctx.Err() == nil; {
		view := s.agent.GetView()
		keys, unreachable := s.takeReturnableKeys(view, groups)
		if len(keys)+len(unreachable) == 0 {
			return
		}
		startedAt := s.runtime.GetTime()
		stepContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
		s.agent.RunAll(len(keys), func(index int) {
			if !s.agent.canReturn(keys[index]) {
				s.agent.addReturnSpares(stepContext, keys[index])
			}
		})
		findings, byteCount := s.agent.repairStripes(stepContext, view, keys)
		cancel()
		for index := range findings {
			finding := &findings[index]
			if !finding.IsComplete && !finding.AwaitsReturn {
				damaged := *finding
				if !damaged.isRetained {
					damaged.WriteID = sharing.WriteID{}
				}
				s.queue.addKey(&damaged)
				finding.IsComplete = true
			}
			s.returns.finishStep(finding, s.runtime.GetTime())
		}
		byteCount += s.offerReturns(ctx, view, groups, unreachable)
		_ = s.runtime.SleepFor(ctx, returnIdleFactor*s.runtime.GetTimeSince(startedAt))
		s.budget.addDeficit(ctx, byteCount)
	}
}

// takeReturnableKeys postpones the keys whose primary group is still unreachable. Those in unreachable
// must be passed to [Scheduler.offerReturns].
func (s *Scheduler) takeReturnableKeys(
	view *View,
	groups map[placement.GroupID]groupReachability,
) (keys, unreachable []stripeID) {
	now := s.runtime.GetTime()
	for view != nil && len(keys)+len(unreachable) < returnBatchSize {
		taken := s.returns.takeKeys(now, returnBatchSize-len(keys)-len(unreachable))
		if len(taken) == 0 {
			break
		}
		for _, key := range taken {
			if s.agent.canReturn(key) || s.mayUseSpares(key, groups, now) {
				keys = append(keys, key)
				continue
			}
			// Any member that inspects a stripe queues it. Only its owner keeps it, and so counts it.
			isOwned := s.agent.isOwner(view, key.Key, new(placement.GetPositions(key.Key, s.agent.Self.Group)))
			if stripe, _ := s.agent.getStripe(key); isOwned && groups[stripe.PrimaryGroup].isOfferDue(now) {
				unreachable = append(unreachable, key)
			} else {
				s.returns.finishStep(&Finding{subject: subject{stripeID: key}, IsComplete: !isOwned}, now)
			}
		}
	}
	return keys, unreachable
}

// groupReachability is the time since which exactly members of a primary group have seemed reachable.
type groupReachability struct {
	members placement.MemberSet
	since   time.Time
	// declinedAt is the time of the last offer of returns that no member took over.
	declinedAt time.Time
}

// minReturnSpareDelay outlasts the interval in which the nodes of a returning site start.
const minReturnSpareDelay = 10 * time.Second

// mayUseSpares reports whether the primary group of key is active, and has lacked the same
// members for as long as its own repair would wait for them.
func (s *Scheduler) mayUseSpares(
	key stripeID,
	groups map[placement.GroupID]groupReachability,
	now time.Time,
) bool {
	stripe, _ := s.agent.getStripe(key)
	members, known := s.agent.findReachableMembers(stripe.PrimaryGroup), groups[stripe.PrimaryGroup]
	if known.members != members {
		known = groupReachability{members: members, since: now}
		groups[stripe.PrimaryGroup] = known
	}
	return members.Count() >= placement.MinActiveMemberCount &&
		now.Sub(known.since) >= max(s.getDelay(members), minReturnSpareDelay)
}
