package refresh

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/core/codec"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/core/protocol"
)

func createNeeds(nodeCount, level int, dueCount uint32) (needs []nodeNeed) {
	for index := range nodeCount {
		need := nodeNeed{node: placement.NodeID{Group: placement.GroupID(100*level + index)}}
		need.reply.Counts[level] = dueCount
		needs = append(needs, need)
	}
	return needs
}

func TestFalseBacklogOfOneNodeLeavesHalfOfTheRenewalRate(t *testing.T) {
	const nodeCount = 600
	liar := createNeeds(1, 0, math.MaxUint32)
	liar[0].reply.Counts[1] = math.MaxUint32
	dealer := &Dealer{Call: func(_ context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
		write := ListedWrite{Path: fmt.Sprint(node == liar[0].node)}
		reply.(*MarginReply).Writes = slices.Repeat([]ListedWrite{write}, int(request.(*MarginRequest).Limit))
		return nil
	}}
	for _, maxRate := range []float64{1, 40, 160, 500} {
		r := renewal{RenewalOptions: RenewalOptions{MinSpareCount: 1, MaxSecretsPerSecond: maxRate}}
		needs := slices.Concat(liar, createNeeds(10, 1, 36_000))
		limit := int(r.computeRate(needs, nodeCount) * batchDuration.Seconds())
		counts := map[string]int{}
		for _, target := range r.takeTargets(t.Context(), dealer, needs, limit) {
			counts[target.Path]++
		}
		require.GreaterOrEqual(t, counts["false"], limit*45/100, "targets of honest nodes at a rate of %v", maxRate)
		require.Positive(t, counts["false"])
		require.LessOrEqual(t, counts["true"], limit/2, "targets of the liar at a rate of %v", maxRate)
	}
}

func TestRenewalRateFollowsTheBacklog(t *testing.T) {
	const nodeCount = 600
	isOverloaded := false
	r := renewal{RenewalOptions: RenewalOptions{
		MinSpareCount: 1, MaxSecretsPerSecond: 500, IsOverloaded: func() bool { return isOverloaded },
	}}
	verifyRate := func(description string, expected float64, needs ...[]nodeNeed) {
		t.Helper()
		require.InDelta(t, expected, r.computeRate(slices.Concat(needs...), nodeCount), 0.01, description)
	}
	verifyRate("a tenth of the nodes with little work", 5, createNeeds(60, 1, 10))
	verifyRate("two full nodes", 120, createNeeds(2, 1, 36_000), createNeeds(30, 2, 36_000))
	verifyRate("the end of their backlog", 120, createNeeds(2, 1, 100))
	verifyRate("no backlog", 1, createNeeds(2, 1, 0))
	verifyRate("a node of five times the size", 300, createNeeds(1, 1, 180_000))
	verifyRate("items without a spare", 100, createNeeds(2, 0, 10))
	verifyRate("the maximum", 500, createNeeds(50, 0, 10))
	isOverloaded = true
	verifyRate("overload", 50, createNeeds(50, 0, 10))
	isOverloaded, r.MaxSecretsPerSecond = false, 1000
	verifyRate("a raised maximum", 200, createNeeds(2, 1, 10))
}

func TestRenewalTakesTheFewestSparesFirst(t *testing.T) {
	// Each node has 30 listable writes, whose path is their level.
	dealer := &Dealer{Call: func(_ context.Context, _ placement.NodeID, request protocol.Request, reply codec.Message) error {
		asked, answer := request.(*MarginRequest), reply.(*MarginReply)
		for range min(asked.Limit, 30) {
			answer.Writes = append(answer.Writes, ListedWrite{Path: string('0' + rune(asked.Level))})
		}
		return nil
	}}
	r := &renewal{RenewalOptions: RenewalOptions{MinSpareCount: 2}}
	for limit, expected := range map[int]map[Target]int{
		20:  {{Path: "0", MayRestoreItems: true}: 20},
		100: {{Path: "0", MayRestoreItems: true}: 60, {Path: "1"}: 40},
		500: {{Path: "0", MayRestoreItems: true}: 60, {Path: "1"}: 60, {Path: "2"}: 60},
	} {
		var needs []nodeNeed
		for level := range 4 {
			needs = append(needs, createNeeds(2, level, 1000)...)
		}
		actual := map[Target]int{}
		for _, target := range r.takeTargets(t.Context(), dealer, needs, limit) {
			actual[target]++
		}
		require.Equal(t, expected, actual, "limit %d", limit)
	}
}

func TestRestorationNeverFetchesEnoughForTheSecret(t *testing.T) {
	for missingCount := 1; missingCount <= 2*placement.StripeCount; missingCount++ {
		c := newMemoryCluster(t)
		writeID := c.commitWrite(dueAge, isAnyNode)
		for index := range missingCount {
			require.NoError(t, c.getReplica(index%placement.StripeCount, index/placement.StripeCount).RemoveItem(c.layout.Key, writeID))
		}
		var hasFetched atomic.Bool
		c.dealer.Call = func(ctx context.Context, node placement.NodeID, request protocol.Request, reply codec.Message) error {
			hasFetched.CompareAndSwap(false, request.GetType() == protocol.TypeRefreshFetch)
			return c.callHolder(ctx, node, request, reply)
		}
		_, err := c.dealer.RefreshPath(t.Context(), Target{Path: testPath, MayRestoreItems: true})
		require.NoError(t, err)
		require.Equal(t, missingCount < placement.ShareThreshold, hasFetched.Load(), "%d items are missing", missingCount)
	}
}
