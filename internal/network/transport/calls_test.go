package transport

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallTableMatchesAMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[uint32]time.Duration{}
	table := callTable{lastID: math.MaxUint32 - 1000}
	var usedIDs []uint32
	isUsed := map[uint32]bool{}
	for step := range time.Duration(20000) {
		if random.IntN(3) == 0 || len(usedIDs) == 0 {
			id := table.allocateID()
			require.False(t, isUsed[id], "identifier %d repeats", id)
			table.addCall(outstandingCall{onReply: func([]byte, error) {}, sentAt: step, id: id})
			expected[id], isUsed[id], usedIDs = step, true, append(usedIDs, id)
			continue
		}
		// Most identifiers belong to calls that have ended, as that of a late reply does.
		id := usedIDs[len(usedIDs)-1-random.IntN(min(len(usedIDs), 100))]
		expectedTime, isExpected := expected[id]
		call, isFound := table.removeCall(id)
		delete(expected, id)
		require.Equal(t, isExpected, isFound)
		require.Equal(t, expectedTime, call.sentAt)
	}
	actual := map[uint32]time.Duration{}
	for call := range table.iterateCalls() {
		actual[call.id] = call.sentAt
	}
	require.Equal(t, expected, actual)
	require.Len(t, expected, table.callCount)
}
