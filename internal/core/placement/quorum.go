package placement

// Quorum sizes. A write quorum has commonMemberCount members in common with every read quorum, so that one
// member that lies, or that two machines impersonate, cannot hide a write. A promise quorum intersects
// every read quorum and every accept quorum. See journal/write-quorum.md.
const (
	// WriteGroupCount groups with WriteMemberCount members each form a write quorum if they include
	// writeShareCount share positions.
	WriteGroupCount  = 3
	WriteMemberCount = 8
	writeShareCount  = 10
	// As many groups with MinActiveMemberCount members each form a promise quorum if they include
	// promiseShareCount share positions.
	promiseShareCount = 9
	// AcceptGroupCount groups with AcceptMemberCount members each form an accept quorum, whose
	// proposal is chosen, and a strict read quorum.
	AcceptGroupCount  = 2
	AcceptMemberCount = 4
	// ShareThreshold is the number of shares that determine a secret.
	ShareThreshold = 8

	commonMemberCount = 2
)

const (
	_ = uint(WriteGroupCount + AcceptGroupCount - StripeCount - 1)
	_ = uint(WriteMemberCount + AcceptMemberCount - GroupSize - commonMemberCount)
	_ = uint(writeShareCount + ShareThreshold - StripeCount*SharesPerStripe - commonMemberCount)
	_ = uint(MinActiveMemberCount + AcceptMemberCount - GroupSize - 1)
	_ = uint(promiseShareCount + ShareThreshold - StripeCount*SharesPerStripe - 1)
)

// VoterSet is a set of members in each primary group of one key, by stripe.
type VoterSet [StripeCount]MemberSet

// Union returns the voters that are in v or in other.
func (v VoterSet) Union(other VoterSet) VoterSet {
	for stripe, members := range other {
		v[stripe] |= members
	}
	return v
}

// Layout holds the voters of one key.
type Layout struct {
	Key KeyID
	// RangeVersion is the result of [Map.GetRangeVersion].
	RangeVersion uint64
	Primaries    [StripeCount]GroupID
	Positions    [StripeCount]Positions
	// Pair, unless it is zero, replaces the write and promise quorums of 3 groups.
	Pair Pair
}

// GetLayout returns the voters of key.
func (m *Map) GetLayout(key KeyID) Layout {
	layout := Layout{Key: key, RangeVersion: m.GetRangeVersion(key.GetRange()), Primaries: m.GetPrimaries(key)}
	layout.Pair = m.GetPair(key.GetRange())
	for stripe, group := range layout.Primaries {
		layout.Positions[stripe] = GetPositions(key, group)
	}
	return layout
}

// GetNode returns the node at position in the primary group of stripe.
func (l *Layout) GetNode(stripe, position int) NodeID {
	return NodeID{Group: l.Primaries[stripe], Member: l.Positions[stripe][position]}
}

// FindStripe returns the stripe whose primary group is group.
func (l *Layout) FindStripe(group GroupID) (stripe int, isPrimary bool) {
	for stripe, primary := range l.Primaries {
		if primary == group {
			return stripe, true
		}
	}
	return 0, false
}

// IsWriteQuorum reports whether voters has 8 members in each of 3 groups, and 10 share positions in
// those groups. An accept and a commit need one. Share positions of a smaller group do not count,
// because catch-up may not restore its votes.
func (l *Layout) IsWriteQuorum(voters VoterSet) bool {
	if l.Pair.Term != 0 {
		return l.Pair.isQuorum(voters, WriteMemberCount)
	}
	groupCount, shareCount := l.countVoters(voters, WriteMemberCount)
	return groupCount >= WriteGroupCount && shareCount >= writeShareCount
}

// IsPromiseQuorum reports whether voters has 7 members in each of 3 groups, and 9 share positions in
// those groups. A prepare needs one, so the replies to the 28 stores of a put suffice.
func (l *Layout) IsPromiseQuorum(voters VoterSet) bool {
	if l.Pair.Term != 0 {
		return l.Pair.isQuorum(voters, MinActiveMemberCount)
	}
	groupCount, shareCount := l.countVoters(voters, MinActiveMemberCount)
	return groupCount >= WriteGroupCount && shareCount >= promiseShareCount
}

// IsWriteQuorumOfEveryKey reports whether voters is a write quorum wherever a key's share positions are.
func IsWriteQuorumOfEveryKey(voters VoterSet) bool {
	groupCount, shareCount := countVotersOfWorstKey(voters, WriteMemberCount)
	return groupCount >= WriteGroupCount && shareCount >= writeShareCount
}

// IsPromiseQuorumOfEveryKey reports whether voters is a promise quorum wherever a key's share positions are.
func IsPromiseQuorumOfEveryKey(voters VoterSet) bool {
	groupCount, shareCount := countVotersOfWorstKey(voters, MinActiveMemberCount)
	return groupCount >= WriteGroupCount && shareCount >= promiseShareCount
}

// IsDonorQuorum reports whether donors suffice for a group that inherits the votes of a key range, of whose previous
// primary groups removed are lost for good. With two of those, the other two intersect each write and promise
// quorum. They miss only proposals that no client has seen committed, as a [Pair] does.
func IsDonorQuorum(donors VoterSet, removed StripeSet) bool {
	if removed.Count() == SuspendedStripeCount {
		return Pair{Suspended: removed}.isQuorum(donors, MinActiveMemberCount)
	}
	return IsPromiseQuorumOfEveryKey(donors)
}

// countVotersOfWorstKey is [Layout.countVoters] for a key that has a share position at each absent member.
func countVotersOfWorstKey(voters VoterSet, minMemberCount int) (groupCount, shareCount int) {
	for _, members := range voters {
		if members.Count() >= minMemberCount {
			groupCount++
			shareCount += SharesPerStripe - (GroupSize - members.Count())
		}
	}
	return groupCount, shareCount
}

// IsStrictReadQuorum reports whether v has 4 members in each of 2 groups. For every key, it then has two
// members of one group in common with each write quorum, so that one liar in every group hides nothing.
func (v VoterSet) IsStrictReadQuorum() bool {
	groupCount, _ := countVotersOfWorstKey(v, AcceptMemberCount)
	return groupCount >= AcceptGroupCount
}

// IsReadQuorum reports whether voters is a strict read quorum or has 8 share positions.
func (l *Layout) IsReadQuorum(voters VoterSet) bool {
	_, shareCount := l.countVoters(voters, 0)
	return shareCount >= ShareThreshold || voters.IsStrictReadQuorum()
}

// countVoters returns the number of groups with minMemberCount voters, and the
// number of voters at share positions in those groups.
func (l *Layout) countVoters(voters VoterSet, minMemberCount int) (groupCount, shareCount int) {
	for stripe, members := range voters {
		if members.Count() >= minMemberCount {
			groupCount++
			shareCount += (members & l.Positions[stripe].GetShareMembers()).Count()
		}
	}
	return groupCount, shareCount
}
