package background

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

func openEvent() (*os.File, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	return os.NewFile(uintptr(descriptor), "eventfd"), nil
}

// signalEvent reports whether it has made descriptor readable. The poller is edge-triggered and each write is
// an edge, so the counter needs no read. A raw system call does not wake the runtime's monitor thread.
func signalEvent(descriptor uintptr) bool {
	increment := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor,
		uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
	return errno == 0
}
