package diskio

import (
	"errors"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCachedReadSize bounds the time for which a read is not preemptible.
const maxCachedReadSize = 256 << 10

const flagNoFollow = unix.O_NOFOLLOW

// errCorruptStructure is the error of a file system whose metadata is damaged.
const errCorruptStructure = unix.EUCLEAN

func openPrivateFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|unix.O_NOATIME, 0o600)
	if errors.Is(err, unix.EPERM) {
		return os.OpenFile(path, flags, 0o600)
	}
	return file, err
}

// readCached fills a prefix of buffer from the page cache. isMiss is true if the page
// cache lacks the rest, which may also be beyond the end of the file.
func (f *File) readCached(buffer []byte, offset int64) (count int, isMiss bool) {
	if len(buffer) == 0 || len(buffer) > maxCachedReadSize || offset < 0 || f.lacksCachedReads.Load() {
		return 0, false
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	f.mutex.RLock()
	result, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(f.descriptor), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	f.mutex.RUnlock()
	switch errno {
	case 0:
		return int(result), int(result) < len(buffer)
	case unix.EAGAIN:
		f.limit.queueLoad(int64(len(buffer)))
		return 0, true
	default:
		f.lacksCachedReads.Store(true)
		return 0, false
	}
}

func (f *File) syncData() error { return f.runSync("fdatasync", opcodeDataSync, unix.Fdatasync) }

// SyncFile is [os.File.Sync] without a blocked thread. The caller must not close file meanwhile.
func SyncFile(file *os.File) error {
	return (&File{File: file, descriptor: int(file.Fd())}).runSync("fsync", opcodeSync, unix.Fsync)
}

// runSync uses blockingSync if the kernel refuses opcode.
func (f *File) runSync(name string, opcode uint16, blockingSync func(descriptor int) error) error {
	if queue := acquireSyncQueue(); queue != nil {
		defer releaseSyncQueue(queue)
		if f.RunSystemCall("io_submit", func(descriptor int) error { return queue.submitSync(opcode, descriptor) }) == nil {
			if err := queue.waitForSync(); err != nil {
				return &fs.PathError{Op: name, Path: f.Name(), Err: err}
			}
			return nil
		}
	}
	return f.RunSystemCall(name, blockingSync)
}

// DropCache makes later reads of synced bytes return the content of the disk.
func (f *File) DropCache() error {
	return f.RunSystemCall("fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED)
	})
}

// ReadAhead starts to load size bytes at offset into the page cache.
func (f *File) ReadAhead(offset, size int64) error {
	f.limit.queueLoad(size)
	return f.RunSystemCall("fadvise", func(descriptor int) error {
		return unix.Fadvise(descriptor, offset, size, unix.FADV_WILLNEED)
	})
}

// AllocateSpace reserves size bytes at offset, and extends the file to their end.
func (f *File) AllocateSpace(offset, size int64) error {
	return f.RunSystemCall("fallocate", func(descriptor int) error { return unix.Fallocate(descriptor, 0, offset, size) })
}

// DeallocateSpace frees the size bytes at offset, which then read as zeros. The size of the file stays.
func (f *File) DeallocateSpace(offset, size int64) error {
	return f.RunSystemCall("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
	})
}
