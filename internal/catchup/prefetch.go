package catchup

import (
	"context"
	"slices"
	"sync"

	"sharevault/internal/placement"
	"sharevault/internal/replica"
)

const (
	// pullsPerDonor keeps a donor and this node busy while other pages wait for a witness or a sync.
	pullsPerDonor = 4
	// firstPrefetchBucketCount is about two pages of a full node.
	firstPrefetchBucketCount = 4
	// maxShareFactor bounds the buckets of one donor, as a multiple of an even share. A lying donor
	// could otherwise take them all and send nothing.
	maxShareFactor = 2
)

// prefetchRecords pulls from all of members at once, and each takes further buckets as it finishes
// others. It proves nothing, but leaves little to the pulls of all ranges that follow.
func (s *Service) prefetchRecords(ctx context.Context, members placement.MemberSet, isDonor func(DonorStatus) bool) {
	donors, clusterMap := slices.Collect(members.All()), s.Map.Get()
	ranges := slices.DeleteFunc(slices.Clone(s.allRanges), func(index placement.RangeIndex) bool {
		return !slices.Contains(clusterMap.Ranges[index][:], s.Self.Group)
	})
	var mutex sync.Mutex
	isTaken := make([]bool, replica.BucketCount)
	s.RunAll(len(donors), func(index int) {
		donor := s.getMember(donors[index])
		compared, err := s.compareRanges(ctx, donor, ranges, replica.ScopeCommitted, isDonor)
		if err != nil {
			s.Logger.Debug("pull from member failed", "member", donor.Member, "error", err)
			return
		}
		buckets, allowance := compared.buckets, maxShareFactor*len(ranges)*replica.BucketsPerRange/len(donors)
		takeBuckets := func(count int) (taken []replica.Bucket) {
			mutex.Lock()
			defer mutex.Unlock()
			for ; len(buckets) > 0 && len(taken) < count && allowance > 0; buckets = buckets[1:] {
				if !isTaken[buckets[0]] {
					taken, isTaken[buckets[0]], allowance = append(taken, buckets[0]), true, allowance-1
				}
			}
			return taken
		}
		s.RunAll(min(pullsPerDonor, len(buckets)), func(int) {
			transfer := &pull{Service: s, donor: donor, scope: replica.ScopeCommitted}
			if err := transfer.fetchAll(ctx, &compared, firstPrefetchBucketCount, takeBuckets); err != nil {
				s.Logger.Debug("pull from member failed", "member", donor.Member, "error", err)
			}
		})
	})
}
