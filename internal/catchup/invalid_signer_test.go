package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/knownbugtest"
	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// invalidSignerVerifier takes every signature for a true one of a revoked key with all rights.
type invalidSignerVerifier struct{ distrustingVerifier }

func (v invalidSignerVerifier) VerifySignature([]byte, *register.Signature, []byte) (register.Rights, error) {
	return v, register.ErrInvalidSigner
}

func (invalidSignerVerifier) MayPropose(string) bool                   { return true }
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

// catchUpFromEmptyDisk returns the ballot of the latest proposal of restartedNode once that is ready.
func (c *testCluster) catchUpFromEmptyDisk() register.Ballot {
	c.replaceNodes([]placement.NodeID{restartedNode})
	c.services[restartedNode].Verifier = invalidSignerVerifier{}
	require.NoError(c.t, c.services[restartedNode].AttemptCatchUp(c.t.Context()))
	require.True(c.t, c.services[restartedNode].Replica.IsReady())
	return c.getRecord(restartedNode).GetLatest().Ballot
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
		require.Equal(t, writeBallot, c.catchUpFromEmptyDisk(), name)
	}
}

// The proposal is chosen: by restartedNode, loneHolder and 2 more members of group 0, and by 4 of group 1.
func TestCatchUpKeepsAChosenProposalOfARevokedKey(t *testing.T) {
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
		require.Equal(t, proposalBallot, c.catchUpFromEmptyDisk(), name)
	}
}

// restartedNode receives the same messages as in the case "no other holder answers" above.
func TestRevokedKeyProposesThroughACatchUpWhileTwoGroupsLackMembers(t *testing.T) {
	c := createInvalidProposal(t, loneHolder)
	c.stopNodes(slices.Concat(listLastMembers(2, 0), listLastMembers(placement.AcceptMemberCount, 1)))
	ballot := c.catchUpFromEmptyDisk()
	knownbugtest.ExpectSymptom(t, "k29-invalid-key-through-a-liar", ballot == proposalBallot, "the latest ballot is %v", ballot)
}
