package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

const (
	// minOwnerCheckInterval is also the time that a commit notice has to reach all members.
	minOwnerCheckInterval = time.Second
	// ownerCheckIdleFactor limits the checks to a fifth of the scheduler's time.
	ownerCheckIdleFactor = 4
)

// recentHandoffs holds the keys of the handoff commits whose owners are yet to be checked.
type recentHandoffs struct {
	// dueAt is the time of the next check. It belongs to the job.
	dueAt time.Time

	mutex                     sync.Mutex
	currentKeys, previousKeys []placement.KeyID
}

func (h *recentHandoffs) addKey(key placement.KeyID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.currentKeys = append(h.currentKeys, key)
}

// takeKeys returns the keys that were added before the previous call.
func (h *recentHandoffs) takeKeys() (keys []placement.KeyID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	keys, h.previousKeys, h.currentKeys = h.previousKeys, h.currentKeys, nil
	return keys
}

func (h *recentHandoffs) hasKeys() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.currentKeys)+len(h.previousKeys) > 0
}

func (s *Scheduler) isOwnerCheckDue(state *groupState) bool {
	return s.handoffs.hasKeys() && !s.runtime.GetTime().Before(s.handoffs.dueAt) && s.hasScanned(state.view)
}

// checkHandoffOwners queues the recent handoffs that this member owns because a member with a full
// disk could not save their commits.
func (s *Scheduler) checkHandoffOwners(ctx context.Context, state *groupState) {
	startedAt, view := s.runtime.GetTime(), state.view
	keys := s.handoffs.takeKeys()
	if s.agent.hasUnwritableOwner(ctx, view, keys) {
		s.updateComparison(ctx, view)
	}
	for _, key := range keys {
		positions := placement.GetPositions(key, s.agent.Self.Group)
		if GetOwner(&positions, view.Members) != s.agent.Self.Member && s.agent.isOwner(view, key, &positions) {
			s.queue.addKey(newBlankFinding(stripeID{Key: key}))
		}
	}
	s.handoffs.dueAt = s.runtime.GetTime().Add(max(minOwnerCheckInterval, ownerCheckIdleFactor*s.runtime.GetTimeSince(startedAt)))
}

// hasUnwritableOwner reports whether another member that owns one of keys answers with [Holding.CannotStore].
func (a *Agent) hasUnwritableOwner(ctx context.Context, view *View, keys []placement.KeyID) bool {
	var owners placement.MemberSet
	for _, key := range keys {
		owners = owners.Add(a.comparison.Load().selectOwner(view, key, new(placement.GetPositions(key, a.Self.Group))))
	}
	if owners = owners.Remove(a.Self.Member); owners == 0 {
		return false
	}
	ctx, cancel := a.Runtime.WithTimeout(ctx, voteQueryTimeout)
	defer cancel()
	// CannotStore does not depend on the name.
	getNames := func(placement.MemberIndex) []sharing.WriteName { return []sharing.WriteName{{Key: keys[0]}} }
	holdings, answered := callMembers[Holding](ctx, session{Agent: a, view: view}, protocol.TypeInventory, owners, getNames)
	return slices.ContainsFunc(slices.Collect(answered.All()), func(member placement.MemberIndex) bool { return holdings[member][0].CannotStore })
}
