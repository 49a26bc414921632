package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

var (
	errGenerationRaised = errors.New("a donor knows a later recovery generation")
	errRecoveryFailing  = errors.New("this member's latest attempts to recover the group have failed")
)

// HandleRecover records that a member of this group needs a group recovery. It returns an error while
// this node's attempts keep failing or its disk is stalled, so that the requester also asks another member.
func (s *Service) HandleRecover() error {
	s.isRecoveryRequested.Store(true)
	if s.failedRecoveryCount.Load() > 1 {
		return errRecoveryFailing
	}
	if s.isSyncOverdue(minDonorSyncTimeout) {
		return errSyncOverdue
	}
	return nil
}

// requestRecovery asks the members of view in order, until one more than sourceCount work on
// the recovery, because one may lie or stall. It returns the first error.
func (s *Service) requestRecovery(ctx context.Context, view *View) (firstError error) {
	s.catchUpBackoff.recordAttempt(true)
	workingCount := 0
	for member := range view.Members.All() {
		if err := s.Call(ctx, s.getMember(member), new(RecoverRequest), new(protocol.Empty)); err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("request a group recovery from member %d: %w", member, err))
		} else if workingCount++; workingCount > sourceCount {
			break
		}
	}
	return firstError
}

// mergeRecoverers reports whether it has merged sourceCount of recoverers, which may include this node.
func (s *Service) mergeRecoverers(ctx context.Context, recoverers placement.MemberSet) bool {
	if recoverers.Count() < sourceCount {
		return false
	}
	isRecoverer := func(status DonorStatus) bool { return status.HasRecoveredGroup }
	s.prefetchRecords(ctx, recoverers.Remove(s.Self.Member), isRecoverer)
	for member := range recoverers.Remove(s.Self.Member).All() {
		status, err := s.pullRecords(ctx, s.getMember(member), s.allRanges, replica.ScopeAll, isRecoverer)
		if err == nil && isRecoverer(status) {
			s.addInheritedVersion(member, status.InheritedVersion)
		} else {
			recoverers = recoverers.Remove(member)
		}
	}
	return recoverers.Count() >= sourceCount && s.hasDonorState(ctx, recoverers)
}

// startGeneration returns the generation of a recovery in view. Donors echo it in their votes. A
// proposer then discards the votes that this group cast before, which may be on no disk any more.
//
// Any member may select it. Each adopts one that another selected in view, so members that start at
// once converge on the highest, and abort each other's attempts only until then.
func (s *Service) startGeneration(view *View) (uint64, error) {
	generations := slices.Clone(s.Replica.GetGenerations())
	if known := generations[s.Self.Group]; !view.hasGeneration(known) {
		generations[s.Self.Group] = s.selectGeneration(known, view)
	}
	return generations[s.Self.Group], s.Replica.MergeGenerations(generations)
}

// AttemptGroupRecovery makes one attempt to recover the group, if a member asked for that.
// After repeated failures it skips some calls. Calls must not be concurrent.
func (s *Service) AttemptGroupRecovery(ctx context.Context) error {
	view := s.GetView()
	if view == nil || view.Members.Count() < placement.MinActiveMemberCount {
		s.isRecoveryRequested.Store(false)
		return nil
	}
	if s.isForced.Swap(false) {
		s.recoveryBackoff = attemptBackoff{}
	} else if !s.recoveryBackoff.admitAttempt(view) || !s.isRecoveryRequested.Swap(false) {
		return nil
	}
	err := s.recoverGroup(ctx, view)
	if s.recoveryBackoff.recordAttempt(err != nil); err != nil {
		s.failedRecoveryCount.Add(1)
	} else {
		s.failedRecoveryCount.Store(0)
	}
	return err
}

func (s *Service) recoverGroup(ctx context.Context, view *View) error {
	hasLostRanges := s.hasLostRanges()
	if recovered := s.recoveredView.Load(); recovered != nil && *recovered == *view && !hasLostRanges &&
		s.recoveredGeneration == s.Replica.GetGenerations()[s.Self.Group] {
		return nil
	}
	generation, err := s.startGeneration(view)
	if err != nil {
		return err
	}
	accepted, blocking := s.acceptedGap.Load().getGap(view), s.blockingGap.Load().getGap(view)
	if accepted.IsZero() && !blocking.IsZero() && s.isStillBlocked(ctx, view, blocking, hasLostRanges) {
		return blocking.newError()
	}
	s.prefetchRecords(ctx, view.Members.Remove(s.Self.Member), sharesEpoch)
	clusterMap := s.Map.Get()
	state, stateEvidence := s.confirmState(ctx, clusterMap)
	evidence, err := (&recovery{Service: s, accepted: accepted}).collectEvidence(ctx, clusterMap, view, hasLostRanges)
	if err != nil {
		return err
	}
	s.pullHandoffCommits(ctx, s.checkRestarts(ctx, clusterMap, state, evidence, stateEvidence))
	if s.Replica.GetGenerations()[s.Self.Group] != generation {
		return errGenerationRaised
	}
	if !state.IsArmed() && s.Suspensions.GetState().IsArmed() {
		return errStateChanged
	}
	gap, err := s.findGap(clusterMap, state, evidence)
	if err != nil {
		return err
	}
	gap.AddGap(findStateGap(clusterMap, state, stateEvidence))
	if !accepted.ContainsGap(gap) {
		s.blockingGap.Store(&viewGap{view: *view, gap: gap})
		return gap.newError()
	}
	if !gap.IsZero() {
		s.Logger.Warn("an operator forced the group recovery", "absent_groups", gap.AbsentGroups, "lacks_disks", gap.LacksDisks)
	}
	s.blockingGap.Store(nil)
	s.acceptedGap.Store(nil)
	s.markInherited(getSettledVersion(clusterMap))
	s.recoveredGeneration = generation
	s.recoveredView.Store(view)
	s.Logger.Info("recovered the group from the other primary groups", "generation", generation)
	return nil
}
