package rebalance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/placement"
)

func TestKeyRangeReplacesTwoLostGroupsInTurn(t *testing.T) {
	var sites []placement.Site
	var groups []placement.Group
	for site, region := range "aaabbbccc" {
		sites, groups = append(sites, placement.Site{Region: string(region)}), append(groups, placement.Group{Site: site})
	}
	clusterMap, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	excessive := Change{Lost: Selection{Groups: []placement.GroupID{0, 6, 7, 8}}}
	require.ErrorContains(t, excessive.applyTo(clusterMap.CreateSuccessor()), "expected at most 2")

	clusterMap = clusterMap.CreateSuccessor()
	for _, group := range []placement.GroupID{6, 7, 8} {
		clusterMap.Groups[group].State = placement.GroupRemoved
	}
	for range maxLostGroupCount {
		moves := selectLostMoves(clusterMap, clusterMap.PlanMoves())
		require.NotEmpty(t, moves)
		clusterMap = clusterMap.CreateSuccessor()
		for _, move := range moves {
			clusterMap.StartMove(move.Range, move.Stripe, move.To)
		}
		require.Len(t, clusterMap.Moves, len(moves), "a key range has two moves")
		require.Empty(t, selectLostMoves(clusterMap, clusterMap.PlanMoves()))
		clusterMap.Moves = nil
	}
	for _, index := range listAllRanges() {
		require.Zero(t, countRemovedPrimaries(clusterMap, index))
	}
}
