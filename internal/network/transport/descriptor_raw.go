//go:build linux && !race

package transport

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The descriptors are non-blocking, so these calls skip the scheduler's system
// call hooks. The hooks wake the runtime's monitor thread, which costs more
// than the call in a mostly idle process. See journal/transport.md.
// Unlike read and write, they also skip the kernel's file layer.

func readDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, descriptor, data, 0)
}

func writeDescriptor(descriptor uintptr, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

func transferBytes(number, descriptor uintptr, data []byte, flags uintptr) (int, error) {
	size, _, errno := syscall.RawSyscall6(number, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
