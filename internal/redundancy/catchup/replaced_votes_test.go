package catchup

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// Four members in each of two groups choose a proposal. The other three of group 0 then accept one later proposal each.
func TestCatchUpForgetsAVoteThatLoneProposalsHaveReplaced(t *testing.T) {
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
	record = catchUp(true)
	knownbugtest.ExpectSymptom(t, "catch-up-forgets-a-replaced-vote", record.GetLatest().Ballot == writeBallot && !record.IsAbstaining(),
		"the latest ballot is %v, and IsAbstaining is %t", record.GetLatest().Ballot, record.IsAbstaining())
}
