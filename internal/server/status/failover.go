package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// Failover is the survival goal of a cluster, and the highest suspension state that two members of a group report.
type Failover struct {
	SurvivalGoal placement.SurvivalGoal `json:"survival_goal"`
	// Description is the result of [placement.Map.DescribeSurvivalGoal].
	Description string `json:"description"`
	// IsArmed is true if a gateway can suspend sites.
	IsArmed        bool     `json:"is_armed"`
	SuspendedSites []string `json:"suspended_sites"`
	// Phase is empty without suspended sites.
	Phase string `json:"phase,omitempty"`
}

func (r *Report) getSuspensionState() *suspension.State {
	var witnessed suspension.Register
	for index := range r.Groups {
		var registers suspension.GroupRegisters
		for member, node := range r.Groups[index].Nodes {
			if node != nil {
				registers[member] = &node.Suspension
			}
		}
		witnessed.Merge(new(registers.GetWitnessed()))
	}
	return &witnessed.State
}

// IsGoalApplied reports whether the suspension state has the goal and the groups of the cluster map.
func (r *Report) IsGoalApplied() bool {
	state := r.getSuspensionState()
	isArming := state.Term != 0 && state.Phase.ChangesTopology()
	return !isArming && state.Topology == suspension.PlanTopology(r.clusterMap)
}

// awaitsFailoverWorker reports whether sites are suspended, or a running worker has yet to apply the survival goal.
func (r *Report) awaitsFailoverWorker() bool {
	hasWorker := func(group Group) bool {
		nodes := group.selectNodes(func(node *Node) bool { return node.WorkerCount > 0 })
		return len(nodes) >= placement.WriteMemberCount
	}
	return r.getSuspensionState().Sites != 0 || !r.IsGoalApplied() && slices.ContainsFunc(r.Groups, hasWorker)
}

func (r *Report) describeFailover() Failover {
	state := r.getSuspensionState()
	failover := Failover{
		SurvivalGoal: r.clusterMap.GetSurvivalGoal(), Description: r.clusterMap.DescribeSurvivalGoal(),
		IsArmed:        state.IsArmed() && !state.Phase.ChangesTopology(),
		SuspendedSites: append([]string{}, r.clusterMap.ListSiteNames(state.GetSuspendedSites())...),
	}
	if state.Sites != 0 {
		failover.Phase = state.Phase.String()
	}
	return failover
}

func (r *Report) listFailoverProblems() (problems []Problem) {
	const gatewayAction = "Wait, with a gateway that has all rights:"
	state := r.getSuspensionState()
	if sites := state.GetSuspendedSites(); sites != 0 {
		problems = append(problems, Problem{
			State: StateDegraded, Text: formatQuantity(sites.Count(), "site") + " suspended",
			Details: []string{fmt.Sprintf("%s: the suspension is in the phase %s, and ends once they serve and have "+
				"merged the writes that they missed", strings.Join(r.clusterMap.ListSiteNames(sites), ", "),
				state.Phase)},
			Action: gatewayAction, Command: waitCommand, lowersAvailability: true,
		})
	} else if !r.IsGoalApplied() {
		problems = append(problems, Problem{
			State: StateDegraded, Text: fmt.Sprintf("The survival goal %q is not applied to all groups",
				r.clusterMap.GetSurvivalGoal()),
			Details: []string{"a gateway applies it once every group has 8 members that serve"},
			Action:  gatewayAction, Command: waitCommand,
		})
	}
	if err := r.clusterMap.CheckRegionSurvival(); err != nil && r.clusterMap.SurvivalGoal == placement.GoalRegion {
		problems = append(problems, Problem{
			State: StateDegraded, Text: "The sites do not suffice for the survival goal \"region\"",
			Details: strings.Split(err.Error(), "\n"),
			Action:  "Add sites, or change the goal:", Command: "sharevault map set-survival-goal site",
		})
	}
	return problems
}

// GetMember is the argument of [suspension.NewCensus].
func (r *Report) GetMember(id placement.NodeID) *suspension.Member {
	node := r.FindNode(id)
	if node == nil || !node.IsCaughtUp {
		return nil
	}
	member := &suspension.Member{State: &node.Suspension.State, InheritedVersion: node.InheritedVersion, Life: node.Life}
	if node.MapVersion == r.MapVersion {
		member.InheritedRanges = node.InheritedRanges
	}
	return member
}

// evaluatePair returns the availability of the write quorum of a key range with two suspended groups.
func evaluatePair(pair placement.Pair, counts voterCounts) availability {
	fewestCount := placement.GroupSize
	for stripe, count := range counts {
		if !pair.Suspended.Contains(stripe) {
			fewestCount = min(fewestCount, count)
		}
	}
	if pair.Term == 0 || fewestCount < placement.WriteMemberCount {
		return availability{}
	}
	return availability{fraction: 1, tolerance: Tolerance{NodeCount: fewestCount - placement.WriteMemberCount}}
}
