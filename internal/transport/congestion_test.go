package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyPeriodicPingsMeasureCongestion(t *testing.T) {
	f := newFixture(t)
	f.startServer(handleTestRequest)
	pool := f.startPool(PoolOptions{})
	require.NoError(t, callEcho(t, pool))
	session := pool.findPeer(testNode).foreground.session.Load()
	waitUntil(t, "the first pings are answered", func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		return session.liveness.pongCount >= 2
	})
	require.Zero(t, pool.congestion.sampledAt.Load())
	for range callsPerProbe {
		require.NoError(t, callEcho(t, pool))
	}
	waitUntil(t, "the probe is answered", func() bool { return pool.congestion.sampledAt.Load() != 0 })
}
