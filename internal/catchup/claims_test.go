package catchup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
	"sharevault/internal/placement"
	"sharevault/internal/protocol"
	"sharevault/internal/register"
	"sharevault/internal/replica"
)

func TestNextPageDoesNotOverwriteAnAcceptedProposal(t *testing.T) {
	requester := newTestService(t)
	requester.Call = func(_ context.Context, _ placement.NodeID, _ protocol.Request, reply codec.Message) error {
		return codec.Decode(codec.Encode(&ConfirmReply{Supports: []Support{SupportAccepted}}), reply)
	}
	paths, transfer := findPathsInFirstBucket(requester, 2), &pull{Service: requester, scope: replica.ScopeAll}
	getBallot := func(index int) register.Ballot { return register.Ballot{Time: register.Timestamp(index + 1)} }
	for index, path := range paths {
		record := &register.Record{Path: path, Committed: register.Proposal{Ballot: getBallot(index)}}
		page := &FetchReply{BucketCount: 1, Records: [][]byte{codec.Encode(record)}}
		require.NoError(t, transfer.mergePage(t.Context(), &FetchRequest{Buckets: make([]KnownRecords, 1)}, page))
	}
	for index, path := range paths {
		record, err := requester.Replica.GetRecord(requester.Map.HashPath(path))
		require.NoError(t, err)
		require.NotNil(t, record.Accepted)
		require.Equal(t, getBallot(index), record.Accepted.Ballot)
	}
}
