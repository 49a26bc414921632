package repair

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/timing"
)

const (
	// A step returns up to returnBatchSize stripes to one group, and the ballots of
	// maxReturnStepCount steps are within what a gateway runs for one node. A larger batch would
	// delay that gateway's requests. As many steps again can wait for their permits.
	returnBatchSize    = 40
	maxReturnStepCount = 3
	// returnWindowSize is the number of keys that are sorted into batches at once. The ballots of
	// one key range share their packets and syncs.
	returnWindowSize = 1024
	// permitTimeout bounds the request for a permit, and permitRetryDelay follows a refusal.
	permitTimeout    = 2 * time.Second
	permitRetryDelay = 500 * time.Millisecond
)

// returnTask is a taken key of [Scheduler.returns].
type returnTask struct {
	key placement.KeyID
	// primary is the group whose permit the task needs, or noPrimary if it only needs a ballot
	// to learn that its record is outdated.
	primary int
}

const noPrimary = -1

// runReturns moves the whole stripes of s.returns to their primary groups.
func (s *Scheduler) runReturns(ctx context.Context) {
	steps, groups := timing.NewTaskGroup(s.runtime), map[placement.GroupID]groupReachability{}
	defer steps.WaitForTasks()
	taskSlots, stepSlots := timing.NewSemaphore(2*maxReturnStepCount), timing.NewSemaphore(maxReturnStepCount)
	for ctx.Err() == nil {
		tasks := s.takeReturnTasks(s.agent.GetView(), groups)
		if len(tasks) < returnBatchSize {
			_ = s.runtime.SleepFor(ctx, idleInterval)
		}
		for len(tasks) > 0 && s.runtime.WaitForSignal(ctx, taskSlots, timing.NoTimeout) {
			primary, keys := tasks[0].primary, make([]placement.KeyID, 0, returnBatchSize)
			for ; len(tasks) > 0 && len(keys) < returnBatchSize && tasks[0].primary == primary; tasks = tasks[1:] {
				keys = append(keys, tasks[0].key)
			}
			steps.StartTask(func() {
				defer s.runtime.SendSignal(taskSlots)
				hasPermit := primary == noPrimary || s.waitForPermit(ctx, placement.GroupID(primary), len(keys))
				if hasPermit && s.runtime.WaitForSignal(ctx, stepSlots, timing.NoTimeout) {
					defer s.runtime.SendSignal(stepSlots)
					s.runReturnStep(ctx, keys)
					return
				}
				s.postponeReturns(keys...)
			})
		}
	}
}

// waitForPermit asks a random member of primary, so that a lying one delays few batches.
func (s *Scheduler) waitForPermit(ctx context.Context, primary placement.GroupID, stripeCount int) (isGranted bool) {
	var reply PermitReply
	if members := slices.Collect(s.agent.findReachableMembers(primary).All()); len(members) > 0 {
		issuer := placement.NodeID{Group: primary, Member: members[s.runtime.Uint64()%uint64(len(members))]}
		callContext, cancel := s.runtime.WithTimeout(ctx, permitTimeout)
		err := s.agent.Call(callContext, issuer, &PermitRequest{StripeCount: stripeCount}, &reply)
		isGranted = err == nil && reply.IsGranted
		cancel()
	}
	delay := permitRetryDelay
	if isGranted {
		delay = time.Duration(reply.DelayMilliseconds) * time.Millisecond
	}
	return s.runtime.SleepFor(ctx, delay) == nil && isGranted
}

func (s *Scheduler) postponeReturns(keys ...placement.KeyID) {
	for _, key := range keys {
		s.returns.finishStep(&Finding{Key: key}, s.runtime.GetTime())
	}
}

func (s *Scheduler) runReturnStep(ctx context.Context, keys []placement.KeyID) {
	view := s.agent.GetView()
	if view == nil {
		s.postponeReturns(keys...)
		return
	}
	stepContext, cancel := s.runtime.WithTimeout(ctx, stepTimeout)
	blocked := slices.DeleteFunc(slices.Clone(keys), s.agent.CanReturn)
	s.agent.RunAll(len(blocked), func(index int) { s.agent.AddReturnSpares(stepContext, blocked[index]) })
	findings, byteCount := s.agent.RepairStripes(stepContext, view, keys)
	cancel()
	for index := range findings {
		finding := &findings[index]
		if !finding.IsComplete && !finding.AwaitsReturn {
			s.queue.addKey(finding)
			finding.IsComplete = true
		}
		s.returns.finishStep(finding, s.runtime.GetTime())
	}
	s.budget.addDeficit(ctx, byteCount)
}

// takeReturnTasks returns tasks in the order of their groups and keys. It postpones the keys
// whose primary group is still unreachable or slow.
func (s *Scheduler) takeReturnTasks(view *View, groups map[placement.GroupID]groupReachability) (tasks []returnTask) {
	now := s.runtime.GetTime()
	for view != nil && len(tasks) < returnWindowSize {
		taken := s.returns.takeKeys(now, returnWindowSize-len(tasks))
		if len(taken) == 0 {
			break
		}
		s.agent.Gate.RunEach(len(taken), func(index int) {
			key := taken[index]
			switch stripe, isAwaited := s.agent.findAwaitedStripe(key); {
			case !isAwaited:
				tasks = append(tasks, returnTask{key: key, primary: noPrimary})
			case (s.agent.hasReceivers(key, &stripe) || s.mayUseSpares(stripe.PrimaryGroup, groups, now)) &&
				!s.isReturnDeferred(key, stripe.PrimaryGroup):
				tasks = append(tasks, returnTask{key: key, primary: int(stripe.PrimaryGroup)})
			default:
				// Any member that inspects a stripe queues it. Only its owner keeps it, and so counts it.
				owner := GetOwner(new(placement.GetPositions(key, s.agent.Self.Group)), view.Members)
				s.returns.finishStep(&Finding{Key: key, IsComplete: owner != s.agent.Self.Member}, now)
			}
		})
	}
	slices.SortFunc(tasks, func(a, b returnTask) int {
		return cmp.Or(cmp.Compare(a.primary, b.primary), bytes.Compare(a.key[:], b.key[:]))
	})
	return tasks
}

// groupReachability is the time since which exactly members of a primary group have seemed reachable.
type groupReachability struct {
	members placement.MemberSet
	since   time.Time
}

// minReturnSpareDelay outlasts the interval in which the nodes of a returning site start.
const minReturnSpareDelay = 10 * time.Second

// mayUseSpares reports whether the group primary is active, and has lacked the same
// members for as long as its own repair would wait for them.
func (s *Scheduler) mayUseSpares(
	primary placement.GroupID,
	groups map[placement.GroupID]groupReachability,
	now time.Time,
) bool {
	members, known := s.agent.findReachableMembers(primary), groups[primary]
	if known.members != members {
		known = groupReachability{members: members, since: now}
		groups[primary] = known
	}
	return members.Count() >= placement.MinActiveMemberCount &&
		now.Sub(known.since) >= max(s.getDelay(members), minReturnSpareDelay)
}
