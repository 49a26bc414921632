package retirement

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/redundancy/repair"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const observedMember placement.MemberIndex = 4

// observedGroup is the group and disk of member 0. It changes only observedMember.
type observedGroup struct {
	t            *testing.T
	observer     *Observer
	stopObserver func()
	clusterMap   *placement.Map
	repairs      repair.Statistics

	mutex         sync.Mutex
	view          *repair.View
	epochNumber   uint64
	diskCreatedAt register.Timestamp
	records       map[store.ID][]byte
}

func (g *observedGroup) Get(_ store.Table, id store.ID) ([]byte, error) { return g.records[id], nil }

func (g *observedGroup) Put(_ store.Table, id store.ID, value []byte) error {
	if g.records == nil {
		g.records = map[store.ID][]byte{}
	}
	g.records[id] = value
	return nil
}

func (g *observedGroup) restartObserver() {
	g.stopObserver()
	g.observer = NewObserver(ObserverOptions{
		Map: placement.NewLiveMap(g.clusterMap), DiskCreatedAt: 1, Storage: g, IsReady: func() bool { return true },
		GetRepairStatistics: func() repair.Statistics { return g.repairs },
		GetView: func() *repair.View {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			return g.view
		},
		Call: func(_ context.Context, _ placement.NodeID, _ protocol.Request, reply codec.Message) error {
			g.mutex.Lock()
			defer g.mutex.Unlock()
			report := new(Report)
			report.Members[observedMember].DiskCreatedAt = g.diskCreatedAt
			return codec.Decode(codec.Encode(report), reply)
		},
	})
	ctx, cancel := context.WithCancel(g.t.Context())
	var task sync.WaitGroup
	task.Go(func() { g.observer.Run(ctx) })
	g.stopObserver = func() {
		cancel()
		task.Wait()
	}
}

// installEpoch takes 0 as the incarnation of an absent member. It returns the time of the change, after duration.
func (g *observedGroup) installEpoch(
	incarnation placement.Incarnation,
	disk register.Timestamp,
	duration time.Duration,
) time.Time {
	g.mutex.Lock()
	g.epochNumber++
	g.view, g.diskCreatedAt = &repair.View{
		Epoch:   placement.Epoch{Number: g.epochNumber},
		Members: placement.AllMembers,
	}, disk
	if g.view.Incarnations[observedMember] = incarnation; incarnation == 0 {
		g.view.Members = g.view.Members.Remove(observedMember)
	}
	g.mutex.Unlock()
	defer time.Sleep(duration)
	return time.Now()
}

func (g *observedGroup) verifyState(retiredAt time.Time, isDead bool) {
	g.t.Helper()
	report := g.observer.GetReport()
	state := report.Members[observedMember]
	require.True(g.t, report.IsCurrent)
	require.Equal(g.t, isDead, state.IsDead)
	require.WithinRange(g.t, time.UnixMicro(int64(state.RetiredAt)), retiredAt, retiredAt.Add(observationInterval))
}

func TestObserver(t *testing.T) {
	const firstDisk = 1000
	firstDiskTime := time.UnixMicro(firstDisk)
	testCases := map[string]func(g *observedGroup){
		"a second replacement leaves the age of the first": func(g *observedGroup) {
			firstReplacedAt := g.installEpoch(2, firstDisk+1, time.Second)
			skipTime := func(duration time.Duration) {
				g.stopObserver()
				time.Sleep(duration)
				g.restartObserver()
			}
			getExpiredTime := func() time.Time {
				return time.UnixMicro(int64(g.observer.GetReport().Members[observedMember].ExpiredAt))
			}
			skipTime(MaxRetirementAge - time.Hour)
			secondReplacedAt := g.installEpoch(3, firstDisk+2, time.Second)
			require.Equal(g.t, firstDiskTime, getExpiredTime())
			skipTime(2 * time.Hour)
			g.installEpoch(4, firstDisk+3, time.Second)
			require.WithinDuration(g.t, firstReplacedAt, getExpiredTime(), observationInterval)
			skipTime(MaxRetirementAge - time.Hour)
			require.WithinDuration(g.t, secondReplacedAt, getExpiredTime(), observationInterval)
		},
		"a clock that steps back lowers no time": func(g *observedGroup) {
			g.stopObserver()
			retiredAt := time.Now().Add(time.Hour)
			saved := savedGroupState{observedMember: {Incarnation: 2, DiskCreatedAt: firstDisk + 1, RetiredAt: convertTime(retiredAt)}}
			g.records[observationsID] = codec.Encode(&saved)
			g.restartObserver()
			g.installEpoch(2, firstDisk+1, time.Second)
			g.verifyState(retiredAt, false)
		},
		"an absence counts from its start, and only until the return": func(g *observedGroup) {
			leftAt := g.installEpoch(0, 0, deathDelay-time.Second)
			g.verifyState(firstDiskTime, false)
			time.Sleep(2 * time.Second)
			g.verifyState(leftAt, true)
			g.installEpoch(1, firstDisk, time.Second)
			g.verifyState(firstDiskTime, false)
		},
		"items that await a replacement are no repair in progress": func(g *observedGroup) {
			require.True(g.t, g.observer.GetReport().IsRepairing)
			g.repairs.IsScanComplete, g.repairs.ItemCount = true, minRepairItemCount
			require.True(g.t, g.observer.GetReport().IsRepairing)
			g.repairs.UnplacedCount = 1
			require.False(g.t, g.observer.GetReport().IsRepairing)
		},
		"the first disks of an added group have no predecessor": func(g *observedGroup) {
			g.clusterMap = g.clusterMap.CreateSuccessor()
			for index := range g.clusterMap.Ranges {
				if primaries := &g.clusterMap.Ranges[index]; slices.Contains(primaries[:], 0) {
					*primaries = [placement.StripeCount]placement.GroupID{1, 2, 3, 4}
				}
			}
			g.restartObserver()
			time.Sleep(time.Second)
			g.verifyState(firstDiskTime, false)
			g.clusterMap = g.clusterMap.CreateSuccessor()
			g.clusterMap.StartMove(0, 0, 0)
			g.restartObserver()
			time.Sleep(time.Second)
			require.Equal(g.t, neverRetired, g.observer.GetReport().Members[observedMember].RetiredAt)
			g.verifyState(g.installEpoch(1, firstDisk+1, 2*time.Second), false)
		},
		"a drained member has longer": func(g *observedGroup) {
			g.observer.HandleDrainNotice(observedMember)
			leftAt := g.installEpoch(0, 0, drainedDeathDelay-time.Second)
			g.verifyState(firstDiskTime, false)
			time.Sleep(2 * time.Second)
			g.verifyState(leftAt, true)
		},
		"a replacement keeps the time of the death across a restart": func(g *observedGroup) {
			leftAt := g.installEpoch(0, 0, time.Hour)
			g.installEpoch(2, convertTime(time.Now()), time.Second)
			g.restartObserver()
			time.Sleep(time.Second)
			g.verifyState(leftAt, false)
		},
		"a replacement that names the old disk": func(g *observedGroup) {
			g.verifyState(g.installEpoch(2, firstDisk, time.Second), false)
		},
		"an empty disk": func(g *observedGroup) { g.verifyState(g.installEpoch(1, firstDisk+1, time.Second), false) },
		"an observer without its record takes the time of the disk": func(g *observedGroup) {
			g.stopObserver()
			g.records = nil
			g.restartObserver()
			g.verifyState(g.installEpoch(2, convertTime(time.Now()), time.Second), false)
		},
		"an absence starts anew after the observer's own": func(g *observedGroup) {
			g.installEpoch(0, 0, time.Minute)
			g.mutex.Lock()
			g.view = nil
			g.mutex.Unlock()
			time.Sleep(time.Minute)
			require.False(g.t, g.observer.GetReport().IsCurrent)
			g.verifyState(g.installEpoch(0, 0, time.Minute), true)
		},
	}
	for name, runCase := range testCases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				g := &observedGroup{t: t, clusterMap: createMap(t, 5), stopObserver: func() {}}
				g.restartObserver()
				g.installEpoch(1, firstDisk, time.Minute+time.Millisecond)
				runCase(g)
			})
		})
	}
}

func TestUnseenPredecessorIsRetiredAtTheStartOfItsAbsence(t *testing.T) {
	const absentSince, diskCreatedAt = 10, 50
	var replaced, first MemberState
	replaced.recordMachine(2, diskCreatedAt, absentSince)
	require.EqualValues(t, absentSince, replaced.RetiredAt)
	first.recordMachine(1, diskCreatedAt, absentSince)
	require.EqualValues(t, diskCreatedAt, first.RetiredAt)
}

func TestTwoObserversDateAnExpiredRetirement(t *testing.T) {
	expiredAt, retiredAt := getExpiryLimit()-1, convertTime(time.Now())
	clusterMap := &placement.Map{Groups: make([]placement.Group, 1)}
	for witnessCount, expected := range []register.Timestamp{0, 0, expiredAt} {
		call := func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
			report := &Report{IsCurrent: true}
			if report.Members[observedMember].RetiredAt = retiredAt; int(node.Member) < witnessCount {
				report.Members[observedMember].ExpiredAt = expiredAt
			}
			return codec.Decode(codec.Encode(report), reply)
		}
		table := new(Survey).FetchTable(t.Context(), call, clusterMap)
		require.Equal(t, expected, table[0][observedMember].ExpiredAt, "%d witnesses", witnessCount)
	}
}
