package placement

import (
	"cmp"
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
