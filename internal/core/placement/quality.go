package placement

import (
	"slices"
	"time"
)

// Quantiles holds the median and the 99th percentile of a latency floor.
type Quantiles struct {
	P50 time.Duration `json:"p50_nanoseconds"`
	P99 time.Duration `json:"p99_nanoseconds"`
}

// Quality describes an assignment of key ranges, for uniform keys and equal traffic from each site.
type Quality struct {
	// Read is the round trip to the second-nearest primary site.
	Read Quantiles `json:"read"`
	// FallbackRead is the round trip to the third-nearest, which replaces a dead or slow nearer one.
	FallbackRead Quantiles `json:"fallback_read"`
	// OutageRead is the floor of all reads while one site is down, for the worst site.
	OutageRead Quantiles `json:"outage_read"`
	// Write is the round trip to the farthest primary site plus twice that to the third-nearest.
	Write Quantiles `json:"write"`
	// RegionFraction is the largest fraction of key ranges of which one region has 8 or more shares.
	RegionFraction float64 `json:"region_fraction"`
	// PairFraction is the largest fraction of key ranges that two sites share.
	PairFraction float64 `json:"pair_fraction"`
}

// EvaluateRanges returns the quality of ranges, an assignment to the groups of m.
func (m *Map) EvaluateRanges(ranges [][StripeCount]GroupID, roundTrips RoundTrips) Quality {
	g := newGeometry(m, roundTrips)
	samples, exposure := g.collectSamples(ranges, noSite), g.countExposure(ranges)
	quality := Quality{
		Read: samples.reads.getQuantiles(), FallbackRead: samples.fallbacks.getQuantiles(),
		Write:          samples.writes.getQuantiles(),
		RegionFraction: float64(slices.Max(exposure.regionCounts[:])) / RangeCount,
		PairFraction:   float64(slices.Max(exposure.pairCounts[:])) / RangeCount,
	}
	for _, site := range g.clientSites {
		outage := g.collectSamples(ranges, site).reads.getQuantiles()
		quality.OutageRead = Quantiles{max(quality.OutageRead.P50, outage.P50), max(quality.OutageRead.P99, outage.P99)}
	}
	return quality
}

// Comparison holds the quality of a placement by distance, and that of the alternatives.
type Comparison struct {
	// Uniform is the placement on which the bounds are based.
	Uniform Quality `json:"uniform"`
	Present Quality `json:"present"`
	Target  Quality `json:"target"`
}

// CompareTarget returns nil unless [Map.HasValidTarget] holds and the plan has the round trips of all sites.
func (m *Map) CompareTarget() *Comparison {
	if !m.HasValidTarget() || len(m.Distance.RoundTrips) < len(m.Sites) {
		return nil
	}
	evaluateRanges := func(ranges [][StripeCount]GroupID) Quality {
		return m.EvaluateRanges(ranges, m.Distance.RoundTrips)
	}
	return &Comparison{
		Uniform: evaluateRanges(getUniformRanges(m)),
		Present: evaluateRanges(m.Ranges),
		Target:  evaluateRanges(m.Distance.Target),
	}
}

// IsSiteInUse reports whether site has an active group, or only runs clients.
func (m *Map) IsSiteInUse(site int) bool {
	return m.CountActiveGroups(site) > 0 || len(m.ListSiteGroups(site)) == 0
}

const noSite = -1

// geometry holds what the cost of a set of primary groups depends on.
type geometry struct {
	roundTrips RoundTrips
	// clientSites are the sites in use.
	clientSites []int
	// groupSites is indexed by group. siteRegions holds the first site of each site's region.
	groupSites, siteRegions []int
	regionLimit             int
}

func newGeometry(m *Map, roundTrips RoundTrips) *geometry {
	g := &geometry{roundTrips: roundTrips, regionLimit: getRegionLimit(m)}
	for index, site := range m.Sites {
		g.siteRegions = append(
			g.siteRegions,
			slices.IndexFunc(m.Sites, func(other Site) bool { return other.Region == site.Region }),
		)
		if m.IsSiteInUse(index) {
			g.clientSites = append(g.clientSites, index)
		}
	}
	for _, group := range m.Groups {
		g.groupSites = append(g.groupSites, group.Site)
	}
	return g
}

func (g *geometry) getSites(groups [StripeCount]GroupID) (sites [StripeCount]int) {
	for stripe, group := range groups {
		sites[stripe] = g.groupSites[group]
	}
	return sites
}

// sortFour is a sorting network.
func sortFour[T int | int32](a, b, c, d T) [StripeCount]T {
	a, b, c, d = min(a, b), max(a, b), min(c, d), max(c, d)
	a, c, b, d = min(a, c), max(a, c), min(b, d), max(b, d)
	return [StripeCount]T{a, min(b, c), max(b, c), d}
}

// sortRoundTrips returns the round trips from client to sites in ascending order.
func (g *geometry) sortRoundTrips(client int, sites [StripeCount]int) [StripeCount]int32 {
	row := g.roundTrips[client]
	return sortFour(row[sites[0]], row[sites[1]], row[sites[2]], row[sites[3]])
}

// getWriteFloor returns the time of the stores, the accept and the commit. times are ascending round trips.
func getWriteFloor(times [StripeCount]int32) int32 {
	return times[StripeCount-1] + 2*times[WriteGroupCount-1]
}

// latencies holds microseconds in ascending order, one for each client site and key range.
type latencies []int32

func (l latencies) getPercentile(percent int) int32 { return l[(len(l)*percent+99)/100-1] }

func (l latencies) getQuantiles() Quantiles {
	return Quantiles{
		time.Duration(l.getPercentile(50)) * time.Microsecond,
		time.Duration(l.getPercentile(99)) * time.Microsecond,
	}
}

type samples struct{ reads, fallbacks, writes latencies }

// collectSamples returns the floors of all clients. With a deadSite it returns only the reads of the others.
func (g *geometry) collectSamples(ranges [][StripeCount]GroupID, deadSite int) (s samples) {
	for _, groups := range ranges {
		sites := g.getSites(groups)
		for _, client := range g.clientSites {
			switch times := g.sortRoundTrips(client, sites); {
			case deadSite == noSite:
				s.reads, s.fallbacks = append(s.reads, times[1]), append(s.fallbacks, times[2])
				s.writes = append(s.writes, getWriteFloor(times))
			case client == deadSite:
			case slices.Contains(sites[:], deadSite) && g.roundTrips[client][deadSite] <= times[1]:
				s.reads = append(s.reads, times[2])
			default:
				s.reads = append(s.reads, times[1])
			}
		}
	}
	slices.Sort(s.reads)
	slices.Sort(s.fallbacks)
	slices.Sort(s.writes)
	return s
}

// exposure counts the key ranges of which each pair of sites, and each region, has 8 or more shares.
type exposure struct {
	pairCounts   [MaxSiteCount * MaxSiteCount]int
	regionCounts [MaxSiteCount]int
	// excessCount is the sum of the counts above pairLimit and regionLimit.
	pairLimit, regionLimit, excessCount int
}

func (e *exposure) addCount(count *int, change, limit int) {
	e.excessCount += max(*count+change-limit, 0) - max(*count-limit, 0)
	*count += change
}

// addSite adds change to the counts that sites[stripe] has together with the first siteCount sites.
func (e *exposure) addSite(g *geometry, sites *[StripeCount]int, stripe, siteCount, change int) {
	site, neighborCount := sites[stripe], 0
	for otherStripe, other := range sites[:siteCount] {
		if otherStripe == stripe {
			continue
		}
		e.addCount(&e.pairCounts[min(site, other)*MaxSiteCount+max(site, other)], change, e.pairLimit)
		if g.siteRegions[other] == g.siteRegions[site] {
			neighborCount++
		}
	}
	if neighborCount == 1 {
		e.addCount(&e.regionCounts[g.siteRegions[site]], change, e.regionLimit)
	}
}

func (e *exposure) addRanges(g *geometry, ranges [][StripeCount]GroupID) {
	for _, groups := range ranges {
		sites := g.getSites(groups)
		for stripe := range sites {
			e.addSite(g, &sites, stripe, stripe, 1)
		}
	}
}

func (g *geometry) countExposure(ranges [][StripeCount]GroupID) *exposure {
	counts := new(exposure)
	counts.addRanges(g, ranges)
	return counts
}
