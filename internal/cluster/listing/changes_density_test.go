package listing

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

// unfinishedIndex selects the record of openDenseBucket that has an accepted proposal.
const unfinishedIndex = 7

// openDenseBucket returns a replica whose bucket 0 is that of 400 million secrets, and its sorted hashes.
func openDenseBucket(t testing.TB) (*replica.Replica, []uint64) {
	clusterMap := replicatest.NewMap(t, placement.StripeCount)
	createRecord := func(index int, key placement.KeyID) *register.Record {
		record := replicatest.CreateRecord(fmt.Sprint(index), key, clusterMap.Ranges[0])
		if index == unfinishedIndex {
			record.Accepted = &register.Proposal{Ballot: register.Ballot{Time: 2}, State: record.Committed.State}
		}
		return record
	}
	records := replicatest.OpenDense(t, clusterMap, placement.NodeID{}, 1, createRecord)
	hashes, _ := records.GetCommitHashes(0)
	slices.Sort(hashes)
	return records, hashes
}

func TestNodeNamesAnUnfinishedProposalAndReadsOneSectionForAChange(t *testing.T) {
	records, hashes := openDenseBucket(t)
	service := Service{GetRanges: func() RangeSet { return RangeSet{1} }}
	digests := DigestRequest{Ranges: []placement.RangeIndex{0}, Digests: []BucketDigest{{0, digestCommits(0, hashes)}}}
	require.Equal(t, []uint16{0}, service.HandleDigests(records, &digests).Buckets)

	// The client knows a replaced commit instead of the first one.
	known := slices.Concat([]uint64{1}, hashes[1:])
	reply, err := service.HandleCommits(records, &CommitsRequest{Buckets: []KnownBucket{{0, known}}})
	require.NoError(t, err)
	difference := reply.Differences[0]
	require.Equal(t, []uint32{0}, difference.AbsentIndexes)
	require.Len(t, difference.Commits, 2)
	require.Contains(t, []uint64{difference.Commits[0].Hash, difference.Commits[1].Hash}, hashes[0])
	require.Contains(t, []string{difference.Commits[0].Path, difference.Commits[1].Path}, fmt.Sprint(unfinishedIndex))

	readCount, err := records.VisitUnknownCommits(0, func(hash uint64) bool { return hash != hashes[0] },
		func(*register.Record, uint64) {})
	require.NoError(t, err)
	require.Less(t, readCount, len(hashes)/10)
}

// BenchmarkCompareCommits reports a node's time for each key of a bucket of which 9% have changed.
func BenchmarkCompareCommits(b *testing.B) {
	records, hashes := openDenseBucket(b)
	request := CommitsRequest{Buckets: []KnownBucket{{0, hashes[len(hashes)*9/100:]}}}
	service := Service{GetRanges: func() RangeSet { return RangeSet{1} }}
	for b.Loop() {
		_, err := service.HandleCommits(records, &request)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(hashes)), "ns/key")
}
