package replica

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// countReadablePath adds change, which is 1 or -1, to the count of k if state is readable.
func (k *keyRange) countReadablePath(state *register.State, change int) {
	if state.IsReadable() {
		k.readableCount += change
	}
}

// CountReadablePaths returns the number of key ranges on which the node votes, and of their paths
// whose committed latest version is readable. Nobody updates its records of the other ranges.
func (r *Replica) CountReadablePaths() (pathCount, rangeCount int) {
	clusterMap := r.Map.Get()
	for index := range placement.RangeIndex(placement.RangeCount) {
		if _, isVoter := r.getRole(clusterMap, index); isVoter && r.IsReady() {
			keys := &r.ranges[index]
			keys.mutex.Lock()
			pathCount, rangeCount = pathCount+keys.readableCount, rangeCount+1
			keys.mutex.Unlock()
		}
	}
	return pathCount, rangeCount
}
