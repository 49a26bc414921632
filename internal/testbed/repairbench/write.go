package repairbench

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/network/rpc"
	"github.com/wayward-custody/sharevault/internal/network/transport"
)

const (
	// writeTimeout bounds the attempts of a write. A client would hand the stripe off instead.
	writeTimeout = 2 * time.Minute
	// firstAttemptTimeout doubles with each attempt.
	firstAttemptTimeout = 2 * time.Second
	writeRetryInterval  = 20 * time.Millisecond
)

// stripeWrite is the part of one put that the measured group receives.
type stripeWrite struct {
	*loadGenerator
	*secret
	proposal register.Proposal
	split    *sharing.Split
	// holders has the member that was last sent each slot.
	holders [placement.SlotsPerStripe]placement.MemberIndex
}

// writeSecret replaces state by a later version. Each attempt has its own write ID and ballot, because
// one that has given all spares to the slots of slow members has none left for a dead member's slot.
func (l *loadGenerator) writeSecret(ctx context.Context, s *secret, state *register.State, scheduledAt time.Time) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	isCommitted := false
	for timeout := firstAttemptTimeout; !isCommitted && ctx.Err() == nil; timeout *= 2 {
		w := &stripeWrite{loadGenerator: l, secret: s}
		w.proposal = s.getNextProposal(*state, register.Timestamp(time.Now().UnixMicro()))
		isCommitted = w.runAttempt(ctx, timeout)
		*state = w.proposal.State
		if !isCommitted {
			l.recordSurplus(s)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writes.addSample(scheduledAt, time.Since(scheduledAt), isCommitted)
}

func (l *loadGenerator) recordSurplus(s *secret) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.surplusSecrets[s.index] = true
}

// supersedeSurplusItems replaces every version of the surplusSecrets, so that the nodes erase their surplus
// items. The load must have ended.
func (l *loadGenerator) supersedeSurplusItems(ctx context.Context) error {
	for len(l.surplusSecrets) > 0 && ctx.Err() == nil {
		indexes := slices.Collect(maps.Keys(l.surplusSecrets))
		clear(l.surplusSecrets)
		for _, index := range indexes {
			s := l.getSecret(index)
			state, _ := l.acquireSecret(s)
			for range l.VersionCount {
				l.writeSecret(ctx, s, &state, time.Now())
			}
			l.releaseSecret(s, &state)
		}
	}
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("rewriting the secrets with surplus items: %w", err)
	}
	return nil
}

// runAttempt writes as a client does: it stores 7 items with a prepare, sends the signed accept to
// their holders, and announces the commit to all members.
func (w *stripeWrite) runAttempt(ctx context.Context, timeout time.Duration) (isCommitted bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	copy(w.holders[:], w.positions[:])
	var err error
	w.split, err = w.computeSplit(w.proposal.State.Version)
	return err == nil && w.storeItems(ctx) && w.commitProposal(ctx)
}

// callVoter reports whether member grants request.
func (w *stripeWrite) callVoter(ctx context.Context, member placement.MemberIndex, request protocol.Request) bool {
	var vote register.Vote
	return w.callMember(ctx, member, request, &vote) && vote.IsReady && vote.IsGranted
}

// storeItems gives each slot whose holder fails to an unused spare. Without one, it tries the
// members that it has sent the slot again.
func (w *stripeWrite) storeItems(ctx context.Context) (isStored bool) {
	spares := &w.proposal.State.Locations[w.stripe].PrimarySpares
	var stored [placement.SlotsPerStripe]bool
	for attempt := 0; ctx.Err() == nil; attempt++ {
		rpc.RunAll(len(stored), func(slot int) {
			stored[slot] = stored[slot] || w.callVoter(ctx, w.holders[slot], &register.StoreRequest{
				PrepareRequest: register.PrepareRequest{Path: w.path, Ballot: w.proposal.Ballot},
				Item:           w.getItem(&w.proposal.State.Value, w.split, sharing.Slot(slot)),
			})
		})
		if !slices.Contains(stored[:], false) {
			return true
		}
		for slot := range sharing.AllSlots.All() {
			if stored[slot] {
				continue
			}
			if w.holders[slot] != failingMember || w.isReachable(getNodeID(failingMember)) {
				w.recordSurplus(w.secret)
			}
			w.holders[slot] = w.chooseHolder(spares, slot)
		}
		if attempt > 0 {
			_ = timing.SleepFor(ctx, writeRetryInterval)
		}
	}
	return false
}

// chooseHolder returns the next member for slot, and records it in spares.
func (w *stripeWrite) chooseHolder(spares *register.SpareSlots, slot sharing.Slot) placement.MemberIndex {
	for spare, member := range w.positions[placement.SlotsPerStripe:] {
		isEligible := spares[spare] == 0 || spares[spare].Contains(slot)
		if isEligible && member != w.holders[slot] && w.isReachable(getNodeID(member)) {
			spares[spare] = spares[spare].Add(slot)
			return member
		}
	}
	return w.positions[slot]
}

// commitProposal asks the holders, and after a failure all members, until 7 have accepted.
func (w *stripeWrite) commitProposal(ctx context.Context) (isCommitted bool) {
	w.proposal.Sign(w.signer, w.path)
	request := &register.AcceptRequest{Path: w.path, Proposal: w.proposal}
	var accepted placement.MemberSet
	for voters := w.holders[:]; accepted.Count() < placement.MinActiveMemberCount; voters = w.positions[:] {
		if len(voters) == placement.GroupSize && timing.SleepFor(ctx, writeRetryInterval) != nil {
			return false
		}
		grants := make([]bool, len(voters))
		rpc.RunAll(len(voters), func(index int) { grants[index] = w.callVoter(ctx, voters[index], request) })
		for index, isGranted := range grants {
			if isGranted {
				accepted = accepted.Add(voters[index])
			}
		}
	}
	for member := range placement.AllMembers.All() {
		notice := register.NewCommitNotice(w.path, &w.proposal)
		if accepted.Contains(member) {
			notice.Proposal = nil
		}
		w.pool.Notify(getNodeID(member), uint8(notice.GetType()), transport.PriorityClient, codec.Encode(notice))
	}
	return true
}
