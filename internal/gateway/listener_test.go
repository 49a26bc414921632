package gateway

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/tcp"
)

func startPacedListener(t *testing.T, isRefusing bool) net.Listener {
	t.Helper()
	listener, err := tcp.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return PaceListener(listener, func() bool { return isRefusing })
}

func dialListener(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func acceptConnection(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	conn, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestEveryConnectionIsAcceptedWithoutOverload(t *testing.T) {
	listener := startPacedListener(t, false)
	var conns []net.Conn
	for range handshakesPerProcessor*runtime.GOMAXPROCS(0) + 2 {
		conns = append(conns, dialListener(t, listener))
	}
	time.Sleep(2 * maxHandshakeDelay)
	for _, conn := range conns {
		require.Equal(t, conn.LocalAddr().String(), acceptConnection(t, listener).RemoteAddr().String())
	}
}

func TestOverloadClosesTheConnectionsBehindALateOne(t *testing.T) {
	listener := startPacedListener(t, true)
	dialListener(t, listener)
	refused := dialListener(t, listener)
	time.Sleep(2 * maxHandshakeDelay)
	acceptConnection(t, listener)
	_, err := refused.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestOverloadClosesConnectionsWhileHandshakesWait(t *testing.T) {
	listener := startPacedListener(t, true)
	var waiting net.Conn
	for range handshakesPerProcessor * runtime.GOMAXPROCS(0) {
		dialListener(t, listener)
		waiting = acceptConnection(t, listener)
	}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write([]byte("accepted"))
			_ = conn.Close()
		}
	}()
	readResponse := func() string {
		response, err := io.ReadAll(dialListener(t, listener))
		require.NoError(t, err)
		return string(response)
	}
	require.Empty(t, readResponse())
	require.NoError(t, waiting.Close())
	// The batch of refusals in progress can take the next connection too.
	for attemptCount := 1; readResponse() != "accepted"; attemptCount++ {
		require.Less(t, attemptCount, 100)
	}
}

func TestUselessHandshakeEndsOnlyUnderOverload(t *testing.T) {
	for isRefusing, expected := range map[bool]error{false: nil, true: errLateHandshake} {
		listener := startPacedListener(t, isRefusing)
		_, err := dialListener(t, listener).Write([]byte{1})
		require.NoError(t, err)
		accepted := acceptConnection(t, listener)
		time.Sleep(maxUsefulDelay + maxHandshakeDelay)
		_, err = accepted.Read(make([]byte, 1))
		require.ErrorIs(t, err, expected)
	}
}
