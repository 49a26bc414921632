package tcp

import "golang.org/x/sys/unix"

// deferPortSelection lets connections from one source address to different
// destinations share a port. If it fails, each connection uses its own port.
func deferPortSelection(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
