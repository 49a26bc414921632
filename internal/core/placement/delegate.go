package placement

import (
	"encoding/binary"
	"slices"
	"time"
)

const (
	// ballotRoundTripCount is the number of round trips from its delegate to a write quorum for
	// which a contended write waits.
	ballotRoundTripCount = 6
	// Sites whose delay exceeds the least by at most 1/delegateToleranceDivisor share the keys.
	delegateToleranceDivisor = 10
)

// FindDelegateGroup returns a group in the site from which the contended writes of key are ordered
// soonest for the farthest client. That site need not hold a stripe of key. Without round trips in
// m, isFound is false.
func (m *Map) FindDelegateGroup(key KeyID) (group GroupID, isFound bool) {
	if m.Distance == nil {
		return 0, false
	}
	roundTrips, primaries := m.Distance.RoundTrips, m.GetPrimaries(key)
	delays := make([]time.Duration, len(roundTrips))
	for site, row := range roundTrips {
		var times [StripeCount]time.Duration
		for stripe, primary := range primaries {
			times[stripe] = roundTrips.Get(site, m.GetSite(primary))
		}
		slices.Sort(times[:])
		delays[site] = time.Duration(slices.Max(row))*time.Microsecond + ballotRoundTripCount*times[WriteGroupCount-1]
	}
	var candidates []GroupID
	var least time.Duration
	for index := range m.Groups {
		if candidate := &m.Groups[index]; candidate.State == GroupActive && candidate.Site < len(delays) {
			if len(candidates) == 0 || delays[candidate.Site] < least {
				least = delays[candidate.Site]
			}
			candidates = append(candidates, GroupID(index))
		}
	}
	candidates = slices.DeleteFunc(candidates, func(candidate GroupID) bool {
		return delays[m.GetSite(candidate)] > least+least/delegateToleranceDivisor
	})
	if len(candidates) == 0 {
		return 0, false
	}
	return candidates[binary.BigEndian.Uint32(key[4:])%uint32(len(candidates))], true
}
