package store

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/base/diskio"
	"github.com/wayward-custody/sharevault/internal/base/filelock"
)

// FS is the file system under a store. The creation or removal of a file is
// durable only after SyncDirectory. Lack of space is an error that wraps ENOSPC
// or EDQUOT.
type FS interface {
	// CreateDirectory durably creates directory and its missing parents.
	CreateDirectory(directory string) error
	// LockDirectory takes an exclusive lock, or a shared one if isReadOnly. It
	// returns ErrLocked on a conflict.
	LockDirectory(directory string, isReadOnly bool) (io.Closer, error)
	// ListDirectory returns the names of the directory's entries.
	ListDirectory(directory string) ([]string, error)
	// SyncDirectory makes earlier creations and removals durable.
	SyncDirectory(directory string) error
	// CreateFile creates or truncates a private file.
	CreateFile(path string) (File, error)
	// OpenFile opens an existing file.
	OpenFile(path string, isReadOnly bool) (File, error)
	// RemoveFile removes a file.
	RemoveFile(path string) error
}

// File is an open file. Its methods, including Close, may run concurrently.
// Until Sync succeeds, a power loss may keep any subset of the written sectors.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the content and size durable. After a failure, reads may return
	// data that no later Sync writes.
	Sync() error
	// DropCache makes later reads return the content of the disk.
	DropCache() error
	// Truncate sets the size.
	Truncate(size int64) error
	// GetSize returns the size.
	GetSize() (int64, error)
}

type osFS struct{}

func (o osFS) CreateDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := o.CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return o.SyncDirectory(parent)
}

func (osFS) LockDirectory(directory string, isReadOnly bool) (io.Closer, error) {
	file, err := diskio.OpenFile(directory, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	err = file.LockFile(filelock.Mode{IsShared: isReadOnly, IsNonBlocking: true})
	if errors.Is(err, filelock.ErrLocked) {
		err = ErrLocked
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (osFS) ListDirectory(directory string) ([]string, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	names, err := file.Readdirnames(0)
	return names, errors.Join(err, file.Close())
}

func (osFS) SyncDirectory(directory string) error {
	return atomicfile.SyncDirectory(directory)
}

func (osFS) CreateFile(path string) (File, error) {
	return openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (osFS) OpenFile(path string, isReadOnly bool) (File, error) {
	if isReadOnly {
		return openOSFile(path, os.O_RDONLY)
	}
	return openOSFile(path, os.O_RDWR)
}

func (osFS) RemoveFile(path string) error { return os.Remove(path) }

func (osFS) GetSpace(directory string) (availableBytes, totalBytes int64, err error) {
	return diskio.GetSpace(directory)
}

type osFile struct{ *diskio.File }

func openOSFile(path string, flags int) (File, error) {
	file, err := diskio.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (f osFile) GetSize() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
