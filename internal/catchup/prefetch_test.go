package catchup

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/replica"
	"sharevault/internal/timing"
)

// Member 1 answers only after the others have finished, and member 2 at once.
func TestPrefetchNeitherWaitsForASlowDonorNorLeavesAllToOne(t *testing.T) {
	const slowMember, fastMember, donorCount = 1, 2, placement.GroupSize - 1
	service := newTestService(t)
	service.RunAll, service.Logger = timing.System.RunAll, slog.New(slog.DiscardHandler)
	var bucketCounts [placement.GroupSize]atomic.Int64
	var total atomic.Int64
	isRequested := func() bool { return total.Load() == replica.BucketCount }
	service.Call = func(_ context.Context, donor placement.NodeID, request protocol.Request, reply codec.Message) error {
		if compared, isComparison := reply.(*CompareReply); isComparison {
			compared.Ranges = listAllBuckets(service)
			return nil
		}
		count := len(request.(*FetchRequest).Buckets)
		bucketCounts[donor.Member].Add(int64(count))
		total.Add(int64(count))
		if donor.Member == slowMember {
			assert.Eventually(t, isRequested, time.Minute, time.Millisecond)
		} else if donor.Member != fastMember {
			time.Sleep(5 * time.Millisecond)
		}
		reply.(*FetchReply).BucketCount = uint32(count)
		return nil
	}
	service.prefetchRecords(t.Context(), placement.AllMembers.Remove(0), func(DonorStatus) bool { return true })
	require.True(t, isRequested(), "each bucket is requested once")
	require.LessOrEqual(t, bucketCounts[slowMember].Load(), int64(pullsPerDonor*firstPrefetchBucketCount))
	require.LessOrEqual(t, bucketCounts[fastMember].Load(), int64(maxShareFactor*replica.BucketCount/donorCount))
}
