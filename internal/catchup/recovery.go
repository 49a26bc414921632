package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/replica"
)

// groupEvidence is what a recovery obtained from one group.
type groupEvidence uint8

const (
	// evidenceNone means that fewer than 7 members answered.
	evidenceNone groupEvidence = iota
	// evidenceDamaged means that 7 members answered, but too many of their disks
	// are new or damaged. Waiting cannot yield more.
	evidenceDamaged
	// evidenceComplete means that 7 members with complete disks answered.
	evidenceComplete
)

func classifyGroup(answeredCount, completeCount int) groupEvidence {
	switch {
	case completeCount >= placement.MinActiveMemberCount:
		return evidenceComplete
	case answeredCount-completeCount > placement.GroupSize-placement.MinActiveMemberCount && answeredCount >= placement.MinActiveMemberCount:
		return evidenceDamaged
	default:
		return evidenceNone
	}
}

// isRangeRecovered reports whether evidence from a range's primary groups covers
// every acknowledged write, which 3 of them recorded. With 3 complete groups it
// also covers every proposal that 2 of them chose. With 2, the recovery waits
// for the others unless their disks are lost.
func isRangeRecovered(evidence [placement.StripeCount]groupEvidence) bool {
	completeCount := 0
	for _, group := range evidence {
		if group == evidenceComplete {
			completeCount++
		}
	}
	return completeCount >= placement.WriteGroupCount ||
		completeCount >= placement.AcceptGroupCount && !slices.Contains(evidence[:], evidenceNone)
}

var errGenerationRaised = errors.New("a donor knows a later recovery generation")

// HandleRecover records that a member of this group needs a group recovery.
func (s *Service) HandleRecover() { s.isRecoveryRequested.Store(true) }

// requestRecovery asks the members that run a recovery in view, and returns the first error.
func (s *Service) requestRecovery(ctx context.Context, view *View) (err error) {
	for member := range view.Members.All() {
		if view.GetSourceRank(member) == 0 {
			err = cmp.Or(err, s.Call(ctx, s.getMember(member), new(RecoverRequest), new(protocol.Empty)))
		}
	}
	return err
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
	return recoverers.Count() >= sourceCount
}

// startGeneration returns the generation of a recovery in view. Donors echo it in their votes. A
// proposer then discards the votes that this group cast before, which may be on no disk any more.
func (s *Service) startGeneration(ctx context.Context, view *View) (uint64, error) {
	if leader := view.getLeader(); leader != s.Self.Member {
		status, err := s.pullStatus(ctx, s.getMember(leader))
		generation := s.Replica.GetGenerations()[s.Self.Group]
		if err == nil && (!status.HasRecoveredGroup || !view.hasGeneration(generation)) {
			err = fmt.Errorf("member %d has not recovered the group in this epoch", leader)
		}
		return generation, err
	}
	generations := slices.Clone(s.Replica.GetGenerations())
	generations[s.Self.Group] = s.selectGeneration(generations[s.Self.Group], view)
	return generations[s.Self.Group], s.Replica.MergeGenerations(generations)
}

// AttemptGroupRecovery makes one attempt to recover the group, if a member asked
// for that. Calls must not be concurrent.
func (s *Service) AttemptGroupRecovery(ctx context.Context) error {
	view := s.GetView()
	if !s.isRecoveryRequested.Swap(false) || view == nil || view.Members.Count() < placement.MinActiveMemberCount {
		return nil
	}
	hasLostRanges := s.hasLostRanges.Swap(false)
	if recovered := s.recoveredView.Load(); recovered != nil && *recovered == *view && !hasLostRanges &&
		view.hasGeneration(s.Replica.GetGenerations()[s.Self.Group]) {
		return nil
	}
	generation, err := s.startGeneration(ctx, view)
	if err != nil {
		return err
	}
	sharesEpoch := func(status DonorStatus) bool { return status.SharesEpoch }
	s.prefetchRecords(ctx, view.Members.Remove(s.Self.Member), sharesEpoch)
	clusterMap := s.Map.Get()
	partners, evidence := listPartners(clusterMap, s.Self.Group), make([]groupEvidence, len(clusterMap.Groups))
	for group := range evidence {
		if clusterMap.IsRemoved(placement.GroupID(group)) {
			evidence[group] = evidenceDamaged // It never answers, so waiting cannot yield more.
		}
	}
	// The other groups come first, because they can confirm what only one member has.
	s.RunAll(len(partners), func(index int) { evidence[partners[index].group] = s.pullPartner(ctx, partners[index]) })
	if evidence[s.Self.Group], err = s.pullOwnGroup(ctx, view); err != nil {
		return err
	}
	if hasLostRanges {
		evidence[s.Self.Group] = min(evidence[s.Self.Group], evidenceDamaged)
	}
	if s.Replica.GetGenerations()[s.Self.Group] != generation {
		return errGenerationRaised
	}
	if err := s.checkEvidence(clusterMap, evidence); err != nil {
		return err
	}
	s.markInherited(getSettledVersion(clusterMap))
	s.recoveredView.Store(view)
	s.Logger.Info("recovered the group from the other primary groups", "generation", generation)
	return nil
}

// checkEvidence requires each key range of this group to be recovered. Until a move has
// finished, votes count under the previous primary groups as well as the new ones.
func (s *Service) checkEvidence(clusterMap *placement.Map, evidence []groupEvidence) error {
	latest := s.Map.Get()
	for _, index := range s.allRanges {
		if latest.KeepsRange(s.Self.Group, index) && latest.GetRangeVersion(index) != clusterMap.GetRangeVersion(index) {
			return fmt.Errorf("key range %d moved during the recovery", index)
		}
		for _, primaries := range [...][placement.StripeCount]placement.GroupID{clusterMap.Ranges[index], clusterMap.GetPreviousPrimaries(index)} {
			var rangeEvidence [placement.StripeCount]groupEvidence
			for stripe, group := range primaries {
				rangeEvidence[stripe] = evidence[group]
			}
			if slices.Contains(primaries[:], s.Self.Group) && !isRangeRecovered(rangeEvidence) {
				return fmt.Errorf("too few of the primary groups %v of key range %d have 7 reachable members with complete disks", primaries, index)
			}
		}
	}
	return nil
}

// pullOwnGroup merges every member of view, caught up or not.
func (s *Service) pullOwnGroup(ctx context.Context, view *View) (groupEvidence, error) {
	completeCount := 0
	for member := range view.Members.All() {
		status, err := s.pullRecords(ctx, s.getMember(member), s.allRanges, replica.ScopeAll, func(status DonorStatus) bool { return status.SharesEpoch })
		if err != nil {
			return evidenceNone, err
		}
		if !status.SharesEpoch {
			return evidenceNone, fmt.Errorf("member %d has not installed the epoch", member)
		}
		if status.IsComplete {
			completeCount++
		}
	}
	return classifyGroup(view.Members.Count(), completeCount), nil
}

// pullPartner merges 7 caught-up members of source with complete disks, or else all that answer.
func (s *Service) pullPartner(ctx context.Context, source partner) groupEvidence {
	const maxFailedCount = placement.GroupSize - placement.MinActiveMemberCount
	var lives [placement.GroupSize]uint64
	var answered, ready, complete, failed placement.MemberSet
	getDonor := func(member placement.MemberIndex) placement.NodeID {
		return placement.NodeID{Group: source.group, Member: member}
	}
	for isStable := false; !isStable; {
		for member := range (placement.AllMembers &^ answered &^ failed).All() {
			if (ready&complete&answered).Count() >= placement.MinActiveMemberCount || failed.Count() > maxFailedCount {
				break
			}
			status, err := s.pullRecords(ctx, getDonor(member), source.ranges, replica.ScopeAll, func(DonorStatus) bool { return true })
			if err != nil {
				failed = failed.Add(member)
				continue
			}
			answered, lives[member] = answered.Add(member), status.Life
			if status.IsReady {
				ready = ready.Add(member)
			}
			if status.IsComplete {
				complete = complete.Add(member)
			}
		}
		// A donor that restarted during these pulls may have lost the new generation, and caught up
		// from members that had not received it yet. It may also be lying, so another replaces it.
		isStable = true
		for member := range answered.All() {
			if status, err := s.pullStatus(ctx, getDonor(member)); err != nil || status.Life != lives[member] {
				answered, failed, isStable = answered.Remove(member), failed.Add(member), false
			}
		}
	}
	return classifyGroup(answered.Count(), (complete & answered).Count())
}
