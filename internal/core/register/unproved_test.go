package register

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

// expiredKeyCluster verifies no signature.
type expiredKeyCluster struct{ *scriptedCluster }

func (expiredKeyCluster) GetAuthenticator() Authenticator { return expiredKeyAuthenticator{} }

type expiredKeyAuthenticator struct{ lengthAuthenticator }

func (expiredKeyAuthenticator) VerifySignature([]byte, *Signature, []byte) (Rights, error) {
	return nil, errors.New("the certificate has expired")
}

// runBallotWithScatteredProposals cuts off group 3 if isSiteDown. A write quorum of the others has accepted a delete. In
// each of groupCount groups, holderCount of its voters have replaced it, each by another proposal without a valid signature.
func runBallotWithScatteredProposals(t *testing.T, groupCount, holderCount int, isSiteDown bool) (result *ProposerResult, deleted Value) {
	cluster := newScriptedCluster(t)
	accepted := &Proposal{Ballot: cluster.NewBallot(0), State: State{Value: Value{Version: 1, DeletedAt: 1}}}
	for node := range cluster.clusterMap.AllNodes() {
		switch {
		case node.Group == 3 || node.Member >= placement.WriteMemberCount:
		case int(node.Group) < groupCount && int(node.Member) < holderCount:
			scattered := Value{Version: uint64(node.Member) + 2, DeletedAt: 1}
			cluster.records[node] = Record{Accepted: &Proposal{Ballot: cluster.NewBallot(0), State: State{Value: scattered}}}
		default:
			cluster.records[node] = Record{Accepted: accepted}
		}
	}
	cluster.isCutOff = func(node placement.NodeID) bool { return isSiteDown && node.Group == 3 }
	proposer := NewProposer(expiredKeyCluster{cluster}, cluster.clusterMap, scenarioPath, 0, func() []Command { return nil })
	cluster.runOperation(proposer)
	return proposer.GetResult(), accepted.State.Value
}

func TestScatteredInvalidProposalsBlockNoBallotWhileASiteIsDown(t *testing.T) {
	for _, counts := range [][2]int{{1, 1}, {1, 4}, {1, 8}, {3, 4}, {3, 6}} {
		for _, isSiteDown := range []bool{false, true} {
			result, deleted := runBallotWithScatteredProposals(t, counts[0], counts[1], isSiteDown)
			require.True(t, result.IsChosen, "group and holder counts %v, isSiteDown %t", counts, isSiteDown)
			require.Equal(t, deleted, result.Proposal.State.Value, "group and holder counts %v, isSiteDown %t", counts, isSiteDown)
		}
	}
}

// The 2 other members of each group have missed the delete, and the initial state must not replace it.
func TestUnprovedPromisesNeedAReadQuorumOfOthers(t *testing.T) {
	result, _ := runBallotWithScatteredProposals(t, 3, placement.WriteMemberCount, true)
	require.False(t, result.IsChosen)
}
