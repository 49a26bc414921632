package tcp

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func startListener(t *testing.T) *Listener {
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func dialListener(t *testing.T, listener *Listener) *net.TCPConn {
	conn, err := Dialer{}.DialVerified(t.Context(), listener.Addr().String(), acceptServer)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

func TestBothEndsSendKeepAlivesWithinAMinute(t *testing.T) {
	listener := startListener(t)
	dialed := dialListener(t, listener)
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	for _, conn := range []*net.TCPConn{dialed, accepted} {
		rawConn, err := conn.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, rawConn.Control(func(descriptor uintptr) {
			enabledFlag, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
			require.NoError(t, err)
			require.Equal(t, 1, enabledFlag)
			idleSeconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			require.NoError(t, err)
			require.Less(t, idleSeconds, 60)
		}))
	}
}

func TestListenerLeavesReservedDescriptorsAndRecovers(t *testing.T) {
	const descriptorLimit = 128
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: original.Max}))
	t.Cleanup(func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_NOFILE, &original)) })
	listener := startListener(t)
	// After a stall, a [Dialer] can leave a second connection in the backlog.
	dialOnce := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	refused := dialOnce()
	var files []*os.File
	for {
		file, err := os.Open(os.DevNull)
		if err != nil {
			require.ErrorIs(t, err, unix.EMFILE)
			break
		}
		files = append(files, file)
	}
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.WriteString(conn, "accepted")
			_ = conn.Close()
		}
	}()
	time.Sleep(2 * acceptRetryDelay) // Accept fails with EMFILE meanwhile.
	require.NoError(t, files[len(files)-1].Close())
	content, err := io.ReadAll(refused)
	require.NoError(t, err)
	require.Empty(t, content)

	for _, file := range files[:len(files)-1] {
		require.NoError(t, file.Close())
	}
	content, err = io.ReadAll(dialOnce())
	require.NoError(t, err)
	require.Equal(t, "accepted", string(content))
}

func acceptServer(Conn) error { return nil }
