package register

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/tests/seedtest"
)

func TestHotPathKeepsEachResultForItsRetention(t *testing.T) {
	const interval = 1_000_000 / 2700
	var state State
	for number := range uint64(decisionRetention/interval) - 1 {
		command := makePut(number+1, Timestamp(number+1)*interval)
		command.ownsDecisions = true
		require.Equal(t, StatusApplied, state.Apply(&command).Status)
	}
	first := makePut(1, interval)
	require.Equal(t, Outcome{Status: StatusApplied, Version: 1}, state.Apply(&first))
}

func TestFastClockKeepsNoLongListOfResults(t *testing.T) {
	const hour = 3_600_000_000
	var state State
	for number := range uint64(2 * plainDecisionCount) {
		command := makePut(number+1, hour+Timestamp(number))
		command.voterTime, command.ownsDecisions = 1+Timestamp(number), true
		require.Equal(t, StatusApplied, state.Apply(&command).Status)
	}
	require.Len(t, state.Decisions, plainDecisionCount)
}

func TestLongListOfDecisionsIsCompactAndExact(t *testing.T) {
	random := seedtest.GetRandom(t)
	state := State{Decisions: make([]Decision, maxDecisionCount)}
	for index := range state.Decisions {
		state.Decisions[index] = Decision{
			Tag: random.Uint64(), Birth: 1<<51 + Timestamp(random.IntN(1_000_000)), Version: 1<<40 + uint64(index),
		}
	}
	// Two of these, with their histories and a certificate, must fit into the 256 KiB of a request.
	require.Less(t, len(codec.Encode(&state)), 100<<10)

	state.Decisions[1] = Decision{Birth: math.MaxUint64, Version: math.MaxUint64, IsConflict: true}
	state.Decisions[2] = Decision{IsUnverified: true}
	for _, count := range []int{plainDecisionCount, plainDecisionCount + 1, maxDecisionCount} {
		var decoded State
		require.NoError(t, codec.Decode(codec.Encode(&State{Decisions: state.Decisions[:count]}), &decoded))
		require.Equal(t, state.Decisions[:count], decoded.Decisions)
	}
	require.Error(t, codec.Decode(codec.Encode(&State{Decisions: make([]Decision, maxDecisionCount+1)}), new(State)))
}

func TestBatchLeavesTheDecisionsOfItsBaseUnchanged(t *testing.T) {
	base := State{Decisions: make([]Decision, 1, 4)}
	applyBatch := func(number uint64) State {
		proposer := &Proposer{commands: []Command{makePut(number, 10), makePut(number+1, 11)}}
		state, _ := proposer.applyCommands(&base)
		return state
	}
	first, second := applyBatch(1), applyBatch(3)
	require.NotEqual(t, first.Decisions, second.Decisions)
}
