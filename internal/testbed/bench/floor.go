package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

// Floor gives the lowest latencies that the network permits a client in one site.
type Floor struct {
	clusterMap     *placement.Map
	roundTripTimes []time.Duration
}

// getLatency returns, for a read, the round trip to the second-nearest primary
// site of path; for a write, that to the farthest plus twice that to the third-nearest.
// groups holds the primary groups, from the nearest.
func (f *Floor) getLatency(path string, isWrite bool) (latency time.Duration, groups [placement.StripeCount]placement.GroupID) {
	if f == nil {
		return 0, groups
	}
	getTime := func(group placement.GroupID) time.Duration { return f.roundTripTimes[f.clusterMap.GetSite(group)] }
	groups = f.clusterMap.GetPrimaries(f.clusterMap.HashPath(path))
	slices.SortFunc(groups[:], func(first, second placement.GroupID) int { return cmp.Compare(getTime(first), getTime(second)) })
	if isWrite {
		return getTime(groups[3]) + 2*getTime(groups[2]), groups
	}
	return getTime(groups[1]), groups
}

// NewSiteFloor returns the floor of a client in the site siteName. delays must name
// that site and all sites of clusterMap.
func NewSiteFloor(clusterMap *placement.Map, delays *topology.Topology, siteName string) (*Floor, error) {
	indexes := map[string]int{}
	for index, site := range delays.Sites {
		indexes[site.Name] = index
	}
	floor := &Floor{clusterMap: clusterMap}
	for _, site := range clusterMap.Sites {
		for _, name := range []string{siteName, site.Name} {
			if _, isKnown := indexes[name]; !isKnown {
				return nil, fmt.Errorf("the topology has no site %q", name)
			}
		}
		floor.roundTripTimes = append(floor.roundTripTimes, delays.GetRoundTripTime(indexes[siteName], indexes[site.Name]))
	}
	return floor, nil
}
