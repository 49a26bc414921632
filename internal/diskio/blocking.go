package diskio

import (
	"syscall"
	"unsafe"
)

// The runtime keeps these two functions available to other modules: go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// readBlocking is pread for bytes that are known not to be in the page cache. It passes the
// processor to another thread at once. In an ordinary system call the runtime would take
// up to 20 ms to do so, and a process with one processor would serve nothing meanwhile.
//
// The stack must not grow between the two runtime calls.
//
//go:nosplit
//go:norace
func readBlocking(descriptor int, buffer []byte, offset int64) (int, syscall.Errno) {
	enterBlockingSystemCall()
	count, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))),
		uintptr(len(buffer)), uintptr(offset), 0, 0)
	exitSystemCall()
	return int(count), errno
}
