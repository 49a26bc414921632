package status

import (
	"context"
	"errors"
	"fmt"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// reportMapProblem sets g.Problem to the number of members for which hasProblem is true, and text. A single
// member may be lying. An earlier problem follows it, except a recovery, for which no donor with another map counts.
func (g *Group) reportMapProblem(hasProblem func(*Node) bool, text string) {
	count := len(g.selectNodes(hasProblem))
	if count < register.WitnessCount || g.hasMapProblem {
		return
	}
	if text = fmt.Sprintf("%d nodes have %s", count, text); g.Problem != "" && !g.isAwaitingDonors() {
		text += "; " + g.Problem
	}
	g.hasMapProblem, g.Problem = true, text
}

// checkMapVersion sets g.Problem if the members have a later map than version, because the
// report may then lack groups.
func (g *Group) checkMapVersion(version uint64) {
	g.reportMapProblem(func(node *Node) bool { return node.MapVersion > version }, fmt.Sprintf(
		"a cluster map after version %d, which could not be verified; this report may lack groups", version))
}

// checkMapFork sets g.Problem if the members have another map with the version of clusterMap, or a superseded one.
func (g *Group) checkMapFork(clusterMap *placement.Map) {
	g.reportMapProblem(func(node *Node) bool { return clusterMap.IsForkedFrom(node.MapVersion, node.MapFingerprint) },
		fmt.Sprintf("another cluster map with version %d; run `sharevault map recover`", clusterMap.Version))
	g.reportMapProblem(func(node *Node) bool {
		return placement.GetGeneration(node.MapVersion) < placement.GetGeneration(clusterMap.Version)
	}, "a cluster map of a superseded generation; "+
		"if that lasts, it adds a group that the cluster lacks: restart them with the latest map file")
}

// CheckMapService sets report.MapServiceProblem, and clears report.IsHealthy if the map service has not ordered
// the map of c. Of an unhealthy cluster it reports only that, and asks only a service with a leader: the
// timeout would delay the report during an outage. Call it after [Report.SetServers].
func (c *Collector) CheckMapService(ctx context.Context, report *Report, getStoredMap mapsync.StoredMapGetter) {
	if !report.IsHealthy && !report.HasMapLeader() {
		return
	}
	err := c.exchanger.CompareStoredMap(ctx, getStoredMap)
	if report.isMapForked = errors.Is(err, mapsync.ErrForkedMap); report.isMapForked || err != nil && report.IsHealthy {
		report.MapServiceProblem, report.IsHealthy = err.Error(), !report.isMapForked
	}
}
