package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// Four members in each of two groups choose a proposal. The other three of group 0 then accept one later proposal each.
func TestCatchUpAbstainsForAVoteThatLoneProposalsHaveReplaced(t *testing.T) {
	catchUp := func(replacesVotes bool) register.Record {
		holders := listGroupNodes(0)[:placement.AcceptMemberCount]
		c := createInvalidProposal(t, slices.Concat(holders, listLastMembers(placement.AcceptMemberCount, 1))...)
		for index := 1; replacesVotes && index < len(holders); index++ {
			c.acceptProposal(register.Ballot{Time: proposalBallot.Time + register.Timestamp(index)}, holders[index:index+1])
		}
		return c.catchUpFromEmptyDisk(restartedNode)
	}
	record := catchUp(false)
	require.Equal(t, proposalBallot, record.GetLatest().Ballot)
	require.False(t, record.IsAbstaining())
	record = catchUp(true)
	require.Equal(t, writeBallot, record.GetLatest().Ballot)
	require.True(t, record.IsAbstaining())
	require.True(t, record.Unconfirmed.Ballot.IsAbove(proposalBallot))
}

// The liar is the first donor, and the node learns the commit below its proposal from the same record.
func TestLoneProposalAboveAConfirmedCommitCausesNoAbstention(t *testing.T) {
	c := createInvalidProposal(t, loneHolder)
	c.replaceNodes([]placement.NodeID{restartedNode})
	service := c.services[restartedNode]
	service.Verifier = invalidSignerVerifier{}
	_, err := service.pullRecords(t.Context(), loneHolder, service.allRanges, replica.ScopeAll, isDonor)
	require.NoError(t, err)
	require.Equal(t, writeBallot, c.getRecord(restartedNode).Committed.Ballot)
	require.False(t, c.getRecord(restartedNode).IsAbstaining())
}
