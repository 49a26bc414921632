package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoGroupsDonateOnlyIfBothOthersAreRemoved(t *testing.T) {
	const six, seven = MemberSet(1<<6 - 1), MemberSet(1<<7 - 1)
	for _, testCase := range []struct {
		name       string
		donors     VoterSet
		removed    StripeSet
		isExpected bool
	}{
		{"both survivors", VoterSet{0, 0, seven, seven}, 0b0011, true},
		{"six members of one survivor", VoterSet{0, 0, AllMembers, six}, 0b0011, false},
		{"a group that is only down", VoterSet{0, 0, AllMembers, AllMembers}, 0b0001, false},
		{"three survivors", VoterSet{0, AllMembers, AllMembers, seven}, 0b0001, true},
		{"one survivor", VoterSet{0, 0, 0, AllMembers}, 0b0111, false},
	} {
		require.Equal(t, testCase.isExpected, IsDonorQuorum(testCase.donors, testCase.removed), testCase.name)
	}
}
