package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

// assignRanges gives each range the least loaded groups that satisfy the site
// and region constraints, with ties broken by a generator seeded from the salt.
func assignRanges(m *Map) [][StripeCount]GroupID {
	random := rand.New(rand.NewChaCha8([SaltSize]byte(m.Salt)))
	regionLimit := getRegionLimit(m)
	rangeCounts := make([]int, len(m.Groups))
	candidates := m.listActiveGroups()
	ranges := make([][StripeCount]GroupID, RangeCount)
	for rangeIndex := range ranges {
		random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		slices.SortStableFunc(candidates, func(a, b GroupID) int { return cmp.Compare(rangeCounts[a], rangeCounts[b]) })
		usedSites, regionCounts := map[int]bool{}, map[string]int{}
		for _, group := range candidates {
			site := m.GetSite(group)
			region := m.Sites[site].Region
			if len(usedSites) == StripeCount || usedSites[site] || regionCounts[region] == regionLimit {
				continue
			}
			ranges[rangeIndex][len(usedSites)] = group
			usedSites[site] = true
			regionCounts[region]++
			rangeCounts[group]++
		}
	}
	return ranges
}

// getRegionLimit returns the smallest limit on primary groups per region, from
// maxPrimariesPerRegion upward, that leaves StripeCount eligible sites.
func getRegionLimit(m *Map) int {
	siteCounts := map[string]int{}
	for index, site := range m.Sites {
		if m.CountActiveGroups(index) > 0 {
			siteCounts[site.Region]++
		}
	}
	for limit := maxPrimariesPerRegion; ; limit++ {
		eligibleCount := 0
		for _, siteCount := range siteCounts {
			eligibleCount += min(siteCount, limit)
		}
		if eligibleCount >= StripeCount {
			return limit
		}
	}
}

// ExceedsRegionLimit reports whether stripeCount stripes of one key are too many for one region. It is false
// if m fails [Map.CheckRegions]: no secret survives the loss of its large region, so a limit would only refuse writes.
func (m *Map) ExceedsRegionLimit(stripeCount int) bool {
	return stripeCount > maxPrimariesPerRegion && getRegionLimit(m) == maxPrimariesPerRegion
}

// CountRangesBeyondRegionLimit returns the number of key ranges that have too many primary groups in one
// region, as after the correction of a region. [Map.PlanMoves] brings them within the limit.
func (m *Map) CountRangesBeyondRegionLimit() int { return m.countRegionViolations(m.Ranges) }

func (m *Map) countRegionViolations(ranges [][StripeCount]GroupID) (rangeCount int) {
	limit := getRegionLimit(m)
	for _, groups := range ranges {
		if slices.ContainsFunc(groups[:], func(group GroupID) bool { return m.countInRegion(groups, group) > limit }) {
			rangeCount++
		}
	}
	return rangeCount
}

// countInRegion returns the number of groups that are in the region of reference.
func (m *Map) countInRegion(groups [StripeCount]GroupID, reference GroupID) (count int) {
	for _, group := range groups {
		if m.GetRegion(group) == m.GetRegion(reference) {
			count++
		}
	}
	return count
}

// GetRegion returns the region of the site of group.
func (m *Map) GetRegion(group GroupID) string { return m.Sites[m.GetSite(group)].Region }

// CheckRegions returns an error if the regions of the active groups force more than
// maxPrimariesPerRegion stripes of a key into one region.
func (m *Map) CheckRegions() error {
	if limit := getRegionLimit(m); limit > maxPrimariesPerRegion {
		return fmt.Errorf("one region would hold %d of the %d stripes of each secret, expected at most %d; each region needs groups in 2 sites outside it",
			limit, StripeCount, maxPrimariesPerRegion)
	}
	return nil
}
