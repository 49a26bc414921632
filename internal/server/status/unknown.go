package status

import (
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// findMemberWitness returns a node of g whose epoch includes member, or nil unless two have such an epoch.
// A group excludes a dead member within seconds, so a member with a witness probably runs.
func (g *Group) findMemberWitness(member placement.MemberIndex) *Node {
	witnesses := g.selectNodes(func(node *Node) bool { return node.Members.Contains(member) })
	if len(witnesses) < register.WitnessCount {
		return nil
	}
	return witnesses[0]
}

// describeMissingReplies returns why the failures that r implies may be those of the observer, or "". That is so if
// the members that only the observer misses explain every failure, or most groups with replies have such members.
func (r *Report) describeMissingReplies() string {
	if r.AreGatewaysDown() || r.ReachableNodeCount == 0 && len(r.expiredCertificates) > 0 {
		return "" // Each confirms an outage.
	}
	if r.ReachableNodeCount == 0 && r.CountServingGateways() > 0 {
		return fmt.Sprintf("No node answers this host, but %d of %d gateways are ready.",
			r.CountServingGateways(), len(r.Gateways))
	}
	if r.ReachableNodeCount == 0 && r.HaveGatewaysTimedOut() {
		return "No node or gateway answers this host in time."
	}
	nodes := make([][placement.GroupSize]*Node, len(r.clusterMap.Groups))
	var missedNodeCount, incompleteGroupCount, answeringGroupCount int
	for index := range r.Groups {
		group, previousCount := &r.Groups[index], missedNodeCount
		nodes[group.ID] = group.Nodes
		for member := range placement.AllMembers.All() {
			if group.Nodes[member] != nil {
				continue
			}
			if witness := group.findMemberWitness(member); witness != nil {
				nodes[group.ID][member] = witness
				missedNodeCount++
			}
		}
		if missedNodeCount > previousCount {
			incompleteGroupCount++
		}
		if group.CountReachableNodes() >= register.WitnessCount {
			answeringGroupCount++
		}
	}
	if missedNodeCount == 0 || r.canServeEveryKey() {
		return ""
	}
	if 2*incompleteGroupCount <= answeringGroupCount && !NewReport(r.clusterMap, nodes).canServeEveryKey() {
		return ""
	}
	return fmt.Sprintf("Requests may work: this host misses %s that the groups still count as members.",
		formatQuantity(missedNodeCount, "node"))
}

func (r *Report) canServeEveryKey() bool {
	return r.evaluateSignedSet().isReadable && r.evaluateReads().fraction == 1 && r.evaluateWrites().fraction == 1
}

// summarizeUnknown keeps the problems that do not depend on the missing replies.
func (r *Report) summarizeUnknown(service string, now time.Time) Summary {
	first := Problem{
		State: StateUnknown, Text: "Too few nodes answer this host",
		Details: r.describeBySite(r.selectMembers(func(_ *Group, node *Node) bool { return node == nil })),
		Action:  "Ask again. If this lasts, check the load, routes and certificate of this host, and ask from another:",
		Command: "sharevault status",
	}
	problems := slices.Concat([]Problem{first}, r.listTrustProblems(), r.listServerProblems(now))
	sortProblems(problems)
	if r.SumReads().IsFailing() || r.SumWrites().IsFailing() {
		service = fmt.Sprintf("Requests failed at the gateways in the last %.0f s. How many keys that affects is unknown.",
			RequestWindow.Seconds())
	}
	return Summary{
		State: problems[0].State, Service: service, NextAction: problems[0].Action, NextCommand: problems[0].Command,
		Problems: problems,
	}
}
