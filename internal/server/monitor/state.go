package monitor

import (
	"iter"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// state is a health classification for display. Level is a class in style.css.
type state struct{ Level, Label string }

// Levels of a state.
const (
	levelGood     = "good"
	levelBusy     = "busy"
	levelWarning  = "warning"
	levelCritical = "critical"
)

// reportedNode is one member index of a report. Node is nil if it is unreachable.
type reportedNode struct {
	*status.Node
	id    placement.NodeID
	group *status.Group
}

func iterateNodes(report *status.Report) iter.Seq[reportedNode] {
	return func(yield func(reportedNode) bool) {
		for index := range report.Groups {
			for member := range placement.AllMembers.All() {
				if !yield(getGroupNode(&report.Groups[index], member)) {
					return
				}
			}
		}
	}
}

func getGroupNode(group *status.Group, member placement.MemberIndex) reportedNode {
	return reportedNode{Node: group.Nodes[member], id: placement.NodeID{Group: group.ID, Member: member}, group: group}
}

// getProblem returns why the node cannot store writes, or "".
func (n reportedNode) getProblem() string {
	switch {
	case n.Node == nil:
		return "unreachable"
	case n.Members.Count() < placement.MinActiveMemberCount:
		return "outside an active epoch"
	case !n.IsCaughtUp:
		return "catching up"
	default:
		return n.StorageProblem
	}
}

func (n reportedNode) getState() state {
	switch problem := n.getProblem(); {
	case n.Node == nil:
		return state{levelCritical, problem}
	case problem != "":
		return state{levelWarning, problem}
	case n.HasSlowDisk():
		return state{levelWarning, "slow disk"}
	default:
		return state{levelGood, "ready"}
	}
}

func getGroupState(group *status.Group) state {
	switch reachableCount := group.CountReachableNodes(); {
	case reachableCount < placement.MinActiveMemberCount:
		return state{levelCritical, "no quorum"}
	case group.UndecodableStripeCount+group.UndecodableRetainedCount > 0:
		return state{levelCritical, "rebuild"}
	case reachableCount-group.UnwritableNodeCount < placement.SlotsPerStripe:
		return state{levelCritical, "read-only"}
	case group.IsTooSlowForPuts():
		return state{levelCritical, "slow disks"}
	case group.IsRecovering():
		return state{levelCritical, "recovering"}
	case !group.IsServing:
		return state{levelWarning, "joining"}
	case group.NeedsMapChange():
		return state{levelCritical, "map change"}
	case group.IsBacklogTransient:
		return state{levelGood, "whole"}
	case !group.IsScanComplete:
		return state{levelBusy, "scanning"}
	case group.AwaitingReplacementCount > 0:
		return state{levelCritical, "blocked"}
	case group.IsRepairStalled:
		return state{levelWarning, "stalled"}
	case group.IncompleteStripeCount > 0:
		return state{levelBusy, "repairing"}
	case group.LacksSpares():
		return state{levelWarning, "no spare"}
	case reachableCount < placement.GroupSize:
		return state{levelWarning, "on spares"}
	default:
		return state{levelGood, "whole"}
	}
}

// getLevel returns the class of a state of the cluster or of a problem.
func getLevel(clusterState status.State) string {
	switch clusterState {
	case status.StateHealthy:
		return levelGood
	case status.StateRepairing:
		return levelBusy
	case status.StateDegraded, status.StateAtRisk, status.StateUnknown:
		return levelWarning
	default:
		return levelCritical
	}
}
