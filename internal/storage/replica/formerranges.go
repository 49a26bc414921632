package replica

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// countPrimaryStripes returns the number of stripes of value whose primary group is this group.
func (r *Replica) countPrimaryStripes(value *register.Value) (stripeCount int) {
	for stripe := range value.Locations {
		if value.HasSecret() && value.Locations[stripe].PrimaryGroup == r.Self.Group {
			stripeCount++
		}
	}
	return stripeCount
}

// ListFormerRanges returns the key ranges that have a key for which [Replica.HasFormerStripe]
// holds. It does not read the disk.
func (r *Replica) ListFormerRanges() (indexes []placement.RangeIndex) {
	clusterMap := r.Map.Get()
	for index := range placement.RangeIndex(len(clusterMap.Ranges)) {
		keys := &r.ranges[index]
		keys.mutex.Lock()
		isPrimary := keys.primaryCount > 0
		keys.mutex.Unlock()
		if isPrimary && !clusterMap.KeepsRange(r.Self.Group, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// HasFormerStripe reports whether a committed write of key names this group as a primary group,
// although by the cluster map the group does not keep the key's range. Either of the two may be
// outdated, so the result justifies a ballot and no erasure.
func (r *Replica) HasFormerStripe(key placement.KeyID) bool {
	record, err := r.GetRecord(key)
	stripeCount := 0
	for value := range record.Committed.State.AllWrites() {
		stripeCount += r.countPrimaryStripes(value)
	}
	return err == nil && stripeCount > 0 && !r.Map.Get().KeepsRange(r.Self.Group, key.GetRange())
}
