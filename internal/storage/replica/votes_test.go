package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/storage/replica"
)

// immediateStorage lets a test keep a vote for as long as a slow sync would.
type immediateStorage struct{ replica.Storage }

func (immediateStorage) OnDurable(callback func()) { callback() }

func TestPromiseKeepsItsProposalAfterLaterRequests(t *testing.T) {
	f := newReadFixture(t)
	f.Storage = immediateStorage{f.Storage}
	f.commitVersion("a", 1)
	var promise *register.Vote
	request := &register.PrepareRequest{Path: "a", Ballot: register.Ballot{Time: 2}}
	f.HandlePrepare(request, func(vote *register.Vote) { promise = vote })
	require.EqualValues(t, 1, promise.Latest.State.Version)
	expected := codec.Encode(promise)
	f.commitVersion("b", 5)
	f.commitVersion("a", 3)
	require.Equal(t, expected, codec.Encode(promise))
}
