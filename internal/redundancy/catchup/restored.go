package catchup

import (
	"context"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// rollbackQueryTimeout bounds the wait for a node that never answers. A recovery needs no witness.
const rollbackQueryTimeout = 10 * time.Second

// rollbackReplies holds the reply of each node by group and member. That of an absent node is empty.
type rollbackReplies [][placement.GroupSize]RollbackReply

// checkRestarts sets [DiskState.IsRestored] for each donor in evidence and stateEvidence of which another site proves
// that. It asks nobody, and returns nil, if the donors that have caught up suffice for the recovery.
func (s *Service) checkRestarts(
	ctx context.Context, clusterMap *placement.Map, state *suspension.State, evidence, stateEvidence []groupEvidence,
) rollbackReplies {
	worst, worstState := slices.Clone(evidence), slices.Clone(stateEvidence)
	markRestoredDonors(func(placement.NodeID, *DonorStatus) bool { return true }, worst, worstState)
	gap, err := s.findGap(clusterMap, state, worst)
	if gap.AddGap(findStateGap(clusterMap, state, worstState)); err != nil || gap.IsZero() {
		return nil
	}
	replies := s.queryRollbacks(ctx, clusterMap)
	markRestoredDonors(replies.indexCounters().provesRestore, evidence, stateEvidence)
	// A new disk also lacks its predecessor's counter, but vouches for nothing anyway.
	own := &evidence[s.Self.Group]
	if own.merged.Contains(s.Self.Member) && own.statuses[s.Self.Member].Disk.IsRestored && s.Replica.IsComplete() {
		s.markOwnDiskRestored()
	}
	return replies
}

// markRestoredDonors skips the donors that have caught up, which are current whatever their disks held.
func markRestoredDonors(isRestored func(placement.NodeID, *DonorStatus) bool, evidenceLists ...[]groupEvidence) {
	for _, evidence := range evidenceLists {
		for group := range evidence {
			for member := range evidence[group].merged.All() {
				donor, status := placement.NodeID{Group: placement.GroupID(group), Member: member}, &evidence[group].statuses[member]
				status.Disk.IsRestored = !status.IsReady && (status.Disk.IsRestored || isRestored(donor, status))
			}
		}
	}
}

func (s *Service) queryRollbacks(ctx context.Context, clusterMap *placement.Map) rollbackReplies {
	ctx, cancel := s.Runtime.WithTimeout(ctx, rollbackQueryTimeout)
	defer cancel()
	replies, nodes := make(rollbackReplies, len(clusterMap.Groups)), slices.Collect(clusterMap.AllNodes())
	s.RunAll(len(nodes), func(index int) {
		var reply RollbackReply
		if node := nodes[index]; s.Call(ctx, node, new(RollbackQuery), &reply) == nil {
			replies[node.Group][node.Member] = reply
		}
	})
	return replies
}

type counterReport struct {
	witness placement.NodeID
	*WitnessedCounter
}

// counterReports holds the reports about each node.
type counterReports map[placement.NodeID][]counterReport

func (r rollbackReplies) indexCounters() counterReports {
	reports := counterReports{}
	for group := range r {
		for member, reply := range r[group] {
			witness := placement.NodeID{Group: placement.GroupID(group), Member: placement.MemberIndex(member)}
			for index := range reply.Counters {
				witnessed := &reply.Counters[index]
				reports[witnessed.Node] = append(reports[witnessed.Node], counterReport{witness, witnessed})
			}
		}
	}
	return reports
}

// provesRestore reports whether two members of one group have a counter from an earlier life of donor that its
// disk lacked. One alone may lie.
func (r counterReports) provesRestore(donor placement.NodeID, status *DonorStatus) bool {
	accusers := map[placement.GroupID]placement.MemberSet{}
	for _, report := range r[donor] {
		// A snapshot between a commit and its counter lacks nothing.
		earlier := report.getCounterBefore(status.Life)
		if earlier.Counter <= status.Disk.Counter || earlier.CommitHash == status.InitialCommitHash {
			continue
		}
		group := report.witness.Group
		accusers[group] = accusers[group].Add(report.witness.Member)
		if accusers[group].Count() >= register.WitnessCount {
			return true
		}
	}
	return false
}

// pullHandoffCommits merges the commits that the handoff groups in replies have. If a write's voters were restored
// before they announced a counter, its fourth stripe is the only evidence, and its reads must refuse.
// Each member prefers another donor, and merges 3 recoverers, so one liar withholds nothing.
func (s *Service) pullHandoffCommits(ctx context.Context, replies rollbackReplies) {
	s.RunAll(len(replies), func(group int) {
		for offset := range placement.MemberIndex(placement.GroupSize) {
			donor := placement.NodeID{Group: placement.GroupID(group), Member: (s.Self.Member + offset) % placement.GroupSize}
			reported := replies[group][donor.Member].HandoffRanges
			ranges := slices.DeleteFunc(slices.Clone(s.allRanges), func(index placement.RangeIndex) bool {
				return !slices.Contains(reported, index) || !s.Map.Get().KeepsRange(s.Self.Group, index)
			})
			if len(ranges) == 0 {
				continue
			}
			if _, err := s.pullRecords(ctx, donor, ranges, replica.ScopeCommitted, func(DonorStatus) bool { return true }); err == nil {
				return
			}
		}
	})
}
