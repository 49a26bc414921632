package register

import (
	"slices"

	"sharevault/internal/placement"
)

// MapCheck keeps a writer or dealer with an outdated cluster map from committing locations
// that a rebalancing no longer looks for. That waits only for the items that nodes stored
// before they had its map, so a write must not commit if they stored too many afterwards.
type MapCheck struct {
	MapVersion uint64
	Layout     *placement.Layout

	laterMapCount, laterRangeCount int
}

// minLaterCount is the number of nodes that must report a later version. Fewer may be lying.
const minLaterCount = placement.ShareThreshold

// AddRole counts the reply to one store.
func (m *MapCheck) AddRole(role Role) {
	if role.MapVersion > m.MapVersion {
		m.laterMapCount++
	}
	if role.RangeVersion > m.Layout.RangeVersion {
		m.laterRangeCount++
	}
}

// HasRangeMoved reports whether the key has other primary groups by now.
func (m *MapCheck) HasRangeMoved() bool { return m.laterRangeCount >= minLaterCount }

// IsOutdated reports whether locations may name a group that has left. The range version
// covers only the primary groups, so any later map counts if they name another.
func (m *MapCheck) IsOutdated(locations *Locations) bool {
	namesOtherGroup := func(location StripeLocation) bool {
		return location.IsHandedOff || !slices.Contains(m.Layout.Primaries[:], location.PrimaryGroup)
	}
	return m.HasRangeMoved() || m.laterMapCount >= minLaterCount && slices.ContainsFunc(locations[:], namesOtherGroup)
}
