package replica

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// HandoffDigests holds, for each bucket of one range, the sum of a hash of each stripe that the committed states
// hand off to one group. It covers no ballot, so that group and the voters have equal digests while they agree on
// what it holds, although it has few of their records and misses many of their commits.
type HandoffDigests [BucketsPerRange]uint64

// GetRangeDigest returns the sum of d.
func (d *HandoffDigests) GetRangeDigest() (digest uint64) {
	for _, bucketDigest := range d {
		digest += bucketDigest
	}
	return digest
}

// handoffSet summarizes the stripes of one range that are handed off to one group.
type handoffSet struct {
	digests     HandoffDigests
	stripeCount int32
}

// countHandoffs adds the handed-off stripes of value if change is 1, and removes them if it is -1.
func (k *keyRange) countHandoffs(key placement.KeyID, value *register.Value, change int32) {
	for stripe := range value.Locations {
		location := &value.Locations[stripe]
		if !location.IsHandedOff || !value.HasSecret() {
			continue
		}
		set := k.handoffs[location.HandoffGroup]
		if set == nil {
			if set = new(handoffSet); k.handoffs == nil {
				k.handoffs = map[placement.GroupID]*handoffSet{}
			}
			k.handoffs[location.HandoffGroup] = set
		}
		hash := sha256.Sum256(append(append(append(make([]byte, 0, 64), key[:]...), value.WriteID[:]...), byte(stripe)))
		set.digests[getBucketIndex(key)] += uint64(change) * binary.BigEndian.Uint64(hash[:])
		if set.stripeCount += change; set.stripeCount == 0 {
			delete(k.handoffs, location.HandoffGroup)
		}
	}
}

// GetHandoffDigests returns the digests of the stripes of a range that are handed off to holder. It reads no disk.
func (r *Replica) GetHandoffDigests(index placement.RangeIndex, holder placement.GroupID) (digests HandoffDigests) {
	keys := &r.ranges[index]
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if set := keys.handoffs[holder]; set != nil {
		digests = set.digests
	}
	return digests
}

// HasHandedOffStripe reports whether a committed write of key has a stripe that is handed off to this group.
func (r *Replica) HasHandedOffStripe(key placement.KeyID) bool {
	return slices.ContainsFunc(r.ListStripes(key), func(stripe Stripe) bool { return stripe.IsHandoff })
}

// lateCommitCheckTime exceeds the time in which the holders of an abandoned item ask for their fences. Each learns
// only the ballot of its own, but the members without an item need two witnesses of one ballot.
const lateCommitCheckTime = 30 * time.Second

// ListForeignHoldings covers the key ranges that this group does not keep, and whose records it therefore does not
// synchronize. It returns those with a stripe that is handed off to this group, and their keys with an abandoned
// item, now or within lateCommitCheckTime before the previous call, both in ascending order. It reads no disk.
func (r *Replica) ListForeignHoldings() (indexes []placement.RangeIndex, abandonedKeys []placement.KeyID) {
	clusterMap, now := r.Map.Get(), r.GetTime()
	abandonedKeys = slices.Collect(maps.Keys(r.lateCommits.takeKeys(now - lateCommitCheckTime)))
	for index := range placement.RangeIndex(len(clusterMap.Ranges)) {
		if clusterMap.KeepsRange(r.Self.Group, index) {
			continue
		}
		keys := &r.ranges[index]
		keys.mutex.Lock()
		if keys.handoffs[r.Self.Group] != nil {
			indexes = append(indexes, index)
		}
		for key, state := range keys.active {
			if state.getAbandonedBirth(now) != 0 {
				abandonedKeys = append(abandonedKeys, key)
			}
		}
		keys.mutex.Unlock()
	}
	slices.SortFunc(abandonedKeys, func(a, b placement.KeyID) int { return bytes.Compare(a[:], b[:]) })
	return indexes, slices.Compact(abandonedKeys)
}
