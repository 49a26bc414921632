package placement

import "testing"

// selectVoters returns the members at the first shareCount share positions and at
// the first otherCount other positions.
func selectVoters(positions Positions, shareCount, otherCount int) (members MemberSet) {
	for position, member := range positions {
		if position < shareCount || position >= SharesPerStripe && position < SharesPerStripe+otherCount {
			members = members.Add(member)
		}
	}
	return members
}

func TestQuorumBoundaries(t *testing.T) {
	m := newTestMap(t, targetRegions, 5)
	layout := m.GetLayout(m.HashPath("accounts/42"))
	testCases := []struct {
		name                                        string
		counts                                      [StripeCount][2]int // share positions, other positions
		expectedWrite, expectedAccept, expectedRead bool
	}{
		{"no voters", [StripeCount][2]int{}, false, false, false},
		{"one whole group", [StripeCount][2]int{{4, 6}}, false, false, false},
		{"4 members in 2 groups", [StripeCount][2]int{{0, 4}, {0, 4}}, false, true, true},
		{"7 share positions", [StripeCount][2]int{{4, 6}, {3, 0}, {0, 3}, {0, 3}}, false, false, false},
		{"8 share positions", [StripeCount][2]int{{2, 0}, {2, 0}, {2, 0}, {2, 0}}, false, false, true},
		{"7 members in 3 groups with 9 shares", [StripeCount][2]int{{3, 4}, {3, 4}, {3, 4}}, true, true, true},
		{"ninth share in a group of 6", [StripeCount][2]int{{3, 4}, {3, 4}, {2, 5}, {4, 2}}, false, true, true},
		{"7 members in only 2 groups", [StripeCount][2]int{{4, 6}, {4, 6}, {4, 2}, {4, 2}}, false, true, true},
	}
	for _, testCase := range testCases {
		var voters VoterSet
		for stripe, counts := range testCase.counts {
			voters[stripe] = selectVoters(layout.Positions[stripe], counts[0], counts[1])
		}
		actual := [3]bool{layout.IsWriteQuorum(voters), layout.IsAcceptQuorum(voters), layout.IsReadQuorum(voters)}
		if expected := [3]bool{testCase.expectedWrite, testCase.expectedAccept, testCase.expectedRead}; actual != expected {
			t.Errorf("%s: write, accept and read quorum are %v, expected %v", testCase.name, actual, expected)
		}
	}
}

// Quorums are monotone and depend only on the two counts of each group, so this
// enumeration covers every pair of disjoint voter sets.
func TestEveryWriteQuorumIntersectsEveryReadQuorum(t *testing.T) {
	m := newTestMap(t, targetRegions, 5)
	layout := m.GetLayout(m.HashPath("accounts/42"))
	var voters, complement VoterSet
	writeQuorumCount := 0
	var visitVoterSets func(stripe int)
	visitVoterSets = func(stripe int) {
		if stripe == StripeCount {
			if layout.IsWriteQuorum(voters) {
				writeQuorumCount++
				if layout.IsReadQuorum(complement) {
					t.Fatalf("write quorum %010b is disjoint from read quorum %010b", voters, complement)
				}
			}
			return
		}
		for shareCount := range SharesPerStripe + 1 {
			for otherCount := range GroupSize - SharesPerStripe + 1 {
				voters[stripe] = selectVoters(layout.Positions[stripe], shareCount, otherCount)
				complement[stripe] = AllMembers &^ voters[stripe]
				visitVoterSets(stripe + 1)
			}
		}
	}
	if visitVoterSets(0); writeQuorumCount == 0 {
		t.Error("the enumeration contains no write quorum")
	}
}
