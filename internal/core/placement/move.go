package placement

import (
	"cmp"
	"fmt"
	"slices"
)

// GroupState is the stage of a group's life. A group keeps its index for ever.
type GroupState string

const (
	// GroupActive groups take key ranges and handed-off stripes.
	GroupActive GroupState = ""
	// GroupDraining groups serve, and give up their key ranges.
	GroupDraining GroupState = "draining"
	// GroupRemoved groups are drained or lost. No node accepts their members.
	GroupRemoved GroupState = "removed"
)

// SiteSet is a set of indexes into [Map.Sites].
type SiteSet uint64

// Contains reports whether site is in s.
func (s SiteSet) Contains(site int) bool { return s&(1<<site) != 0 }

// Add returns s with site.
func (s SiteSet) Add(site int) SiteSet { return s | 1<<site }

// Move is an unfinished change of one primary group of a key range. The new group
// is already in [Map.Ranges].
type Move struct {
	Range  RangeIndex `json:"range"`
	Stripe uint8      `json:"stripe"`
	From   GroupID    `json:"from"`
	// FromJoinVersion is the map version at which From had joined the range.
	FromJoinVersion uint64 `json:"from_join_version,omitempty"`
}

// IsRemoved reports whether group is drained or lost.
func (m *Map) IsRemoved(group GroupID) bool { return m.Groups[group].State == GroupRemoved }

// SelectRemovedStripes returns the stripes whose element of primaries is removed.
func (m *Map) SelectRemovedStripes(primaries [StripeCount]GroupID) (stripes StripeSet) {
	for stripe, group := range primaries {
		if m.IsRemoved(group) {
			stripes |= 1 << stripe
		}
	}
	return stripes
}

// GetJoinVersion returns the map version at which stripe of a key range got its
// primary group.
func (m *Map) GetJoinVersion(index RangeIndex, stripe int) uint64 {
	if m.JoinVersions == nil {
		return 0
	}
	return m.JoinVersions[index][stripe]
}

// GetRangeVersion returns the map version at which the primary groups of a key
// range last changed. Votes form a quorum only if they share it.
func (m *Map) GetRangeVersion(index RangeIndex) uint64 {
	if m.JoinVersions == nil {
		return 0
	}
	return slices.Max(m.JoinVersions[index][:])
}

// FindMove returns the unfinished move of a key range.
func (m *Map) FindMove(index RangeIndex) (move Move, isMoving bool) {
	position, isMoving := slices.BinarySearchFunc(m.Moves, index, func(move Move, index RangeIndex) int { return cmp.Compare(move.Range, index) })
	if isMoving {
		move = m.Moves[position]
	}
	return move, isMoving
}

// GetPreviousPrimaries returns the primary groups of a key range before its
// unfinished move, or its present ones if it has none.
func (m *Map) GetPreviousPrimaries(index RangeIndex) [StripeCount]GroupID {
	primaries := m.Ranges[index]
	if move, isMoving := m.FindMove(index); isMoving {
		primaries[move.Stripe] = move.From
	}
	return primaries
}

// ListVotingGroups returns the present and the previous primary groups of a key range. Until
// its move has finished, votes count under both.
func (m *Map) ListVotingGroups(index RangeIndex) [2][StripeCount]GroupID {
	return [...][StripeCount]GroupID{m.Ranges[index], m.GetPreviousPrimaries(index)}
}

// KeepsRange reports whether group keeps the records of a key range: as a primary
// group, or as the source of its unfinished move.
func (m *Map) KeepsRange(group GroupID, index RangeIndex) bool {
	move, isMoving := m.FindMove(index)
	return isMoving && move.From == group || slices.Contains(m.Ranges[index][:], group)
}

// AssignsStripe reports whether group is the primary group of stripe of key, or was
// before an unfinished move.
func (m *Map) AssignsStripe(key KeyID, stripe int, group GroupID) bool {
	return m.GetPrimaries(key)[stripe] == group || m.GetPreviousPrimaries(key.GetRange())[stripe] == group
}

// CreateSuccessor returns a modifiable copy of m with the next version.
func (m *Map) CreateSuccessor() *Map {
	next := *m
	next.Version, next.Signature = m.Version+1, nil
	next.Sites, next.Groups, next.Ranges = slices.Clone(m.Sites), slices.Clone(m.Groups), slices.Clone(m.Ranges)
	next.JoinVersions, next.Moves = slices.Clone(m.JoinVersions), slices.Clone(m.Moves)
	return &next
}

// GetPublished returns m without the sites and groups that the cluster does not have yet.
func (m *Map) GetPublished() *Map {
	if m.Published == nil {
		return m
	}
	published := *m
	published.Sites, published.Groups, published.Published = m.Sites[:m.Published.SiteCount], m.Groups[:m.Published.GroupCount], nil
	published.ProposeRoundTrips(nil)
	return &published
}

// StartMove makes target the primary group of stripe of a key range, in a map from
// [Map.CreateSuccessor]. It may replace an unfinished move of the same stripe only.
func (m *Map) StartMove(index RangeIndex, stripe int, target GroupID) {
	if m.JoinVersions == nil {
		m.JoinVersions = make([][StripeCount]uint64, len(m.Ranges))
	}
	m.Moves = slices.DeleteFunc(m.Moves, func(move Move) bool { return move.Range == index })
	m.Moves = append(m.Moves, Move{Range: index, Stripe: uint8(stripe), From: m.Ranges[index][stripe], FromJoinVersion: m.JoinVersions[index][stripe]})
	slices.SortFunc(m.Moves, func(a, b Move) int { return cmp.Compare(a.Range, b.Range) })
	m.Ranges[index][stripe], m.JoinVersions[index][stripe] = target, m.Version
}

func (m *Map) validateMoves() error {
	if m.JoinVersions != nil && len(m.JoinVersions) != len(m.Ranges) {
		return fmt.Errorf("cluster map has %d join versions, expected %d", len(m.JoinVersions), len(m.Ranges))
	}
	for index := range m.JoinVersions {
		if version := m.GetRangeVersion(RangeIndex(index)); version > m.Version {
			return fmt.Errorf("key range %d has version %d, expected at most the map's version %d", index, version, m.Version)
		}
	}
	for position, move := range m.Moves {
		isOrdered := position == 0 || m.Moves[position-1].Range < move.Range
		if !isOrdered || int(move.Range) >= len(m.Ranges) || move.Stripe >= StripeCount || !m.HasGroup(move.From) ||
			slices.Contains(m.Ranges[move.Range][:], move.From) || m.GetJoinVersion(move.Range, int(move.Stripe)) == 0 {
			return fmt.Errorf("moves[%d] is %+v, expected a later key range than that of the previous move, and the former group of one of its stripes", position, move)
		}
	}
	return nil
}

// CheckSuccessor returns an error unless next is a map of the same cluster that
// keeps the sites and groups of m. Within a [Generation], it must revert neither a removal nor a move.
func (m *Map) CheckSuccessor(next *Map) error {
	isLaterGeneration := GetGeneration(next.Version) > GetGeneration(m.Version)
	if !slices.Equal(m.Salt, next.Salt) {
		return fmt.Errorf("cluster map version %d has the salt of another cluster", next.Version)
	}
	for index, group := range m.Groups {
		if index >= len(next.Groups) || next.Groups[index].Site != group.Site || !group.AcceptsCertificateName(next.Groups[index].CertificateName) {
			return fmt.Errorf("cluster map version %d lacks group %d of site %d", next.Version, index, group.Site)
		}
		if group.State == GroupRemoved && next.Groups[index].State != GroupRemoved && !isLaterGeneration {
			return fmt.Errorf("cluster map version %d restores group %d, which is removed in version %d", next.Version, index, m.Version)
		}
	}
	if isLaterGeneration {
		return nil
	}
	for index := range RangeIndex(min(len(m.Ranges), len(next.Ranges))) {
		for stripe, group := range m.Ranges[index] {
			holder, joinVersion := next.Ranges[index][stripe], next.GetJoinVersion(index, stripe)
			if move, isMoving := next.FindMove(index); isMoving && int(move.Stripe) == stripe && joinVersion > m.Version {
				holder, joinVersion = move.From, move.FromJoinVersion
			}
			if joinVersion <= m.Version && (joinVersion != m.GetJoinVersion(index, stripe) || holder != group) {
				return fmt.Errorf("cluster map version %d does not derive from version %d: they differ in stripe %d of key range %d", next.Version, m.Version, stripe, index)
			}
		}
	}
	return nil
}

// SetAddress changes the address of node in a map from [Map.CreateSuccessor].
func (m *Map) SetAddress(node NodeID, address string) error {
	for other := range m.AllNodes() {
		if other != node && m.GetAddress(other) == address {
			return fmt.Errorf("address %q belongs to node %v", address, other)
		}
	}
	m.Groups[node.Group].Addresses[node.Member] = address
	return nil
}
