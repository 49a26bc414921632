package rebalance

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

func TestScanAtTheDensityOf400MillionSecrets(t *testing.T) {
	clusterMap := replicatest.NewMap(t, 5)
	holders := clusterMap.Ranges[0]
	self := placement.NodeID{Group: holders[1]}
	for slices.Contains(clusterMap.Ranges[0][:], holders[0]) {
		holders[0] = (holders[0] + 1) % 5
	}
	records := replicatest.OpenDense(t, clusterMap, self, replica.BucketsPerRange,
		func(index int, key placement.KeyID) *register.Record {
			return replicatest.CreateRecord(fmt.Sprintf("%064d", index), key, holders)
		})
	paths := map[string]bool{}
	require.NoError(t, keyscan.ScanPages(keyscan.SelectAll(), func(span keyscan.Span) (keyscan.Position, error) {
		reply, err := HandleScan(records, 0, &ScanRequest{Span: span, IsExhaustive: true})
		require.NoError(t, err)
		require.Less(t, len(codec.Encode(reply)), keyscan.MaxPageSize+1024)
		for _, entry := range reply.Entries {
			paths[entry.Path] = true
		}
		return reply.Next, nil
	}))
	require.Equal(t, replica.BucketsPerRange*replicatest.BucketKeyCount, len(paths))
}

// newTestRunner returns a runner whose scans getReply answers.
func newTestRunner(t *testing.T, getReply func(placement.NodeID, *ScanRequest) *ScanReply) *runner {
	clusterMap := replicatest.NewMap(t, 4)
	return &runner{
		Session: &Session{current: clusterMap, maps: &mapsync.Exchanger{Map: placement.NewLiveMap(clusterMap)}},
		Options: Options{StallTimeout: DefaultStallTimeout},
		call: func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			scan, _ := request.(*ScanRequest)
			return codec.Decode(codec.Encode(getReply(node, scan)), reply)
		},
	}
}

func TestLongInheritanceStallsOnlyWithoutProgress(t *testing.T) {
	for mergingTime, expectedErr := range map[time.Duration]error{time.Hour: nil, time.Minute: ErrStalled} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			r := newTestRunner(t, func(placement.NodeID, *ScanRequest) *ScanReply {
				time.Sleep(10 * time.Second)
				return &ScanReply{MergedBucketCount: uint32(min(time.Since(startTime), mergingTime).Seconds())}
			})
			isDone := func(placement.GroupID, *ScanReply) bool { return time.Since(startTime) > time.Hour }
			err := r.waitForGroups(t.Context(), PhaseInheriting, []placement.GroupID{0},
				"has inherited the votes", isDone)
			require.ErrorIs(t, err, expectedErr)
		})
	}
}

// Each scan of all key ranges takes an hour, and finds another copy in progress.
func TestLaterPassesScanOnlyPendingRanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		var rangeCounts []int
		r := newTestRunner(t, func(node placement.NodeID, request *ScanRequest) *ScanReply {
			reply, rangeCount := &ScanReply{Next: request.Span.End}, len(request.Span.Ranges)
			time.Sleep(time.Hour / placement.RangeCount * time.Duration(rangeCount))
			if node == (placement.NodeID{}) {
				mutex.Lock()
				defer mutex.Unlock()
				if rangeCounts = append(rangeCounts, rangeCount); rangeCount == placement.RangeCount {
					reply.Transits = []Transit{{Position: keyscan.End / placement.RangeCount * keyscan.Position(len(rangeCounts))}}
				}
			}
			return reply
		})
		require.NoError(t, r.moveSecrets(t.Context(), listAllRanges(), waitForOtherMoves))
		require.Equal(t, []int{placement.RangeCount, 1, placement.RangeCount, 1}, rangeCounts)
	})
}
