package audit

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// privateFS makes the files of the database accessible only to their owner, at any umask.
type privateFS struct{ vfs.FS }

func restrictFile[T io.Closer](name string, file T, err error) (T, error) {
	if err != nil {
		return file, err
	}
	if err = os.Chmod(name, 0o600); err != nil {
		var none T
		return none, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f privateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return restrictFile(name, file, err)
}

func (f privateFS) Lock(name string) (io.Closer, error) {
	lock, err := f.FS.Lock(name)
	return restrictFile(name, lock, err)
}

func (f privateFS) MkdirAll(directory string, _ os.FileMode) error {
	return f.FS.MkdirAll(directory, 0o700)
}

func (f privateFS) Unwrap() vfs.FS { return f.FS }
