package status

import (
	"slices"

	"sharevault/internal/placement"
)

// minTellingRecordCount is the number of records at which a member without any item has lost its
// disk. An intact member is a spare of that many keys with a probability of 0.3^16.
const minTellingRecordCount = 16

// shareDistribution holds the probability of each number of shares, for a random key.
type shareDistribution [TotalShareCount + 1]float64

// newShareDistribution returns the share positions of a stripe among memberCount members of its group.
func newShareDistribution(memberCount int) shareDistribution {
	distribution := shareDistribution{0: 1}
	for drawnCount := range placement.SharesPerStripe {
		var next shareDistribution
		for count, probability := range distribution[:drawnCount+1] {
			hitProbability := float64(max(memberCount-count, 0)) / float64(placement.GroupSize-drawnCount)
			next[count+1] += probability * hitProbability
			next[count] += probability * (1 - hitProbability)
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

// groupCapacity is what a group contributes to reads and writes. The zero value is an absent group.
type groupCapacity struct {
	// holderCount counts the members that return their shares. It is GroupSize if spares and
	// degraded reads replace the others.
	holderCount int
	// damagedFraction of the stripes is beyond local repair, and has at least damagedShareCount shares.
	damagedFraction   float64
	damagedShareCount int
	// storedShareCount is the fewest shares of a stripe on the members.
	storedShareCount int
	// writerCount counts the members of the active epoch that can store items. It is 0 if they are too few.
	writerCount int
}

// computeCapacity counts each member by its own reply, so a liar changes the counts by at most one.
func (g *Group) computeCapacity() groupCapacity {
	type epochKey struct {
		epoch       placement.Epoch
		fingerprint [8]byte
	}
	memberCounts, writerCounts := map[epochKey]int{}, map[epochKey]int{}
	capacity, isActive := groupCapacity{damagedShareCount: placement.SharesPerStripe}, false
	for _, node := range g.Nodes {
		if node == nil || !node.IsCaughtUp {
			continue
		}
		if node.ItemCount > 0 || node.RecordCount < minTellingRecordCount {
			capacity.holderCount++
		}
		capacity.damagedShareCount = min(
			capacity.damagedShareCount,
			placement.SharesPerStripe-int(node.MaxMissingShareCount),
		)
		if node.Members.Count() < placement.MinActiveMemberCount {
			continue
		}
		key := epochKey{node.Epoch, node.KeyFingerprint}
		memberCounts[key]++
		isActive = isActive || memberCounts[key] >= placement.MinActiveMemberCount
		if node.StorageProblem == "" {
			writerCounts[key]++
		}
		if writerCounts[key] >= placement.SlotsPerStripe {
			capacity.writerCount = writerCounts[key]
		}
	}
	absentCount := placement.GroupSize - capacity.holderCount
	if g.IsScanComplete {
		absentCount = 0
	}
	capacity.storedShareCount = max(min(capacity.damagedShareCount, placement.SharesPerStripe-absentCount), 0)
	// Every stripe is decodable without any two of its items.
	if isActive && absentCount <= 2 {
		capacity.holderCount = placement.GroupSize
	}
	stripeCount := max(g.getMedianRecordCount(), g.UndecodableStripeCount, 1)
	capacity.damagedFraction = float64(g.UndecodableStripeCount) / float64(stripeCount)
	return capacity
}

// computeReadableShares returns the shares that a reader obtains from the group.
func (c groupCapacity) computeReadableShares() shareDistribution {
	var distribution shareDistribution
	for count, probability := range newShareDistribution(c.holderCount) {
		distribution[count] += probability * (1 - c.damagedFraction)
		distribution[min(count, c.damagedShareCount)] += probability * c.damagedFraction
	}
	return distribution
}

// getMedianRecordCount returns 0 without a member that has caught up.
func (g *Group) getMedianRecordCount() uint64 {
	var counts []uint64
	for _, node := range g.Nodes {
		if node != nil && node.IsCaughtUp {
			counts = append(counts, node.RecordCount)
		}
	}
	if len(counts) == 0 {
		return 0
	}
	slices.Sort(counts)
	return counts[len(counts)/2]
}

// CountReachableNodes returns the number of members that have replied.
func (g *Group) CountReachableNodes() (count int) {
	for _, node := range g.Nodes {
		if node != nil {
			count++
		}
	}
	return count
}
