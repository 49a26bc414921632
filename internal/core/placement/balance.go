package placement

import (
	"cmp"
	"math/bits"
	"slices"
)

// PlannedMove gives one stripe of a key range another primary group.
type PlannedMove struct {
	Range    RangeIndex
	Stripe   int
	From, To GroupID
}

// planner holds the key ranges as they will be after its moves.
type planner struct {
	*Map
	ranges      [][StripeCount]GroupID
	rangeCounts []int
	// order holds the key ranges in the order in which they are moved.
	order       []RangeIndex
	active      []GroupID
	regionLimit int
	moves       []PlannedMove
}

// PlanMoves returns moves that take every key range from the groups that are not
// active, bring it within the region limit, and then even out the active groups as far as the site
// and region constraints permit. With a valid target of the placement by distance, they lead to that target.
// The moves of one key range must be made in their order.
func (m *Map) PlanMoves() []PlannedMove {
	if !m.HasValidTarget() {
		return planBalance(m).moves
	}
	p := newPlanner(m)
	p.moveToTarget(m.Distance.Target)
	return p.moves
}

func (m *Map) listActiveGroups() (active []GroupID) {
	for index, group := range m.Groups {
		if group.State == GroupActive {
			active = append(active, GroupID(index))
		}
	}
	return active
}

func newPlanner(m *Map) *planner {
	p := &planner{Map: m, ranges: slices.Clone(m.Ranges), rangeCounts: m.CountRanges(), regionLimit: getRegionLimit(m)}
	p.active = m.listActiveGroups()
	for index := range m.Ranges {
		p.order = append(p.order, RangeIndex(index))
	}
	// A secret that has moved before may need a refresh to move again. Reversing the
	// bits spreads a batch over the ranges, whose first assignment is in rounds.
	slices.SortFunc(p.order, func(a, b RangeIndex) int {
		return cmp.Or(cmp.Compare(m.GetRangeVersion(a), m.GetRangeVersion(b)), cmp.Compare(bits.Reverse16(uint16(a)), bits.Reverse16(uint16(b))))
	})
	return p
}

func planBalance(m *Map) *planner {
	p := newPlanner(m)
	p.vacateGroups(GroupRemoved)
	p.vacateGroups(GroupDraining)
	p.enforceRegionLimit()
	for isChanged := true; isChanged; {
		isChanged = p.redirectMoves()
	}
	for isMoved := true; isMoved; {
		isMoved = p.moveToLeastLoaded()
	}
	return p
}

// CountRanges returns the number of key ranges of which each group is a primary group.
func (m *Map) CountRanges() []int { return countRanges(m.Ranges, len(m.Groups)) }

func countRanges(ranges [][StripeCount]GroupID, groupCount int) []int {
	counts := make([]int, groupCount)
	for _, primaries := range ranges {
		for _, group := range primaries {
			counts[group]++
		}
	}
	return counts
}

func (p *planner) addMove(index RangeIndex, stripe int, target GroupID) {
	source := p.ranges[index][stripe]
	p.moves = append(p.moves, PlannedMove{Range: index, Stripe: stripe, From: source, To: target})
	p.ranges[index][stripe] = target
	p.rangeCounts[source]--
	p.rangeCounts[target]++
}

// checkTarget reports whether target shares no site with the other stripes of a key
// range, and whether its region stays within the limit.
func (p *planner) checkTarget(index RangeIndex, stripe int, target GroupID) (isSiteFree, isRegionFree bool) {
	site, regionCount := p.GetSite(target), 0
	for other, group := range p.ranges[index] {
		if other == stripe {
			continue
		}
		if p.GetSite(group) == site {
			return false, false
		}
		if p.Sites[p.GetSite(group)].Region == p.Sites[site].Region {
			regionCount++
		}
	}
	return true, regionCount < p.regionLimit
}

func (p *planner) sortByLoad() {
	slices.SortFunc(p.active, func(a, b GroupID) int {
		return cmp.Or(cmp.Compare(p.rangeCounts[a], p.rangeCounts[b]), cmp.Compare(a, b))
	})
}

// vacateGroups gives each stripe of a group in state to the least loaded group that may
// take it. Active groups are in at least 4 sites, so one of them has a free site.
func (p *planner) vacateGroups(state GroupState) {
	for _, index := range p.order {
		for stripe, source := range p.ranges[index] {
			if p.Groups[source].State == state {
				p.addMove(index, stripe, p.selectTarget(index, stripe))
			}
		}
	}
}

// selectTarget returns the least loaded group that may take stripe, if possible within the region limit.
func (p *planner) selectTarget(index RangeIndex, stripe int) GroupID {
	p.sortByLoad()
	position := slices.IndexFunc(p.active, func(target GroupID) bool {
		_, isRegionFree := p.checkTarget(index, stripe, target)
		return isRegionFree
	})
	if position < 0 {
		position = slices.IndexFunc(p.active, func(target GroupID) bool {
			isSiteFree, _ := p.checkTarget(index, stripe, target)
			return isSiteFree
		})
	}
	return p.active[position]
}

// enforceRegionLimit takes the excess stripes of each region from its most loaded groups. All stripes must be
// in active groups. The constraints form a matroid of rank 4, so each has a target within the limit.
func (p *planner) enforceRegionLimit() {
	for _, index := range p.order {
		sources := p.ranges[index]
		slices.SortStableFunc(sources[:], func(a, b GroupID) int { return p.rangeCounts[b] - p.rangeCounts[a] })
		for _, source := range sources {
			if p.countInRegion(p.ranges[index], source) > p.regionLimit {
				stripe := slices.Index(p.ranges[index][:], source)
				p.addMove(index, stripe, p.selectTarget(index, stripe))
			}
		}
	}
}

// redirectMoves narrows a difference of 2 or more key ranges at no cost: it finds a chain
// of planned moves, each of which can go to the target of the next instead.
func (p *planner) redirectMoves() (isChanged bool) {
	movesByTarget, moveCounts := map[GroupID][]int{}, map[RangeIndex]int{}
	for position, move := range p.moves {
		movesByTarget[move.To] = append(movesByTarget[move.To], position)
		moveCounts[move.Range]++
	}
	p.sortByLoad()
	// reachedBy holds the move that a group would take over, or -1 for the start of a search.
	reachedBy := map[GroupID]int{}
	for _, start := range slices.Backward(p.active) {
		if _, isReached := reachedBy[start]; isReached {
			continue
		}
		reachedBy[start] = -1
		for queue := []GroupID{start}; len(queue) > 0; queue = queue[1:] {
			for _, position := range movesByTarget[queue[0]] {
				move := p.moves[position]
				for _, target := range p.active {
					if _, isReached := reachedBy[target]; isReached || moveCounts[move.Range] > 1 {
						continue
					}
					if _, isRegionFree := p.checkTarget(move.Range, move.Stripe, target); !isRegionFree {
						continue
					}
					reachedBy[target], queue = position, append(queue, target)
					if p.rangeCounts[start]-p.rangeCounts[target] >= 2 {
						p.redirectChain(target, reachedBy)
						return true
					}
				}
			}
		}
	}
	return false
}

func (p *planner) redirectChain(target GroupID, reachedBy map[GroupID]int) {
	for reachedBy[target] >= 0 {
		move := &p.moves[reachedBy[target]]
		p.rangeCounts[target]++
		p.rangeCounts[move.To]--
		p.ranges[move.Range][move.Stripe] = target
		move.To, target = target, move.To
	}
}

// moveToLeastLoaded adds one move that narrows a difference of 2 or more key ranges.
func (p *planner) moveToLeastLoaded() (isMoved bool) {
	p.sortByLoad()
	for _, target := range p.active {
		for _, source := range slices.Backward(p.active) {
			if p.rangeCounts[source]-p.rangeCounts[target] < 2 {
				break
			}
			if index, stripe, isFound := p.findMovableRange(source, target); isFound {
				p.addMove(index, stripe, target)
				return true
			}
		}
	}
	return false
}

// findMovableRange moves its result to the end of the order, so that no stripe moves
// twice while another can move once.
func (p *planner) findMovableRange(source, target GroupID) (index RangeIndex, stripe int, isFound bool) {
	for position, index := range p.order {
		if stripe = slices.Index(p.ranges[index][:], source); stripe < 0 {
			continue
		}
		if _, isRegionFree := p.checkTarget(index, stripe, target); isRegionFree {
			p.order = append(slices.Delete(p.order, position, position+1), index)
			return index, stripe, true
		}
	}
	return 0, 0, false
}
