package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/core/sharing"
)

func TestInheritedProposalBecomesAVoteUnlessAHigherBallotIsPromised(t *testing.T) {
	for _, promises := range [][]register.Ballot{nil, {{Time: 2}}} {
		f := newSummaryFixture(t)
		f.GetEpoch = func() (placement.Epoch, bool) { return placement.Epoch{Number: 1}, true }
		name := sharing.WriteName{Key: f.Map.HashPath("a"), WriteID: getTestWriteID("a", 1)}
		proposal := &register.Proposal{Ballot: register.Ballot{Time: 1}, State: register.State{Value: register.Value{Version: 1, WriteID: name.WriteID}}}
		hasVote := func() bool {
			query, durable := &register.VoteQuery{Names: []sharing.WriteName{name}}, make(chan struct{})
			f.HandleVoteQuery(query)
			f.Storage.OnDurable(func() { close(durable) })
			<-durable
			return f.HandleVoteQuery(query).Reports[0].Proposal != nil
		}
		require.NoError(t, f.MergeRecord(&register.Record{Path: "a", Accepted: proposal}))
		require.False(t, hasVote(), "vote before the end of the catch-up")
		require.NoError(t, f.MergeRecord(&register.Record{Path: "a", Promises: promises}))
		f.MarkReady()
		require.Equal(t, promises == nil, hasVote())
	}
}
