package register

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// expiredKeyCluster verifies no signature.
type expiredKeyCluster struct{ *scriptedCluster }

func (expiredKeyCluster) GetAuthenticator() Authenticator { return expiredKeyAuthenticator{} }

type expiredKeyAuthenticator struct{ lengthAuthenticator }

func (expiredKeyAuthenticator) VerifySignature([]byte, *Signature, []byte) (Rights, error) {
	return nil, errors.New("the certificate has expired")
}

// Members of group 0 each hold another proposal without a valid signature. Their promises do not count.
func TestScatteredInvalidProposalsBlockABallotWhileASiteIsDown(t *testing.T) {
	runBallot := func(holderCount int, isSiteDown bool) (isChosen bool) {
		cluster := newScriptedCluster(t)
		for node := range cluster.clusterMap.AllNodes() {
			if node.Group == 0 && int(node.Member) < holderCount {
				cluster.records[node] = Record{Accepted: &Proposal{Ballot: cluster.NewBallot(0), State: State{Value: Value{Version: uint64(node.Member) + 1, DeletedAt: 1}}}}
			}
		}
		cluster.isCutOff = func(node placement.NodeID) bool { return isSiteDown && node.Group == 3 }
		proposer := NewProposer(expiredKeyCluster{cluster}, cluster.clusterMap, scenarioPath, 0, func() []Command { return nil })
		cluster.runOperation(proposer)
		return proposer.GetResult().IsChosen
	}
	require.True(t, runBallot(4, false))
	require.True(t, runBallot(1, true))
	knownbugtest.ExpectSymptom(t, "invalid-proposals-or-liar-block-a-path", !runBallot(4, true), "the ballot was chosen")
}
