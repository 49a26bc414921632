package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each address may have one handshake, because the server allows as many connections as there are addresses.
func TestSilentAddressesExcludeNoValidClient(t *testing.T) {
	f := newFixture(t)
	server, err := Listen("127.0.0.1:0", f.issueNodeCredentials(testNode, 1), handleTestRequest, ServerOptions{maxConnectionCount: handshakeShareDivisor})
	require.NoError(t, err)
	defer server.Close()
	f.address.Store(new(server.GetAddress()))
	established := f.startPool(PoolOptions{})
	require.NoError(t, callEcho(t, established))
	for index := range byte(2 * handshakeShareDivisor) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2+index)}}
		silent, err := dialer.DialContext(t.Context(), "tcp", server.GetAddress())
		require.NoError(t, err)
		defer silent.Close()
	}
	require.NoError(t, callEcho(t, f.startPool(PoolOptions{})))
	require.NoError(t, callEcho(t, established))
	server.mutex.Lock()
	defer server.mutex.Unlock()
	require.LessOrEqual(t, server.handshakeCount, handshakeShareDivisor/allHandshakesDivisor)
}
