// Package atomicfile writes small private files so that a crash leaves either
// the previous content or the complete new content.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/wayward-custody/sharevault/internal/base/disklimit"
	"github.com/wayward-custody/sharevault/internal/base/filelock"
)

// Write durably creates or replaces file with mode 0600. It creates missing
// parent directories with mode 0700.
func Write(file string, data []byte) error { return publishFile(file, newDataWriter(data), os.Rename) }

// Read returns the content of a file that [Write] later replaces. It refuses a pipe or a device,
// whose read could block indefinitely.
func Read(file string) ([]byte, error) {
	if info, err := os.Stat(file); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s has mode %v, expected a regular file", file, info.Mode())
	}
	return os.ReadFile(file)
}

// Create is like [Write], but returns an error that matches [os.ErrExist] if
// file exists.
func Create(file string, data []byte) error { return CreateFromStream(file, newDataWriter(data)) }

// CreateFromStream is [Create] for the content that write produces. If write
// fails, it leaves no file.
func CreateFromStream(file string, write func(io.Writer) error) error {
	return publishFile(file, write, func(temporary, file string) error {
		return assignNewName(temporary, file, os.Link)
	})
}

// assignNewName gives temporary the name file, unless that exists. FAT, exFAT and
// many SMB and FUSE mounts refuse link, each with its own errno. There, a lock on
// the directory serializes the check and the rename among this package's callers.
func assignNewName(temporary, file string, link func(oldName, newName string) error) error {
	if err := link(temporary, file); err == nil || errors.Is(err, os.ErrExist) {
		return err
	}
	directory, err := os.Open(filepath.Dir(file))
	if err != nil {
		return err
	}
	defer directory.Close()
	// Some of these file systems have no locks either.
	_ = filelock.LockDescriptor(int(directory.Fd()), filelock.Mode{})
	if _, err := os.Lstat(file); err == nil {
		return &os.PathError{Op: "create", Path: file, Err: syscall.EEXIST}
	} else if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.Rename(temporary, file)
}

func newDataWriter(data []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}
}

// publishFile syncs the output of write to a temporary file and gives it the name file with assignName.
func publishFile(file string, write func(io.Writer) error, assignName func(oldName, newName string) error) error {
	directory := filepath.Dir(file)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	temporary, err := os.CreateTemp(directory, getTemporaryPrefix(file)+"*")
	if err != nil {
		return err
	}
	disklimit.Process.WaitForSync(0)
	if err = errors.Join(write(temporary), temporary.Sync(), temporary.Close()); err == nil {
		err = assignName(temporary.Name(), file)
	}
	_ = os.Remove(temporary.Name()) // Absent after a successful rename.
	if err != nil {
		return err
	}
	err = SyncDirectory(directory)
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil // Some SMB and FUSE mounts do not implement fsync for a directory.
	}
	return err
}

func getTemporaryPrefix(file string) string { return "." + filepath.Base(file) + "." }

// RemoveTemporaryFiles removes the copies of files that killed writers have left. The caller must exclude
// concurrent writers of files.
func RemoveTemporaryFiles(files ...string) error {
	for _, file := range files {
		entries, err := os.ReadDir(filepath.Dir(file))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			suffix, hasPrefix := strings.CutPrefix(entry.Name(), getTemporaryPrefix(file))
			if !hasPrefix || strings.Trim(suffix, "0123456789") != "" {
				continue
			}
			if err := os.Remove(filepath.Join(filepath.Dir(file), entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// SyncDirectory makes the creation, renaming and removal of the entries of directory durable.
func SyncDirectory(directory string) error {
	handle, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(SyncOpenDirectory(handle), handle.Close())
}

// SyncOpenDirectory is [SyncDirectory] without the need for another descriptor.
func SyncOpenDirectory(directory *os.File) error {
	disklimit.Process.WaitForSync(0)
	return syncDirectoryHandle(directory)
}

// Replace is like [Write] for an existing file, and keeps its owner, group and
// permissions, so a service can still read a file that root has replaced. It
// follows symbolic links, so that no previous content stays behind one.
func Replace(file string, data []byte) error {
	file, err := filepath.EvalSymlinks(file)
	if err != nil {
		return err
	}
	return WriteWithAttributes(file, file, data)
}

// WriteOrReplace is [Replace] if file exists, and otherwise [Write].
func WriteOrReplace(file string, data []byte) error {
	if _, err := os.Stat(file); errors.Is(err, os.ErrNotExist) {
		return Write(file, data)
	}
	return Replace(file, data)
}

// WriteWithAttributes is like [Write], with the owner, group and permissions of referenceFile.
func WriteWithAttributes(file, referenceFile string, data []byte) error {
	info, err := os.Stat(referenceFile)
	if err != nil {
		return err
	}
	return publishFile(file, newDataWriter(data), func(temporary, file string) error {
		if err := copyOwner(temporary, info); err != nil {
			return err
		}
		if err := os.Chmod(temporary, info.Mode().Perm()); err != nil {
			return err
		}
		return os.Rename(temporary, file)
	})
}
