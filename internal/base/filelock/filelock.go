// Package filelock takes advisory locks on open files. Closing the file releases its lock.
package filelock

import "errors"

// Mode is the kind of a lock, and whether [LockDescriptor] waits for it.
type Mode struct{ IsShared, IsNonBlocking bool }

// ErrLocked reports a conflict of a non-blocking request.
var ErrLocked = errors.New("another open file holds the lock")
