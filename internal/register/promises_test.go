package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
)

// One member has committed a proposal, and another has only accepted it.
func TestPromisesWithAndWithoutSignatureWitnessEachOther(t *testing.T) {
	proposal := Proposal{Ballot: Ballot{Time: 5}, State: State{Value: Value{Version: 1}}}
	proposal.Signature.Signer = SignerID{1}
	var committed, accepted Vote
	require.NoError(t, codec.Decode(codec.Encode(&Vote{Latest: &proposal}), &committed))
	require.NoError(t, codec.Decode(codec.Encode(&Vote{Latest: &proposal, Certificate: []byte{1}}), &accepted))
	require.Zero(t, committed.Latest.Signature)
	require.Equal(t, proposal, *accepted.Latest)

	var sameGroup, otherGroups reportedProposals
	sameGroup.addPromise(0, placement.NodeID{Member: 1}, &committed)
	require.Zero(t, sameGroup.adopted)
	sameGroup.addPromise(0, placement.NodeID{Member: 2}, &accepted)
	require.Equal(t, proposal.State, sameGroup.adopted.State)

	otherGroups.addPromise(0, placement.NodeID{}, &committed)
	otherGroups.addPromise(1, placement.NodeID{Group: 1}, &accepted)
	require.Zero(t, otherGroups.adopted)
	require.Equal(t, proposal, *otherGroups.reports[0].unverified[0].proposal, "the proposal to verify")
}

func TestOrdinaryReadReplyRepeatsNoField(t *testing.T) {
	const now = 1 << 50
	ballot := Ballot{Time: now + 100, Proposer: 1 << 63}
	value := Value{Version: 1, WriteID: [16]byte{1}, CreatedAt: now}
	value.Locations = GetHomeLocations([4]placement.GroupID{1, 2, 3, 4})
	reply := &ReadReply{
		IsReady: true, Floor: ballot, CommittedBallot: ballot, Committed: value,
		Shares: []Share{{WriteID: value.WriteID, Data: []byte{2}}},
	}
	checkRoundTrip(t, reply)
	require.LessOrEqual(t, len(codec.Encode(reply)), 64)
}
