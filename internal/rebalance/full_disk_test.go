package rebalance

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/keyscan"
	"sharevault/internal/mapsync"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
	"sharevault/internal/replica/replicatest"
	"sharevault/internal/store"
)

// fixedStatisticsStorage reports statistics instead of its own.
type fixedStatisticsStorage struct {
	replica.Storage
	statistics store.Statistics
}

func (s fixedStatisticsStorage) GetStatistics() store.Statistics { return s.statistics }

// openTransitRecords returns a map in which key range 0 moves, and a replica of the source group
// whose records show that stripe in transit.
func openTransitRecords(t *testing.T, statistics store.Statistics) (*placement.Map, *replica.Replica) {
	clusterMap := replicatest.NewMap(t, 5).CreateSuccessor()
	holders, target := clusterMap.Ranges[0], placement.GroupID(0)
	for slices.Contains(holders[:], target) {
		target++
	}
	clusterMap.StartMove(0, 0, target)
	records := replicatest.OpenDense(t, clusterMap, placement.NodeID{Group: holders[0]}, 1, func(_ int, key placement.KeyID) *register.Record {
		record := replicatest.CreateRecord("path", key, holders)
		record.Committed.State.Locations[0] = register.StripeLocation{PrimaryGroup: target, IsHandedOff: true, HandoffGroup: holders[0]}
		return record
	})
	records.Storage = fixedStatisticsStorage{records.Storage, statistics}
	return clusterMap, records
}

func TestNodeOutOfSpaceCountsAsAbsentInAScan(t *testing.T) {
	for name, testCase := range map[string]struct {
		// groupCount of the primary groups have memberCount such nodes each. So has the source group.
		groupCount, memberCount int
		expectedError           error
	}{
		"3 members of each group": {placement.StripeCount, placement.SpareCount, nil},
		"no write quorum":         {2, placement.SpareCount + 1, ErrStalled},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				clusterMap, records := openTransitRecords(t, store.Statistics{IsDiskFull: true, IsOutOfSpace: true})
				r := &runner{Session: &Session{current: clusterMap, maps: &mapsync.Exchanger{Map: placement.NewLiveMap(clusterMap)}}}
				r.StallTimeout = time.Second // Below transitTimeout, after which a pass runs ballots.
				r.call = func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) (err error) {
					scan := request.(*ScanRequest)
					answer := &ScanReply{MapVersion: clusterMap.Version, Next: scan.Span.End}
					isAffected := node.Group == records.Self.Group || slices.Contains(clusterMap.Ranges[0][:testCase.groupCount], node.Group)
					if isAffected && int(node.Member) < testCase.memberCount {
						if answer, err = HandleScan(records, 0, scan); err != nil {
							return err
						}
					}
					*reply.(*ScanReply) = *answer
					return nil
				}
				require.ErrorIs(t, r.moveSecrets(t.Context(), []placement.RangeIndex{0}), testCase.expectedError)
			})
		})
	}
}

// A cluster whose disks are all in their reserve must be able to grow.
func TestNodeInItsReserveAnswersAScan(t *testing.T) {
	_, records := openTransitRecords(t, store.Statistics{IsDiskFull: true})
	reply, err := HandleScan(records, 0, &ScanRequest{Span: keyscan.SelectAll(), IsExhaustive: true})
	require.NoError(t, err)
	require.NotZero(t, reply.TransitCount)
}

func TestStalledDrainNamesTheNodeWithItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, records := openTransitRecords(t, store.Statistics{IsDiskFull: true, IsOutOfSpace: true})
		fullNode := placement.NodeID{Member: 9}
		r := newTestRunner(t, func(node placement.NodeID, request *ScanRequest) *ScanReply {
			reply := &ScanReply{Next: request.Span.End}
			if node == fullNode && request.Span.IsEmpty() {
				description, err := HandleScan(records, 5, request)
				if err == nil {
					reply.ItemCount = description.ItemCount
				}
			}
			return reply
		})
		r.StallTimeout, r.current.Groups[0].State = time.Second, placement.GroupDraining
		require.ErrorIs(t, r.removeDrainedGroups(t.Context()), ErrStalled)
		require.Equal(t, PhaseErasing, r.report.Phase)
		require.Equal(t, "waiting until node 0/9 erases 5 items", r.report.LastError)
	})
}
