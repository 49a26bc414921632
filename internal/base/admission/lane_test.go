package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// settleWindow returns the window of a lane that is always full, after 20 s of the repeated congestions.
func settleWindow(class Class, window float64, congestions ...time.Duration) float64 {
	l := lane{policy: policies[class], window: window}
	target := [...]time.Duration{ClassRead: readTarget, ClassWrite: sheddingTarget}[class]
	for index := range int(20 * time.Second / intervalLength) {
		l.runningCount = int(l.window)
		l.adjustWindow(congestions[index%len(congestions)], target)
	}
	return l.window
}

func TestClientsThatMeetOneCongestionConvergeToOneWindow(t *testing.T) {
	for _, window := range []float64{minWindow, maxWindow} {
		require.InDelta(t, policies[ClassWrite].referenceWindow, settleWindow(ClassWrite, window, 2*sheddingTarget), 1)
	}
}

func TestReadsAreLimitedOnlyAfterWritesAreNearTheirMinimum(t *testing.T) {
	const congestion = readTarget * 9 / 10
	require.EqualValues(t, maxWindow, settleWindow(ClassRead, maxWindow, congestion))
	require.Less(t, settleWindow(ClassWrite, maxWindow, congestion), 4.0*minWindow)
	require.EqualValues(t, minWindow, settleWindow(ClassWrite, maxWindow, time.Second))
}

func TestBriefCongestionLowersNoWindow(t *testing.T) {
	for class := range classCount {
		require.EqualValues(t, maxWindow, settleWindow(class, maxWindow, time.Second, 0, 0))
	}
}

func TestWindowRecoversWhileTheClientIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		congestion := time.Second
		limiter := NewLimiter(func(Class) time.Duration { return congestion })
		runWrites(t, limiter, 10, intervalLength)
		require.EqualValues(t, minWindow, limiter.lanes[ClassWrite].window)
		congestion = 0
		time.Sleep(5 * time.Second)
		for range 1000 { // A wait would be a deadlock.
			require.NoError(t, limiter.AcquireSlot(t.Context(), ClassWrite))
		}
	})
}
