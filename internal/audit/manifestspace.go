package audit

import (
	"errors"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// manifestFS repeats the writes of a database's manifest while the disk is full.
// The database itself retries its other files, but panics if one of these fails.
type manifestFS struct {
	vfs.FS
	directory string
	// isOpen is false during pebble.Open, whose caller receives the failures.
	isOpen atomic.Bool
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
		delayRetry(err)
	}
}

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
