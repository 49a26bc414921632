package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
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

func TestSilentConnectionsDelayTheOthersOfABusyGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processorCount, silentConnectionsPerSecond = 2, 500
		window, startedAt := newHandshakeWindow(processorCount), time.Now()
		for range silentConnectionsPerSecond {
			window.waitUntilOpen()
			window.trackHandshake(0, maxBusyHandshakeTime)
		}
		elapsed := time.Since(startedAt)
		knownbugtest.ExpectSymptom(t, "silent-connections-delay-busy-gateway", elapsed > time.Second,
			"accepting the silent connections of one second took %v", elapsed)
	})
}
