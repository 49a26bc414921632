package catchup

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/suspension"
)

// announceCounters lets the counter of each running node reach every site.
func (c *testCluster) announceCounters() {
	for _, node := range listGroupNodes(0, 1, 2, 3) {
		for range c.liveMap.Get().Sites {
			require.NoError(c.t, c.services[node].AnnounceCounter(c.t.Context()))
		}
	}
}

// newAnnouncedCluster returns a cluster whose group 3 lacks the write of commitWrite, but has the later counters.
func newAnnouncedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.commitWrite(listGroupNodes(0, 1, 2))
	c.announceCounters()
	return c
}

func TestThreeRestoredGroupsNeedAnOperator(t *testing.T) {
	for name, isWitnessRestarted := range map[string]bool{"running witness": false, "restarted witness": true} {
		t.Run(name, func(t *testing.T) {
			c, restored := newAnnouncedCluster(t), listGroupNodes(0, 1, 2)
			c.rollBackNodes(restored)
			if isWitnessRestarted {
				c.startNodes(listGroupNodes(3))
			}
			c.verifyGap(restored, EvidenceGap{LacksDisks: true})
			c.forceRecovery(EvidenceGap{LacksDisks: true})
			c.runAttempts()
			require.Equal(t, restored, c.listReadyNodes(restored))

			c.commitWrite(listGroupNodes(0, 1, 2))
			c.announceCounters()
			c.startNodes(listGroupNodes(0, 1, 2, 3))
			c.verifyRecovery(listGroupNodes(0, 1, 2, 3))
		})
	}
}

func TestProofOfARestoreOutlastsItsWitnessAndARestart(t *testing.T) {
	c, restored := newAnnouncedCluster(t), listGroupNodes(0, 1, 2)
	c.rollBackNodes(restored)
	c.verifyGap(restored, EvidenceGap{LacksDisks: true})
	c.rollBackNodes(listGroupNodes(3))
	c.startNodes(restored)
	c.verifyGap(restored, EvidenceGap{LacksDisks: true})
}

func TestNewDiskIsNotReportedAsRestored(t *testing.T) {
	c, restored := newAnnouncedCluster(t), listGroupNodes(0, 1, 2)
	c.rollBackNodes(restored)
	c.replaceNodes(restored[:1])
	c.verifyGap(restored, EvidenceGap{LacksDisks: true})
	require.False(t, c.services[restored[0]].getDiskState().IsRestored)
	require.True(t, c.services[restored[1]].getDiskState().IsRestored)
}

func TestTwoRestoredGroupsRecoverUnattended(t *testing.T) {
	c := newAnnouncedCluster(t)
	c.rollBackNodes(listGroupNodes(0, 1))
	c.startNodes(listGroupNodes(2, 3))
	c.verifyRecovery(listGroupNodes(0, 1, 2, 3))
}

func TestOneLiarInEachGroupBlocksNoRestart(t *testing.T) {
	c := newAnnouncedCluster(t)
	c.startNodes(listGroupNodes(0, 1, 2, 3))
	for _, service := range c.services {
		call := service.Call
		service.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			err := call(ctx, node, request, reply)
			if answer, isQuery := reply.(*RollbackReply); isQuery && node.Member == 0 {
				for _, accused := range listGroupNodes(0, 1, 2, 3, 0, 1, 2, 3) {
					answer.Counters = append(answer.Counters, WitnessedCounter{Node: accused, Latest: CounterAnnouncement{Counter: math.MaxUint64, CommitHash: 1}})
				}
			}
			return err
		}
	}
	c.verifyRecovery(listGroupNodes(0, 1, 2, 3))
}

// A donor can catch up and announce between its pull and the query of a recovery.
func TestCounterOfTheSameLifeProvesNoRestore(t *testing.T) {
	witness, donor := newTestService(t), placement.NodeID{Group: 1}
	for _, announcement := range []CounterAnnouncement{{1, 5, 50}, {2, 6, 60}, {2, 7, 70}} {
		require.NoError(t, witness.HandleCounterAnnouncement(donor, &announcement))
	}
	reply := *witness.HandleRollbackQuery(0)
	reports := rollbackReplies{{reply, reply}}.indexCounters()
	require.False(t, reports.provesRestore(donor, &DonorStatus{Life: 2, Disk: DiskState{Counter: 5}}))
	require.True(t, reports.provesRestore(donor, &DonorStatus{Life: 2, Disk: DiskState{Counter: 4}}))
	require.True(t, reports.provesRestore(donor, &DonorStatus{Life: 3, Disk: DiskState{Counter: 6}}))
	require.False(t, reports.provesRestore(donor, &DonorStatus{Life: 3, Disk: DiskState{Counter: 6}, InitialCommitHash: 70}),
		"the disk has every announced commit")
}

func TestCounterIsAnnouncedOnlyAfterACommitAndASync(t *testing.T) {
	c, callCount := newAnnouncedCluster(t), 0
	self := placement.NodeID{Group: 3}
	service := c.services[self]
	service.Call = func(context.Context, placement.NodeID, protocol.Request, codec.Message) error {
		callCount++
		return nil
	}
	require.NoError(t, service.AnnounceCounter(t.Context()))
	require.Zero(t, callCount, "calls without a commit")

	c.commitWrite([]placement.NodeID{self})
	sync := service.Sync
	service.Sync = func(context.Context) error { return errSyncOverdue }
	require.ErrorIs(t, service.AnnounceCounter(t.Context()), errSyncOverdue)
	require.Zero(t, callCount, "calls without a sync")

	service.Sync = sync
	require.NoError(t, service.AnnounceCounter(t.Context()))
	require.Equal(t, counterWitnessCount, callCount)
}

func TestRestoredSitesHideNoSuspension(t *testing.T) {
	clusterMap, state := newSuspensionFixture(t)
	for groups, expected := range map[string]bool{"rrsssr": false, "rrssss": true, "ccssss": true, "-cssss": true} {
		gap := findStateGap(clusterMap, state, createGroupEvidence(groups, suspension.Replica{}))
		require.Equal(t, expected, gap.LacksDisks, groups)
	}
	for groups, expected := range map[string]bool{"ccsr": false, "ccss": true} {
		gap := findRangeGap(clusterMap, 0, clusterMap.Ranges[0], 0b11, createGroupEvidence(groups, suspension.Replica{}))
		require.Equal(t, expected, gap.LacksDisks, groups)
	}
}
