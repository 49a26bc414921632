package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubstitutesAreTheProcessesThatServedBeforeTheMove(t *testing.T) {
	sites, groups := make([]Site, 6), make([]Group, 6)
	for index := range groups {
		name := string(rune('a' + index))
		sites[index], groups[index].Site = Site{Name: name, Region: name}, index
	}
	initial, err := NewMap(make([]byte, SaltSize), sites, groups)
	require.NoError(t, err)
	initial.Ranges[0], initial.Ranges[1] = [StripeCount]GroupID{0, 1, 2, 3}, [StripeCount]GroupID{0, 1, 2, 3}
	joined := initial.CreateSuccessor()
	joined.StartMove(0, 0, 4)

	// Member 1 of each group has not inherited the first move.
	moving := joined.CreateSuccessor()
	moving.StartMove(0, 0, 5)
	moving.SetSubstitutes(func(node NodeID) ServingProcess {
		return [GroupSize]ServingProcess{{Life: 7, InheritedVersion: 1}, {Life: 8}}[node.Member]
	})
	require.NoError(t, moving.Validate())
	source, target := GroupID(4), GroupID(5)
	require.True(t, moving.IsSubstitute(0, NodeID{Group: source}, 7))
	require.True(t, moving.IsSubstitute(0, NodeID{Group: target, Member: 1}, 8))
	require.False(t, moving.IsSubstitute(0, NodeID{Group: source, Member: 1}, 8), "it lacks the votes")
	require.False(t, moving.IsSubstitute(0, NodeID{Group: target}, 9), "it has restarted")
	require.False(t, moving.IsSubstitute(0, NodeID{Group: target, Member: 2}, 0), "it did not serve")
	require.False(t, moving.IsSubstitute(1, NodeID{Group: target}, 7), "the key range does not move")

	later := moving.CreateSuccessor()
	later.StartMove(1, 0, target)
	later.SetSubstitutes(func(NodeID) ServingProcess { return ServingProcess{Life: 9} })
	require.True(t, later.IsSubstitute(0, NodeID{Group: target}, 7))
	require.True(t, later.IsSubstitute(1, NodeID{Group: target}, 9))
	require.False(t, later.IsSubstitute(0, NodeID{Group: target}, 9), "it started after the first move")

	finished := later.CreateSuccessor()
	finished.Moves = nil
	finished.SetSubstitutes(nil)
	require.Equal(t, initial.FormatVersion, finished.FormatVersion)
	require.Len(t, moving.Substitutes, 2)
}
