package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sharevault/internal/placement"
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

// AttemptGroupRecovery makes one attempt to recover the group, if a member asked
// for that. Calls must not be concurrent.
func (s *Service) AttemptGroupRecovery(ctx context.Context) error {
	view := s.GetView()
	if !s.isRecoveryRequested.Swap(false) || view == nil || view.Members.Count() < placement.MinActiveMemberCount {
		return nil
	}
	if recovered := s.recoveredView.Load(); recovered != nil && *recovered == *view {
		return nil
	}
	// Donors echo the new generation in their votes. A proposer then discards the
	// votes that this group cast before, which may be on no disk any more.
	generations := slices.Clone(s.Replica.GetGenerations())
	generation := s.selectGeneration(generations[s.Self.Group])
	generations[s.Self.Group] = generation
	if err := s.Replica.MergeGenerations(generations); err != nil {
		return err
	}
	evidence := make([]groupEvidence, len(s.Map.Groups))
	var err error
	if evidence[s.Self.Group], err = s.pullOwnGroup(ctx, view); err != nil {
		return err
	}
	s.RunAll(len(s.partners), func(index int) { evidence[s.partners[index]] = s.pullPartner(ctx, s.partners[index]) })
	if s.Replica.GetGenerations()[s.Self.Group] != generation {
		return errGenerationRaised
	}
	for index, primaries := range s.Map.Ranges {
		var rangeEvidence [placement.StripeCount]groupEvidence
		for stripe, group := range primaries {
			rangeEvidence[stripe] = evidence[group]
		}
		if slices.Contains(primaries[:], s.Self.Group) && !isRangeRecovered(rangeEvidence) {
			return fmt.Errorf("too few of the primary groups %v of key range %d have 7 reachable members with complete disks", primaries, index)
		}
	}
	s.recoveredView.Store(view)
	s.Logger.Info("recovered the group from the other primary groups", "generation", generation)
	return nil
}

// selectGeneration returns a generation above known. Its low bits come from the
// random life, so that it differs from any that a lost disk held, whatever the
// hint is. A repeated generation would void no vote.
func (s *Service) selectGeneration(known uint64) uint64 {
	const lifeBitCount = 28
	return max(known>>lifeBitCount+1, s.GetGenerationHint())<<lifeBitCount | s.Life&(1<<lifeBitCount-1)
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

// pullPartner merges 7 caught-up members of group, or else all that answer.
func (s *Service) pullPartner(ctx context.Context, group placement.GroupID) groupEvidence {
	var statuses [placement.GroupSize]DonorStatus
	var answered placement.MemberSet
	var readyCount, failedCount int
	for member := range placement.AllMembers.All() {
		if readyCount >= placement.MinActiveMemberCount || failedCount > placement.GroupSize-placement.MinActiveMemberCount {
			break
		}
		donor := placement.NodeID{Group: group, Member: member}
		status, err := s.pullRecords(ctx, donor, s.sharedRanges[group], replica.ScopeAll, func(DonorStatus) bool { return true })
		if err != nil {
			failedCount++
			continue
		}
		answered, statuses[member] = answered.Add(member), status
		if status.IsReady {
			readyCount++
		}
	}
	// A donor that restarted during these pulls may have lost the new generation,
	// and caught up from members that had not received it yet.
	var completeCount int
	for member := range answered.All() {
		status, err := s.pullRecords(ctx, placement.NodeID{Group: group, Member: member}, nil, replica.ScopeCommitted, func(DonorStatus) bool { return false })
		if err != nil || status.Life != statuses[member].Life {
			return evidenceNone
		}
		if statuses[member].IsComplete {
			completeCount++
		}
	}
	return classifyGroup(answered.Count(), completeCount)
}
