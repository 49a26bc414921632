package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/placement"
)

func TestOnlyAHostWithoutAnyAnswerIsSilent(t *testing.T) {
	f := newFixture(t)
	// Nothing accepts the connections, as with a paused process.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.address.Store(new(listener.Addr().String()))
	pool := f.startPool(PoolOptions{})
	require.False(t, pool.IsHostSilent(t.Context(), placement.NodeID{}, time.Minute))

	// The kernel drops the requests that exceed the listen queue.
	for probeCount := 0; !pool.IsHostSilent(t.Context(), placement.NodeID{}, 200*time.Millisecond); probeCount++ {
		require.Less(t, probeCount, 1<<17)
	}

	require.NoError(t, listener.Close())
	require.False(t, pool.IsHostSilent(t.Context(), placement.NodeID{}, time.Minute), "the host refuses")
	f.address.Store(new("no port"))
	require.False(t, pool.IsHostSilent(t.Context(), placement.NodeID{}, time.Minute), "the address is invalid")
}
