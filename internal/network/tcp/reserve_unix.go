//go:build unix

package tcp

import (
	"net"

	"golang.org/x/sys/unix"
)

const (
	// The highest descriptors are reserved for files and outbound connections:
	// RLIMIT_NOFILE / reserveDivisor of them, and at most maxReserveCount.
	reserveDivisor  = 8
	maxReserveCount = 512
)

// hasReservedDescriptor needs no count of open files, because the kernel assigns the lowest
// free descriptor. It reads the limit each time, because prlimit can change it.
func hasReservedDescriptor(conn *net.TCPConn) (isReserved bool) {
	var limit unix.Rlimit
	rawConn, err := conn.SyscallConn()
	if err == nil && unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		_ = rawConn.Control(func(descriptor uintptr) { // Fails only on a closed connection.
			isReserved = uint64(descriptor) >= limit.Cur-min(limit.Cur/reserveDivisor, maxReserveCount)
		})
	}
	return isReserved
}
