package repair

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

// Only the first helper sends the birth and the digests of the other slots, which the sum does not check.
func TestTargetStoresNoMetadataOfALyingHelper(t *testing.T) {
	for name, falsifyMetadata := range map[string]func(metadata []byte) []byte{
		"first byte": func(metadata []byte) []byte { metadata[0]++; return metadata },
		"last byte":  func(metadata []byte) []byte { metadata[len(metadata)-1]++; return metadata },
		"omitted":    func([]byte) []byte { return nil },
		"too long":   func(metadata []byte) []byte { return append(metadata, 0) },
	} {
		g := newGroupWithSecrets(t, [][]byte{[]byte("secret")})
		g.enableRepairs()
		write, liarIndex, replyCount := g.names[0], 0, 0
		g.wrapCalls(func(
			ctx context.Context, call CallFunc, node placement.NodeID, request protocol.Request, reply codec.Message,
		) error {
			err := call(ctx, node, request, reply)
			if err != nil || request.GetType() != protocol.TypeContribute {
				return err
			}
			if replyCount++; replyCount-1 == liarIndex {
				var terms batch[contribution, *contribution]
				require.NoError(t, codec.Decode(reply.(*Envelope).Sealed, &terms))
				terms.elements[0].metadata = falsifyMetadata(terms.elements[0].metadata)
				reply.(*Envelope).Sealed = codec.Encode(&terms)
			}
			return nil
		})
		home := g.agents[placement.GetPositions(write.Key, 0)[0]]
		expected, _ := home.Replica.GetItem(write.Key, write.WriteID)
		require.NoError(t, home.Replica.RemoveItem(write.Key, write.WriteID))
		// The last step has no liar.
		for ; liarIndex <= 3; liarIndex, replyCount = liarIndex+1, 0 {
			require.False(t, home.Replica.HasItem(write.WriteID), "%s of helper %d", name, liarIndex-1)
			home.repairStripes(t.Context(), g.view, []stripeID{{Key: write.Key}})
		}
		actual, _ := home.Replica.GetItem(write.Key, write.WriteID)
		require.Equal(t, expected, actual, name)
		require.EqualValues(t, 3, home.digestMismatchCount.Load(), name)
	}
}
