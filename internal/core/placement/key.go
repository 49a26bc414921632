package placement

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// KeyID is the salted hash of a path. It names the path's register.
type KeyID [16]byte

// RangeIndex is an index into [Map.Ranges].
type RangeIndex uint16

// GetRange returns the key range that contains k.
func (k KeyID) GetRange() RangeIndex {
	return RangeIndex(binary.BigEndian.Uint16(k[:]) >> (16 - rangeBitCount))
}

// HashPath returns the key identifier of path.
func (m *Map) HashPath(path string) KeyID {
	var buffer [256]byte
	digest := sha256.Sum256(append(append(buffer[:0], m.Salt...), path...))
	return KeyID(digest[:len(KeyID{})])
}

// GetPrimaries returns the primary group of each stripe of key.
func (m *Map) GetPrimaries(key KeyID) [StripeCount]GroupID { return m.Ranges[key.GetRange()] }

// FindStripe returns the stripe of key whose primary group is group.
func (m *Map) FindStripe(key KeyID, group GroupID) (stripe int, isPrimary bool) {
	stripe = slices.Index(m.Ranges[key.GetRange()][:], group)
	return stripe, stripe >= 0
}

// ListHandoffGroups returns one active group in each site that has no primary group of
// key, in an order that depends on key.
func (m *Map) ListHandoffGroups(key KeyID) []GroupID {
	usedSites := make([]bool, len(m.Sites))
	for _, group := range m.GetPrimaries(key) {
		usedSites[m.GetSite(group)] = true
	}
	var groups []GroupID
	start := int(binary.BigEndian.Uint32(key[4:]) % uint32(len(m.Groups)))
	for offset := range m.Groups {
		group := GroupID((start + offset) % len(m.Groups))
		if site := m.GetSite(group); !usedSites[site] && m.Groups[group].State == GroupActive {
			usedSites[site] = true
			groups = append(groups, group)
		}
	}
	return groups
}

// Positions is a permutation of a group's members for one key. Positions 0 to 3
// hold shares, 4 to 6 hold repair pieces, and 7 to 9 are spares. The member at
// position p < SlotsPerStripe is the home of slot p.
type Positions [GroupSize]MemberIndex

// GetPositions returns the permutation of group for key.
func GetPositions(key KeyID, group GroupID) Positions {
	var input [len(key) + 2]byte
	binary.BigEndian.PutUint16(input[copy(input[:], key[:]):], uint16(group))
	digest := sha256.Sum256(input[:])
	// Fisher-Yates with mixed-radix digits. The bias is below 10!/2^64.
	const permutationCount = 10 * 9 * 8 * 7 * 6 * 5 * 4 * 3 * 2
	digits := binary.BigEndian.Uint64(digest[:]) % permutationCount
	positions := Positions{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	for count := uint64(GroupSize); count > 1; count-- {
		quotient := digits * reciprocals[count] >> reciprocalShift
		other := digits - quotient*count
		digits = quotient
		positions[count-1], positions[other] = positions[other], positions[count-1]
	}
	return positions
}

const reciprocalShift = 32

// reciprocals replaces each division of a number below 2^28 by a multiplication. Repair calls [GetPositions]
// over 40 times for each item.
var reciprocals = func() (values [GroupSize + 1]uint64) {
	for divisor := uint64(1); divisor <= GroupSize; divisor++ {
		values[divisor] = 1<<reciprocalShift/divisor + 1
	}
	return values
}()

// FindPosition returns the position of member.
func (p Positions) FindPosition(member MemberIndex) int { return slices.Index(p[:], member) }

// GetShareMembers returns the members at the share positions.
func (p Positions) GetShareMembers() MemberSet {
	var members MemberSet
	for _, member := range p[:SharesPerStripe] {
		members = members.Add(member)
	}
	return members
}

// SortKeysFrom sorts keys in cyclic order: those from start upwards, and then those below it.
func SortKeysFrom(start KeyID, keys []KeyID) {
	compareKeys := func(a, b KeyID) int { return bytes.Compare(a[:], b[:]) }
	slices.SortFunc(keys, compareKeys)
	index, _ := slices.BinarySearchFunc(keys, start, compareKeys)
	copy(keys, slices.Concat(keys[index:], keys[:index]))
}
