package refresh

import (
	"context"
	"fmt"
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

// relocateStripes selects other holders for the stripes that target lets the new write have elsewhere.
func (d *Dealer) relocateStripes(ctx context.Context, target *Target, s *survey) error {
	switch {
	case target.MovesStripes:
		return d.moveStripes(ctx, target.Path, s)
	case target.MayHandOff && !target.IsBeforeMove:
		return d.handOffStripes(ctx, target.Path, s)
	default:
		return nil
	}
}

// moveStripes gives each stripe of the new write to its primary group, unless that has the whole present one.
func (d *Dealer) moveStripes(ctx context.Context, path string, s *survey) error {
	for stripe, primary := range s.layout.Primaries {
		isInPlace := s.getGroup(stripe) == primary && s.found[stripe] == sharing.AllSlots
		if d.Map.IsRemoved(primary) || !isInPlace && !d.assignGroup(ctx, path, s, stripe, primary) {
			return fmt.Errorf("%w: group %d is removed, or lacks an active member for a slot of stripe %d", ErrUnavailable, primary, stripe)
		}
	}
	return nil
}

// handOffStripes gives a stripe of the new write to another group if fewer than 7 members of its holder answer, as a put does.
func (d *Dealer) handOffStripes(ctx context.Context, path string, s *survey) error {
	locations := s.latest.Value.Locations
	for stripe, found := range s.found {
		if found == sharing.AllSlots || s.answered[stripe].Count() >= placement.MinActiveMemberCount {
			continue
		}
		if !s.mayHaveWriteQuorum {
			return s.newMissingItemError(stripe)
		}
		groups := s.listReceivingGroups(d.Map, &locations, stripe)
		index := slices.IndexFunc(groups, func(group placement.GroupID) bool { return d.assignGroup(ctx, path, s, stripe, group) })
		if index < 0 {
			return fmt.Errorf("%w, and no available group within the region limit can take it", s.newMissingItemError(stripe))
		}
		locations[stripe].IsHandedOff, locations[stripe].HandoffGroup = true, groups[index]
	}
	return nil
}

// assignGroup makes members of group the holders of stripe, if enough are active.
func (d *Dealer) assignGroup(ctx context.Context, path string, s *survey, stripe int, group placement.GroupID) bool {
	var nodes []placement.NodeID
	for _, member := range placement.GetPositions(s.layout.Key, group) {
		nodes = append(nodes, placement.NodeID{Group: group, Member: member})
	}
	replies, _ := d.callLocate(ctx, nodes, &LocateRequest{Path: path}) // A member that fails is not active.
	holders, isFound := assignSlots(nodes, replies)
	if isFound {
		s.holders[stripe], s.isRelocated[stripe] = holders, true
	}
	return isFound
}

// listReceivingGroups returns the groups that may hold stripe in place of its holder: its primary group, and the
// handoff groups in the sites that have no other stripe. It returns none while a stripe has yet to move.
func (s *survey) listReceivingGroups(clusterMap *placement.Map, locations *register.Locations, stripe int) []placement.GroupID {
	for index, primary := range s.layout.Primaries {
		if locations[index].PrimaryGroup != primary {
			return nil
		}
	}
	groups := append([]placement.GroupID{s.layout.Primaries[stripe]}, clusterMap.ListHandoffGroups(s.layout.Key)...)
	return slices.DeleteFunc(groups, func(group placement.GroupID) bool {
		// A stripe returns to its primary group, so it counts in the regions of both.
		stripeCount, region := 1, clusterMap.GetRegion(group)
		for other := range locations {
			primary, holder := locations[other].PrimaryGroup, locations[other].GetHolder()
			if clusterMap.GetSite(holder) == clusterMap.GetSite(group) {
				return true
			}
			if other != stripe && (clusterMap.GetRegion(primary) == region || clusterMap.GetRegion(holder) == region) {
				stripeCount++
			}
		}
		return clusterMap.ExceedsRegionLimit(stripeCount)
	})
}

// assignSlots gives each slot to its home if that is active, and otherwise to the next active spare. nodes
// holds the members of one group in position order.
func assignSlots(
	nodes []placement.NodeID, replies []LocateReply,
) (holders [placement.SlotsPerStripe]placement.NodeID, isFound bool) {
	nextSpare := placement.SlotsPerStripe
	for slot := range holders {
		position := slot
		for !replies[position].IsActive {
			if position, nextSpare = nextSpare, nextSpare+1; position == len(nodes) {
				return holders, false
			}
		}
		holders[slot] = nodes[position]
	}
	return holders, true
}
