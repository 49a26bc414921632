package status

import (
	"fmt"
	"strings"
	"time"

	"sharevault/internal/placement"
)

// StallTimeout is the time after which a backlog without a rebuilt item counts as blocked.
const StallTimeout = 2 * time.Minute

// IsRepairBlocked reports whether the backlog of g does not end by itself.
func (g *Group) IsRepairBlocked() bool {
	return g.AwaitingReplacementCount > 0 || g.UndecodableStripeCount > 0 || g.hasLostStripes() || g.IsRepairStalled ||
		g.AwaitingRepairCount > 0 && !g.hasQuorum() || g.isWiped
}

func (g *Group) hasLostStripes() bool {
	stripeCount, _ := g.countLostStripes()
	return stripeCount > 0
}

func (g *Group) isRepairing() bool {
	return g.IsServing && !g.IsRepairBlocked() && (!g.IsScanComplete || g.IncompleteStripeCount > 0)
}

// listRepairProblems returns a problem for each kind that a group has.
func (r *Report) listRepairProblems() (problems []Problem) {
	for _, kind := range []struct {
		isSelected func(*Group) bool
		// problem is completed for the first selected group if it has no command.
		problem Problem
	}{
		{(*Group).hasLostStripes, Problem{
			State: StateAtRisk, lowersAvailability: true, Text: "with stripes in a removed group",
			Action: "Finish the rebalancing, which rebuilds the stripes:", Command: "sharevault rebalance",
		}},
		{func(g *Group) bool {
			return g.UndecodableStripeCount > 0 && g.CountReachableNodes() == placement.GroupSize
		}, Problem{
			State: StateActionRequired, lowersAvailability: true, Text: "with stripes beyond local repair",
			Action: "Rebuild the stripes from the other sites:", Command: r.formatRebuildCommand(),
		}},
		// A rebuild needs the homes, and a restart may make it unnecessary.
		{func(g *Group) bool {
			return g.UndecodableStripeCount > 0 && g.CountReachableNodes() < placement.GroupSize
		}, Problem{
			State: StateRepairBlocked, lowersAvailability: true, Text: "with stripes that need the unreachable nodes",
		}},
		{func(g *Group) bool { return g.AwaitingReplacementCount > 0 && g.hasQuorum() }, Problem{
			State: StateRepairBlocked, Text: "with items that no spare may take",
		}},
		{func(g *Group) bool {
			return g.IsRepairStalled && g.hasQuorum() &&
				g.AwaitingReplacementCount == 0 && g.UndecodableStripeCount == 0
		}, Problem{
			State: StateRepairBlocked,
			Text:  fmt.Sprintf("with a backlog, and no item rebuilt for %.0f min", StallTimeout.Minutes()),
		}},
		{func(g *Group) bool { return g.LacksSpares() && g.Problem == "" }, Problem{
			State: StateDegraded, Text: "without a spare, so the next death may not be repaired",
			Action:  "Replace any dead member, and renew the spares unless a gateway does:",
			Command: "sharevault renew-spares",
		}},
		{(*Group).isRepairing, Problem{
			State: StateRepairing, Text: "checking or repairing stripes",
			Action: "Wait for the repair:", Command: waitCommand,
		}},
		{func(g *Group) bool { return g.HandedOffStripeCount > 0 }, Problem{
			State: StateRepairing, Text: "holding stripes for another site",
			Action: "Wait for the stripes to return:", Command: waitCommand,
		}},
	} {
		var groups []*Group
		for index := range r.Groups {
			if group := &r.Groups[index]; kind.isSelected(group) {
				groups = append(groups, group)
			}
		}
		if len(groups) > 0 {
			problems = append(problems, r.completeRepairProblem(kind.problem, groups))
		}
	}
	return problems
}

func (r *Report) completeRepairProblem(problem Problem, groups []*Group) Problem {
	problem.Text = formatQuantity(len(groups), "group") + " " + problem.Text
	groupNames := make([][]string, len(r.clusterMap.Sites))
	for _, group := range groups {
		groupNames[group.SiteIndex] = append(groupNames[group.SiteIndex], fmt.Sprint("group ", group.ID))
	}
	for site, names := range groupNames {
		if len(names) > 0 {
			problem.Details = append(problem.Details, r.clusterMap.Sites[site].Name+": "+strings.Join(names, ", "))
		}
	}
	if problem.Command != "" {
		return problem
	}
	first := groups[0]
	if absent := r.selectNodes(
		func(group *Group, node *Node) bool { return group == first && node == nil },
	); len(
		absent,
	) > 0 {
		absence := r.createAbsenceProblem(absent)
		if !first.hasQuorum() {
			absence = r.createOutageProblem(absent)
		}
		problem.Action, problem.Command = absence.Action, absence.Command
	} else {
		problem.Action = fmt.Sprintf("Read the logs of group %d in %s:", first.ID, first.Site)
		problem.Command = formatLogCommand(r.getNodeHost(placement.NodeID{Group: first.ID}), "node")
	}
	return problem
}
