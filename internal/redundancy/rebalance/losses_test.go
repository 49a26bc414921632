package rebalance

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/mapsync"
	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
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

func TestBlockingMoveEndsWithItsWholeBatch(t *testing.T) {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 4}, {Site: 5}}
	initial, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, len(groups)), groups)
	require.NoError(t, err)
	copy(initial.Ranges, [][placement.StripeCount]placement.GroupID{{1, 2, 4, 5}, {1, 2, 3, 4}, {1, 2, 4, 5}, {1, 2, 4, 5}})
	beforeLoss := initial.CreateSuccessor()
	beforeLoss.StartMove(0, 0, 0)
	beforeLoss.StartMove(1, 0, 0)
	beforeLoss.StartMove(2, 2, 0)
	afterLoss := beforeLoss.CreateSuccessor()
	afterLoss.Groups[4].State = placement.GroupRemoved
	afterLoss.StartMove(3, 2, 0)
	require.Equal(t, afterLoss.Moves, omitBlockingMoves(afterLoss), "no key range has two removed groups")

	afterLoss.Groups[5].State = placement.GroupRemoved
	require.Equal(t, []placement.Move{{Range: 3, Stripe: 2, From: 4}}, omitBlockingMoves(afterLoss))
}

func TestInheritanceAwaitsNoRemovedTarget(t *testing.T) {
	groups := []placement.Group{{Site: 0}, {Site: 1}, {Site: 2}, {Site: 3}, {Site: 0}, {Site: 4}}
	initial, err := placement.NewMap(make([]byte, placement.SaltSize), make([]placement.Site, 5), groups)
	require.NoError(t, err)
	current := initial.CreateSuccessor()
	current.Groups[0].State = placement.GroupRemoved
	current.Ranges = slices.Repeat([][placement.StripeCount]placement.GroupID{{1, 4, 2, 3}}, placement.RangeCount)
	r := &runner{Session: &Session{current: current, maps: &mapsync.Exchanger{Map: placement.NewLiveMap(current)}}}
	r.StallTimeout = time.Minute
	r.current.StartMove(0, 0, 0)
	r.current.StartMove(1, 0, 5)
	var isAsked [6]atomic.Bool
	r.call = func(_ context.Context, node placement.NodeID, _ protocol.Request, reply codec.Message) error {
		isAsked[node.Group].Store(true)
		*reply.(*ScanReply) = ScanReply{MapVersion: r.current.Version, InheritedVersion: r.current.Version}
		return nil
	}
	require.NoError(t, r.waitForInheritance(t.Context()))
	require.False(t, isAsked[0].Load(), "group 0 is removed")
	require.True(t, isAsked[5].Load())
}

func TestThirdLossNeedsConsentUntilTheEarlierOnesAreReplaced(t *testing.T) {
	var groups []placement.Group
	var sites []placement.Site
	for site := range 7 {
		groups, sites = append(groups, placement.Group{Site: site}), append(sites, placement.Site{Name: strconv.Itoa(site)})
	}
	initial, err := placement.NewMap(make([]byte, placement.SaltSize), sites, groups)
	require.NoError(t, err)
	for index := range initial.Ranges {
		initial.Ranges[index] = [placement.StripeCount]placement.GroupID{0, 1, 2, 5}
	}
	applyLoss := func(change Change, firstRange [placement.StripeCount]placement.GroupID, removed ...placement.GroupID) error {
		next := initial.CreateSuccessor()
		next.Ranges[0] = firstRange
		for _, group := range removed {
			next.Groups[group].State = placement.GroupRemoved
		}
		return change.applyTo(next)
	}
	// The stripe of group 0 may have come from group 4, and await its rebuild.
	unfinished, finished := [...]placement.GroupID{0, 1, 5, 6}, [...]placement.GroupID{0, 1, 5, 3}
	third := Change{Lost: Selection{Groups: []placement.GroupID{5}}}
	require.ErrorContains(t, applyLoss(third, unfinished, 4, 6), "--accept-data-loss")
	require.NoError(t, applyLoss(third, finished, 4, 6))
	require.NoError(t, applyLoss(third, unfinished, 6), "a second loss")
	require.NoError(t, applyLoss(third, unfinished, 4, 5, 6), "a repetition")
	third.AcceptsDataLoss = true
	require.NoError(t, applyLoss(third, unfinished, 4, 6))
}
