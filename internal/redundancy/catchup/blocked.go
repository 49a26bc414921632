package catchup

import (
	"context"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// A recovery can be blocked for as long as a site is down. An attempt that follows a blocked one therefore
// asks for statuses first, and compares records only if those differ. The attempts also back off.

// maxSkippedAttemptCount bounds a backoff to 4 s at the node's 5 calls a second.
const maxSkippedAttemptCount = 20

// maxSampleReuseCount bounds the attempts that an unchanged sample of statuses ends, to about 4 minutes.
const maxSampleReuseCount = 64

// statusSample is the result of [Service.sampleStatuses] before the last complete poll.
type statusSample struct {
	evidence   []groupEvidence
	reuseCount int
}

// attemptBackoff skips calls after consecutive failures in one view. After n calls it skips about the
// square root of n, so it adds little to a wait of any length.
type attemptBackoff struct {
	view                       View
	failureCount, skippedCount int
}

// admitAttempt reports whether this call makes an attempt in view.
func (b *attemptBackoff) admitAttempt(view *View) bool {
	if b.view != *view {
		*b = attemptBackoff{view: *view}
	}
	if b.skippedCount < min(b.failureCount/2, maxSkippedAttemptCount) {
		b.skippedCount++
		return false
	}
	return true
}

func (b *attemptBackoff) recordAttempt(hasFailed bool) {
	if b.skippedCount, b.failureCount = 0, b.failureCount+1; !hasFailed {
		b.failureCount = 0
	}
}

// pullStatuses returns the statuses of those members of group that answer.
func (s *Service) pullStatuses(
	ctx context.Context, group placement.GroupID, members placement.MemberSet,
) (evidence groupEvidence) {
	var hasAnswered [placement.GroupSize]bool
	asked := slices.Collect(members.All())
	s.RunAll(len(asked), func(index int) {
		member := asked[index]
		status, err := s.pullStatus(ctx, placement.NodeID{Group: group, Member: member})
		evidence.statuses[member], hasAnswered[member] = status, err == nil
	})
	for member := range members.All() {
		if hasAnswered[member] {
			evidence.merged = evidence.merged.Add(member)
		}
	}
	return evidence
}

// lacksSources reports whether the statuses of the members of view show that a catch-up cannot complete.
func (s *Service) lacksSources(ctx context.Context, view *View) bool {
	members := s.pullStatuses(ctx, s.Self.Group, view.Members.Remove(s.Self.Member))
	donors, recovererCount := s.donors, 0
	if s.recoveredView.Load().containsLife(s.Self.Member, s.Life) {
		recovererCount++
	}
	for member := range members.merged.All() {
		if isDonor(members.statuses[member]) {
			donors = donors.Add(member)
		}
		if members.statuses[member].HasRecoveredGroup {
			recovererCount++
		}
	}
	return donors.Count() < placement.MinActiveMemberCount && recovererCount < sourceCount
}

// sampleStatuses asks the own group and the absent ones, and in each other partner group the members with the index
// of this one or of one outside view. Some member thus notices each change, and the others see its recovery.
func (s *Service) sampleStatuses(ctx context.Context, view *View, blocking EvidenceGap) []groupEvidence {
	partners := listPartners(s.Map.Get(), s.Self.Group)
	evidence := make([]groupEvidence, len(partners))
	s.RunAll(len(partners), func(index int) {
		group, members := partners[index].group, (placement.AllMembers &^ view.Members).Add(s.Self.Member)
		if slices.Contains(blocking.AbsentGroups, group) {
			members = placement.AllMembers
		}
		evidence[index] = s.pullStatuses(ctx, group, members)
	})
	return append(evidence, s.pullStatuses(ctx, s.Self.Group, view.Members))
}

// isStillBlocked reports whether the statuses of the donors give the gap that blocked the last attempt in view.
// It asks them all only if a sample has changed, because every member of every group may be waiting.
func (s *Service) isStillBlocked(ctx context.Context, view *View, blocking EvidenceGap, hasLostRanges bool) bool {
	sample, previous := s.sampleStatuses(ctx, view, blocking), &s.blockedSample
	if previous.reuseCount++; previous.reuseCount <= maxSampleReuseCount && slices.Equal(sample, previous.evidence) {
		return true
	}
	*previous = statusSample{}
	clusterMap := s.Map.Get()
	evidence, partners := newEvidence(clusterMap), listPartners(clusterMap, s.Self.Group)
	s.RunAll(len(partners), func(index int) {
		group := partners[index].group
		evidence[group] = s.pullStatuses(ctx, group, placement.AllMembers)
	})
	own := s.pullStatuses(ctx, s.Self.Group, view.Members)
	for member := range own.statuses {
		own.statuses[member].IsComplete = own.statuses[member].IsComplete && !hasLostRanges
	}
	evidence[s.Self.Group] = own
	state, stateEvidence := s.confirmState(ctx, clusterMap)
	s.checkRestarts(ctx, clusterMap, state, evidence, stateEvidence)
	gap, err := s.findGap(clusterMap, state, evidence)
	gap.AddGap(findStateGap(clusterMap, state, stateEvidence))
	isBlocked := err == nil && gap.ContainsGap(blocking) && blocking.ContainsGap(gap)
	if isBlocked {
		previous.evidence = sample
	}
	return isBlocked
}
