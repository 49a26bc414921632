package status

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// HasSuspendedSites reports whether a failover is in progress.
func (r *Report) HasSuspendedSites() bool { return r.getSuspensionState().Sites != 0 }

// CanServeWithout reports whether every key could be read and put if nodes were unreachable too.
func (r *Report) CanServeWithout(nodes []placement.NodeID) bool {
	view := &Report{clusterMap: r.clusterMap, Groups: slices.Clone(r.Groups)}
	for index := range view.Groups {
		for _, node := range nodes {
			if group := &view.Groups[index]; group.ID == node.Group {
				group.Nodes[node.Member], group.IsScanComplete = nil, false
			}
		}
	}
	return view.canServeEveryKey()
}
