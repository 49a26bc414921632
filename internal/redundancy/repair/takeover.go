package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// isOfferDue reports whether the owner asks other members to return its stripes, because the group
// may be unreachable only for the owner.
func (g groupReachability) isOfferDue(now time.Time) bool {
	return g.members.Count() < placement.MinActiveMemberCount &&
		now.Sub(g.since) >= minReturnSpareDelay && now.Sub(g.declinedAt) >= minReturnSpareDelay
}

// offerReturns has a member that reaches their primary group run one step for keys. They stay queued
// here until it reports their end, which no commit notice tells a member without an uplink.
func (s *Scheduler) offerReturns(
	ctx context.Context, view *View, groups map[placement.GroupID]groupReachability, keys []stripeID,
) (returnedCount, byteCount int) {
	requests, offered := map[placement.GroupID][]returnRequest{}, map[placement.GroupID][]stripeID{}
	for _, key := range keys {
		stripe, _ := s.agent.getStripe(key)
		record, err := s.agent.Replica.GetRecord(key.Key)
		if err != nil {
			s.returns.finishStep(newBlankFinding(key), s.runtime.GetTime())
			continue
		}
		offered[stripe.PrimaryGroup] = append(offered[stripe.PrimaryGroup], key)
		requests[stripe.PrimaryGroup] = append(requests[stripe.PrimaryGroup], returnRequest{
			WriteName: sharing.WriteName{Key: key.Key, WriteID: stripe.WriteID}, primaryGroup: stripe.PrimaryGroup, isTakeover: true, ballot: record.Committed.Ballot,
		})
	}
	for _, group := range slices.Sorted(maps.Keys(requests)) {
		results, isAccepted := session{Agent: s.agent, view: view}.requestTakeover(ctx, requests[group])
		if state := groups[group]; !isAccepted {
			state.declinedAt = s.runtime.GetTime()
			groups[group] = state
		}
		for index, id := range offered[group] {
			byteCount += int(results[index].byteCount)
			finding := &Finding{subject: subject{stripeID: id}, IsComplete: results[index].isSuccess}
			if s.returns.finishStep(finding, s.runtime.GetTime()); finding.IsComplete {
				returnedCount++
			}
		}
	}
	return returnedCount, min(byteCount, maxReportedByteCount)
}

// requestTakeover returns the results of the first member that accepts requests. The offers of one minute go
// to the same member, which must see a series of refusals. Later ones go to the next, in case that one fails.
func (s session) requestTakeover(ctx context.Context, requests []returnRequest) (results []result, isAccepted bool) {
	firstIndex := int(s.Self.Member) + s.Runtime.GetTime().UTC().Minute()
	getRequests := func(placement.MemberIndex) []returnRequest { return requests }
	for offset := range placement.GroupSize {
		member := placement.MemberIndex((firstIndex + offset) % placement.GroupSize)
		callContext, cancel := s.Runtime.WithTimeout(ctx, stepTimeout)
		replies, _ := callMembers[result](callContext, s, protocol.TypeReturn, placement.MemberSet(0).Add(member), getRequests)
		cancel()
		if slices.ContainsFunc(replies[member], func(outcome result) bool { return outcome != result{} }) {
			return replies[member], true
		}
	}
	return make([]result, len(requests)), false
}

// serveTakeover runs one step for the stripes of requests. A result is a success if the stripe is no longer
// handed off to this group. All are zero if this member cannot reach their primary group or save a commit.
func (s session) serveTakeover(ctx context.Context, requests []returnRequest) []result {
	results, group := make([]result, len(requests)), requests[0].primaryGroup
	if len(requests) > maxReturnBatchSize || !s.Map.HasGroup(group) || s.Replica.Storage.GetStatistics().IsDiskFull {
		return results
	}
	reachable := s.findReachableMembers(group)
	if reachable.Count() < placement.MinActiveMemberCount {
		return results
	}
	// Only an owner knows for how long a home has been unreachable, so each offer counts as its refusal.
	unreachable := placement.AllMembers &^ reachable
	for member := range unreachable.All() {
		s.updateRefusals(placement.NodeID{Group: group, Member: member}, true)
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, stepTimeout)
	defer cancel()
	keys := make([]stripeID, len(requests))
	s.RunAll(len(keys), func(index int) {
		if keys[index] = stripeID(requests[index].WriteName); !s.canReturn(keys[index]) && unreachable&^s.findRefusingMembers(group) == 0 {
			s.addReturnSpares(ctx, keys[index])
		}
	})
	findings, byteCount := s.repairStripes(ctx, s.view, keys)
	for index, key := range keys {
		// A member that has missed the write's commit holds no stripe either.
		record, err := s.Replica.GetRecord(key.Key)
		results[index].isSuccess = findings[index].IsComplete && err == nil && record.Committed.Ballot.IsAbove(requests[index].ballot)
	}
	results[0].byteCount = uint32(byteCount)
	return results
}
