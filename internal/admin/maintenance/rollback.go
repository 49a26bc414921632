package maintenance

import (
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
	"github.com/wayward-custody/sharevault/internal/redundancy/catchup"
	"github.com/wayward-custody/sharevault/internal/redundancy/rebalance"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// describeRollbackRisk returns the error that asks for the consent to a recovery despite gap.
func describeRollbackRisk(gap catchup.EvidenceGap) error {
	condition := fmt.Sprintf("if two of the sites that answer have restored or lost their disks, "+
		"only the groups %v may have a write", gap.AbsentGroups)
	if gap.LacksDisks {
		condition = "too few disks remain, neither lost nor restored from snapshots, to prove that no write is lost, " +
			"and a secret that was refreshed since three snapshots can stay unreadable, except by `recover` from their copies"
		if len(gap.AbsentGroups) > 0 {
			condition = fmt.Sprintf("without the groups %v, %s: they may be the only ones with an acknowledged "+
				"write or delete, and should be started if their disks are intact", gap.AbsentGroups, condition)
		}
	}
	return fmt.Errorf("%w: %s, so this needs --accept-data-loss", mapsync.ErrRollbackRisk, condition)
}

// checkAwaitedDisk fails if the recovery of another group waits for the group of node, and that has too few
// reachable members to end the wait. Empty replacements would end it, as a forced recovery does.
func checkAwaitedDisk(report *status.Report, node placement.NodeID) error {
	answerCount := countMembers(node.Group, func(member placement.NodeID) bool { return report.FindNode(member) != nil })
	var waiting []placement.GroupID
	var combined catchup.EvidenceGap // The consent covers every recovery, so the prompt states the worst risk.
	for _, group := range report.Groups {
		if gap := group.GetRecoveryGap(); slices.Contains(gap.AbsentGroups, node.Group) {
			waiting = append(waiting, group.ID)
			combined.AddGap(gap)
		}
	}
	if len(waiting) == 0 || answerCount >= suspension.CurrentMemberCount {
		return nil
	}
	return fmt.Errorf("the recovery of the groups %v waits for the disks of group %d: %w",
		waiting, node.Group, describeRollbackRisk(combined))
}

// checkNewDisks treats the group of r.Node as lost if the replacement can leave it too few intact disks for any
// later recovery to wait for it. Each replaced member that is not known to have caught up may have an empty disk.
func (r Replacement) checkNewDisks(clusterMap *placement.Map, report *status.Report) error {
	isCaughtUp := func(node placement.NodeID) bool {
		reply := report.FindNode(node)
		return node != r.Node && reply != nil && reply.IsCaughtUp
	}
	isReplaced := func(node placement.NodeID) bool {
		_, peer, err := provision.LoadNodeCertificate(r.Files.Directory, provision.GetNodeName(clusterMap, node))
		return node == r.Node || err != nil || peer.Incarnation > 1
	}
	newDiskCount := countMembers(r.Node.Group, func(node placement.NodeID) bool {
		return !isCaughtUp(node) && isReplaced(node)
	})
	if newDiskCount <= placement.GroupSize-placement.MinActiveMemberCount {
		return nil
	}
	if err := rebalance.CheckGroupLoss(clusterMap, []placement.GroupID{r.Node.Group}, report.GetMember); err != nil {
		return fmt.Errorf("group %d may then have %d empty disks: %w", r.Node.Group, newDiskCount, err)
	}
	return nil
}

func countMembers(group placement.GroupID, isCounted func(placement.NodeID) bool) (memberCount int) {
	for member := range placement.AllMembers.All() {
		if isCounted(placement.NodeID{Group: group, Member: member}) {
			memberCount++
		}
	}
	return memberCount
}
