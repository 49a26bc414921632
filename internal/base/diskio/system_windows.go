package diskio

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// flagNoFollow is unnecessary, because openPrivateFile follows no link out of its directory.
const flagNoFollow = 0

// openPrivateFile uses [os.Root], whose files can be renamed and removed while they are open.
func openPrivateFile(path string, flags int) (*os.File, error) {
	directory, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.OpenFile(filepath.Base(path), flags, 0o600)
}

// GetSpace returns the size of the file system of path, and the part that is available to this user.
func GetSpace(path string) (availableBytes, totalBytes int64, err error) {
	var available, total uint64
	name, err := windows.UTF16PtrFromString(path)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &available, &total, nil)
	}
	if err != nil {
		return 0, 0, &fs.PathError{Op: "GetDiskFreeSpaceEx", Path: path, Err: err}
	}
	return int64(available), int64(total), nil
}
