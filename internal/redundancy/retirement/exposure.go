package retirement

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

const (
	// DueHolderCount is the number of retired holders at which a write is refreshed.
	DueHolderCount = 3
	// MaxRetirementAge is the time after which one retired holder suffices, so that its node key
	// becomes useless.
	MaxRetirementAge = 7 * 24 * time.Hour
	// maxHolderCount is the count from which the retired disks may determine the secret.
	maxHolderCount = placement.ShareThreshold
	// listerCount members of a group evaluate each key, so that one liar hides nothing.
	listerCount = register.WitnessCount
)

// exposure is what retired disks may hold of one write.
type exposure struct {
	// holderCount counts distinct items, and at most 4 of a stripe, which is its rank.
	holderCount int
	// isDue is true if the write needs a refresh.
	isDue bool
}

// evaluator applies a table to the values that one group stores.
type evaluator struct {
	clusterMap *placement.Map
	table      Table
	group      placement.GroupID
	// downGroups have been unavailable for deathDelay, so the next primary group lists their keys.
	downGroups []placement.GroupID
	// onHolder, if set, receives each member whose retired disk may have an item.
	onHolder func(placement.NodeID)
}

// stripeCounter collects the retired holders of one stripe.
type stripeCounter struct {
	*evaluator
	key     placement.KeyID
	dealtAt register.Timestamp
	slots   sharing.SlotSet
	// unknownCount counts the holders whose slot is unknown.
	unknownCount int
	hasExpired   bool
}

// computeExposure takes the bindings of value's write in e.group. e.clusterMap must have that group.
func (e *evaluator) computeExposure(key placement.KeyID, value *register.Value, bindings replica.Bindings) exposure {
	var result exposure
	for stripe := 0; stripe < placement.StripeCount && value.HasSecret(); stripe++ {
		location := &value.Locations[stripe]
		counter := stripeCounter{evaluator: e, key: key, dealtAt: refresh.GetDealTime(value)}
		// A refresh keeps a removed primary group in the location. It counts once the stripe has moved.
		if !location.IsHandedOff || !isRemoved(e.clusterMap, location.PrimaryGroup) {
			counter.addGroup(location.PrimaryGroup, &location.PrimarySpares)
		}
		if location.IsHandedOff {
			counter.addGroup(location.HandoffGroup, &location.HandoffSpares)
		}
		counter.addFormerGroups(location)
		if sharedCount := counter.countItems(); location.GetHolder() == e.group {
			// No other group knows these spares, so none could add them to its own.
			counter.addBoundSpares(&bindings)
			result.isDue = result.isDue || counter.countItems() > sharedCount
		}
		result.holderCount += counter.countItems()
		result.isDue = result.isDue || counter.hasExpired
	}
	result.holderCount = min(result.holderCount, maxHolderCount)
	result.isDue = result.isDue || result.holderCount >= DueHolderCount
	return result
}

func (s *stripeCounter) countItems() int {
	return min(s.slots.Count()+s.unknownCount, placement.SharesPerStripe)
}

// addMember counts slots, or one unknown slot if that is empty, if the member has retired a disk since the
// write was dealt. Every machine of a removed group is retired.
func (s *stripeCounter) addMember(group placement.GroupID, member placement.MemberIndex, slots sharing.SlotSet) {
	state := &s.table.GetGroup(group)[member]
	if state.RetiredAt <= s.dealtAt && !isRemoved(s.clusterMap, group) {
		return
	}
	if s.slots |= slots; slots == 0 {
		s.unknownCount++
	}
	if s.hasExpired = s.hasExpired || state.ExpiredAt > s.dealtAt; s.onHolder != nil {
		s.onHolder(placement.NodeID{Group: group, Member: member})
	}
}

// addGroup counts the homes of group, and the spares that the register names.
func (s *stripeCounter) addGroup(group placement.GroupID, spares *register.SpareSlots) {
	for position, member := range placement.GetPositions(s.key, group) {
		if position < placement.SlotsPerStripe {
			s.addMember(group, member, sharing.SlotSet(0).Add(sharing.Slot(position)))
		} else if slots := spares[position-placement.SlotsPerStripe]; slots != 0 {
			s.addMember(group, member, slots)
		}
	}
}

// addFormerGroups counts every member of the sites that the stripe has left, because the register
// keeps neither the group nor its spares.
func (s *stripeCounter) addFormerGroups(location *register.StripeLocation) {
	sites := location.OtherSites
	if location.IsHandedOff && s.clusterMap.HasGroup(location.HandoffGroup) {
		// A refresh leaves the stripe in that site, so it would not lower the count.
		sites &^= placement.SiteSet(0).Add(s.clusterMap.GetSite(location.HandoffGroup))
	}
	for group := placement.GroupID(0); sites != 0 && s.clusterMap.HasGroup(group); group++ {
		if sites.Contains(s.clusterMap.GetSite(group)) {
			for member := range placement.AllMembers.All() {
				s.addMember(group, member, 0)
			}
		}
	}
}

// addBoundSpares counts the spares to which repair assigned a slot.
func (s *stripeCounter) addBoundSpares(bindings *replica.Bindings) {
	for spare, binding := range bindings {
		if binding.Slots == 0 {
			continue
		}
		if binding.Slots.Count() > 1 {
			binding.Slots = 0 // The spare received at most one of them.
		}
		s.addMember(s.group, placement.GetPositions(s.key, s.group)[placement.SlotsPerStripe+spare], binding.Slots)
	}
}

func isRemoved(clusterMap *placement.Map, group placement.GroupID) bool {
	return clusterMap.HasGroup(group) && clusterMap.IsRemoved(group)
}

// isAssigned reports whether e.group is the one primary group that lists key for the holders that all
// groups know. The others list it only for their own bound spares.
func (e *evaluator) isAssigned(key placement.KeyID) bool { return e.getGroupRank(key) == 0 }

// getGroupRank returns the number of serving primary groups of key that precede e.group, or
// [placement.StripeCount] if e.group is none of them.
func (e *evaluator) getGroupRank(key placement.KeyID) (rank int) {
	primaries := e.clusterMap.GetPrimaries(key)
	for offset := range primaries {
		switch group := primaries[(int(key[len(key)-1])+offset)%len(primaries)]; {
		case e.clusterMap.IsRemoved(group) || e.isDown(group):
		case group == e.group:
			return rank
		default:
			rank++
		}
	}
	return placement.StripeCount
}

func (e *evaluator) isDown(group placement.GroupID) bool { return slices.Contains(e.downGroups, group) }

// getListerRank returns the number of members outside absent that precede self as listers of key.
func getListerRank(key placement.KeyID, self placement.MemberIndex, absent placement.MemberSet) (rank int) {
	member := placement.MemberIndex(binary.BigEndian.Uint32(key[10:]) % placement.GroupSize)
	for ; member != self; member = (member + 1) % placement.GroupSize {
		if !absent.Contains(member) {
			rank++
		}
	}
	return rank
}

func hasBinding(bindings replica.Bindings) bool { return bindings != replica.Bindings{} }
