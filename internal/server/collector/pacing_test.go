package collector

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

// The audit prunes the logs that have run ahead, so their size does not show that the backlog has ended.
func TestLargeBacklogIsPacedUntilItEnds(t *testing.T) {
	f := newFixture(t, 0)
	copies := &storage{directory: t.TempDir(), senders: map[string]*senderLog{}, pacer: new(backlogPacer)}
	copies.space.getSpace = func(string) (int64, int64, error) { return 1 << 40, 1 << 40, nil }
	content, err := os.ReadFile(f.listSegments(f.createOldSegment(testNode, 5, pacingWindow+time.Second))[0].File)
	require.NoError(t, err)
	selectFrames := func(offset int) int {
		frames, _ := copies.selectFrames(testNode, content[offset:], int64(offset))
		return len(frames)
	}
	require.Equal(t, len(content), selectFrames(0), "a small backlog on a large disk")

	copies.logBytes.Store(maxUnpacedLogBytes)
	require.Zero(t, selectFrames(0))
	copies.logBytes.Store(0)
	for offset := 0; offset < len(content); {
		require.True(t, copies.pacer.advanceWindow())
		_, startTime := msglog.FindFrameAfter(content[offset:], int64(offset), time.Time{})
		expectedSize, _ := msglog.FindFrameAfter(content[offset:], int64(offset), startTime.Add(pacingWindow))
		require.Equal(t, expectedSize, selectFrames(offset), "offset %d", offset)
		offset += expectedSize
	}

	require.False(t, copies.pacer.advanceWindow())
	require.False(t, copies.pacer.hasBacklog())
}
