package campaign

import (
	"fmt"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

// FaultKind is one way in which a target fails and recovers.
type FaultKind string

// The fault kinds.
const (
	// Kill ends the processes, and restarts them at the end of the round.
	Kill FaultKind = "kill"
	// Restart ends the processes and restarts them at once.
	Restart FaultKind = "restart"
	// Pause stops the processes until the end of the round.
	Pause FaultKind = "pause"
	// Partition cuts the target off from everything else.
	Partition FaultKind = "partition"
	// Wipe is Kill with an empty disk.
	Wipe FaultKind = "wipe"
	// Replace is Wipe with a new incarnation.
	Replace FaultKind = "replace"
	// Rollback restarts a node, at the end of the round, with its disk from the start.
	Rollback FaultKind = "rollback"
	// Corrupt inverts bytes on the disk of a running node, and restarts it at the
	// end of the round.
	Corrupt FaultKind = "corrupt"
)

// AllFaultKinds lists every kind.
var AllFaultKinds = []FaultKind{Kill, Restart, Pause, Partition, Wipe, Replace, Rollback, Corrupt, Delay, Loss, CPU, Stall, Disk}

func (k FaultKind) isDestructive() bool {
	return k == Wipe || k == Replace || k == Rollback || k == Corrupt
}

// Fault is a kind of failure of a node, of racks of one site, or of a site.
type Fault struct {
	Kind FaultKind
	// Targets has several elements only for racks. A partition leaves them
	// connected to each other, so it splits each group of their site in two.
	Targets []devcluster.Target
	// node is the target of a [Rollback] or [Corrupt].
	node   devcluster.Node
	limits devcluster.Limits
	// isSite is true for whole sites, which are those of one region if isRegion is true.
	isSite, isRegion bool
	nodes            []placement.NodeID
}

func (f Fault) String() string {
	if f.Kind.isSlowdown() {
		return fmt.Sprintf("slow %v %v", f.Targets, f.limits)
	}
	return fmt.Sprintf("%s %v", f.Kind, f.Targets)
}

// MarshalText implements [encoding.TextMarshaler].
func (f Fault) MarshalText() ([]byte, error) { return []byte(f.String()), nil }

func newNodeFault(clusterMap *placement.Map, kind FaultKind, node devcluster.Node) Fault {
	id := placement.NodeID{Group: clusterMap.ListSiteGroups(node.Site)[node.Group], Member: placement.MemberIndex(node.Member)}
	return Fault{Kind: kind, Targets: []devcluster.Target{devcluster.NewNodeTarget(node)}, node: node, nodes: []placement.NodeID{id}}
}

func newRackFault(clusterMap *placement.Map, kind FaultKind, site int, racks ...int) Fault {
	fault := Fault{Kind: kind}
	for _, rack := range racks {
		fault.Targets = append(fault.Targets, devcluster.NewRackTarget(site, rack))
		for _, group := range clusterMap.ListSiteGroups(site) {
			fault.nodes = append(fault.nodes, placement.NodeID{Group: group, Member: placement.MemberIndex(rack)})
		}
	}
	return fault
}

func newSiteFault(clusterMap *placement.Map, kind FaultKind, site int) Fault {
	fault := Fault{Kind: kind, Targets: []devcluster.Target{devcluster.NewSiteTarget(site)}, isSite: true}
	for rack := range placement.GroupSize {
		fault.nodes = append(fault.nodes, newRackFault(clusterMap, kind, site, rack).nodes...)
	}
	return fault
}

// memberSets holds a set of members for each group.
type memberSets map[placement.GroupID]placement.MemberSet

func (s memberSets) addNodes(nodes []placement.NodeID) {
	for _, node := range nodes {
		s[node.Group] = s[node.Group].Add(node.Member)
	}
}

// getMaxCountWith returns the largest set that adding one of nodes would give.
func (s memberSets) getMaxCountWith(nodes []placement.NodeID) int {
	maxCount := 0
	for _, node := range nodes {
		maxCount = max(maxCount, s[node.Group].Add(node.Member).Count())
	}
	return maxCount
}
