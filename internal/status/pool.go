package status

import (
	"sharevault/internal/placement"
	"sharevault/internal/transport"
)

// NewCollector returns a collector that asks only nodes, through a pool that the caller closes.
func NewCollector(clusterMap *placement.LiveMap, pool *transport.Pool) *Collector {
	return &Collector{clusterMap: clusterMap, pool: pool}
}
