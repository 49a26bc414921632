package transport

import (
	"errors"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/tests/knownbugtest"
)

// Each address may have one handshake, because the server allows as many connections as there are addresses.
func TestSixteenAddressesOccupyAllHandshakes(t *testing.T) {
	f := newFixture(t)
	server, err := Listen("127.0.0.1:0", f.issueNodeCredentials(testNode, 1), handleTestRequest, ServerOptions{maxConnectionCount: handshakeShareDivisor})
	require.NoError(t, err)
	defer server.Close()
	f.address.Store(new(server.GetAddress()))
	for index := range byte(handshakeShareDivisor) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2+index)}}
		silent, err := dialer.DialContext(t.Context(), "tcp", server.GetAddress())
		require.NoError(t, err)
		defer silent.Close()
	}
	_, err = f.dialTLS(nil)
	knownbugtest.ExpectSymptom(t, "handshakes-can-be-occupied", err != nil && !errors.Is(err, os.ErrDeadlineExceeded),
		"the handshake of a valid client returned the error %v", err)
}
