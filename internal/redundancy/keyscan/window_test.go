package keyscan

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/bulk"
	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/storage/replica/replicatest"
)

type fetchFunc func(node placement.NodeID, span Span) ([]placement.KeyID, Position, error)

// listWindows runs a job over all key ranges of groupCount groups.
func listWindows(t *testing.T, groupCount int, fetch fetchFunc) (windows []*Window[placement.KeyID]) {
	clusterMap := replicatest.NewMap(t, groupCount)
	var mutex sync.Mutex
	job := NewJob(&Scanner[placement.KeyID]{
		GetMap:      func() *placement.Map { return clusterMap },
		GetPosition: func(key *placement.KeyID) Position { return GetPosition(*key) },
		FetchPage: func(
			_ context.Context, _ *placement.Map, node placement.NodeID, span Span,
		) ([]placement.KeyID, Position, error) {
			return fetch(node, span)
		},
	}, new(bulk.Shard).ListRanges(), func(_ context.Context, window *Window[placement.KeyID]) ([]struct{}, error) {
		mutex.Lock()
		defer mutex.Unlock()
		windows = append(windows, window)
		return nil, nil
	})
	progress, err := bulk.Run(t.Context(), job, bulk.Options{})
	require.NoError(t, err)
	require.Equal(t, 1.0, progress.Fraction)
	return windows
}

func TestSlowNodesNeitherShortenWindowsNorMissKeys(t *testing.T) {
	// With the real clock, maxPageDuration can end a page early.
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 3000
		keys := keySet{}
		keys.addKeys(rand.New(rand.NewPCG(4, 4)), positionsPerRange/2, 3*positionsPerRange, keyCount)
		// Each group has the same slow members.
		scanWithPageSizes := func(pageKeyCounts ...int) []*Window[placement.KeyID] {
			pageKeyCounts = append(pageKeyCounts, slices.Repeat([]int{256}, placement.GroupSize)...)
			return listWindows(t, 4, func(node placement.NodeID, span Span) (page []placement.KeyID, next Position, err error) {
				span.End, next = min(span.End, max(span.Start, 3*positionsPerRange)), span.End
				end, err := VisitPage(keys, span, func(key placement.KeyID) (Cost, error) {
					page = append(page, key)
					return Cost{ReadCount: MaxPageReadCount / pageKeyCounts[node.Member]}, nil
				})
				if end < span.End {
					next = end
				}
				return page, next, err
			})
		}
		windows := scanWithPageSizes(1, 8, 128, 512)
		require.Len(t, windows, len(scanWithPageSizes()))
		require.ErrorIs(t, windows[0].Errors[placement.NodeID{}], ErrSlowNode, "a node with 1 key in each page must fail")
		for member := range placement.AllMembers.Remove(0).All() {
			var received []placement.KeyID
			for _, window := range windows {
				received = append(received, window.Entries[placement.NodeID{Group: 3, Member: member}]...)
			}
			checkPages(t, [][]placement.KeyID{received}, keyCount, keyCount)
		}
	})
}

// listFailedMembers scans members whose 16 pages each take the given durations.
func listFailedMembers(t *testing.T, pageDurations []time.Duration) (failed placement.MemberSet) {
	for _, window := range listWindows(t, 4, func(node placement.NodeID, span Span) ([]placement.KeyID, Position, error) {
		time.Sleep(pageDurations[node.Member])
		return nil, min(span.Start+End/16, span.End), nil
	}) {
		for node, err := range window.Errors {
			require.ErrorIs(t, err, ErrSlowNode)
			failed = failed.Add(node.Member)
		}
	}
	return failed
}

func TestScanDropsOnlyMembersFarSlowerThanSevenOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		durations := append(slices.Repeat([]time.Duration{time.Second}, 7), 0, 5*time.Second, 10*time.Second)
		require.Equal(t, placement.MemberSet(0).Add(9), listFailedMembers(t, durations))
		durations = append(make([]time.Duration, 6), slices.Repeat([]time.Duration{10 * time.Second}, 4)...)
		require.Zero(t, listFailedMembers(t, durations))
	})
}

func TestLastMemberOfAGroupCannotShortenWindows(t *testing.T) {
	windows := listWindows(t, 12, func(node placement.NodeID, span Span) ([]placement.KeyID, Position, error) {
		if node.Group != 5 {
			return nil, span.End, nil
		} else if node.Member == 0 {
			return nil, span.Start + 1, nil
		}
		return nil, 0, errors.New("node is dead")
	})
	require.Len(t, windows, 3, "one window for each part")
	require.Equal(t, []placement.GroupID{5}, windows[0].ListUnavailableGroups())
}

func TestFullNodesSendFewPagesBeyondTheirWindows(t *testing.T) {
	const groupCount = 60
	clusterMap := replicatest.NewMap(t, groupCount)
	var mutex sync.Mutex
	var pageCount, discardedCount int
	// Each key range of a node takes 2 pages.
	windows := listWindows(t, groupCount, func(node placement.NodeID, span Span) ([]placement.KeyID, Position, error) {
		for index := span.Start.GetRange(); Position(index)*positionsPerRange < span.End; index++ {
			if clusterMap.KeepsRange(node.Group, index) {
				mutex.Lock()
				defer mutex.Unlock()
				if pageCount++; index > span.Start.GetRange()+1 {
					discardedCount++
				}
				return nil, min(max(span.Start, Position(index)*positionsPerRange)+positionsPerRange/2, span.End), nil
			}
		}
		return nil, span.End, nil
	})
	require.NotEmpty(t, windows)
	require.Positive(t, pageCount)
	require.Zero(t, discardedCount, "pages of key ranges far beyond the start of their request")
}
