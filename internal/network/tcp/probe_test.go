package tcp

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAHostWithoutAnyAnswerIsSilent(t *testing.T) {
	// Nothing accepts the connections, as with a paused process.
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, dialer := listener.Addr().String(), Dialer{ConnectTimeout: time.Minute}
	require.False(t, dialer.IsHostSilent(t.Context(), address))

	// The kernel drops the requests that exceed the listen queue.
	for count := 0; !(Dialer{ConnectTimeout: 200 * time.Millisecond}).IsHostSilent(t.Context(), address); count++ {
		require.Less(t, count, 1<<17)
	}

	require.NoError(t, listener.Close())
	require.False(t, dialer.IsHostSilent(t.Context(), address), "the host refuses")
	require.False(t, dialer.IsHostSilent(t.Context(), "no port"), "the address is invalid")
}
