package gateway

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/network/tcp"
)

type fixedLoad struct{ isOverloaded, isShedding bool }

func (l fixedLoad) IsOverloaded() bool { return l.isOverloaded }
func (l fixedLoad) IsShedding() bool   { return l.isShedding }

// createStaleConnection returns a listener, and a connection that has waited for longer than maxAcceptDelay.
func createStaleConnection(t *testing.T, isOverloaded bool) (net.Listener, net.Conn) {
	t.Helper()
	listener, err := tcp.Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	conn := dialListener(t, listener)
	time.Sleep(2 * maxAcceptDelay)
	return PaceListener(listener, fixedLoad{isOverloaded: isOverloaded}), conn
}

func dialListener(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestStaleConnectionIsAcceptedWithoutOverload(t *testing.T) {
	listener, stale := createStaleConnection(t, false)
	dialListener(t, listener)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.Equal(t, stale.LocalAddr().String(), accepted.RemoteAddr().String())
}

func TestOverloadClosesStaleConnectionsAndAcceptsNewOnes(t *testing.T) {
	listener, stale := createStaleConnection(t, true)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			_, _ = accepted.Write([]byte("accepted"))
			_ = accepted.Close()
		}
	}()
	readResponse := func(conn net.Conn) string {
		response, err := io.ReadAll(conn)
		require.NoError(t, err)
		return string(response)
	}
	require.Empty(t, readResponse(stale))
	// On a slow machine, a new connection can become stale too.
	for attemptCount := 1; readResponse(dialListener(t, listener)) != "accepted"; attemptCount++ {
		require.Less(t, attemptCount, 100)
	}
}

func TestHandshakeRateIsLimitedOnlyUnderOverload(t *testing.T) {
	const attemptCount = 2 * handshakeBurst
	for _, testCase := range []struct {
		load          fixedLoad
		acceptDelay   time.Duration
		expectedCount int
	}{
		{fixedLoad{}, 0, attemptCount},
		{fixedLoad{}, lateAcceptDelay, handshakeBurst},
		{fixedLoad{isOverloaded: true}, 0, handshakeBurst + steadyHandshakeBurst},
		{fixedLoad{isOverloaded: true, isShedding: true}, 0, steadyHandshakeBurst},
	} {
		synctest.Test(t, func(t *testing.T) {
			listener, admittedCount := PaceListener(nil, testCase.load).(pacedListener), 0
			for range attemptCount {
				if listener.admitConnection(testCase.acceptDelay) {
					admittedCount++
				}
			}
			require.Equal(t, testCase.expectedCount, admittedCount, "%+v", testCase)
			time.Sleep(time.Second / 10)
			require.True(t, listener.admitConnection(testCase.acceptDelay))
		})
	}
}
