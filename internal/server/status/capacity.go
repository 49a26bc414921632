package status

import (
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// SlowSyncDuration is the sync time from which a node can fail puts. A put has a default timeout of 5 s for 3
	// rounds, each of which can wait for 2 such times. Real puts fail from about 0.9 s; see journal/bugs/n3-slow-disks.md.
	SlowSyncDuration = 800 * time.Millisecond
	// minRecordCountOfLostDisk is the number of records from which a member without any item has lost its
	// disk. An intact member is a spare of that many keys with a probability of 0.3^16.
	minRecordCountOfLostDisk = 16
	// maxErasureCount items of a stripe can be absent in any combination while it stays decodable.
	maxErasureCount = 2
	// almostOne keeps a rare failure from being rounded away.
	almostOne = 1 - 1e-9
)

// shareDistribution holds the probability of each number of shares, for a random key.
type shareDistribution [TotalShareCount + 1]float64

// newShareDistribution returns the distribution of a stripe's share positions among memberCount members of its group.
func newShareDistribution(memberCount int) shareDistribution {
	distribution := shareDistribution{0: 1}
	for drawnCount := range placement.SharesPerStripe {
		var next shareDistribution
		remainingCount := placement.GroupSize - drawnCount
		for count, probability := range distribution[:drawnCount+1] {
			hitCount := min(max(memberCount-count, 0), remainingCount)
			next[count+1] += probability * float64(hitCount) / float64(remainingCount)
			next[count] += probability * float64(remainingCount-hitCount) / float64(remainingCount)
		}
		distribution = next
	}
	return distribution
}

// addStripe returns the distribution of the sum of d and the independent stripe.
func (d shareDistribution) addStripe(stripe shareDistribution) (sum shareDistribution) {
	for count, probability := range d[:len(d)-placement.SharesPerStripe] {
		for addend, addendProbability := range stripe[:placement.SharesPerStripe+1] {
			sum[count+addend] += probability * addendProbability
		}
	}
	return sum
}

func (d shareDistribution) getMinCount() int {
	return slices.IndexFunc(d[:], func(probability float64) bool { return probability > 0 })
}

// sumFrom returns the probability of at least minCount shares. It is exactly 1 only if no key has fewer.
func (d shareDistribution) sumFrom(minCount int) (sum float64) {
	if d.getMinCount() >= minCount {
		return 1
	}
	for _, probability := range d[minCount:] {
		sum += probability
	}
	return min(sum, almostOne)
}

// readCapacity is what a group contributes to reads. The zero value is an absent group.
type readCapacity struct {
	// holderCount counts the members that return their shares. It is GroupSize if spares and
	// degraded reads replace the others.
	holderCount int
	// undecodableFraction of the stripes is beyond local repair.
	undecodableFraction float64
	// storedShareCount is the fewest shares of a stripe on the members.
	storedShareCount int
	// hasLostRetainedStripe lowers the tolerance, but not the fraction, which is that of the latest versions.
	hasLostRetainedStripe bool
}

// writeCapacity is what the active epoch of a group contributes to puts. The zero value is a group without one.
type writeCapacity struct {
	// voterCount counts the members that record a vote in time, and holderCount those that also store an item.
	voterCount, holderCount int
}

func (c writeCapacity) canStoreStripe() bool { return c.holderCount >= placement.SlotsPerStripe }

// HasSlowDisk reports whether the node's syncs take too long for a put.
func (n *Node) HasSlowDisk() bool {
	return n.SyncMicroseconds >= uint64(SlowSyncDuration.Microseconds())
}

// listActiveNodes returns the caught-up members of the active epoch, or nil without one. It counts each
// member by its own reply, so a liar changes the result by at most one node.
func (g *Group) listActiveNodes() []*Node {
	for _, reference := range g.Nodes {
		if reference == nil || reference.Members.Count() < placement.MinActiveMemberCount {
			continue
		}
		nodes := g.selectNodes(func(node *Node) bool {
			return node.IsCaughtUp && node.Epoch == reference.Epoch && node.KeyFingerprint == reference.KeyFingerprint
		})
		if len(nodes) >= placement.MinActiveMemberCount {
			return nodes
		}
	}
	return nil
}

// selectNodes returns the reachable members for which isSelected is true.
func (g *Group) selectNodes(isSelected func(*Node) bool) (nodes []*Node) {
	for _, node := range g.Nodes {
		if node != nil && isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (g *Group) computeWriteCapacity() (capacity writeCapacity) {
	for _, node := range g.listActiveNodes() {
		if node.HasSlowDisk() {
			continue
		}
		// A full disk refuses items, and keeps a reserve for records.
		if node.StorageProblem == "" || node.IsDiskFull {
			capacity.voterCount++
		}
		if node.StorageProblem == "" {
			capacity.holderCount++
		}
	}
	return capacity
}

func (g *Group) computeReadCapacity() readCapacity {
	holders := g.selectNodes(func(node *Node) bool {
		return node.IsCaughtUp && (node.ItemCount > 0 || node.RecordCount < minRecordCountOfLostDisk)
	})
	capacity := readCapacity{holderCount: len(holders), storedShareCount: placement.SharesPerStripe}
	for _, node := range g.selectNodes(func(node *Node) bool { return node.IsCaughtUp }) {
		capacity.storedShareCount = min(capacity.storedShareCount,
			placement.SharesPerStripe-int(node.MaxMissingShareCount))
	}
	absentCount := placement.GroupSize - len(holders)
	if g.IsScanComplete {
		absentCount = 0 // The repair queues have every loss.
	}
	capacity.storedShareCount = max(min(capacity.storedShareCount, placement.SharesPerStripe-absentCount), 0)
	capacity.hasLostRetainedStripe = g.UndecodableRetainedCount > 0
	if absentCount <= maxErasureCount && g.listActiveNodes() != nil {
		capacity.holderCount = placement.GroupSize
	}
	stripeCount := max(g.getMedianRecordCount(), g.UndecodableStripeCount, 1)
	capacity.undecodableFraction = float64(g.UndecodableStripeCount) / float64(stripeCount)
	return capacity
}

// computeReadableShares returns the shares that a reader obtains from the group.
func (c readCapacity) computeReadableShares() shareDistribution {
	var distribution shareDistribution
	for count, probability := range newShareDistribution(c.holderCount) {
		distribution[count] += probability * (1 - c.undecodableFraction)
		distribution[min(count, c.storedShareCount)] += probability * c.undecodableFraction
	}
	return distribution
}

// getMedianRecordCount returns 0 without a member that has caught up.
func (g *Group) getMedianRecordCount() uint64 {
	var counts []uint64
	for _, node := range g.selectNodes(func(node *Node) bool { return node.IsCaughtUp }) {
		counts = append(counts, node.RecordCount)
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// CountReachableNodes returns the number of members that have replied.
func (g *Group) CountReachableNodes() int {
	return len(g.selectNodes(func(*Node) bool { return true }))
}

// HasQuorum reports whether enough members have replied for an active epoch.
func (g *Group) HasQuorum() bool { return g.CountReachableNodes() >= placement.MinActiveMemberCount }

// IsTooSlowForPuts reports whether g could store a stripe but for its slow disks.
func (g *Group) IsTooSlowForPuts() bool {
	writable := g.selectNodes(func(node *Node) bool { return node.StorageProblem == "" })
	return len(writable) >= placement.SlotsPerStripe &&
		len(slices.DeleteFunc(writable, (*Node).HasSlowDisk)) < placement.SlotsPerStripe
}
