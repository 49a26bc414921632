package filelock

import (
	"errors"
	"math"

	"golang.org/x/sys/windows"
)

// newLockPosition returns an offset beyond the end of any file, because a lock also denies access to its bytes.
func newLockPosition() *windows.Overlapped { return &windows.Overlapped{OffsetHigh: math.MaxInt32} }

// UnlockDescriptor releases the lock of an open file.
func UnlockDescriptor(descriptor int) error {
	return windows.UnlockFileEx(windows.Handle(descriptor), 0, 1, 0, newLockPosition())
}

// LockDescriptor locks an open file. It fails for a directory.
func LockDescriptor(descriptor int, mode Mode) error {
	var flags uint32
	if !mode.IsShared {
		flags |= windows.LOCKFILE_EXCLUSIVE_LOCK
	}
	if mode.IsNonBlocking {
		flags |= windows.LOCKFILE_FAIL_IMMEDIATELY
	}
	err := windows.LockFileEx(windows.Handle(descriptor), flags, 0, 1, 0, newLockPosition())
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return err
}
