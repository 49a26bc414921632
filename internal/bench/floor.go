package bench

import (
	"slices"
	"time"

	"sharevault/internal/placement"
)

// Floor gives the lowest latencies that the network permits a client in one site.
type Floor struct {
	clusterMap     *placement.Map
	roundTripTimes []time.Duration
}

// NewFloor takes the round trip from the client to each site of clusterMap.
func NewFloor(clusterMap *placement.Map, roundTripMilliseconds []float64) *Floor {
	floor := &Floor{clusterMap: clusterMap}
	for _, milliseconds := range roundTripMilliseconds {
		floor.roundTripTimes = append(floor.roundTripTimes, time.Duration(milliseconds*float64(time.Millisecond)))
	}
	return floor
}

// getLatency returns, for a read, the round trip to the second-nearest primary
// site of path; for a write, that to the farthest plus that to the third-nearest.
func (f *Floor) getLatency(path string, isWrite bool) time.Duration {
	if f == nil {
		return 0
	}
	var times [placement.StripeCount]time.Duration
	for stripe, group := range f.clusterMap.GetPrimaries(f.clusterMap.HashPath(path)) {
		times[stripe] = f.roundTripTimes[f.clusterMap.GetSite(group)]
	}
	slices.Sort(times[:])
	if isWrite {
		return times[3] + times[2]
	}
	return times[1]
}
