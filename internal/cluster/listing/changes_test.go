package listing

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

const comparedPath = "path"

// compareBucket asks only members 0 to 3 of groups 0 and 1, whose replies getDifference supplies.
func compareBucket(
	t *testing.T, knownHashes []uint64, getDifference func(placement.NodeID) BucketDifference,
) (changes []BucketChanges, err error) {
	clusterMap := newTestCluster(t, placement.StripeCount, placement.StripeCount).clusterMap
	key := clusterMap.HashPath(comparedPath)
	lister := Lister{
		Map: clusterMap,
		GetPeerState: func(node placement.NodeID) register.PeerState {
			return register.PeerState{IsAvailable: node.Group < 2 && node.Member < placement.AcceptMemberCount}
		},
		Call: func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
			sent := &CommitsReply{MapVersion: clusterMap.Version, Differences: []BucketDifference{getDifference(node)}}
			sent.Ranges.AddRange(key.GetRange())
			return codec.Decode(codec.Encode(sent), reply)
		},
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		bucket := binary.BigEndian.Uint16(key[:])
		changes, err = lister.CompareBuckets(ctx, []uint16{bucket}, KnownCommits{bucket: knownHashes}, nil)
	})
	return changes, err
}

// A liar that has seen a prepare could otherwise make the next increment skip the write of that ballot.
func TestOnlyWitnessedCommitsBecomeKnown(t *testing.T) {
	for name, testCase := range map[string]struct {
		claimants      []placement.NodeID
		expectedHashes []uint64
	}{
		"one member":             {claimants: []placement.NodeID{{Member: 1}}},
		"a member of each group": {claimants: []placement.NodeID{{Member: 1}, {Group: 1, Member: 2}}},
		"two members of a group": {[]placement.NodeID{{Member: 1}, {Member: 2}}, []uint64{7}},
	} {
		changes, err := compareBucket(t, nil, func(node placement.NodeID) (difference BucketDifference) {
			if slices.Contains(testCase.claimants, node) {
				difference.Commits = []Commit{{7, comparedPath}, {7, comparedPath}, {8, ""}, {8, ""}}
			}
			return difference
		})
		require.NoError(t, err, name)
		require.Equal(t, []ChangedPath{{comparedPath, testCase.expectedHashes}}, changes[0].Paths, name)
		require.Equal(t, testCase.expectedHashes != nil, slices.Contains(changes[0].Hashes, 8), name)
	}
}

func TestLiarsNeitherDropNorKeepAKnownCommit(t *testing.T) {
	changes, err := compareBucket(t, []uint64{5, 6}, func(node placement.NodeID) BucketDifference {
		if node.Member == 0 {
			return BucketDifference{AbsentIndexes: []uint32{0}}
		}
		return BucketDifference{AbsentIndexes: []uint32{1}}
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{5}, changes[0].Hashes)
}

func TestInvalidDifferenceCountsTowardNoQuorum(t *testing.T) {
	for name, invalid := range map[string]BucketDifference{
		"path of another bucket": {Commits: []Commit{{7, "other"}}},
		"index out of range":     {AbsentIndexes: []uint32{1}},
		"repeated index":         {AbsentIndexes: []uint32{0, 0}},
	} {
		_, err := compareBucket(t, []uint64{5}, func(node placement.NodeID) BucketDifference {
			if node == (placement.NodeID{}) {
				return invalid
			}
			return BucketDifference{}
		})
		require.ErrorContains(t, err, errInvalidReply.Error(), name)
	}
}
