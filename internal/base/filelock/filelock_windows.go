package filelock

import (
	"errors"
	"math"

	"golang.org/x/sys/windows"
)

// LockDescriptor locks an open file. It fails for a directory.
func LockDescriptor(descriptor int, mode Mode) error {
	var flags uint32
	if !mode.IsShared {
		flags |= windows.LOCKFILE_EXCLUSIVE_LOCK
	}
	if mode.IsNonBlocking {
		flags |= windows.LOCKFILE_FAIL_IMMEDIATELY
	}
	// A lock also denies access to its bytes, so it covers one byte beyond the end of any file.
	position := windows.Overlapped{OffsetHigh: math.MaxInt32}
	err := windows.LockFileEx(windows.Handle(descriptor), flags, 0, 1, 0, &position)
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}
