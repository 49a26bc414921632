package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// fillWindow starts handshakes until window is closed.
func fillWindow(window *handshakeWindow, roundTripTime time.Duration) (started []*handshake) {
	for window.isOpen() {
		started = append(started, window.trackHandshake(roundTripTime, maxBusyHandshakeTime))
	}
	return started
}

func TestHandshakeCountsUntilTheCallerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newHandshakeWindow(2)
		started := fillWindow(window, 0)
		require.Len(t, started, 2*handshakesPerProcessor)
		started[0].recordRead()
		started[0].recordWrite()
		require.False(t, window.isOpen())
		started[0].recordRead()
		require.True(t, window.isOpen())
		started[0].recordRead()
		started[0].stopCounting()
		require.Len(t, fillWindow(window, 0), 1)
	})
}

func TestUnansweredHandshakesLeaveAMinimumRate(t *testing.T) {
	for maxTime, expectedRate := range map[time.Duration]int{maxBusyHandshakeTime: 100, maxIdleHandshakeTime: 1000} {
		synctest.Test(t, func(t *testing.T) {
			window, startedAt := newHandshakeWindow(1), time.Now()
			for range expectedRate + 1 {
				window.waitUntilOpen()
				window.trackHandshake(0, maxTime)
			}
			require.Equal(t, time.Second, time.Since(startedAt))
		})
	}
}

func TestDistantCallersGetAThousandHandshakesASecondFromEachProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, roundTripTime := range []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 300 * time.Millisecond} {
			concurrentCount := len(fillWindow(newHandshakeWindow(1), roundTripTime))
			require.Greater(t, float64(concurrentCount)/roundTripTime.Seconds(), 1000.0, "round trip of %v", roundTripTime)
		}
	})
}

// measureAccepts returns the time in which a busy gateway with 2 processors accepts connectionCount connections.
// Each sends its ClientHello after helloDelay, and never answers.
func measureAccepts(window *handshakeWindow, connectionCount int, helloDelay time.Duration) time.Duration {
	startedAt := time.Now()
	for range connectionCount {
		window.waitUntilOpen()
		started := window.trackHandshake(0, maxBusyHandshakeTime)
		started.discountSilence()
		time.AfterFunc(helloDelay, started.recordWrite)
	}
	return time.Since(startedAt)
}

func TestSilentConnectionsDoNotDelayTheOthersOfABusyGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const silentConnectionsPerSecond = 500
		window := newHandshakeWindow(2)
		require.Less(t, measureAccepts(window, silentConnectionsPerSecond, time.Hour), time.Second)
		require.LessOrEqual(t, measureAccepts(window, silentConnectionsPerSecond, time.Hour), time.Second/3)
	})
}

func TestCallersThatLackCPUTimeKeepTheLowRate(t *testing.T) {
	for _, helloDelay := range []time.Duration{time.Millisecond, silenceTime / 2, silenceTime + maxBusyHandshakeTime} {
		synctest.Test(t, func(t *testing.T) {
			const connectionsPerSecond, duration = 200, 5 * time.Second
			elapsed := measureAccepts(newHandshakeWindow(2), connectionsPerSecond*int(duration.Seconds())+1, helloDelay)
			require.Equal(t, duration, elapsed, "delay of %v", helloDelay)
		})
	}
}

func TestCallerThatStallsAgainKeepsTheLowRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionsPerSecond = 200
		window := newHandshakeWindow(2)
		measureAccepts(window, 1, silenceTime)
		time.Sleep(time.Second)
		require.Equal(t, 3*time.Second, measureAccepts(window, 3*connectionsPerSecond+1, time.Hour))
	})
}
