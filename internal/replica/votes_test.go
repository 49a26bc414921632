package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
	"sharevault/internal/register"
)

// A vote is encoded after the sync, when later requests have reused the pooled memory of its own.
func TestPromiseKeepsItsProposalAfterLaterRequests(t *testing.T) {
	f := newSummaryFixture(t)
	f.GetEpoch = func() (placement.Epoch, bool) { return placement.Epoch{Number: 1}, true }
	f.commitVersion("first", 1)
	f.commitVersion("second", 2)
	f.MarkReady()
	votes := make(chan *register.Vote, 2)
	for _, path := range []string{"first", "second"} {
		request := &register.PrepareRequest{Path: path, Ballot: register.Ballot{Time: 10}}
		f.HandlePrepare(request, func(vote *register.Vote) { votes <- vote })
	}
	versions := []uint64{(<-votes).Latest.State.Version, (<-votes).Latest.State.Version}
	require.ElementsMatch(t, []uint64{1, 2}, versions)
}
