package tcp

import (
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// deferPortSelection lets connections from one source address to different
// destinations share a port. If it fails, each connection uses its own port.
func deferPortSelection(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// replaceBBR selects loss-based congestion control for a socket whose default is BBR. Every 10 s,
// BBR limits a connection to 4 packets in flight for 200 ms, which delays small messages by up to
// a round trip. A write waits for 28 connections. See journal/congestion-control.md.
func replaceBBR(descriptor uintptr) {
	name, err := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if err != nil || !strings.HasPrefix(name, "bbr") {
		return
	}
	// A process without privileges may always select Reno, and CUBIC only if the system allows it.
	if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // BBR still works.
	}
}

// setBacklog changes the backlog of a listening socket, and keeps the connections that already wait.
func setBacklog(descriptor uintptr, connectionCount int) {
	_ = unix.Listen(int(descriptor), connectionCount) // After an error, the previous backlog applies.
}

func getAcceptQueueLength(descriptor uintptr) int {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Unacked) // For a listening socket, the kernel reports the queue's length here.
}

// pauseListening shuts a listening socket down, which Linux allows until the next listen.
func pauseListening(descriptor uintptr) (resume func(descriptor uintptr, connectionCount int) error) {
	address, err := unix.Getsockname(int(descriptor))
	if err == nil {
		_ = unix.Shutdown(int(descriptor), unix.SHUT_RD) // After an error, the socket still listens.
	}
	return func(descriptor uintptr, connectionCount int) error {
		if address != nil {
			// The socket has kept its port, and this call fails, unless the system had chosen that port.
			_ = unix.Bind(int(descriptor), address)
		}
		return os.NewSyscallError("listen", unix.Listen(int(descriptor), connectionCount))
	}
}
