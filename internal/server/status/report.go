package status

import (
	"encoding/hex"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Report is the state of a cluster.
type Report struct {
	// Service is nil until [Report.Summarize] has run.
	*Service
	MapVersion uint64 `json:"map_version"`
	// MovingRangeCount counts the key ranges with an unfinished move.
	MovingRangeCount int `json:"moving_ranges"`
	// DrainingGroups lists the groups whose drain is unfinished.
	DrainingGroups []placement.GroupID `json:"draining_groups,omitempty"`
	// MapServiceProblem is set only by [Collector.CheckMapService].
	MapServiceProblem string `json:"map_service_problem,omitempty"`
	// IsServing is true if every group has an active epoch of exactly its
	// reachable nodes, and all of them have caught up.
	IsServing bool `json:"is_serving"`
	// IsHealthy is true if, in addition, every stripe is whole, UnwritableNodeCount is 0, no group is too slow
	// for puts, none of LogCollectors is revoked, and no fork of the map was found. After [Report.Summarize],
	// reads and writes must also be known to work, and no problem may require an action.
	IsHealthy          bool `json:"is_healthy"`
	NodeCount          int  `json:"nodes"`
	ReachableNodeCount int  `json:"reachable_nodes"`
	// UnwritableNodeCount counts the reachable nodes that cannot store items.
	UnwritableNodeCount int `json:"unwritable_nodes"`
	// MinShareCount is a lower bound on the shares of any secret that reachable nodes hold.
	MinShareCount int `json:"fewest_shares_lower_bound"`
	// UnverifiedGroupCount counts the groups whose bound is 0 only because their first scan
	// is in progress. MinShareCount then says nothing about a loss.
	UnverifiedGroupCount int `json:"unverified_groups"`
	// SpareMargin is the fewest eligible spares of any stripe, or nil if that is unknown. At 0,
	// the next death may not be repaired, although IsHealthy can be true.
	SpareMargin *int `json:"spare_margin"`
	// NodeWithoutWorkerCount counts the reachable nodes for which no gateway runs ballots. They
	// erase no abandoned or expired item, and return no handed-off stripe.
	NodeWithoutWorkerCount int `json:"nodes_without_worker"`
	// Accusations names the nodes that sent provably false evidence.
	Accusations []Accusation `json:"false_evidence"`
	Counters
	Exposure
	Groups []Group `json:"groups"`
	// Servers is set only by the calls that ask them.
	Servers
	clusterMap *placement.Map
	// isMapForked is true if MapServiceProblem is a fork.
	isMapForked bool
	// expiredCertificates are those of the nodes that are unreachable for that reason.
	expiredCertificates []Certificate
}

// Group is the state of one repair group.
type Group struct {
	ID        placement.GroupID `json:"id"`
	Site      string            `json:"site"`
	Region    string            `json:"region"`
	SiteIndex int               `json:"site_index"`
	// Epoch, KeyFingerprint and Members describe the installed epoch with the most members.
	Epoch          string `json:"epoch"`
	KeyFingerprint string `json:"key_fingerprint"`
	Members        []int  `json:"members"`
	IsServing      bool   `json:"is_serving"`
	// IsScanComplete is true if the group serves, and its counters cover all its stripes.
	IsScanComplete bool `json:"is_scan_complete"`
	// MinShareCount is a lower bound on the shares of any stripe in the group.
	MinShareCount int `json:"fewest_shares_lower_bound"`
	// UnwritableNodeCount counts the reachable nodes that cannot store items.
	UnwritableNodeCount int `json:"unwritable_nodes"`
	// SpareMargin is the fewest eligible spares of any stripe in the group, or nil unless IsScanComplete.
	SpareMargin *int `json:"spare_margin"`
	// Problem is empty if the group can store a stripe, and has each whole, apart from UndecodableRetainedCount.
	Problem string `json:"problem,omitempty"`
	Counters
	// Nodes is nil at each unreachable member.
	Nodes [placement.GroupSize]*Node `json:"nodes"`
	// BacklogHistory is set by a caller that has seen earlier reports.
	BacklogHistory `json:"-"`
	// hasMapProblem is true if Problem describes a forked or unverified cluster map.
	hasMapProblem bool
}

// NewReport evaluates the replies of the nodes, by group and member.
func NewReport(clusterMap *placement.Map, nodes [][placement.GroupSize]*Node) *Report {
	report := &Report{IsServing: true, IsHealthy: true, MapVersion: clusterMap.Version, MovingRangeCount: len(clusterMap.Moves)}
	report.clusterMap = clusterMap
	for index := range nodes {
		id := placement.GroupID(index)
		if clusterMap.IsRemoved(id) {
			continue
		}
		if clusterMap.Groups[id].State == placement.GroupDraining {
			report.DrainingGroups = append(report.DrainingGroups, id)
		}
		report.NodeCount += placement.GroupSize
		group := Group{ID: id, Site: clusterMap.Sites[clusterMap.GetSite(id)].Name, Members: []int{}, Nodes: nodes[index]}
		group.SiteIndex = clusterMap.GetSite(id)
		group.Region = clusterMap.Sites[group.SiteIndex].Region
		report.ReachableNodeCount += group.evaluateNodes()
		group.checkMapVersion(clusterMap.Version)
		group.checkMapFork(clusterMap)
		report.UnwritableNodeCount += group.UnwritableNodeCount
		report.addCounters(&group.Counters)
		report.IsServing, report.IsHealthy = report.IsServing && group.IsServing, report.IsHealthy && group.Problem == ""
		report.IsHealthy = report.IsHealthy && !group.IsTooSlowForPuts()
		for _, node := range group.selectNodes(func(*Node) bool { return true }) {
			report.MaxRetiredHolderCount = max(report.MaxRetiredHolderCount, node.MaxRetiredHolderCount)
			report.OverexposedWaitSeconds = max(report.OverexposedWaitSeconds, node.OverexposedWaitSeconds)
		}
		report.Groups = append(report.Groups, group)
	}
	// A lost stripe of a retained version is no Problem of its group, because it must block no maintenance.
	report.IsHealthy = report.IsHealthy && report.UnwritableNodeCount == 0 && report.UndecodableRetainedCount == 0
	// A handed-off stripe is whole. It can return only if all its homes are up.
	report.IsHealthy = report.IsHealthy && (report.HandedOffStripeCount == 0 || report.ReachableNodeCount < report.NodeCount)
	report.IsHealthy = report.IsHealthy && !report.awaitsFailoverWorker()
	report.computeShareBound(nil)
	report.computeSpareMargins()
	report.collectAccusations()
	return report
}

// FindNode returns the reply of node id, or nil if there is none.
func (r *Report) FindNode(id placement.NodeID) *Node {
	for index := range r.Groups {
		if group := &r.Groups[index]; group.ID == id.Group {
			return group.Nodes[id.Member]
		}
	}
	return nil
}

// evaluateNodes fills g from g.Nodes, and returns the number of reachable nodes.
func (g *Group) evaluateNodes() int {
	largest := new(Node)
	var reachable, agreeing, caughtUp, scanned placement.MemberSet
	for member, node := range g.Nodes {
		if node == nil {
			continue
		}
		reachable = reachable.Add(placement.MemberIndex(member))
		g.addCounters(&node.Counters)
		if node.StorageProblem != "" {
			g.UnwritableNodeCount++
		}
		if node.Members.Count() > largest.Members.Count() {
			largest = node
		}
	}
	for member := range reachable.All() {
		node := g.Nodes[member]
		if node.Epoch == largest.Epoch && node.KeyFingerprint == largest.KeyFingerprint {
			agreeing = agreeing.Add(member)
		}
		if node.IsCaughtUp {
			caughtUp = caughtUp.Add(member)
		}
		if node.IsScanComplete {
			scanned = scanned.Add(member)
		}
	}
	if !largest.Epoch.IsZero() {
		g.Epoch, g.KeyFingerprint = largest.Epoch.String(), hex.EncodeToString(largest.KeyFingerprint[:])
	}
	for member := range largest.Members.All() {
		g.Members = append(g.Members, int(member))
	}
	switch {
	case reachable.Count() < placement.MinActiveMemberCount:
		g.Problem = fmt.Sprintf("%d of %d nodes are reachable; an active epoch needs %d", reachable.Count(), placement.GroupSize, placement.MinActiveMemberCount)
	case agreeing != reachable || largest.Members != reachable:
		g.Problem = "the reachable nodes are not the members of one epoch"
	case caughtUp != reachable:
		g.Problem = g.describeCatchUp((reachable &^ caughtUp).Count())
	default:
		g.IsScanComplete = scanned == reachable
		g.IsServing, g.Problem = true, g.describeRepair((reachable &^ scanned).Count())
		writableCount := reachable.Count() - g.UnwritableNodeCount
		if writableCount < placement.SlotsPerStripe && g.UndecodableStripeCount == 0 {
			g.Problem = fmt.Sprintf("%d nodes can store items; a put needs %d", writableCount, placement.SlotsPerStripe)
		}
	}
	return reachable.Count()
}

// NeedsMapChange reports whether g has stripes in a removed group, or a problem with its cluster map.
// Local repair ends neither.
func (g *Group) NeedsMapChange() bool {
	lostStripeCount, _ := g.countLostStripes()
	return lostStripeCount > 0 || g.hasMapProblem
}

func (g *Group) describeRepair(scanningCount int) string {
	lostStripeCount, _ := g.countLostStripes()
	switch {
	case lostStripeCount > 0:
		return fmt.Sprintf("%d stripes are in a removed group; `sharevault rebalance` restores them", lostStripeCount)
	case g.UndecodableStripeCount > 0:
		return fmt.Sprintf("%d stripes are beyond local repair", g.UndecodableStripeCount)
	case scanningCount > 0:
		return fmt.Sprintf("%d nodes are checking their stripes", scanningCount)
	case g.AwaitingReplacementCount > 0:
		return fmt.Sprintf("%d stripes await repair; %d items have no eligible spare and await a replacement node", g.IncompleteStripeCount, g.AwaitingReplacementCount)
	case g.IncompleteStripeCount > 0:
		return fmt.Sprintf("%d stripes await repair", g.IncompleteStripeCount)
	default:
		return ""
	}
}
