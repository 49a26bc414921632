package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Any 3 groups and any 2 have one in common, so it suffices to enumerate the sets of one group.
func TestStrictQuorumsHaveTwoCommonMembers(t *testing.T) {
	var layout Layout
	for stripe := range layout.Positions {
		layout.Positions[stripe] = GetPositions(KeyID{1}, 0)
	}
	lowestCount := GroupSize
	for written := range AllMembers + 1 {
		if !layout.IsStrictWriteQuorum(VoterSet{written, AllMembers, AllMembers}) {
			continue
		}
		require.False(t, layout.IsStrictWriteQuorum(VoterSet{written, AllMembers}), "2 groups")
		for read := range AllMembers + 1 {
			if layout.IsStrictReadQuorum(VoterSet{read, 0, 0, AllMembers}) {
				lowestCount = min(lowestCount, (written & read).Count())
			}
		}
	}
	require.Equal(t, 2, lowestCount)
	shareHomes := layout.Positions[0].GetShareMembers()
	require.True(t, layout.IsStrictReadQuorum(VoterSet{shareHomes, shareHomes}), "the 8 sources of an uncontended read")
	require.False(t, layout.IsStrictReadQuorum(VoterSet{AllMembers}), "1 group")
}
