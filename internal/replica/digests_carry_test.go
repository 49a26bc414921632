package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// A node that replaced ballots must have the digests of one that loaded only the last.
func TestDigestsCountOverflowsInAnyOrder(t *testing.T) {
	const recordCount, ballotTime = 1 << 15, 1 << 51
	var loaded, updated keyRange
	for index := range recordCount {
		key := placement.KeyID{3: byte(index), 4: byte(index >> 8)}
		previous, current := register.Ballot{Time: 3 * register.Timestamp(index) << 36}, register.Ballot{Time: ballotTime}
		loaded.addDigest(key, getCommitDigest(key, current))
		updated.replaceBallot(key, register.Ballot{}, previous)
		updated.replaceBallot(key, previous, current)
	}
	require.Equal(t, loaded.digests, updated.digests)
	require.EqualValues(t, recordCount*ballotTime>>64, loaded.digests.buckets[0].Hash&carryMask)
}
