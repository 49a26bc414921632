package rebalance

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/keyscan"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
	"github.com/wayward-custody/sharevault/internal/storage/store"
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
				require.ErrorIs(t, r.moveSecrets(t.Context(), []placement.RangeIndex{0}, waitForOtherMoves), testCase.expectedError)
			})
		})
	}
}

// A cluster whose disks are all in their reserve must be able to grow.
func TestNodeInItsReserveAnswersAScan(t *testing.T) {
	_, records := openTransitRecords(t, store.Statistics{IsDiskFull: true})
	reply, err := HandleScan(records, 0, &ScanRequest{Span: keyscan.SelectAll(), IsExhaustive: true})
	require.NoError(t, err)
	require.NotEmpty(t, reply.Transits)
	require.True(t, reply.IsDiskFull)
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

// blockedMove is a runner with one secret, whose stripe 0 moves to group 5 in site 4. Group 4, in the same site,
// holds stripe 1 of blocked, a version of that secret, for a primary group that is full.
type blockedMove struct {
	*runner
	stateMutex sync.Mutex
	state      register.State
	blocked    *register.Value
}

func newBlockedMove(t *testing.T, isRetainedBlocked bool) *blockedMove {
	const path = "path"
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 5),
		[]placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}, {Site: 4}})
	require.NoError(t, err)
	clusterMap = clusterMap.CreateSuccessor()
	key, holders := clusterMap.HashPath(path), [placement.StripeCount]placement.GroupID{0, 1, 2, 3}
	clusterMap.Ranges[key.GetRange()] = holders
	clusterMap.StartMove(key.GetRange(), 0, 5)
	m := &blockedMove{state: replicatest.CreateRecord(path, key, holders).Committed.State, runner: &runner{
		Session: &Session{current: clusterMap, maps: &mapsync.Exchanger{Map: placement.NewLiveMap(clusterMap)}},
		Options: Options{StallTimeout: time.Minute}, throttle: bulk.NewThrottle(bulk.Limits{Concurrency: 1}),
		isReachable: func(placement.NodeID) bool { return true },
	}}
	m.state.Retained = []register.RetainedVersion{{Value: m.state.Value}}
	m.state.Version, m.state.WriteID[0] = m.state.Version+1, m.state.WriteID[0]+1
	if m.blocked = &m.state.Value; isRetainedBlocked {
		m.blocked = &m.state.Retained[0].Value
	}
	m.blocked.Locations[1] = register.StripeLocation{
		PrimaryGroup: 1, IsHandedOff: true, HandoffGroup: 4, OtherSites: 1 << 4,
	}
	m.submit = func(_ context.Context, _ placement.NodeID, _ string, command register.Command) (*register.State, error) {
		m.stateMutex.Lock()
		defer m.stateMutex.Unlock()
		if command.Kind == register.CommandMove {
			moved := m.state.FindWrite(command.WriteID)
			moved.Locations[command.Stripe] = register.StripeLocation{PrimaryGroup: command.Target.PrimaryGroup}
		}
		return new(m.state), nil
	}
	m.call = func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		m.stateMutex.Lock()
		defer m.stateMutex.Unlock()
		span := request.(*ScanRequest).Span
		answer := ScanReply{MapVersion: clusterMap.Version, InheritedVersion: clusterMap.Version, Next: span.End}
		for value := range m.state.AllWrites() {
			if step, _ := register.PlanMove(clusterMap, key, value); step != register.MoveNone && node == (placement.NodeID{}) {
				answer.Entries = append(answer.Entries, Entry{Path: path, Value: *value, IsRetained: value != &m.state.Value})
			}
		}
		*reply.(*ScanReply) = answer
		return nil
	}
	return m
}

func TestHandoffThatCannotReturnBlocksOnlyItsOwnSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBlockedMove(t, false)
		require.NoError(t, m.finishMoves(t.Context()))
		require.Equal(t, 1, m.report.PostponedKeyCount)
		require.EqualValues(t, 5, m.state.Retained[0].Locations[0].PrimaryGroup)

		err := m.moveAllSecrets(t.Context(), waitOfRetainedVersion)
		require.ErrorIs(t, err, ErrStalled, "the run must not succeed without the secret")
		require.Equal(t, errAwaitsReturn.Error(), m.report.LastError)

		m.blocked.Locations[1] = register.StripeLocation{PrimaryGroup: 1}
		err = m.moveAllSecrets(t.Context(), waitOfRetainedVersion)
		require.NoError(t, err)
		require.EqualValues(t, 5, m.state.Locations[0].PrimaryGroup)
		require.Zero(t, m.report.PostponedKeyCount)
	})
}

func TestBlockedRetainedVersionBlocksNoRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBlockedMove(t, true)
		require.NoError(t, m.finishMoves(t.Context()))
		err := m.moveAllSecrets(t.Context(), waitOfRetainedVersion)
		require.NoError(t, err)
		require.EqualValues(t, 5, m.state.Locations[0].PrimaryGroup)
		require.Equal(t, 1, m.report.PostponedKeyCount)
	})
}

func TestFailedBallotsAreNotPostponed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newBlockedMove(t, false)
		m.submit = func(context.Context, placement.NodeID, string, register.Command) (*register.State, error) {
			return nil, errBallotFailed
		}
		require.ErrorIs(t, m.finishMoves(t.Context()), ErrStalled)
	})
}

func TestOnlyAFullDiskPostponesACopy(t *testing.T) {
	for isDiskFull, expectedErr := range map[bool]error{true: nil, false: ErrStalled} {
		synctest.Test(t, func(t *testing.T) {
			m := newBlockedMove(t, false)
			m.call = func(_ context.Context, _ placement.NodeID, request protocol.Request, reply codec.Message) error {
				span := request.(*ScanRequest).Span
				*reply.(*ScanReply) = ScanReply{
					MapVersion: m.current.Version, InheritedVersion: m.current.Version, Next: span.End,
					Transits: []Transit{{Position: span.Start}}, IsDiskFull: isDiskFull,
				}
				return nil
			}
			require.ErrorIs(t, m.finishMoves(t.Context()), expectedErr)
		})
	}
}
