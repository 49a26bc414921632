package placement

// A strict write quorum and a strict read quorum have two members of one group in common, so that
// one lying member of each group cannot hide a write. See journal/bug-k28-liars-hide-a-write.md.
const (
	commonMemberCount = 2
	// A group of a strict write quorum has MinActiveMemberCount members, of which writeHomeCount are homes.
	writeHomeCount = SlotsPerStripe - readHomeCount + commonMemberCount
	// A group of a strict read quorum has readHomeCount homes, or any StrictReadMemberCount members.
	readHomeCount         = SharesPerStripe
	StrictReadMemberCount = GroupSize - MinActiveMemberCount + commonMemberCount
)

// IsStrictWriteQuorum reports whether voters has 7 members, with 5 homes among them, in each of 3 groups.
func (l *Layout) IsStrictWriteQuorum(voters VoterSet) bool {
	return countGroups(voters, l.IsStrictWriteGroup) >= WriteGroupCount
}

// IsStrictWriteGroup reports whether members of the primary group of stripe count as one group of a
// strict write quorum.
func (l *Layout) IsStrictWriteGroup(stripe int, members MemberSet) bool {
	return members.Count() >= MinActiveMemberCount && l.countHomes(stripe, members) >= writeHomeCount
}

// IsStrictReadQuorum reports whether voters has 4 homes or 5 members in each of 2 groups.
func (l *Layout) IsStrictReadQuorum(voters VoterSet) bool {
	return countGroups(voters, l.IsStrictReadGroup) >= AcceptGroupCount
}

// IsStrictReadGroup reports whether members of the primary group of stripe count as one group of a
// strict read quorum.
func (l *Layout) IsStrictReadGroup(stripe int, members MemberSet) bool {
	count := members.Count()
	return count >= StrictReadMemberCount || count >= readHomeCount && l.countHomes(stripe, members) >= readHomeCount
}

func (l *Layout) countHomes(stripe int, members MemberSet) int {
	for _, spare := range l.Positions[stripe][SlotsPerStripe:] {
		members = members.Remove(spare)
	}
	return members.Count()
}

func countGroups(voters VoterSet, isCounted func(stripe int, members MemberSet) bool) (groupCount int) {
	for stripe, members := range voters {
		if isCounted(stripe, members) {
			groupCount++
		}
	}
	return groupCount
}
