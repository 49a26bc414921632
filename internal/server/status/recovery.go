package status

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
)

// IsRecovering reports whether the group has an active epoch, but too few caught-up nodes to vote.
func (g *Group) IsRecovering() bool {
	caughtUpCount := 0
	for _, node := range g.Nodes {
		if node != nil && node.IsCaughtUp {
			caughtUpCount++
		}
	}
	return len(g.Members) >= placement.MinActiveMemberCount && caughtUpCount < placement.MinActiveMemberCount
}

// GetRecoveryGap returns what blocks the group's recovery according to two members. One alone may lie, or lack a route.
func (g *Group) GetRecoveryGap() (gap catchup.EvidenceGap) {
	if !g.IsRecovering() {
		return gap
	}
	absences, diskReportCount := register.Witnesses[placement.GroupID]{}, 0
	for member, node := range g.Nodes {
		if node == nil {
			continue
		}
		for _, group := range slices.Compact(slices.Sorted(slices.Values(node.RecoveryGap.AbsentGroups))) {
			if absences.AddClaim(placement.NodeID{Group: g.ID, Member: placement.MemberIndex(member)}, group) {
				gap.AddGap(catchup.EvidenceGap{AbsentGroups: []placement.GroupID{group}})
			}
		}
		if node.RecoveryGap.LacksDisks {
			diskReportCount++
		}
	}
	gap.LacksDisks = diskReportCount >= register.WitnessCount
	return g.narrowRecoveryGap(gap)
}

// narrowRecoveryGap returns a part of gap that alone blocks enough members to finish the recovery, or else gap.
func (g *Group) narrowRecoveryGap(gap catchup.EvidenceGap) catchup.EvidenceGap {
	var reports []catchup.EvidenceGap
	for _, node := range g.Nodes {
		if node != nil && !node.RecoveryGap.IsZero() {
			reports = append(reports, node.RecoveryGap)
		}
	}
	for _, candidate := range reports {
		memberCount := 0
		for _, report := range reports {
			if candidate.ContainsGap(report) {
				memberCount++
			}
		}
		if memberCount >= catchup.SufficientRecovererCount && gap.ContainsGap(candidate) {
			gap = catchup.EvidenceGap{}
			gap.AddGap(candidate)
		}
	}
	return gap
}

func (g *Group) describeCatchUp(nodeCount int) string {
	text := fmt.Sprintf("%d nodes are catching up", nodeCount)
	switch gap := g.GetRecoveryGap(); {
	case len(gap.AbsentGroups) > 0:
		numbers := make([]string, len(gap.AbsentGroups))
		for index, group := range gap.AbsentGroups {
			numbers[index] = strconv.Itoa(int(group))
		}
		return fmt.Sprintf("%s, and wait for the nodes of groups %s; if those are permanently lost, see `sharevault node force-recovery --without-group %[2]s`",
			text, strings.Join(numbers, ","))
	case gap.LacksDisks:
		return text + ", but too few disks remain to prove that no write is lost: the others are lost or were restored from snapshots; see `sharevault node force-recovery --accept-data-loss`"
	default:
		return text
	}
}
