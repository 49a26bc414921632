package catchup

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

const (
	firstFourMembers  placement.MemberSet = 0b1111
	firstFiveMembers  placement.MemberSet = 0b11111
	firstSevenMembers placement.MemberSet = 0b1111111
)

func newAbsenceGap(groups ...placement.GroupID) EvidenceGap { return EvidenceGap{AbsentGroups: groups} }

func TestRolledBackGroupsWaitForTheOnlyHolderOfAWrite(t *testing.T) {
	for name, rolledBack := range map[string]placement.MemberSet{"all members": placement.AllMembers, "the voters": firstSevenMembers} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.commitWrite(listNodes(firstSevenMembers, 0, 1, 2))
			c.stopNodes(listGroupNodes(2))
			c.rollBackNodes(listNodes(rolledBack, 0, 1))
			c.verifyGap(listNodes(rolledBack, 0, 1), newAbsenceGap(2))
			c.startNodes(listGroupNodes(2))
			c.verifyRecovery(listNodes(rolledBack, 0, 1, 2))
		})
	}
}

func TestOneRolledBackGroupRecoversWhileAnotherIsDown(t *testing.T) {
	c := newTestCluster(t)
	c.commitWrite(listNodes(firstSevenMembers, 0, 1, 2))
	c.stopNodes(slices.Concat(listGroupNodes(2), listNodes(0b111, 1, 3)))
	c.rollBackNodes(listGroupNodes(0))
	c.verifyRecovery(listGroupNodes(0))
}

// A read returns a proposal without a commit only once a write quorum has accepted it.
func TestProposalThatAReadCanReturnSurvivesARollback(t *testing.T) {
	c := newTestCluster(t)
	for _, node := range listNodes(firstSevenMembers, 0, 1, 2) {
		require.NoError(t, c.services[node].Replica.MergeRecord(&register.Record{Path: c.path, Accepted: &register.Proposal{Ballot: writeBallot}}))
	}
	c.stopNodes(listGroupNodes(1))
	c.rollBackNodes(listGroupNodes(0))
	c.runAttempts()
	require.Len(t, c.listReadyNodes(listGroupNodes(0)), placement.GroupSize)
	for _, node := range listGroupNodes(0) {
		require.Equal(t, writeBallot, c.getRecord(node).GetLatest().Ballot, "node %v", node)
	}
}

// The 4 lost disks and the absent group may have been an accept quorum.
func TestSixDisksDoNotReplaceAnAbsentGroup(t *testing.T) {
	c := newTestCluster(t)
	c.stopNodes(listGroupNodes(2))
	c.replaceNodes(listNodes(firstFourMembers, 0))
	c.verifyGap(listNodes(firstFourMembers, 0), newAbsenceGap(2))
}

func TestClusterRestartsWithSixMembersInOneGroup(t *testing.T) {
	c := newTestCluster(t)
	c.commitWrite(listNodes(firstSevenMembers, 0, 1, 2))
	c.rollBackNodes(listGroupNodes(0, 1))
	c.startNodes(listGroupNodes(2, 3))
	c.stopNodes(listNodes(firstFourMembers, 2))
	c.verifyRecovery(listGroupNodes(0, 1, 3))
}

func TestFourReplacementsInEachGroupCatchUp(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		c := newTestCluster(t)
		c.commitWrite(listNodes(firstSevenMembers, 0, 1, 2))
		if isRestarted {
			c.startNodes(listGroupNodes(0, 1, 2, 3))
		}
		c.replaceNodes(listNodes(firstFourMembers, 0, 1, 2, 3))
		c.verifyRecovery(listNodes(firstFourMembers, 0, 1, 2, 3))
	}
}

func TestSixMembersWaitForThoseThatMayHaveDisks(t *testing.T) {
	c := newTestCluster(t)
	c.stopNodes(listNodes(firstFourMembers, 0, 1))
	c.replaceNodes(listNodes(0b1, 0, 1))
	c.verifyGap(listNodes(0b1, 0, 1), newAbsenceGap(0, 1))
}

func TestFaultyMembersDoNotBlockARecovery(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster, placement.NodeID){
		"full disk": func(c *testCluster, node placement.NodeID) { c.disks[node].isFull = true },
		"no uplink": func(c *testCluster, node placement.NodeID) { c.lacksUplink[node] = true },
	} {
		for _, faulty := range []placement.MemberSet{0b1, 0b1000000000, 0b111} {
			t.Run(fmt.Sprintf("%s on %010b", name, faulty), func(t *testing.T) {
				c := newTestCluster(t)
				c.commitWrite(listGroupNodes(1, 2, 3))
				c.startNodes(listGroupNodes(0))
				for _, node := range listNodes(faulty, 0) {
					injectFault(c, node)
				}
				healthy := listNodes(placement.AllMembers&^faulty, 0)
				c.verifyRecovery(healthy)
				for _, node := range healthy {
					require.Equal(t, c.services[placement.NodeID{Group: 1}].Replica.GetGenerations(), c.services[node].Replica.GetGenerations())
				}
			})
		}
	}
}

// Member 1 is the seventh candidate of member 0, and cannot store the generation that member 0 sends.
func TestFailingSeventhDonorDoesNotBlockACatchUp(t *testing.T) {
	c := newTestCluster(t)
	c.commitWrite(listGroupNodes(0, 1, 2))
	c.stopNodes(listNodes(0b1100000000, 0))
	c.disks[placement.NodeID{Member: 1}].isFull = true
	c.replaceNodes(listNodes(0b1, 0))
	require.NoError(t, c.services[placement.NodeID{}].Replica.MergeGenerations([]uint64{1}))
	c.verifyRecovery(listNodes(0b1, 0))
}

func TestForcedRecoveryAppliesToOneGapAndView(t *testing.T) {
	c, restarted := newTestCluster(t), listGroupNodes(0, 1, 3)
	c.commitWrite(listNodes(firstSevenMembers, 0, 1, 2))
	c.stopNodes(listGroupNodes(2))
	c.startNodes(restarted)
	c.forceRecovery(newAbsenceGap(2))
	c.verifyGap(restarted, newAbsenceGap(2))

	c.forceRecovery(EvidenceGap{AbsentGroups: []placement.GroupID{3}, LacksDisks: true})
	c.verifyGap(restarted, newAbsenceGap(2))

	c.forceRecovery(newAbsenceGap(2))
	c.startNodes(listNodes(0b1, 0, 1, 3))
	c.verifyGap(restarted, newAbsenceGap(2))

	c.forceRecovery(newAbsenceGap(2))
	c.verifyRecovery(restarted)
}

func TestFiveDisksInThreeGroupsNeedAnOperator(t *testing.T) {
	c, replaced := newTestCluster(t), listNodes(firstFiveMembers, 0, 1, 2)
	c.commitWrite(listNodes(firstSevenMembers, 0, 1, 2))
	c.replaceNodes(replaced)
	c.verifyGap(replaced, EvidenceGap{LacksDisks: true})
	c.forceRecovery(newAbsenceGap(0, 1, 2, 3))
	c.verifyGap(replaced, EvidenceGap{LacksDisks: true})
	c.forceRecovery(EvidenceGap{LacksDisks: true})
	c.verifyRecovery(replaced)
}

func (c *testCluster) removeGroup(group placement.GroupID) {
	c.stopNodes(listGroupNodes(group))
	c.liveMap.Get().Groups[group].State = placement.GroupRemoved
}

func TestRecoveryDoesNotWaitForARemovedGroup(t *testing.T) {
	c := newTestCluster(t)
	c.commitWrite(listGroupNodes(0, 1, 2))
	c.removeGroup(2)
	c.replaceNodes(listGroupNodes(0))
	c.verifyRecovery(listGroupNodes(0))
}

func TestRemovedGroupIsNoEvidence(t *testing.T) {
	c := newTestCluster(t)
	c.removeGroup(2)
	c.replaceNodes(listGroupNodes(0, 1))
	c.verifyGap(listGroupNodes(0, 1), EvidenceGap{LacksDisks: true})
}

func TestCatchUpAndRecoveryMergePromises(t *testing.T) {
	for _, replaced := range []placement.MemberSet{0b1, placement.AllMembers} {
		c := newTestCluster(t)
		for _, node := range listNodes(firstSevenMembers, 0, 1, 2) {
			require.NoError(t, c.services[node].Replica.MergeRecord(&register.Record{Path: c.path, Promises: []register.Ballot{writeBallot}}))
		}
		c.replaceNodes(listNodes(replaced, 0))
		c.runAttempts()
		for _, node := range listNodes(replaced, 0) {
			require.Equal(t, writeBallot, c.getRecord(node).GetFloor(), "floor on node %v", node)
		}
	}
}

func TestGroupWithoutTheVotesOfAFinishedMoveIsNotCurrent(t *testing.T) {
	clusterMap := newTestService(t).Map.Get().CreateSuccessor()
	clusterMap.StartMove(0, slices.Index(clusterMap.Ranges[0][:], 1), 1)
	clusterMap.Moves = nil
	for inheritedVersion, expected := range map[uint64]EvidenceGap{clusterMap.Version: {}, clusterMap.Version - 1: newAbsenceGap(3)} {
		evidence := make([]groupEvidence, placement.StripeCount)
		for _, node := range listGroupNodes(0, 1, 2) {
			evidence[node.Group].addDonor(node.Member, DonorStatus{IsComplete: true, IsReady: node.Group != 0, InheritedVersion: inheritedVersion})
		}
		require.Equal(t, expected, findRangeGap(clusterMap, 0, clusterMap.Ranges[0], 0, evidence))
	}
}

// The witnesses hold the donor's commits only as accepted proposals, so the commits stay claims.
func TestRepeatedPullPassesUnconfirmedCommits(t *testing.T) {
	donor, requester := newTestService(t), newTestService(t)
	requester.Sync = requester.Replica.Storage.(*store.Store).Sync
	for number := range maxUnsettledCount + 1 {
		require.NoError(t, donor.Replica.MergeRecord(&register.Record{Path: fmt.Sprint(number), Committed: register.Proposal{Ballot: writeBallot}}))
	}
	requester.Call = func(ctx context.Context, _ placement.NodeID, request protocol.Request, reply codec.Message) error {
		if confirmation, isConfirmation := request.(*ConfirmRequest); isConfirmation {
			reply.(*ConfirmReply).Supports = slices.Repeat([]Support{SupportAccepted}, len(confirmation.Claims))
			return nil
		}
		return serveRequest(ctx, donor, requester.Self, request, reply)
	}
	for _, expected := range []error{errTooManyUnsettled, nil} {
		_, err := requester.pullRecords(t.Context(), donor.Self, requester.allRanges, replica.ScopeAll, func(DonorStatus) bool { return true })
		require.Equal(t, expected, err)
	}
	require.Equal(t, maxUnsettledCount+1, requester.Replica.Storage.Count(replica.TableRecords))
}

// Group 1 restarts after its own pulls, during those from group 2.
func TestDonorLivesAreConfirmedAfterThePullsFromAllGroups(t *testing.T) {
	for name, attempt := range map[string]func(*Service) error{
		"recovery": func(s *Service) error { return s.recoverGroup(t.Context(), s.GetView()) },
		"inheritance": func(s *Service) error {
			clusterMap := s.Map.Get().CreateSuccessor()
			clusterMap.StartMove(0, slices.Index(clusterMap.Ranges[0][:], 0), 0)
			_, err := s.pullPreviousPrimaries(t.Context(), s.GetView(), clusterMap, s.allRanges)
			return err
		},
	} {
		c, hasRestarted := newTestCluster(t), false
		c.replaceNodes(listGroupNodes(0))
		service := c.services[placement.NodeID{}]
		callNode := service.Call
		service.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			if node.Group == 2 && !hasRestarted {
				hasRestarted = true
				c.startNodes(listGroupNodes(1))
			}
			return callNode(ctx, node, request, reply)
		}
		require.ErrorContains(t, attempt(service), "too few members", name)
	}
}

func TestRemovedGroupIsNoDonorOfAnInheritance(t *testing.T) {
	c := newTestCluster(t)
	c.removeGroup(2)
	service, clusterMap := c.services[placement.NodeID{}], c.liveMap.Get().CreateSuccessor()
	clusterMap.StartMove(0, slices.Index(clusterMap.Ranges[0][:], 0), 0)
	for _, node := range listGroupNodes(0) {
		c.services[node].Replica.MarkInherited(clusterMap.Version)
	}
	_, err := service.pullPreviousPrimaries(t.Context(), service.GetView(), clusterMap, service.allRanges)
	require.NoError(t, err)
	c.stopNodes(listGroupNodes(1))
	_, err = service.pullPreviousPrimaries(t.Context(), service.GetView(), clusterMap, service.allRanges)
	require.ErrorContains(t, err, "too few members")
}
