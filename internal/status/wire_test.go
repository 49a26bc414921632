package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sharevault/internal/codec"
)

func TestReplyHasTheVersionOfItsRequest(t *testing.T) {
	node := &Node{Incarnation: 3, Counters: Counters{AwaitingRepairCount: 9, AwaitingReplacementCount: 4, UnverifiedStripeCount: 5}}
	require.Equal(t, node, decodeReply(EncodeReply(node, []byte{replyVersion})))

	version1, expected := EncodeReply(node, nil), &Node{Incarnation: 3, Counters: Counters{AwaitingRepairCount: 9}}
	require.NoError(t, codec.Decode(version1, new(Node)))
	require.Equal(t, expected, decodeReply(version1))
	require.Nil(t, decodeReply(version1[:len(version1)-1]))
}
