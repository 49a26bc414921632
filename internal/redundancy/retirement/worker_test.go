package retirement

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

var retiredNodes = []placement.NodeID{{Group: 0, Member: 1}, {Group: 1, Member: 2}, {Group: 2, Member: 3},
	{Group: 3, Member: 4}, {Group: 0, Member: 5}}

func TestWorkersRefreshExactlyTheWritesWithThreeRetiredHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 5, 400)
		for parity := range placement.MemberIndex(2) {
			c.startWorker(workerSettings{assigned: func(node placement.NodeID) bool { return node.Member%2 == parity }})
		}
		c.retireNodes(retiredNodes[0], retiredNodes[1], retiredNodes[0])
		time.Sleep(time.Minute)
		require.Empty(t, c.takeRefreshedPaths())
		c.retireNodes(retiredNodes[2])
		time.Sleep(time.Minute)
		expected := c.listPaths(retiredNodes[:3], DueHolderCount)
		require.NotEmpty(t, expected)
		require.ElementsMatch(t, expected, c.takeRefreshedPaths())
		require.Zero(t, c.getBacklog())
	})
}

func TestBacklogIsReportedAndServedFromTheMostExposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 300)
		stopWorker := c.startWorker(workerSettings{refreshPath: failRefresh})
		c.retireNodes(retiredNodes...)
		time.Sleep(time.Minute)
		stopWorker()
		time.Sleep(time.Minute)
		backlog, expected := c.getBacklog(), c.listPaths(retiredNodes, DueHolderCount)
		require.Equal(t, len(expected), backlog.WriteCount)
		require.Equal(t, len(retiredNodes), backlog.MaxHolderCount)
		require.Greater(t, backlog.MaxWait, 110*time.Second)

		c.startWorker(workerSettings{RenewalOptions: refresh.RenewalOptions{MaxSecretsPerSecond: 2}})
		time.Sleep(6 * time.Minute)
		refreshed := c.takeRefreshedPaths()
		require.ElementsMatch(t, expected, refreshed)
		// The first burst starts before all nodes have answered.
		for level := len(retiredNodes); level > DueHolderCount; level-- {
			paths := c.listPaths(retiredNodes, level)
			require.Subset(t, refreshed[:len(paths)+2*pageWriteCount], paths, "level %d", level)
		}
	})
}

func TestWritesWithAFourthRetiredHolderGetTheFullRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 2000)
		c.startWorker(workerSettings{})
		c.retireNodes(retiredNodes...)
		const duration = 8 * time.Second
		urgent := c.listPaths(retiredNodes, DueHolderCount+1)
		require.Greater(t, float64(len(urgent)), 2*minClusterRate*duration.Seconds())
		time.Sleep(duration)
		refreshed := c.takeRefreshedPaths()
		require.Subset(t, refreshed, urgent)
		require.Less(t, float64(len(refreshed)-len(urgent)), 2*minClusterRate*duration.Seconds())
	})
}

func TestFailingWritesDoNotStarveLessExposedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 1500)
		c.retireNodes(retiredNodes...)
		// More writes fail than the worker can attempt within the longest listing delay.
		const maxRate = 1
		require.Greater(
			t,
			len(c.listPaths(retiredNodes, DueHolderCount+1)),
			int((minListingDelay << maxListingShift).Seconds()),
		)
		c.startWorker(workerSettings{
			RenewalOptions: refresh.RenewalOptions{MaxSecretsPerSecond: maxRate},
			refreshPath: func(ctx context.Context, target refresh.Target) (refresh.Outcome, error) {
				if c.countHomes(target.Path, retiredNodes) > DueHolderCount {
					return failRefresh(ctx, target)
				}
				return c.refreshPath(ctx, target)
			},
		})
		expectedCount := len(c.listPaths(retiredNodes, DueHolderCount)) - len(c.listPaths(retiredNodes, DueHolderCount+1))
		time.Sleep(2 * time.Hour)
		require.Len(t, c.takeRefreshedPaths(), expectedCount)
	})
}

func TestWritesInTwoUnavailableGroupsAreCountedButNotAttempted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const firstUnavailableGroup = 4
		c := startTestCluster(t, 6, 400)
		c.alterReply = func(node placement.NodeID, _ protocol.Request, reply codec.Message) {
			if report, isReport := reply.(*Report); isReport && node.Group >= firstUnavailableGroup {
				report.IsCurrent = false
			}
		}
		c.retireNodes(retiredNodes...)
		c.startWorker(workerSettings{})
		time.Sleep(time.Minute)
		due := c.listPaths(retiredNodes, DueHolderCount)
		expected := slices.DeleteFunc(slices.Clone(due), func(path string) bool {
			primaries := c.clusterMap.GetPrimaries(c.clusterMap.HashPath(path))
			return slices.Contains(primaries[:], firstUnavailableGroup) && slices.Contains(primaries[:], firstUnavailableGroup+1)
		})
		require.ElementsMatch(t, expected, c.takeRefreshedPaths())
		require.Less(t, len(expected), len(due))
		require.Equal(t, len(due)-len(expected), c.getBacklog().WriteCount)
	})
}

func TestNextPrimaryGroupListsTheKeysOfAnUnavailableOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const downGroup = 4
		c := startTestCluster(t, 5, 400)
		var isDown atomic.Bool
		c.alterReply = func(node placement.NodeID, _ protocol.Request, reply codec.Message) {
			if node.Group != downGroup || !isDown.Load() {
				return
			}
			switch reply := reply.(type) {
			case *Report:
				reply.IsCurrent = false
			case *Page:
				reply.Writes = nil
			}
		}
		stopWorker := c.startWorker(workerSettings{})
		time.Sleep(time.Minute)
		c.readCount.Store(0)
		isDown.Store(true)
		time.Sleep(deathDelay / 2)
		require.Zero(t, c.readCount.Load(), "records read during a short outage")
		c.retireNodes(retiredNodes[:3]...)
		time.Sleep(time.Minute)
		require.ElementsMatch(t, c.listPaths(retiredNodes[:3], DueHolderCount), c.takeRefreshedPaths())

		// After the return, each write is counted in one group again.
		stopWorker()
		c.startWorker(workerSettings{refreshPath: failRefresh})
		c.retireNodes(retiredNodes...)
		time.Sleep(time.Minute)
		isDown.Store(false)
		time.Sleep(time.Minute)
		require.Equal(t, len(c.listPaths(retiredNodes, DueHolderCount)), c.getBacklog().WriteCount)
	})
}

func TestRefreshesYieldToRepair(t *testing.T) {
	const repairingGroup = 4
	testCases := map[string]struct {
		reporterCount               int32
		repairDuration, maxDuration time.Duration
	}{
		"until it ends":          {register.WitnessCount, time.Minute, 2 * time.Minute},
		"for at most the limit":  {placement.GroupSize, time.Hour, maxRepairWait + time.Minute},
		"not on one false claim": {1, time.Hour, time.Minute},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, startedAt := startTestCluster(t, 5, 200), time.Now()
				c.alterReply = func(node placement.NodeID, _ protocol.Request, reply codec.Message) {
					if report, isReport := reply.(*Report); isReport && node.Group == repairingGroup {
						report.IsRepairing = int32(node.Member) < testCase.reporterCount &&
							time.Since(startedAt) < testCase.repairDuration
					}
				}
				c.retireNodes(retiredNodes...)
				c.startWorker(workerSettings{})
				due := c.listPaths(retiredNodes, DueHolderCount)
				time.Sleep(50 * time.Second)
				refreshed := c.takeRefreshedPaths()
				if testCase.reporterCount >= register.WitnessCount {
					expected := slices.DeleteFunc(slices.Clone(due), func(path string) bool {
						_, isRepairing := c.clusterMap.FindStripe(c.clusterMap.HashPath(path), repairingGroup)
						return isRepairing && c.countHomes(path, retiredNodes) == DueHolderCount
					})
					require.Less(t, len(expected), len(due))
					require.ElementsMatch(t, expected, refreshed)
				}
				time.Sleep(testCase.maxDuration - time.Since(startedAt))
				require.ElementsMatch(t, due, append(refreshed, c.takeRefreshedPaths()...))
			})
		})
	}
}

func TestOnlyALargeBacklogRaisesTheRate(t *testing.T) {
	const interval = 4 * time.Second
	for dueCount, expectedRate := range map[uint32]float64{100: minClusterRate, 600: 100, 1 << 31: backlogClusterRate} {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t, 4, 12000)
			c.alterReply = func(_ placement.NodeID, _ protocol.Request, reply codec.Message) {
				if page, isPage := reply.(*Page); isPage {
					page.DueCount = dueCount
				}
			}
			c.startWorker(workerSettings{})
			c.retireNodes(retiredNodes[:DueHolderCount]...)
			time.Sleep(interval)
			c.takeRefreshedPaths()
			time.Sleep(interval)
			actualRate := float64(len(c.takeRefreshedPaths())) / interval.Seconds()
			require.InEpsilon(t, expectedRate, actualRate, 0.1, "%d due writes on each node", dueCount)
		})
	}
}

func TestOverloadLowersTheRateToATenth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 1000)
		c.retireNodes(retiredNodes...)
		options := refresh.RenewalOptions{MaxSecretsPerSecond: 50, IsOverloaded: func() bool { return true }}
		c.startWorker(workerSettings{RenewalOptions: options})
		time.Sleep(time.Minute)
		require.InDelta(t, 5*60, len(c.takeRefreshedPaths()), pageWriteCount)
	})
}

func TestCostFollowsTheRecordsOfTheChangedGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const siteCount, secretCount = 12, 3000
		c := startTestCluster(t, siteCount, secretCount)
		c.startWorker(workerSettings{})
		time.Sleep(time.Minute)
		c.readCount.Store(0)
		c.callCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, c.readCount.Load())
		require.LessOrEqual(t, c.callCount.Load(), int64(maxIdleCallsPerSecond*63))

		c.retireNodes(retiredNodes[0])
		time.Sleep(time.Minute)
		// The group's own listers read each of its records, and the assigned ones 3 in 4.
		groupRecordCount := float64(secretCount * placement.StripeCount / siteCount)
		require.InEpsilon(t, listerCount*1.75*groupRecordCount, c.readCount.Load(), 0.1)
	})
}

func TestLiarsNeitherHideNorInventDueWrites(t *testing.T) {
	lies := map[string]func(c *testCluster, reply codec.Message){
		"hides": func(_ *testCluster, reply codec.Message) {
			switch reply := reply.(type) {
			case *Report:
				reply.Members = GroupState{}
			case *Page:
				reply.Writes = nil
			case *HoldersReply:
				clear(reply.Holders)
			}
		},
		"invents": func(c *testCluster, reply codec.Message) {
			switch reply := reply.(type) {
			case *Report:
				for member := range reply.Members {
					reply.Members[member] = MemberState{Incarnation: 9, RetiredAt: convertTime(time.Now()), IsDead: true}
				}
			case *Page:
				reply.Writes = nil
				for index := range pageWriteCount {
					write := refresh.ListedWrite{Path: fmt.Sprint(index)}
					record, _ := groupRecords{testCluster: c}.GetRecord(c.clusterMap.HashPath(write.Path))
					write.WriteID = record.Committed.State.WriteID
					reply.Writes = append(reply.Writes, DueWrite{write, maxHolderCount})
				}
			}
		},
	}
	for name, alterReply := range lies {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startTestCluster(t, 4, 300)
				c.alterReply = func(node placement.NodeID, _ protocol.Request, reply codec.Message) {
					if node.Member == 0 {
						alterReply(c, reply)
					}
				}
				c.retireNodes(retiredNodes...)
				c.startWorker(workerSettings{})
				time.Sleep(2 * time.Minute)
				require.ElementsMatch(t, c.listPaths(retiredNodes, DueHolderCount), c.takeRefreshedPaths())
				require.Equal(t, retiredNodes, c.findRetiredHolders(retiredNodes))
				c.callCount.Store(0)
				time.Sleep(time.Minute)
				require.Less(t, c.callCount.Load(), int64(2*maxIdleCallsPerSecond*60))
			})
		})
	}
}

func (c *testCluster) findRetiredHolders(candidates []placement.NodeID) []placement.NodeID {
	var survey Survey
	table := survey.FetchTable(c.t.Context(), c.callNode, c.clusterMap.Get())
	holders, err := survey.FindRetiredHolders(c.t.Context(), c.callNode, c.clusterMap.Get(), table, candidates)
	require.NoError(c.t, err)
	return holders
}

func TestOneHolderSufficesAfterTheMaximumAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 50)
		for key, record := range c.records {
			record.Committed.State.CreatedAt = 1
			c.records[key] = record
		}
		nodes := retiredNodes[:1]
		c.states[nodes[0].Group][nodes[0].Member].RetiredAt = convertTime(time.Now().Add(time.Minute - MaxRetirementAge))
		c.startWorker(workerSettings{})
		time.Sleep(time.Minute - time.Second)
		require.Empty(t, c.takeRefreshedPaths())
		require.Equal(t, nodes, c.findRetiredHolders(retiredNodes))
		time.Sleep(time.Minute)
		require.ElementsMatch(t, c.listPaths(nodes, 1), c.takeRefreshedPaths())
		require.Empty(t, c.findRetiredHolders(retiredNodes))
	})
}

func TestRetiredSpareThatOnlyOneGroupKnowsCausesARefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 20)
		spare := placement.NodeID{Group: 2, Member: 7}
		c.bindings[spare.Group] = map[sharing.WriteID]replica.Bindings{}
		var expected []string
		for key, record := range c.records {
			if index := placement.GetPositions(key, spare.Group).FindPosition(spare.Member) - placement.SlotsPerStripe; index >= 0 {
				var bindings replica.Bindings
				bindings[index] = replica.Binding{Incarnation: 1, Slots: 1}
				c.bindings[spare.Group][record.Committed.State.WriteID], expected = bindings, append(expected, record.Path)
			}
		}
		require.Greater(t, len(expected), placement.StripeCount)
		c.startWorker(workerSettings{})
		time.Sleep(time.Minute)
		c.retireNodes(spare)
		time.Sleep(time.Minute)
		require.ElementsMatch(t, expected, c.takeRefreshedPaths())
		require.Zero(t, c.getBacklog())
	})
}

func TestRetirementsAheadOfTheWorkersClockCauseOneRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 50)
		for _, node := range retiredNodes {
			c.states[node.Group][node.Member].RetiredAt = convertTime(time.Now().Add(2 * time.Minute))
		}
		c.startWorker(workerSettings{})
		time.Sleep(5 * time.Minute)
		require.ElementsMatch(t, c.listPaths(retiredNodes, DueHolderCount), c.takeRefreshedPaths())
	})
}

func TestRetirementsFarAheadOfTheWorkersClockCountAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 50)
		time.Sleep(time.Second)
		for _, node := range retiredNodes {
			c.states[node.Group][node.Member].RetiredAt = convertTime(time.Now().Add(MaxRetirementAge))
		}
		c.startWorker(workerSettings{})
		time.Sleep(time.Minute)
		require.ElementsMatch(t, c.listPaths(retiredNodes, DueHolderCount), c.takeRefreshedPaths())
	})
}

func TestSurvivorsListTheKeysOfDeadMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 300)
		dead := []placement.NodeID{{Group: 1, Member: 3}, {Group: 1, Member: 4}, {Group: 1, Member: 5}}
		c.retireNodes(dead...)
		for _, node := range dead {
			c.states[node.Group][node.Member].IsDead = true
		}
		c.startWorker(workerSettings{assigned: func(node placement.NodeID) bool { return !slices.Contains(dead, node) }})
		time.Sleep(time.Minute)
		require.ElementsMatch(t, c.listPaths(dead, DueHolderCount), c.takeRefreshedPaths())
	})
}

func TestHolderScanFindsAWriteThatOneGroupHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 1)
		layout := c.clusterMap.Get().GetLayout(c.clusterMap.HashPath("0"))
		for stripe, group := range layout.Primaries {
			holders := []placement.NodeID{layout.GetNode((stripe+1)%placement.StripeCount, 0)}
			c.retireNodes(holders...)
			c.emptyGroups = []placement.GroupID{group}
			require.Equal(t, holders, c.findRetiredHolders(holders), "group %d lacks the record", group)
		}
	})
}

func TestHolderScanFailsWithoutSevenMembersOfEachGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, 4, 1)
		c.alterReply = func(node placement.NodeID, _ protocol.Request, reply codec.Message) {
			if report, isReport := reply.(*Report); isReport && node.Group == 3 {
				report.IsCurrent = node.Member >= 4
			}
		}
		var survey Survey
		table := survey.FetchTable(t.Context(), c.callNode, c.clusterMap.Get())
		_, err := survey.FindRetiredHolders(t.Context(), c.callNode, c.clusterMap.Get(), table, retiredNodes)
		require.ErrorContains(t, err, "6 members of group 3 serve")
	})
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Encode(&TakeRequest{Table: make(Table, 1)}))
	f.Add(codec.Encode(&Page{Writes: []DueWrite{{refresh.ListedWrite{Path: "a"}, maxHolderCount}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, message := range []codec.Message{new(Report), new(TakeRequest), new(Page), new(HoldersRequest), new(HoldersReply)} {
			if codec.Decode(data, message) == nil {
				require.Equal(t, data, codec.Encode(message))
			}
		}
	})
}
