package placement

import (
	"fmt"
	"slices"
)

// Substitutes names the processes of one group that answer reads in place of the target of a move, until that has
// inherited the votes. The group is the source or the target of moves that began at JoinVersion.
//
// Invariant: each process was serving before the map of JoinVersion was published, and in a source it had the votes of
// the moving key ranges. A source's process therefore has each vote that it cast before the move. A target's process
// that has not inherited has never voted since, which a restarted one cannot know: its group may have voted, lost its
// disks, and recovered under a map without the key range.
type Substitutes struct {
	Group       GroupID `json:"group"`
	JoinVersion uint64  `json:"join_version"`
	// Lives identifies the process of each member, or is 0.
	Lives [GroupSize]uint64 `json:"lives"`
}

// ServingProcess is what a caught-up node reports under the map that precedes a move.
type ServingProcess struct{ Life, InheritedVersion uint64 }

// IsSubstitute reports whether the process life of node is among the [Substitutes] of the unfinished move of a key range.
func (m *Map) IsSubstitute(index RangeIndex, node NodeID, life uint64) bool {
	move, isMoving := m.FindMove(index)
	return isMoving && life != 0 && !m.IsRemoved(node.Group) && slices.ContainsFunc(m.Substitutes, func(s Substitutes) bool {
		return s.Group == node.Group && s.Lives[node.Member] == life && m.hasSubstitutes(move, &s)
	})
}

func (m *Map) hasSubstitutes(move Move, s *Substitutes) bool {
	return m.GetRangeVersion(move.Range) == s.JoinVersion &&
		(move.From == s.Group || m.Ranges[move.Range][move.Stripe] == s.Group)
}

// SetSubstitutes follows the last change of the moves of a map from [Map.CreateSuccessor]. It names the substitutes
// of the moves that the map starts, and forgets those of finished ones. getProcess returns zero for a node that
// does not serve.
func (m *Map) SetSubstitutes(getProcess func(NodeID) ServingProcess) {
	m.Substitutes = slices.DeleteFunc(slices.Clone(m.Substitutes), func(s Substitutes) bool {
		return !slices.ContainsFunc(m.Moves, func(move Move) bool { return m.hasSubstitutes(move, &s) })
	})
	isInvolved, requiredVersions := make([]bool, len(m.Groups)), make([]uint64, len(m.Groups))
	for _, move := range m.Moves {
		if m.GetRangeVersion(move.Range) == m.Version && !m.IsRemoved(move.From) {
			isInvolved[move.From], isInvolved[m.Ranges[move.Range][move.Stripe]] = true, true
			requiredVersions[move.From] = max(requiredVersions[move.From], move.FromJoinVersion)
		}
	}
	for group := range GroupID(len(m.Groups)) {
		if !isInvolved[group] {
			continue
		}
		added := Substitutes{Group: group, JoinVersion: m.Version}
		for member := range AllMembers.All() {
			if process := getProcess(NodeID{Group: group, Member: member}); process.InheritedVersion >= requiredVersions[group] {
				added.Lives[member] = process.Life
			}
		}
		m.Substitutes = append(m.Substitutes, added)
	}
	m.FormatVersion = m.getFormatVersion()
}

func (m *Map) validateSubstitutes() error {
	for index, s := range m.Substitutes {
		if !m.HasGroup(s.Group) || s.JoinVersion > m.Version {
			return fmt.Errorf("substitutes[%d] has group %d and join version %d, expected one of the %d groups and at most version %d",
				index, s.Group, s.JoinVersion, len(m.Groups), m.Version)
		}
	}
	return nil
}
