package membership

import (
	"slices"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

const (
	// toleratedLevelCount is how many save levels a member may exceed the slowest disk that its list needs.
	// Among fast disks, a save may therefore take 1 s.
	toleratedLevelCount = 2
	// suspectLevelCount is how many further save levels a list may need in order to omit the suspect. Without
	// a limit, it would wait for a stalled disk instead.
	suspectLevelCount = 5
)

// listCost orders member lists. That of an active list is twice the save level of the slowest disk that it
// needs, plus 1 if it would also wait for a much slower one, plus suspectCost if it has the suspect.
type listCost uint8

const (
	suspectCost  listCost = 2 * (suspectLevelCount + 1)
	inactiveCost          = 2*(listCost(maxSaveLevel)+1) + suspectCost
)

// choice is a member list with its cost.
type choice struct {
	component     placement.MemberSet
	componentCost listCost
}

// isPreferredTo is the order of member lists that all members share: the lower cost first, then the larger
// list, then the one whose highest differing index is absent.
//
// Invariant: disks end a round only by changing this order, so only when a save level changes. A level rises
// with the logarithm of a save's duration, and no timeout exists that a slow disk could miss repeatedly. Every
// clique of 7 members that complete their saves therefore leads to an active epoch.
func (c choice) isPreferredTo(other choice) bool {
	a, b := c.component, other.component
	if a == b || c.componentCost != other.componentCost {
		return a != b && c.componentCost < other.componentCost
	}
	return a.Count() > b.Count() || a.Count() == b.Count() && a < b
}

// getDiskStatus returns the last report of member, which may be this one.
func (m *Machine) getDiskStatus(member placement.MemberIndex) diskStatus {
	if member == m.self {
		return diskStatus{saveLevel: m.getSaveLevel(), hasActiveView: m.hasActiveView()}
	}
	return m.peers[member].heartbeat.diskStatus
}

// evaluateList tolerates any disk of a member that serves an active epoch, which waits for no save.
func (m *Machine) evaluateList(members placement.MemberSet) choice {
	if members.Count() < placement.MinActiveMemberCount {
		return choice{members, inactiveCost}
	}
	levels := make([]saveLevel, 0, placement.GroupSize)
	var highestAwaited saveLevel
	for member := range members.All() {
		disk := m.getDiskStatus(member)
		if levels = append(levels, disk.saveLevel); !disk.hasActiveView {
			highestAwaited = max(highestAwaited, disk.saveLevel)
		}
	}
	slices.Sort(levels)
	needed := levels[placement.MinActiveMemberCount-1]
	cost := 2 * listCost(needed)
	if highestAwaited > needed+toleratedLevelCount {
		cost++
	}
	if members&m.attempt.getSuspect() != 0 {
		cost += suspectCost
	}
	return choice{members, cost}
}

// chooseComponent returns the most preferred set that contains this member, in
// which all members accept each other, and of which no member has chosen a more
// preferred set. All members of the best clique choose it; the others then
// choose among themselves, so the choices converge to a partition into cliques
// even if links are one-way or not transitive.
func (m *Machine) chooseComponent(accepted placement.MemberSet) choice {
	others := accepted & m.selectPeers(func(p *peer) bool { return p.heartbeat.accepted.Contains(m.self) })
	best := m.evaluateList(placement.MemberSet(0).Add(m.self))
	for subset := others; subset != 0; subset = (subset - 1) & others {
		if candidate := m.evaluateList(subset.Add(m.self)); candidate.isPreferredTo(best) && m.isFeasible(candidate) {
			// No subset needs a faster disk, or avoids a penalty that the whole set does not have.
			if subset == others && candidate.componentCost%2 == 0 && m.attempt.getSuspect() == 0 {
				return candidate
			}
			best = candidate
		}
	}
	return best
}

func (d *detector) isFeasible(candidate choice) bool {
	for member := range candidate.component.Remove(d.self).All() {
		if h := &d.peers[member].heartbeat; candidate.component&^h.accepted != 0 || h.isPreferredTo(candidate) {
			return false
		}
	}
	return true
}

// getSuccessor returns the member after self in the ring of members.
func getSuccessor(members placement.MemberSet, self placement.MemberIndex) placement.MemberIndex {
	for offset := placement.MemberIndex(1); offset < placement.GroupSize; offset++ {
		if member := (self + offset) % placement.GroupSize; members.Contains(member) {
			return member
		}
	}
	return self
}
