package diskio

import (
	"io/fs"
	"os"
	"syscall"
)

const flagNoFollow = syscall.O_NOFOLLOW

func openPrivateFile(path string, flags int) (*os.File, error) {
	return os.OpenFile(path, flags, 0o600)
}

// GetSpace returns the size of the file system of path, and the part that is available without privileges.
func GetSpace(path string) (availableBytes, totalBytes int64, err error) {
	var fileSystem syscall.Statfs_t
	if err := syscall.Statfs(path, &fileSystem); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(fileSystem.Bavail) * int64(fileSystem.Bsize), int64(fileSystem.Blocks) * int64(fileSystem.Bsize), nil
}
