package status

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"sharevault/internal/placement"
)

const (
	// maxAccusationCount bounds the lines that a lying node can add. Confirmed ones come first.
	maxAccusationCount = 20
	// certificateWarningTime equals that of the alerts.
	certificateWarningTime = 21 * 24 * time.Hour
)

// selectNodes returns the members for which isSelected is true. Its node is nil if that is unreachable.
func (r *Report) selectNodes(isSelected func(group *Group, node *Node) bool) (nodes []placement.NodeID) {
	for index := range r.Groups {
		group := &r.Groups[index]
		for member := range placement.AllMembers.All() {
			if isSelected(group, group.Nodes[member]) {
				nodes = append(nodes, placement.NodeID{Group: group.ID, Member: member})
			}
		}
	}
	return nodes
}

// describeBySite returns a line for each site with its nodes. It lists no host of a whole site.
func (r *Report) describeBySite(nodes []placement.NodeID) (lines []string) {
	names, nodeCounts := make([][]string, len(r.clusterMap.Sites)), make([]int, len(r.clusterMap.Sites))
	for _, node := range nodes {
		site := r.clusterMap.GetSite(node.Group)
		names[site] = append(names[site], r.DescribeNode(node))
	}
	for index := range r.Groups {
		nodeCounts[r.Groups[index].SiteIndex] += placement.GroupSize
	}
	for index, site := range r.clusterMap.Sites {
		if count := len(names[index]); count > 0 && count == nodeCounts[index] {
			lines = append(lines, fmt.Sprintf("%s: all %d nodes", site.Name, count))
		} else if count > 0 {
			lines = append(lines, site.Name+": "+strings.Join(names[index], ", "))
		}
	}
	return lines
}

func (r *Report) formatSiteNames(nodes []placement.NodeID) string {
	var names []string
	for _, node := range nodes {
		if name := r.clusterMap.Sites[r.clusterMap.GetSite(node.Group)].Name; !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

func (g *Group) hasQuorum() bool { return g.CountReachableNodes() >= placement.MinActiveMemberCount }

// markWipedGroups needs an item elsewhere, and a key range, to tell a lost disk from a new one.
func (r *Report) markWipedGroups() {
	if len(r.selectNodes(func(_ *Group, node *Node) bool { return node != nil && node.ItemCount > 0 })) == 0 {
		return
	}
	rangeCounts := r.clusterMap.CountRanges()
	for index := range r.Groups {
		group, emptyCount := &r.Groups[index], 0
		for _, node := range group.Nodes {
			if node != nil && !node.IsCaughtUp && node.ItemCount == 0 {
				emptyCount++
			}
		}
		group.isWiped = emptyCount > placement.SpareCount && rangeCounts[group.ID] > 0
	}
}

// countFewestStripes returns the fewest primary groups of a key range for which isLost is false.
func (r *Report) countFewestStripes(isLost func(*Group) bool) int {
	isKept := make([]bool, len(r.clusterMap.Groups))
	for index := range r.Groups {
		isKept[r.Groups[index].ID] = !isLost(&r.Groups[index])
	}
	fewest := placement.StripeCount
	for _, primaries := range r.clusterMap.Ranges {
		fewest = min(
			fewest,
			len(slices.DeleteFunc(primaries[:], func(id placement.GroupID) bool { return !isKept[id] })),
		)
	}
	return fewest
}

// listNodeProblems returns causes before their effects.
func (r *Report) listNodeProblems(now time.Time) []Problem {
	var problems []Problem
	for _, kind := range []struct {
		isSelected func(*Group, *Node) bool
		// createProblem gets at least one node. The text of its result follows their number.
		createProblem func([]placement.NodeID) Problem
	}{
		{func(g *Group, n *Node) bool { return n == nil && !g.hasQuorum() }, r.createOutageProblem},
		{func(g *Group, n *Node) bool { return n != nil && !n.IsCaughtUp && g.isWiped }, r.createWipeProblem},
		{func(_ *Group, n *Node) bool { return n != nil && n.StorageProblem != "" }, r.createStorageProblem},
		{func(g *Group, n *Node) bool { return n == nil && g.hasQuorum() }, r.createAbsenceProblem},
		{func(g *Group, n *Node) bool {
			return n != nil && g.hasQuorum() && !g.IsServing && !g.isWiped && g.isJoining(n)
		}, r.createJoinProblem},
		{func(_ *Group, n *Node) bool {
			return n != nil && n.CertificateExpiryUnixSeconds < uint64(now.Add(certificateWarningTime).Unix())
		}, createExpiryProblem},
	} {
		if nodes := r.selectNodes(kind.isSelected); len(nodes) > 0 {
			problem := kind.createProblem(nodes)
			problem.Text = formatQuantity(len(nodes), "node") + " " + problem.Text
			if problem.Details == nil {
				problem.Details = r.describeBySite(nodes)
			}
			problems = append(problems, problem)
		}
	}
	return append(problems, r.listAccusationProblems()...)
}

// isJoining reports whether node is catching up, or its epoch differs from that of g or from the reachable members.
func (g *Group) isJoining(node *Node) bool {
	return !node.IsCaughtUp || node.Epoch.String() != g.Epoch || node.Members.Count() != g.CountReachableNodes()
}

func (r *Report) createOutageProblem(nodes []placement.NodeID) Problem {
	return Problem{
		State: StateAtRisk, lowersAvailability: true, Text: "unreachable, in groups without a quorum",
		Action: fmt.Sprintf("Restore power and network in %s, and start each node with its disk before replacing any:",
			r.formatSiteNames(nodes)),
		Command: formatStartCommand(r.getNodeHost(nodes[0])),
	}
}

func (r *Report) createWipeProblem(nodes []placement.NodeID) Problem {
	problem := Problem{
		State:              StateAtRisk,
		lowersAvailability: true,
		Text:               "with empty disks, waiting for the records of the other sites",
		Action:             fmt.Sprintf("Rebuild the stripes of %s from the other sites:", r.formatSiteNames(nodes)),
		Command:            r.formatRebuildCommand(),
	}
	if r.countFewestStripes(func(g *Group) bool { return g.isWiped })*placement.SharesPerStripe < RequiredShareCount {
		problem.State = StateActionRequired
		problem.Text = "with empty disks; too few shares remain for a repair or a rebuild"
		problem.Action = fmt.Sprintf("Restart the nodes of %s with their old disks. If those are lost, "+
			"restore a backup into a new cluster:", r.formatSiteNames(nodes))
		problem.Command = "sharevault import BACKUP_FILE --identity backup.key --dir NEW_CLUSTER"
	}
	return problem
}

func (r *Report) createStorageProblem(nodes []placement.NodeID) Problem {
	problem := Problem{
		State:              StateDegraded,
		lowersAvailability: true,
		Text:               "unable to store items",
		Action: fmt.Sprintf(
			"Free disk space or file descriptors in %s. The node's log has the error:",
			r.formatSiteNames(nodes),
		),
		Command: formatLogCommand(r.getNodeHost(nodes[0]), "node"),
	}
	nodesByReason := map[string][]placement.NodeID{}
	for _, node := range nodes {
		reason := r.FindNode(node).StorageProblem
		nodesByReason[reason] = append(nodesByReason[reason], node)
	}
	for _, reason := range slices.Sorted(maps.Keys(nodesByReason)) {
		for _, line := range r.describeBySite(nodesByReason[reason]) {
			problem.Details = append(problem.Details, line+": "+reason)
		}
	}
	return problem
}

// createAbsenceProblem proposes a node of the group with the fewest members.
func (r *Report) createAbsenceProblem(nodes []placement.NodeID) Problem {
	absentCounts := map[placement.GroupID]int{}
	first := nodes[0]
	for _, node := range nodes {
		absentCounts[node.Group]++
		if absentCounts[node.Group] > absentCounts[first.Group] {
			first = node
		}
	}
	problem := Problem{
		State: StateDegraded, lowersAvailability: true, Text: "unreachable",
		Action: fmt.Sprintf("Restart %s in %s. If that machine is off for good, replace it:",
			r.DescribeNode(first), r.formatSiteNames([]placement.NodeID{first})),
		Command: r.formatReplaceCommand(first),
	}
	if slices.ContainsFunc(r.Groups, func(group Group) bool { return group.isRepairing() }) {
		problem.State = StateRepairing
	}
	return problem
}

func (r *Report) createJoinProblem(nodes []placement.NodeID) Problem {
	return Problem{
		State: StateDegraded, lowersAvailability: true, Text: "catching up or agreeing on an epoch",
		Action:  fmt.Sprintf("Wait. If this lasts, check the network inside %s:", r.formatSiteNames(nodes)),
		Command: waitCommand,
	}
}

func createExpiryProblem([]placement.NodeID) Problem {
	return Problem{
		State: StateDegraded, Text: "with a certificate that expires within 21 days",
		Action:  "Renew the certificates, and copy them to their hosts:",
		Command: "sharevault node sync && sharevault certificate renew " + directoryExpression + "/keys/node-*.pem",
	}
}

func (r *Report) listAccusationProblems() []Problem {
	if len(r.Accusations) == 0 {
		return nil
	}
	first := r.Accusations[0]
	problem := Problem{
		State: StateActionRequired, Text: formatQuantity(len(r.Accusations), "node") + " reported for false evidence",
		Action: "Find out which of the two nodes is faulty:", Command: "sharevault audit",
	}
	// A liar can name a group that does not exist.
	if first.IsConfirmed && r.clusterMap.HasGroup(first.id.Group) {
		problem.Action = fmt.Sprintf("Power off %s, and replace it:", r.DescribeNode(first.id))
		problem.Command = r.formatReplaceCommand(first.id)
	}
	for _, accusation := range r.Accusations[:min(len(r.Accusations), maxAccusationCount)] {
		line := accusation.DescribeAccusation()
		if r.clusterMap.HasGroup(accusation.id.Group) {
			line = r.describeBySite([]placement.NodeID{accusation.id})[0] + ": " + line
		}
		problem.Details = append(problem.Details, line)
	}
	return []Problem{problem}
}
