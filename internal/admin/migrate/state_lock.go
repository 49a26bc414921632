package migrate

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// stateLockSuffix names a third file, because renames replace the other two.
const stateLockSuffix = ".running"

// stateLock keeps a second import from using a state, whose entries the first would not see.
type stateLock struct{ file *os.File }

func acquireStateLock(stateFile string) (*stateLock, error) {
	if err := os.MkdirAll(filepath.Dir(stateFile), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(stateFile+stateLockSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		err = checkFileIsLinked(file)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s, which a running or suspended command may be using: %w", stateFile, err), file.Close())
	}
	return &stateLock{file}, nil
}

// checkFileIsLinked fails if the previous holder of the lock removed file after it was opened.
func checkFileIsLinked(file *os.File) error {
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(file.Name())
	if err == nil && !os.SameFile(opened, named) {
		return fs.ErrNotExist
	}
	return err
}

// Close removes the file, and then releases the lock.
func (l *stateLock) Close() error { return errors.Join(os.Remove(l.file.Name()), l.file.Close()) }
