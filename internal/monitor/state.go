package monitor

import (
	"iter"

	"sharevault/internal/placement"
	"sharevault/internal/status"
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
	default:
		return state{levelGood, "ready"}
	}
}

func countReachable(group *status.Group) (count int) {
	for _, node := range group.Nodes {
		if node != nil {
			count++
		}
	}
	return count
}

func countCaughtUp(group *status.Group) (count int) {
	for _, node := range group.Nodes {
		if node != nil && node.IsCaughtUp {
			count++
		}
	}
	return count
}

func getGroupState(group *status.Group) state {
	switch reachableCount := countReachable(group); {
	case reachableCount < placement.MinActiveMemberCount:
		return state{levelCritical, "no quorum"}
	case group.UndecodableStripeCount > 0:
		return state{levelCritical, "rebuild"}
	case reachableCount-group.UnwritableNodeCount < placement.SlotsPerStripe:
		return state{levelCritical, "read-only"}
	case countCaughtUp(group) < placement.MinActiveMemberCount:
		return state{levelCritical, "recovering"}
	case !group.IsServing:
		return state{levelWarning, "joining"}
	case group.NeedsMapChange():
		return state{levelCritical, "map change"}
	case !group.IsScanComplete:
		return state{levelBusy, "scanning"}
	case group.AwaitingReplacementCount > 0 && group.AwaitingReplacementCount >= group.AwaitingRepairCount:
		return state{levelCritical, "blocked"}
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

func getClusterState(latest *snapshot) state {
	report, gateways := latest.report, latest.traffic.gateways
	hasLevel := map[string]bool{levelCritical: len(report.Accusations) > 0 || report.HasRevokedCollector(), levelWarning: report.NodeWithoutWorkerCount > 0}
	for index := range report.Groups {
		hasLevel[getGroupState(&report.Groups[index]).Level] = true
	}
	for node := range iterateNodes(report) {
		hasLevel[levelWarning] = hasLevel[levelWarning] || node.getProblem() != ""
	}
	hasReadyGateway := false
	for _, gateway := range gateways {
		hasReadyGateway = hasReadyGateway || gateway.IsReady
		hasLevel[levelWarning] = hasLevel[levelWarning] || !gateway.IsReady
	}
	switch {
	case hasLevel[levelCritical] || len(gateways) > 0 && !hasReadyGateway:
		return state{levelCritical, "Action required"}
	case hasLevel[levelBusy] || !report.IsHealthy && report.IsServing && report.UnwritableNodeCount == 0:
		return state{levelBusy, "Repairing"}
	case hasLevel[levelWarning]:
		return state{levelWarning, "Degraded"}
	default:
		return state{levelGood, "Healthy"}
	}
}
