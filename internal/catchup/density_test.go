package catchup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/replica/replicatest"
	"sharevault/internal/transport"
)

// The records have the longest path, and the decisions of a burst of 40 writes.
func TestPullAtTheDensityOf400MillionSecrets(t *testing.T) {
	const bucketCount = 2
	donor, requester := newTestService(t), newTestService(t)
	requester.Replica.OnCommit = func(placement.KeyID, replica.Stripe, bool) {}
	decisions := slices.Repeat([]register.Decision{{Tag: 1 << 63, Birth: 1 << 50, Version: 1 << 20}}, 40)
	donor.Replica = replicatest.OpenDense(t, donor.Map.Get(), donor.Self, bucketCount,
		func(index int, key placement.KeyID) *register.Record {
			record := replicatest.CreateRecord(fmt.Sprintf("%0512d", index), key, donor.Map.Get().GetPrimaries(key))
			record.Committed.State.Decisions = decisions
			return record
		})
	recordCount := 0
	requester.Call = func(ctx context.Context, _ placement.NodeID, request protocol.Request, reply codec.Message) error {
		if compare, isCompare := request.(*CompareRequest); isCompare {
			answer, err := donor.HandleCompare(ctx, placement.NodeID{}, compare)
			return errors.Join(err, codec.Decode(codec.Encode(answer), reply))
		}
		var fetch FetchRequest
		require.NoError(t, codec.Decode(codec.Encode(request), &fetch))
		answer, err := donor.HandleFetch(&fetch)
		require.NoError(t, err)
		body := codec.Encode(answer)
		require.Less(t, len(body), transport.MaxBodySize)
		require.Less(t, len(body), maxFetchReplySize+4096)
		recordCount += len(answer.Records)
		return codec.Decode(body, reply)
	}
	isEligible := func(DonorStatus) bool { return true }
	_, err := requester.pullRecords(t.Context(), placement.NodeID{}, requester.allRanges, replica.ScopeAll, isEligible)
	require.NoError(t, err)
	require.Equal(t, bucketCount*replicatest.BucketKeyCount, recordCount)
	require.Equal(t, bucketCount, requester.CountMergedBuckets())
	require.Equal(t, recordCount, requester.Replica.Storage.Count(replica.TableRecords))
}
