package retirement

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// MemberState describes the machines that have had one member index.
type MemberState struct {
	// Incarnation and DiskCreatedAt identify the latest machine and disk that joined an epoch.
	Incarnation   placement.Incarnation
	DiskCreatedAt register.Timestamp
	// RetiredAt is an upper bound on the time at which a retired disk of the member stored its last item.
	// Earlier disks add no holder: of a write, they held the same slot or none.
	RetiredAt register.Timestamp
	// ExpiredAt is the latest such time that is older than [MaxRetirementAge], or zero.
	ExpiredAt register.Timestamp
	// IsDead is true if the latest machine counts as retired because it is absent.
	IsDead bool
}

// GroupState holds the state of each member. The zero value means that it is unknown.
type GroupState [placement.GroupSize]MemberState

// Code implements [codec.Message].
func (g *GroupState) Code(c *codec.Codec) {
	(*savedGroupState)(g).Code(c)
	for index := range g {
		codec.Uint(c, &g[index].ExpiredAt)
	}
}

// savedGroupState is the record of an [Observer], which derives each ExpiredAt from its [groupHistory].
type savedGroupState GroupState

// Code implements [codec.Message].
func (g *savedGroupState) Code(c *codec.Codec) {
	for index := range g {
		member := &g[index]
		codec.Uint(c, &member.Incarnation)
		codec.Uint(c, &member.DiskCreatedAt)
		codec.Uint(c, &member.RetiredAt)
		c.Flags(&member.IsDead)
	}
}

func (g *GroupState) getDeadMembers() (members placement.MemberSet) {
	for member := range placement.AllMembers.All() {
		if g[member].IsDead {
			members = members.Add(member)
		}
	}
	return members
}

// Table is indexed by group. It is immutable once it is shared.
type Table []GroupState

// Code implements [codec.Message].
func (t *Table) Code(c *codec.Codec) {
	codec.List(c, (*[]GroupState)(t), (*GroupState).Code)
	c.Require(len(*t) <= placement.MaxGroupCount)
}

var unknownGroup GroupState

// GetGroup returns the state of group, which the caller must not modify.
func (t Table) GetGroup(group placement.GroupID) *GroupState {
	if int(group) >= len(t) {
		return &unknownGroup
	}
	return &t[group]
}

// inheritGroups returns a copy of t with the states of previous for its unknown groups.
func (t Table) inheritGroups(previous Table) Table {
	merged := make(Table, max(len(t), len(previous)))
	copy(merged, previous)
	for group := range t {
		if t[group] != unknownGroup {
			merged[group] = t[group]
		}
	}
	return merged
}

func (t Table) computeDigest() uint64 {
	digest := sha256.Sum256(codec.Encode(&t))
	return binary.BigEndian.Uint64(digest[:])
}
