package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMedianDelayFollowsMostRepliesAndExpires(t *testing.T) {
	const delay = 200 * time.Millisecond
	var tracker medianDelay
	tracker.median.Options = medianDelayOptions
	addSamples := func(latePerTen int) {
		for index := range 5000 {
			if index%10 < latePerTen {
				tracker.addSample(0, delay)
			} else {
				tracker.addSample(0, 0)
			}
		}
	}
	addSamples(4)
	require.Less(t, tracker.getMedian(0), 2*time.Millisecond, "one slow site of four")
	addSamples(7)
	require.InEpsilon(t, delay, tracker.getMedian(0), 0.1)
	const later = maxReplyDelayAge + 2*delay
	for range replyBlockSize {
		tracker.addSample(later, 0)
		require.Zero(t, tracker.getMedian(later), "few replies do not revive the median")
	}
}
