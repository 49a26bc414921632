package status

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// sampleKeyCount keys of a range are evaluated if only some groups of a handoff site can store a stripe.
const sampleKeyCount = 8

// getSampleKeys returns the same sampleKeyCount keys for each key range in every process.
var getSampleKeys = sync.OnceValue(func() (keys [placement.RangeCount][]placement.KeyID) {
	random := rand.NewChaCha8([32]byte{})
	for missingCount := placement.RangeCount * sampleKeyCount; missingCount > 0; {
		var key placement.KeyID
		_, _ = random.Read(key[:]) // It never fails.
		if index := key.GetRange(); len(keys[index]) < sampleKeyCount {
			keys[index] = append(keys[index], key)
			missingCount--
		}
	}
	return keys
})

// voterCounts holds the voters of each primary group of a key range.
type voterCounts [placement.StripeCount]int

// quorumModel evaluates [placement.Layout.IsWriteQuorum] over all positions that a key can have.
type quorumModel struct {
	fractions  map[voterCounts]float64
	lossCounts map[voterCounts]int
}

// getFraction returns the fraction of the keys for which counts are a write quorum.
func (m *quorumModel) getFraction(counts voterCounts) float64 {
	slices.Sort(counts[:])
	if fraction, isKnown := m.fractions[counts]; isKnown {
		return fraction
	}
	var layout placement.Layout // Each member is at the position of its index.
	for stripe := range layout.Positions {
		for member := range placement.AllMembers.All() {
			layout.Positions[stripe][member] = member
		}
	}
	var fraction float64
	var hasFailure bool
	var visitStripe func(stripe int, voters placement.VoterSet, probability float64)
	visitStripe = func(stripe int, voters placement.VoterSet, probability float64) {
		switch {
		case probability == 0:
		case stripe < placement.StripeCount:
			for shareCount, shareProbability := range newShareDistribution(counts[stripe]) {
				otherCount := max(counts[stripe]-shareCount, 0)
				voters[stripe] = placement.MemberSet(1<<shareCount - 1 | (1<<otherCount-1)<<placement.SharesPerStripe)
				visitStripe(stripe+1, voters, probability*shareProbability)
			}
		case layout.IsWriteQuorum(voters):
			fraction += probability
		default:
			hasFailure = true
		}
	}
	visitStripe(0, placement.VoterSet{}, 1)
	if m.fractions[counts] = 1; hasFailure {
		m.fractions[counts] = min(fraction, almostOne)
	}
	return m.fractions[counts]
}

// countLossesUntilFailure returns the fewest voters without which counts are no write quorum of some key.
func (m *quorumModel) countLossesUntilFailure(counts voterCounts) int {
	slices.Sort(counts[:])
	if lossCount, isKnown := m.lossCounts[counts]; isKnown || m.getFraction(counts) < 1 {
		return lossCount
	}
	fewest := math.MaxInt
	for stripe, count := range counts {
		if remaining := counts; count > 0 {
			remaining[stripe]--
			fewest = min(fewest, 1+m.countLossesUntilFailure(remaining))
		}
	}
	m.lossCounts[counts] = fewest
	return fewest
}

// writeModel evaluates puts, which need a write quorum and 4 sites that each store a stripe.
type writeModel struct {
	clusterMap *placement.Map
	quorums    quorumModel
	capacities []writeCapacity
	// weakestGroups has the active group with the fewest holders of each site.
	weakestGroups []placement.GroupID
	regionLimit   int
	state         *suspension.State
	census        *suspension.Census
}

// evaluateWrites returns what a client can put that reaches the reachable nodes.
func (r *Report) evaluateWrites() availability {
	m := writeModel{
		clusterMap: r.clusterMap, capacities: make([]writeCapacity, len(r.clusterMap.Groups)),
		quorums:     quorumModel{map[voterCounts]float64{}, map[voterCounts]int{}},
		regionLimit: getRegionLimit(r.clusterMap), state: r.getSuspensionState(),
		census: suspension.NewCensus(r.clusterMap, r.GetMember),
	}
	for index := range r.Groups {
		m.capacities[r.Groups[index].ID] = r.Groups[index].computeWriteCapacity()
	}
	for site := range r.clusterMap.Sites {
		groups := slices.DeleteFunc(r.clusterMap.ListSiteGroups(site), func(group placement.GroupID) bool {
			return r.clusterMap.Groups[group].State != placement.GroupActive
		})
		if len(groups) > 0 {
			m.weakestGroups = append(m.weakestGroups, slices.MinFunc(groups, func(a, b placement.GroupID) int {
				return m.capacities[a].holderCount - m.capacities[b].holderCount
			}))
		}
	}
	result := combineRanges(r.clusterMap, m.evaluateRange)
	isWeak := func(group placement.GroupID) bool { return m.capacities[group].voterCount < placement.WriteMemberCount }
	// A failover needs a worker, covers only the groups of the topology, and leaves a moving key range no pair.
	if m.state.IsArmed() && m.state.Phase == suspension.PhaseClosed && result.tolerance.SiteCount > 0 &&
		m.state.Sites|m.state.Topology.SelectSites(r.clusterMap, isWeak) == 0 &&
		r.clusterMap.CheckRegionSurvival() == nil && r.IsGoalApplied() && len(r.clusterMap.Moves) == 0 &&
		r.NodeWithoutWorkerCount == 0 {
		result.tolerance.SiteCount = placement.SuspendedStripeCount
	}
	return result
}

// getRegionLimit returns the most stripes that a put places in one region.
func getRegionLimit(clusterMap *placement.Map) int {
	limit := 1
	for limit < placement.StripeCount && !clusterMap.ExceedsRegionLimit(limit+1) {
		limit++
	}
	return limit
}

// dispersal is the choice of 4 groups for the stripes of a put.
type dispersal struct {
	*writeModel
	primaries [placement.StripeCount]placement.GroupID
	// failedStripes cannot be stored in their primary groups.
	failedStripes []int
	// candidates are the handoff groups that can store a stripe.
	candidates []placement.GroupID
}

func (m *writeModel) newDispersal(index placement.RangeIndex, handoffGroups []placement.GroupID) dispersal {
	d := dispersal{writeModel: m, primaries: m.clusterMap.Ranges[index]}
	var primarySites [placement.StripeCount]int
	for stripe, group := range d.primaries {
		if primarySites[stripe] = m.clusterMap.GetSite(group); !m.capacities[group].canStoreStripe() {
			d.failedStripes = append(d.failedStripes, stripe)
		}
	}
	for _, group := range handoffGroups {
		if m.capacities[group].canStoreStripe() && !slices.Contains(primarySites[:], m.clusterMap.GetSite(group)) {
			d.candidates = append(d.candidates, group)
		}
	}
	return d
}

// fitsRegionLimit reports whether group may take stripe. The primary groups of the other stripes count,
// because a stripe returns there, and so do their handoffs.
func (d dispersal) fitsRegionLimit(stripe int, group placement.GroupID, handoffs []placement.GroupID) bool {
	region, stripeCount := d.clusterMap.GetRegion(group), 1
	for other, primary := range d.primaries {
		index := slices.Index(d.failedStripes, other)
		hasHandoff := index >= 0 && index < len(handoffs) && d.clusterMap.GetRegion(handoffs[index]) == region
		if other != stripe && (hasHandoff || d.clusterMap.GetRegion(primary) == region) {
			stripeCount++
		}
	}
	return stripeCount <= d.regionLimit
}

// canComplete reports whether the failed stripes after those that have handoffs find candidates.
func (d dispersal) canComplete(handoffs []placement.GroupID) bool {
	return len(handoffs) == len(d.failedStripes) ||
		slices.ContainsFunc(d.candidates, func(group placement.GroupID) bool {
			return !slices.Contains(handoffs, group) &&
				d.fitsRegionLimit(d.failedStripes[len(handoffs)], group, handoffs) &&
				d.canComplete(append(slices.Clip(handoffs), group))
		})
}

func (d dispersal) failStripe(stripe int) dispersal {
	if !slices.Contains(d.failedStripes, stripe) {
		d.failedStripes = append(slices.Clip(d.failedStripes), stripe)
	}
	return d
}

// countLossesUntilFailure returns the fewest lost nodes after which no group takes stripe.
func (d dispersal) countLossesUntilFailure(stripe int) int {
	countLosses := func(group placement.GroupID) int {
		return max(d.capacities[group].holderCount-placement.SlotsPerStripe+1, 0)
	}
	var lossCounts []int
	for _, group := range d.candidates {
		if d.fitsRegionLimit(stripe, group, nil) {
			lossCounts = append(lossCounts, countLosses(group))
		}
	}
	slices.Sort(lossCounts)
	// Each other failed stripe may occupy a candidate.
	otherCount, total := len(d.failStripe(stripe).failedStripes)-1, countLosses(d.primaries[stripe])
	for _, lossCount := range lossCounts[:max(len(lossCounts)-otherCount, 0)] {
		total += lossCount
	}
	return max(total, 1)
}

func (m *writeModel) evaluateRange(index placement.RangeIndex) availability {
	d := m.newDispersal(index, m.weakestGroups)
	var counts voterCounts
	for stripe, voters := range m.census.GetVoters(index) {
		counts[stripe] = min(m.capacities[d.primaries[stripe]].voterCount, voters.Count())
	}
	result := availability{fraction: m.quorums.getFraction(counts)}
	report := m.state.CreateRangeReport(m.clusterMap, d.primaries[0], index)
	pair, canVote := report.GetPair()
	if pair.Term != 0 || !canVote {
		result = evaluatePair(pair, counts)
	}
	if result.fraction > 0 && !d.canComplete(nil) {
		storedCount := 0
		for _, key := range getSampleKeys()[index] {
			if m.newDispersal(index, m.clusterMap.ListHandoffGroups(key)).canComplete(nil) {
				storedCount++
			}
		}
		return availability{fraction: result.fraction * float64(storedCount) / sampleKeyCount}
	}
	if result.fraction < 1 {
		return result
	}
	if pair.Term != 0 {
		for stripe := range counts {
			result.tolerance.NodeCount = min(result.tolerance.NodeCount, d.countLossesUntilFailure(stripe)-1)
		}
		return result
	}
	// A write quorum spans 3 of the 4 sites, so it never tolerates the loss of two.
	toleratesSite, lossCount := true, m.quorums.countLossesUntilFailure(counts)
	for stripe := range counts {
		remaining := counts
		remaining[stripe] = 0
		toleratesSite = toleratesSite && m.quorums.getFraction(remaining) == 1 && d.failStripe(stripe).canComplete(nil)
		lossCount = min(lossCount, d.countLossesUntilFailure(stripe))
	}
	if result.tolerance.NodeCount = lossCount - 1; toleratesSite {
		result.tolerance.SiteCount = 1
	}
	return result
}
