package register

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
)

func TestConditionNamesTheState(t *testing.T) {
	// The columns are unwritten, readable, soft-deleted, erased, destroyed and purged.
	values := [...]Value{
		{}, {Version: 1}, {Version: 1, DeletedAt: 5, Deletion: DeletionSoft}, {Version: 1, DeletedAt: 5},
		{Version: 1, DeletedAt: 5, Deletion: DeletionDestroyed}, {Version: 1, DeletedAt: 5, Deletion: DeletionPurged},
	}
	created, applied := Outcome{StatusApplied, 1}, Outcome{StatusApplied, 2}
	absent, conflict := Outcome{StatusConflict, 0}, Outcome{StatusConflict, 1}
	for _, test := range []struct {
		state    RequiredState
		version  uint64
		expected [len(values)]Outcome
	}{
		{StateAny, 1, [...]Outcome{absent, applied, applied, applied, applied, applied}},
		{StateAny, 0, [...]Outcome{created, conflict, conflict, conflict, conflict, conflict}},
		{StateReadable, 1, [...]Outcome{absent, applied, conflict, conflict, conflict, conflict}},
		{StatePurgedAsUnwritten, 1, [...]Outcome{absent, applied, applied, applied, applied, absent}},
		{StatePurgedAsUnwritten, 0, [...]Outcome{created, conflict, conflict, conflict, conflict, applied}},
	} {
		sent := makeCheckAndSet(1, test.version)
		sent.RequiredState = test.state
		var command Command
		require.NoError(t, codec.Decode(codec.Encode(&sent), &command))
		for index, value := range values {
			state := State{Value: value}
			require.Equal(t, test.expected[index], state.Apply(&command), "state %d, version %d, value %d", test.state, test.version, index)
			require.Equal(t, test.expected[index], state.Apply(&command), "a retry has the same outcome")
		}
	}
}
