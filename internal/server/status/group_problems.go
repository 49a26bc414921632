package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// StallTimeout is the time after which a backlog without a rebuilt item counts as stalled.
const StallTimeout = 2 * time.Minute

// BacklogHistory is what earlier reports say about the repair of a group. It is zero for a single report.
type BacklogHistory struct {
	// IsRepairStalled is true if the group has had a backlog, and has rebuilt no item, for StallTimeout.
	IsRepairStalled bool
	// IsBacklogTransient is true if [Group.CanBacklogBeFromWrites], and the group had nothing to do a moment ago
	// in the same epoch.
	IsBacklogTransient bool
}

// CanBacklogBeFromWrites reports whether g shows no fault beyond the work that writes leave in an intact group:
// every member serves, and no stripe lacks more than the share of one late holder.
func (g *Group) CanBacklogBeFromWrites() bool {
	return g.IsServing && g.hasAllMembers() && !g.IsRepairBlocked() && !g.hasMapProblem &&
		g.MinShareCount >= placement.SharesPerStripe-1
}

// HasOnlyBacklogFromWrites reports whether the backlog of r is small, and that of each group can be from writes.
func (r *Report) HasOnlyBacklogFromWrites() bool {
	const maxStripeCount = 100
	stripeCount := r.IncompleteStripeCount + r.HandedOffStripeCount
	return stripeCount > 0 && stripeCount <= maxStripeCount &&
		!slices.ContainsFunc(r.Groups, func(group Group) bool { return !group.CanBacklogBeFromWrites() })
}

// IsRepairBlocked reports whether the backlog of g does not end by local repair.
func (g *Group) IsRepairBlocked() bool {
	return g.AwaitingReplacementCount > 0 || g.UndecodableStripeCount > 0 || g.hasLostStripes() || g.IsRepairStalled ||
		g.AwaitingRepairCount > 0 && !g.HasQuorum()
}

// IsRepairing reports whether g checks or repairs stripes, and can finish that.
func (g *Group) IsRepairing() bool {
	return g.IsServing && !g.IsRepairBlocked() && !g.IsBacklogTransient &&
		(!g.IsScanComplete || g.IncompleteStripeCount > 0)
}

func (g *Group) hasLostStripes() bool {
	stripeCount, _ := g.countLostStripes()
	return stripeCount > 0
}

func (g *Group) isAwaitingDonors() bool { return g.IsRecovering() && !g.hasMapProblem }

// hasLostDisks reports whether the recovery of g lacks disks although each group that it needs has answered.
// The disks of an absent group may be intact.
func (g *Group) hasLostDisks() bool {
	gap := g.GetRecoveryGap()
	return gap.LacksDisks && len(gap.AbsentGroups) == 0
}

func (g *Group) hasAllMembers() bool { return g.CountReachableNodes() == placement.GroupSize }

// listGroupProblems returns a problem for each kind that a group has.
func (r *Report) listGroupProblems() (problems []Problem) {
	for _, kind := range []struct {
		isSelected func(*Group) bool
		// problem is completed for the first selected group if it has no command.
		problem Problem
	}{
		{func(g *Group) bool { return g.isAwaitingDonors() && g.hasLostDisks() }, Problem{
			State: StateActionRequired, lowersAvailability: true, Text: "with too few disks left to recover",
			Action:  "Start the nodes with their old disks. If those are lost, read what a forced recovery loses:",
			Command: "sharevault node force-recovery --help",
		}},
		{func(g *Group) bool { return g.isAwaitingDonors() && !g.hasLostDisks() }, Problem{
			State: StateDegraded, lowersAvailability: true, Text: "recovering, and recording no write",
			Action: "Start every site that is down, and wait:", Command: waitCommand,
		}},
		{(*Group).hasLostStripes, Problem{
			State: StateActionRequired, lowersAvailability: true, Text: "with stripes in a removed group",
			Action: "Finish the rebalancing, which rebuilds the stripes:", Command: "sharevault rebalance",
		}},
		{func(g *Group) bool { return g.hasMapProblem }, Problem{
			State: StateActionRequired, Text: "with a forked, superseded or unverified cluster map",
			Action: "Compare the maps:", Command: "sharevault map show",
		}},
		{func(g *Group) bool { return g.UndecodableStripeCount > 0 && g.hasAllMembers() }, Problem{
			State: StateActionRequired, lowersAvailability: true, Text: "with stripes beyond local repair",
			Action: "Rebuild the stripes from the other sites:", Command: "sharevault rebuild",
		}},
		// A rebuild needs the homes, and their return may make it unnecessary.
		{func(g *Group) bool { return g.UndecodableStripeCount > 0 && !g.hasAllMembers() }, Problem{
			State: StateActionRequired, lowersAvailability: true, Text: "with stripes that need the unreachable nodes",
		}},
		{func(g *Group) bool { return g.UndecodableRetainedCount > 0 }, Problem{
			State: StateActionRequired, lowersAvailability: true,
			Text:    "with stripes of retained versions beyond local repair",
			Action:  "Start any absent member and rebuild the stripes. Destroy the versions that this reports as lost:",
			Command: "sharevault rebuild",
		}},
		{func(g *Group) bool { return g.AwaitingReplacementCount > 0 && g.HasQuorum() }, Problem{
			State: StateActionRequired, Text: "with a blocked repair: no spare is eligible",
		}},
		{func(g *Group) bool {
			return g.IsRepairStalled && g.HasQuorum() && g.AwaitingReplacementCount+g.UndecodableStripeCount == 0
		}, Problem{
			State: StateDegraded,
			Text:  fmt.Sprintf("with a backlog, and no item rebuilt for %.0f min", StallTimeout.Minutes()),
		}},
		{func(g *Group) bool { return g.LacksSpares() && g.Problem == "" }, Problem{
			State: StateDegraded, Text: "without a spare, so the next death may not be repaired",
			Action:  "Replace any dead member, and renew the spares unless a gateway does:",
			Command: "sharevault renew-spares",
		}},
		{(*Group).IsRepairing, Problem{
			State: StateRepairing, lowersAvailability: true, Text: "checking or repairing stripes",
			Action: "Wait for the repair:", Command: waitCommand,
		}},
		{func(g *Group) bool { return g.HandedOffStripeCount > 0 && !g.IsBacklogTransient }, Problem{
			State: StateRepairing, Text: "holding stripes for another site",
			Action: "Wait for the stripes to return:", Command: waitCommand,
		}},
	} {
		var first *Group
		problem := kind.problem
		for index := range r.Groups {
			if group := &r.Groups[index]; kind.isSelected(group) {
				if first == nil {
					first = group
				}
				problem.Details = append(problem.Details,
					fmt.Sprintf("%s, group %d: %s", group.Site, group.ID, group.describeWork()))
			}
		}
		if first == nil {
			continue
		}
		problem.Text = formatQuantity(len(problem.Details), "group") + " " + problem.Text
		if problem.Command == "" {
			problem.Action, problem.Command = r.selectRemedy(first)
		}
		problems = append(problems, problem)
	}
	return problems
}

func (g *Group) describeWork() string {
	if g.Problem == "" && !g.LacksSpares() && g.HandedOffStripeCount > 0 {
		return formatQuantity(g.HandedOffStripeCount, "stripe") + " to return"
	}
	return g.DescribeState()
}

// selectRemedy returns the remedy for the absent members of group, or else for a fault that its nodes have logged.
func (r *Report) selectRemedy(group *Group) (action, command string) {
	absent := r.selectMembers(func(other *Group, node *Node) bool { return other == group && node == nil })
	if len(absent) == 0 {
		host := r.getNodeHost(placement.NodeID{Group: group.ID})
		return fmt.Sprintf("Read the logs of group %d in %s:", group.ID, group.Site), formatLogCommand(host, "node")
	}
	problem := r.createAbsenceProblem(absent)
	return problem.Action, problem.Command
}

// listMapProblems returns the unfinished changes of the cluster map, and its defects.
func (r *Report) listMapProblems() (problems []Problem) {
	const rebalanceAction, rebalanceCommand = "Unless it is running, finish the rebalancing:", "sharevault rebalance"
	if r.MovingRangeCount > 0 {
		problems = append(problems, Problem{
			State: StateRepairing, Text: fmt.Sprintf("%d key ranges have an unfinished move", r.MovingRangeCount),
			Action: rebalanceAction, Command: rebalanceCommand, lowersAvailability: true,
		})
	}
	if len(r.DrainingGroups) > 0 {
		problems = append(problems, Problem{
			State: StateRepairing, Text: "A drain is unfinished", Action: rebalanceAction, Command: rebalanceCommand,
			Details: []string{fmt.Sprintf("the groups %v have an unfinished drain and must keep running",
				r.DrainingGroups)},
		})
	}
	if r.RangesBeyondRegionLimit > 0 {
		problems = append(problems, Problem{
			State: StateAtRisk, Action: rebalanceAction, Command: rebalanceCommand,
			Text: formatQuantity(r.RangesBeyondRegionLimit, "key range") + " with too many stripes in one region",
		})
	}
	isOtherRegion := func(site placement.Site) bool { return site.Region != r.clusterMap.Sites[0].Region }
	if err := r.clusterMap.CheckRegions(); err != nil && slices.ContainsFunc(r.clusterMap.Sites, isOtherRegion) {
		problems = append(problems, Problem{
			State: StateAtRisk, Text: "The loss of one region can destroy secrets", Details: []string{err.Error()},
			Action: "Add a site in another region to the inventory, and then:", Command: "sharevault init",
		})
	}
	if r.SiteNameProblem != "" {
		problems = append(problems, Problem{
			State: StateDegraded, Text: "The cluster map has an invalid or ambiguous name",
			Details: []string{r.SiteNameProblem},
			Action:  "Correct the name, so that the region limit holds:", Command: "sharevault map set-site --help",
		})
	}
	if r.MapServiceProblem != "" {
		problem := Problem{
			State: StateDegraded, Text: "The cluster map may differ from that of the map service",
			Details: []string{r.MapServiceProblem}, Action: "Compare the maps:", Command: "sharevault map show",
		}
		if r.isMapForked {
			problem.State = StateActionRequired
		} else if r.MovingRangeCount > 0 {
			problem.State = StateRepairing // Each step of a rebalancing reaches the service first.
		}
		problems = append(problems, problem)
	}
	return problems
}
