package node

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// Each round of a write takes a round trip between sites. A wait for a sync that is short in comparison
// adds little to it, and lets several votes share that sync. See journal/fsync.md.
const (
	roundTripsPerSyncInterval = 8
	maxDistanceSyncInterval   = 5 * time.Millisecond
)

// getMinSyncInterval is a fraction of the median round trip from site, or 0 if clusterMap has none.
func getMinSyncInterval(clusterMap *placement.Map, site int) time.Duration {
	if clusterMap.Distance == nil || site >= len(clusterMap.Distance.RoundTrips) {
		return 0
	}
	microseconds := slices.Sorted(slices.Values(clusterMap.Distance.RoundTrips[site]))
	median := time.Duration(microseconds[len(microseconds)/2]) * time.Microsecond
	return min(median/roundTripsPerSyncInterval, maxDistanceSyncInterval)
}

func (n *node) adjustSyncInterval() {
	clusterMap := n.clusterMap.Get()
	n.store.SetMinSyncInterval(getMinSyncInterval(clusterMap, clusterMap.GetSite(n.self.Node.Group)))
}
