package tcp

import "golang.org/x/sys/unix"

// RefuseQueued closes up to maxCount connections that wait to be accepted, and returns their number.
// It takes a fraction of the system calls of Accept and Close, and does not wait.
func (l *Listener) RefuseQueued(maxCount int) (count int) {
	rawConn, err := l.listener.SyscallConn()
	if err != nil {
		return 0
	}
	_ = rawConn.Control(func(descriptor uintptr) { // Fails only after Close.
		for ; count < maxCount; count++ {
			// Neither call blocks. With a raw call the goroutine keeps its processor, for which it
			// would wait behind all other work.
			accepted, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, descriptor, 0, 0, unix.SOCK_CLOEXEC, 0, 0)
			if errno != 0 {
				return
			}
			_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, accepted, 0, 0)
		}
	})
	return count
}
