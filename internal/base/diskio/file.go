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
	"syscall"

	"github.com/wayward-custody/sharevault/internal/base/disklimit"
	"github.com/wayward-custody/sharevault/internal/base/filelock"
)

// ErrNotCached reports bytes that are not in the page cache.
var ErrNotCached = errors.New("read would wait for the disk")

// File is a regular file. Its methods, including Close, may run concurrently.
type File struct {
	*os.File
	// mutex keeps Close from releasing descriptor while a system call uses it.
	mutex sync.RWMutex
	// descriptor is -1 after Close.
	descriptor int
	// lacksCachedReads is true once the file system has rejected RWF_NOWAIT.
	lacksCachedReads atomic.Bool
	// mayBeLocked is true once [File.LockFile] was called.
	mayBeLocked atomic.Bool
	limit       limitState
}

// OpenFile is [os.OpenFile] for a file that only its owner may access. Its reads do not
// update the access time if the process owns it, because that update can wait for the disk.
func OpenFile(path string, flags int) (*File, error) {
	file, err := openPrivateFile(path, flags)
	if err != nil {
		return nil, err
	}
	return &File{File: file, descriptor: int(file.Fd())}, nil
}

// Close closes the file.
func (f *File) Close() error {
	if f.mayBeLocked.Load() {
		_ = f.RunSystemCall("flock", filelock.UnlockDescriptor) // After a failure, the last reference releases the lock.
	}
	f.mutex.Lock()
	f.descriptor = -1
	f.mutex.Unlock()
	return f.File.Close()
}

// ReadAt implements [io.ReaderAt]. It blocks its thread only if the bytes are not
// in the page cache.
func (f *File) ReadAt(buffer []byte, offset int64) (int, error) {
	count, _ := f.readCached(buffer, offset)
	f.limit.waitForLoads()
	return f.readRemainder(buffer, offset, count)
}

// ReadCachedAt is [File.ReadAt], but returns [ErrNotCached] instead of waiting for the
// disk. The kernel has then begun to read. A file system that cannot report this waits.
func (f *File) ReadCachedAt(buffer []byte, offset int64) (int, error) {
	count, isMiss := f.readCached(buffer, offset)
	if isMiss {
		return count, ErrNotCached
	}
	return f.readRemainder(buffer, offset, count)
}

// readRemainder fills buffer from index count on, or reports why it cannot.
func (f *File) readRemainder(buffer []byte, offset int64, count int) (int, error) {
	if count == len(buffer) {
		return count, nil
	}
	remainingCount, err := f.File.ReadAt(buffer[count:], offset+int64(count))
	return count + remainingCount, err
}

// Sync makes the content and size durable, like fdatasync. It omits timestamps,
// so an overwrite needs no file system journal commit.
func (f *File) Sync() error {
	disklimit.Process.WaitForSync(f.limit.unsyncedBytes.Swap(0))
	return f.syncData()
}

// RunSystemCall keeps the descriptor open during call and retries after EINTR.
func (f *File) RunSystemCall(name string, call func(descriptor int) error) error {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	err := fs.ErrClosed
	if f.descriptor >= 0 {
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			err = call(f.descriptor)
		}
	}
	if err != nil {
		return &fs.PathError{Op: name, Path: f.Name(), Err: err}
	}
	return nil
}

// LockFile takes an advisory lock, which Close releases.
func (f *File) LockFile(mode filelock.Mode) error {
	f.mayBeLocked.Store(true)
	return f.RunSystemCall("flock", func(descriptor int) error { return filelock.LockDescriptor(descriptor, mode) })
}
