package status

import (
	"strings"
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

// Commands print these fields before the accusations, which a line feed could forge and an escape sequence hide.
func TestReplyTextIsShortAndPrintable(t *testing.T) {
	for text, expected := range map[string]string{
		"disk full":                  "disk full",
		"full\nnode 1/1 sent\x1b[8m": "full?node 1/1 sent?[8m",
		"\u202e\xff":                 "??",
		strings.Repeat("a", 1<<20):   strings.Repeat("a", 128),
	} {
		node := decodeReply(EncodeReply(&Node{Version: text, StorageProblem: text}, []byte{replyVersion}))
		if node == nil || node.Version != expected || node.StorageProblem != expected {
			t.Errorf("reply with text %.40q does not decode to %q", text, expected)
		}
	}
}
