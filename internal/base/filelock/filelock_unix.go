//go:build unix

package filelock

import (
	"errors"

	"golang.org/x/sys/unix"
)

// LockDescriptor locks an open file or directory.
func LockDescriptor(descriptor int, mode Mode) error {
	operation := unix.LOCK_EX
	if mode.IsShared {
		operation = unix.LOCK_SH
	}
	if mode.IsNonBlocking {
		operation |= unix.LOCK_NB
	}
	err := unix.Flock(descriptor, operation)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	return err
}

// UnlockDescriptor releases the lock of an open file or directory.
func UnlockDescriptor(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_UN) }
