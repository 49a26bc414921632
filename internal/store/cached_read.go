package store

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"sharevault/internal/experiment"
)

// ReadAt first tries to read from the page cache without blocking. That needs no
// handoff of the processor, and so does not wake the runtime's monitor thread,
// which costs a mostly idle process more than the read itself.
func (f osFile) ReadAt(buffer []byte, offset int64) (int, error) {
	const maxCachedReadSize = 128 << 10
	if len(buffer) == 0 || len(buffer) > maxCachedReadSize || unsafe.Sizeof(uintptr(0)) < unsafe.Sizeof(offset) || !experiment.On("read") {
		return f.File.ReadAt(buffer, offset)
	}
	var count uintptr
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	err := f.runSystemCall("preadv2", func(descriptor int) error {
		count, _, _ = unix.RawSyscall6(unix.SYS_PREADV2, uintptr(descriptor), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
		return nil
	})
	if err == nil && count == uintptr(len(buffer)) {
		return len(buffer), nil
	}
	return f.File.ReadAt(buffer, offset)
}
