package transport

import "golang.org/x/sys/unix"

// getUnsentByteCount returns 0 if the kernel does not report the count.
func getUnsentByteCount(descriptor uintptr) uint32 {
	count, _ := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQNSD)
	return count
}

// deferPortSelection lets connections from one source address to different
// destinations share a port. If it fails, each connection uses its own port.
func deferPortSelection(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
