// Package diskio reads and syncs files without blocking an operating system thread.
//
// A blocking system call makes the Go runtime pass its processor to another
// thread, and take it back afterwards. In a mostly idle process, those thread
// switches cost more CPU time than an fsync does. See journal/fsync.md.
package diskio

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCachedReadSize bounds the time for which a read is not preemptible.
const maxCachedReadSize = 128 << 10

// File is a regular file. Its methods, including Close, may run concurrently.
type File struct {
	*os.File
	// mutex keeps Close from releasing descriptor while a system call uses it.
	mutex sync.RWMutex
	// descriptor is -1 after Close.
	descriptor int
	// lacksCachedReads is true once the file system has rejected RWF_NOWAIT.
	lacksCachedReads atomic.Bool
}

// OpenFile is [os.OpenFile] for a file that only its owner may access.
func OpenFile(path string, flags int) (*File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	return &File{File: file, descriptor: int(file.Fd())}, nil
}

// Close closes the file.
func (f *File) Close() error {
	f.mutex.Lock()
	f.descriptor = -1
	f.mutex.Unlock()
	return f.File.Close()
}

// ReadAt implements [io.ReaderAt]. It blocks its thread only if the bytes are not
// in the page cache.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.readCached(buffer, offset) {
		return len(buffer), nil
	}
	return f.File.ReadAt(buffer, offset)
}

// readCached reports whether it filled buffer from the page cache.
func (f *File) readCached(buffer []byte, offset int64) bool {
	if len(buffer) == 0 || len(buffer) > maxCachedReadSize || offset < 0 || f.lacksCachedReads.Load() {
		return false
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	f.mutex.RLock()
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(f.descriptor), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	f.mutex.RUnlock()
	if errno != 0 && errno != unix.EAGAIN {
		f.lacksCachedReads.Store(true)
	}
	return errno == 0 && int(count) == len(buffer)
}

// Sync makes the content and size durable, like fdatasync. It omits timestamps,
// so an overwrite needs no file system journal commit.
func (f *File) Sync() error {
	if queue := acquireSyncQueue(); queue != nil {
		defer releaseSyncQueue(queue)
		if f.RunSystemCall("io_submit", queue.submitSync) == nil {
			if err := queue.waitForSync(); err != nil {
				return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
			}
			return nil
		}
	}
	return f.RunSystemCall("fdatasync", unix.Fdatasync)
}

// RunSystemCall keeps the descriptor open during call and retries after EINTR.
func (f *File) RunSystemCall(name string, call func(descriptor int) error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	err := fs.ErrClosed
	if f.descriptor >= 0 {
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			err = call(f.descriptor)
		}
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}
