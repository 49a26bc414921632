package register

import (
	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// AwaitsLostMove reports whether no stripe of value can move until the map replaces a removed primary group of key.
// That move starts only after the present one of the key range, which must therefore not wait for value.
func AwaitsLostMove(clusterMap *placement.Map, key placement.KeyID, value *Value) bool {
	step, _ := PlanMove(clusterMap, key, value)
	return step == MoveAfterReturn && !value.Locations.hasStripeInTransit(clusterMap, clusterMap.GetPrimaries(key))
}

// hasStripeInTransit reports whether a stripe can reach its target without awaiting the site or region of another.
func (l *Locations) hasStripeInTransit(clusterMap *placement.Map, targets [placement.StripeCount]placement.GroupID) bool {
	for stripe, target := range targets {
		location, step := l.planStripe(clusterMap, targets, stripe)
		if step != MoveAfterReturn && location.GetHolder() != target && !clusterMap.IsRemoved(target) {
			return true
		}
	}
	return false
}
