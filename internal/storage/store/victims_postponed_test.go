package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGarbageThatAPostponedSegmentRetainsCompactsNoOtherSegment(t *testing.T) {
	const mebibyte = 1 << 20
	now := time.Now()
	for name, retaining := range map[string][]*segment{
		"obsolete values": {{usedBytes: 16 * mebibyte, liveBytes: mebibyte}},
		"tombstones": {
			{usedBytes: 2 * mebibyte, liveBytes: mebibyte},
			{usedBytes: 16 * mebibyte, tombstoneBytes: 16 * mebibyte, maxDeletionSegment: 2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &Store{options: Options{minSegmentSize: mebibyte}, segments: map[segmentNumber]*segment{}}
			retaining[0].retryTime, retaining[0].hasObsoleteValues = now.Add(readRetryInterval), true
			dense := &segment{usedBytes: 16 * mebibyte, liveBytes: 16*mebibyte - 100, hasObsoleteValues: true}
			for index, added := range append(retaining, dense) {
				added.number, added.isSealed, added.size = segmentNumber(index+1), true, added.usedBytes
				s.segments[added.number] = added
				s.usedBytes += added.usedBytes
				s.statistics.LiveBytes += added.liveBytes
			}
			victims, nextTime := s.chooseVictims(now)
			require.Empty(t, victims, "compaction would copy 16 MiB to free 100 bytes")
			require.Equal(t, now.Add(readRetryInterval), nextTime)

			dense.liveBytes -= 8 * mebibyte
			s.statistics.LiveBytes -= 8 * mebibyte
			victims, _ = s.chooseVictims(now)
			require.Len(t, victims, 1)
			require.Same(t, dense, victims[0].segment)

			victims, _ = s.chooseVictims(nextTime)
			require.Len(t, victims, 1)
			require.Same(t, retaining[0], victims[0].segment)
		})
	}
}
