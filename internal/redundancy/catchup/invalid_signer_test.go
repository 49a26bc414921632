package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
)

// invalidSignerVerifier takes every signature for a true one of a revoked key with all rights.
type invalidSignerVerifier struct{ distrustingVerifier }

func (v invalidSignerVerifier) VerifySignature([]byte, *register.Signature, []byte) (register.Rights, error) {
	return v, register.ErrInvalidSigner
}

func (invalidSignerVerifier) MayPropose(string) bool                   { return true }
func (invalidSignerVerifier) MayRead(string) bool                      { return true }
func (invalidSignerVerifier) MaySubmit(string, *register.Command) bool { return true }

var (
	restartedNode = placement.NodeID{Member: 0}
	// loneHolder is among the first 7 donors of restartedNode.
	loneHolder     = placement.NodeID{Member: 1}
	proposalBallot = register.Ballot{Time: 2}
)

// createInvalidProposal returns a cluster in which holders have accepted a proposal of a revoked key.
func createInvalidProposal(t *testing.T, holders ...placement.NodeID) *testCluster {
	c := newTestCluster(t)
	c.commitWrite(listGroupNodes(0, 1, 2, 3))
	c.acceptProposal(proposalBallot, holders)
	return c
}

func (c *testCluster) acceptProposal(ballot register.Ballot, holders []placement.NodeID) {
	for _, node := range holders {
		require.NoError(c.t, c.services[node].Replica.MergeRecord(&register.Record{Path: c.path, Accepted: &register.Proposal{Ballot: ballot}}))
	}
}

// catchUpFromEmptyDisk returns the record of node once that is ready.
func (c *testCluster) catchUpFromEmptyDisk(node placement.NodeID) register.Record {
	c.replaceNodes([]placement.NodeID{node})
	c.services[node].Verifier = invalidSignerVerifier{}
	require.NoError(c.t, c.services[node].AttemptCatchUp(c.t.Context()))
	require.True(c.t, c.services[node].Replica.IsReady())
	return *c.getRecord(node)
}

// requireAbstention fails unless record holds the proposal only as unconfirmed.
func requireAbstention(t *testing.T, record register.Record, name string) {
	t.Helper()
	require.Equal(t, &register.Proposal{Ballot: proposalBallot}, record.Unconfirmed, name)
	require.Equal(t, writeBallot, record.GetLatest().Ballot, name)
}

func listLastMembers(count int, group placement.GroupID) []placement.NodeID {
	return listGroupNodes(group)[placement.GroupSize-count:]
}

func TestCatchUpDropsAForgedProposalOfARevokedKey(t *testing.T) {
	for name, stopped := range map[string][]placement.NodeID{
		"all nodes run": nil, "dead site": listGroupNodes(1), "8 members": listLastMembers(2, 0),
		"dead site and 9 members": slices.Concat(listGroupNodes(1), listLastMembers(1, 0)),
	} {
		// The liars of the other groups support it.
		c := createInvalidProposal(t, listNodes(placement.MemberSet(0).Add(loneHolder.Member), 0, 1, 2, 3)...)
		c.stopNodes(stopped)
		record := c.catchUpFromEmptyDisk(restartedNode)
		require.Equal(t, writeBallot, record.GetLatest().Ballot, name)
		require.False(t, record.IsAbstaining(), name)
	}
}

// The proposal is chosen: by restartedNode, loneHolder and 2 more members of group 0, and by 4 of group 1.
func TestCatchUpNeverDeniesAChosenProposalOfARevokedKey(t *testing.T) {
	ownHolders, otherHolders := listLastMembers(2, 0), listLastMembers(placement.AcceptMemberCount, 1)
	for name, applyFault := range map[string]func(*testCluster){
		"only the other group answers": func(c *testCluster) { c.stopNodes(ownHolders) },
		"no other holder answers":      func(c *testCluster) { c.stopNodes(slices.Concat(ownHolders, otherHolders)) },
		"the others lost their disks":  func(c *testCluster) { c.replaceNodes(slices.Concat(ownHolders, otherHolders)) },
		"the other group has a later proposal": func(c *testCluster) {
			c.stopNodes(ownHolders)
			c.acceptProposal(register.Ballot{Time: proposalBallot.Time + 1}, otherHolders)
		},
	} {
		c := createInvalidProposal(t, slices.Concat([]placement.NodeID{restartedNode, loneHolder}, ownHolders, otherHolders)...)
		applyFault(c)
		if record := c.catchUpFromEmptyDisk(restartedNode); name == "only the other group answers" {
			require.Equal(t, proposalBallot, record.GetLatest().Ballot)
			require.False(t, record.IsAbstaining())
		} else {
			requireAbstention(t, record, name)
		}
	}
}

// restartedNode receives the same messages as in the case "no other holder answers" above.
func TestRevokedKeyGainsNoWitnessThroughACatchUpWhileTwoGroupsLackMembers(t *testing.T) {
	c := createInvalidProposal(t, loneHolder)
	absent := slices.Concat(listLastMembers(2, 0), listLastMembers(placement.AcceptMemberCount, 1))
	c.stopNodes(absent)
	requireAbstention(t, c.catchUpFromEmptyDisk(restartedNode), "the first restart")

	// The abstaining donor and the liar are no two witnesses either.
	secondNode := placement.NodeID{Member: 2}
	requireAbstention(t, c.catchUpFromEmptyDisk(secondNode), "the second restart")
}

func TestAbstentionPassesToALaterCatchUp(t *testing.T) {
	c := createInvalidProposal(t, loneHolder)
	c.stopNodes(slices.Concat(listLastMembers(1, 0), listLastMembers(placement.AcceptMemberCount, 1)))
	c.replaceNodes([]placement.NodeID{{Member: 8}})
	requireAbstention(t, c.catchUpFromEmptyDisk(restartedNode), "the first restart")
	// Only the abstaining donor still shows that the lone holder may have voted.
	requireAbstention(t, c.catchUpFromEmptyDisk(loneHolder), "the second restart")
}

func TestDistantProposalOfARevokedKeyCausesNoAbstention(t *testing.T) {
	c := createInvalidProposal(t)
	c.acceptProposal(register.Ballot{Time: 1 << 62}, []placement.NodeID{loneHolder})
	c.stopNodes(slices.Concat(listLastMembers(2, 0), listLastMembers(placement.AcceptMemberCount, 1)))
	record := c.catchUpFromEmptyDisk(restartedNode)
	require.Equal(t, writeBallot, record.GetFloor())
}

// Every group has 3 dead members, so the proposal may have an accept quorum, but no write quorum.
func TestOneDonorCannotMakeARecoveringClusterAbstain(t *testing.T) {
	c := createInvalidProposal(t, loneHolder)
	running := listNodes(1<<placement.MinActiveMemberCount-1, 0, 1, 2, 3)
	c.stopNodes(listGroupNodes(0, 1, 2, 3))
	c.startNodes(running)
	for _, node := range running {
		c.services[node].Verifier = invalidSignerVerifier{}
	}
	c.runAttempts()
	for _, node := range running {
		require.True(t, c.services[node].Replica.IsReady(), "node %v", node)
		if record := c.getRecord(node); node.Group != loneHolder.Group {
			require.False(t, record.IsAbstaining(), "node %v", node)
			require.Equal(t, writeBallot, record.GetLatest().Ballot, "node %v", node)
		}
	}
}
