package audit

import (
	"errors"
	"log"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wayward-custody/sharevault/internal/base/diskio"
)

// manifestFS repeats the writes of a database's manifest while the disk is full.
// The database itself retries its other files, but panics if one of these fails.
type manifestFS struct {
	vfs.FS
	directory string
	// isOpen is false during pebble.Open, whose caller receives the failures.
	isOpen atomic.Bool
	// hasSpaceFailure is set by each write of the database that finds the disk full.
	hasSpaceFailure atomic.Bool
	// failures offers the error of each attempt that is repeated.
	failures chan error
}

func (f *manifestFS) retryWhileFull(attempt func() error) error {
	for {
		err := attempt()
		if !f.isOpen.Load() || !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		select {
		case f.failures <- err:
		default:
		}
		f.delayRetry(err)
	}
}

// delayRetry pauses a flush or compaction that has failed, which the database would repeat at once.
func (f *manifestFS) delayRetry(err error) {
	log.Printf("background error of the audit state: %v", err)
	if diskio.IsSpaceError(err) {
		f.hasSpaceFailure.Store(true)
	}
	if errors.As(err, new(syscall.Errno)) || pebble.IsCorruptionError(err) {
		time.Sleep(backgroundRetryDelay)
	}
}

// TakeSpaceFailure reports whether a write of the database, which it repeats, has found the disk full since
// the last call. It may be called during a round.
func (c *Continuous) TakeSpaceFailure() bool { return c.fileSystem.hasSpaceFailure.Swap(false) }

func (f *manifestFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	// A marker file names the current manifest.
	if !strings.HasPrefix(name, filepath.Join(f.directory, "MANIFEST-")) && !strings.HasPrefix(name, filepath.Join(f.directory, "marker.")) {
		return f.FS.Create(name, category)
	}
	if err := f.retryWhileFull(func() error {
		file, err = f.FS.Create(name, category)
		return err
	}); err != nil {
		return nil, err
	}
	return manifestFile{File: file, fileSystem: f}, nil
}

func (f *manifestFS) Unwrap() vfs.FS { return f.FS }

// manifestFile does not repeat a failed sync, after which the file's content is unknown.
type manifestFile struct {
	vfs.File
	fileSystem *manifestFS
}

func (f manifestFile) Write(data []byte) (byteCount int, err error) {
	err = f.fileSystem.retryWhileFull(func() error {
		writtenCount, err := f.File.Write(data[byteCount:])
		byteCount += writtenCount
		return err
	})
	return byteCount, err
}

// closeDatabase does not wait for disk space. The database then closes in the background, and keeps its own lock until then.
func (c *Continuous) closeDatabase() error {
	closed := make(chan error, 1)
	database := c.database
	go func() { closed <- database.Close() }()
	select {
	case err := <-closed:
		return err
	case err := <-c.fileSystem.failures:
		return err
	}
}
