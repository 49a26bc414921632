package transport

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCallTableBehavesLikeAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, expected := callTable{lastID: rapid.Uint32().Draw(t, "lastID")}, map[uint32]time.Duration{}
		issuedIDs := []uint32{0}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				id, sentAt := table.allocateID(), time.Duration(len(issuedIDs))
				require.NotContains(t, issuedIDs[1:], id)
				table.addCall(outstandingCall{onReply: func([]byte, error) {}, sentAt: sentAt, id: id})
				expected[id], issuedIDs = sentAt, append(issuedIDs, id)
			},
			"take": func(t *rapid.T) {
				id := rapid.SampledFrom(issuedIDs).Draw(t, "id")
				call, isFound := table.takeCall(id)
				require.Equal(t, expected[id] != 0, isFound)
				require.Equal(t, expected[id], call.sentAt)
				delete(expected, id)
			},
			"": func(t *rapid.T) {
				var ids []uint32
				for call := range table.iterateCalls() {
					ids = append(ids, call.id)
				}
				require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), ids)
				require.Len(t, expected, table.count)
			},
		})
	})
}
