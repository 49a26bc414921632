// Package filelock takes advisory locks on open files. Closing a file releases its lock only with the last
// reference to it, which an asynchronous sync, a forked child or a reader of /proc can hold for a moment. A holder
// whose lock is next requested without waiting must therefore call [UnlockDescriptor] first.
package filelock

import "errors"

// Mode is the kind of a lock, and whether [LockDescriptor] waits for it.
type Mode struct{ IsShared, IsNonBlocking bool }

// ErrLocked reports a conflict of a non-blocking request.
var ErrLocked = errors.New("another open file holds the lock")
