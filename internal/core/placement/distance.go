package placement

import (
	"fmt"
	"slices"
	"time"
)

// MaxRoundTrip bounds the elements of [RoundTrips].
const MaxRoundTrip = 10 * time.Second

// RoundTrips is a symmetric matrix of round-trip times in microseconds, with a zero diagonal,
// indexed like [Map.Sites].
type RoundTrips [][]int32

// NewRoundTrips returns the matrix of siteCount sites. It calls getTime once for each pair.
func NewRoundTrips(siteCount int, getTime func(first, second int) time.Duration) RoundTrips {
	matrix := make(RoundTrips, siteCount)
	for first := range matrix {
		matrix[first] = make([]int32, siteCount)
		for second := range first {
			value := int32(min(getTime(first, second), MaxRoundTrip).Round(time.Microsecond).Microseconds())
			matrix[first][second], matrix[second][first] = value, value
		}
	}
	return matrix
}

// Get returns the round-trip time between two sites, or 0 if r lacks one of them.
func (r RoundTrips) Get(first, second int) time.Duration {
	if max(first, second) >= len(r) {
		return 0
	}
	return time.Duration(r[first][second]) * time.Microsecond
}

// IsNear reports whether other has the sites of r, and differs from it only by measurement noise:
// in each element by at most 1 ms plus 10%.
func (r RoundTrips) IsNear(other RoundTrips) bool {
	return slices.EqualFunc(r, other, func(row, otherRow []int32) bool {
		return slices.EqualFunc(row, otherRow, func(a, b int32) bool { return max(a-b, b-a) <= 1000+a/10 })
	})
}

func (r RoundTrips) validateMatrix(siteCount int) error {
	if len(r) > siteCount || slices.ContainsFunc(r, func(row []int32) bool { return len(row) != len(r) }) {
		return fmt.Errorf(
			"cluster map has %d rows of round trips, expected a square matrix of at most %d",
			len(r),
			siteCount,
		)
	}
	for first, row := range r {
		for second, value := range row {
			if value < 0 || r.Get(first, second) > MaxRoundTrip || value != r[second][first] ||
				first == second && value != 0 {
				return fmt.Errorf(
					"round trip [%d][%d] is %d microseconds, "+
						"expected a symmetric matrix of 0 to %v with a zero diagonal",
					first,
					second,
					value,
					MaxRoundTrip,
				)
			}
		}
	}
	return nil
}

// DistancePlan is the state of the placement by distance. It is immutable.
type DistancePlan struct {
	// RoundTrips lacks the sites that were added after the plan was computed.
	RoundTrips RoundTrips `json:"round_trip_microseconds"`
	// Target holds the primary groups that each key range has after all moves, in any order.
	Target [][StripeCount]GroupID `json:"target"`
}

// PlaceByDistance computes the plan of a modifiable map from roundTrips, which has all its sites.
// The target needs few moves from the present key ranges. If m has a valid plan with nearly
// the same round trips, it keeps that plan. The result is a deterministic function of m and roundTrips.
func (m *Map) PlaceByDistance(roundTrips RoundTrips) {
	if m.HasValidTarget() && m.Distance.RoundTrips.IsNear(roundTrips) {
		return
	}
	optimum := findOptimum(m, roundTrips)
	m.setDistancePlan(&DistancePlan{RoundTrips: roundTrips, Target: findNearestTarget(m, optimum)})
}

// ProposeRoundTrips records in a modifiable map file the round trips for the next rebalancing.
func (m *Map) ProposeRoundTrips(roundTrips RoundTrips) {
	m.ProposedRoundTrips = roundTrips
	m.FormatVersion = m.getFormatVersion()
}

func (m *Map) setDistancePlan(plan *DistancePlan) {
	m.Distance = plan
	m.FormatVersion = m.getFormatVersion()
}

// SetDefaultMaxVersions sets that field of a new map, which must not be shared yet.
func (m *Map) SetDefaultMaxVersions(count uint8) {
	m.DefaultMaxVersions = count
	m.FormatVersion = m.getFormatVersion()
}

// getFormatVersion returns the lowest format version that can represent m.
func (m *Map) getFormatVersion() int {
	if len(m.Substitutes) > 0 {
		return substitutesFormatVersion
	}
	if m.DefaultMaxVersions != 0 {
		return maxVersionsFormatVersion
	}
	if m.SurvivalGoal != "" {
		return survivalGoalFormatVersion
	}
	if slices.ContainsFunc(m.Groups, func(group Group) bool { return group.CertificateName != "" }) {
		return certificateNameFormatVersion
	}
	if m.Distance != nil || m.ProposedRoundTrips != nil {
		return distanceFormatVersion
	}
	return MapFormatVersion
}

// NewMapByDistance is [NewMap] with the lowest read latency for roundTrips, which has all sites.
func NewMapByDistance(salt []byte, sites []Site, groups []Group, roundTrips RoundTrips) (*Map, error) {
	m, err := NewMap(salt, sites, groups)
	if err != nil {
		return nil, err
	}
	if len(roundTrips) != len(sites) {
		return nil, fmt.Errorf("round trips are given for %d sites, expected %d", len(roundTrips), len(sites))
	}
	if err := roundTrips.validateMatrix(len(sites)); err != nil {
		return nil, err
	}
	m.Ranges = findOptimum(m, roundTrips).ranges
	m.setDistancePlan(&DistancePlan{RoundTrips: roundTrips, Target: slices.Clone(m.Ranges)})
	return m, m.Validate()
}

// HasValidTarget reports whether m has a plan whose target uses exactly the active groups, within the region limit.
func (m *Map) HasValidTarget() bool {
	if m.Distance == nil {
		return false
	}
	for group, count := range countRanges(m.Distance.Target, len(m.Groups)) {
		if (count > 0) != (m.Groups[group].State == GroupActive) {
			return false
		}
	}
	return m.countRegionViolations(m.Distance.Target) == 0
}

func (m *Map) validateDistancePlan() error {
	if err := m.ProposedRoundTrips.validateMatrix(len(m.Sites)); err != nil || m.Distance == nil {
		return err
	}
	if err := m.validateRanges(m.Distance.Target); err != nil {
		return fmt.Errorf("target of the placement: %w", err)
	}
	return m.Distance.RoundTrips.validateMatrix(len(m.Sites))
}

// moveToTarget adds the moves to target: first those from removed groups, then from draining ones.
// The site and region constraints form a matroid, so each stripe has a group that keeps them.
func (p *planner) moveToTarget(target [][StripeCount]GroupID) {
	for _, state := range []GroupState{GroupRemoved, GroupDraining, GroupActive} {
		for _, index := range p.order {
			for stripe, source := range p.ranges[index] {
				if p.Groups[source].State == state && !slices.Contains(target[index][:], source) {
					p.addMove(index, stripe, p.selectReplacement(index, stripe, target[index]))
				}
			}
		}
	}
}

// selectReplacement prefers a group in the same site, then in the same region, which other stripes
// may be unable to take.
func (p *planner) selectReplacement(index RangeIndex, stripe int, candidates [StripeCount]GroupID) (best GroupID) {
	sourceSite, bestRank := p.GetSite(p.ranges[index][stripe]), -1
	for _, candidate := range candidates {
		isSiteFree, isRegionFree := p.checkTarget(index, stripe, candidate)
		site, rank := p.GetSite(candidate), 0
		switch {
		case !isSiteFree:
			continue
		case site == sourceSite:
			rank = 3
		case p.Sites[site].Region == p.Sites[sourceSite].Region:
			rank = 2
		case isRegionFree:
			rank = 1
		}
		if rank > bestRank {
			best, bestRank = candidate, rank
		}
	}
	return best
}
