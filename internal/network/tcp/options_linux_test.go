package tcp

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func getCongestionControl(t *testing.T, descriptor int) string {
	name, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	require.NoError(t, err)
	return name
}

func TestOnlyBBRIsReplaced(t *testing.T) {
	for initial, expected := range map[string][]string{"reno": {"reno"}, "bbr": {"cubic", "reno"}} {
		t.Run(initial, func(t *testing.T) {
			descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
			require.NoError(t, err)
			defer unix.Close(descriptor)
			err = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, initial)
			if err != nil {
				t.Skipf("the kernel does not offer %s: %v", initial, err)
			}
			replaceBBR(uintptr(descriptor))
			require.Contains(t, expected, getCongestionControl(t, descriptor))
		})
	}
}

func TestNeitherEndOfAConnectionUsesBBR(t *testing.T) {
	listener := startListener(t)
	dialed, err := Dialer{}.DialVerified(t.Context(), listener.Addr().String(), acceptServer)
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()
	for _, conn := range []*net.TCPConn{dialed.(*net.TCPConn), accepted} {
		rawConn, err := conn.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, rawConn.Control(func(descriptor uintptr) {
			require.NotContains(t, getCongestionControl(t, int(descriptor)), "bbr")
		}))
	}
}
