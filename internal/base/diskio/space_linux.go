package diskio

import (
	"io/fs"
	"syscall"
)

// GetSpace returns the size of the file system of path, and the part that is available without privileges.
func GetSpace(path string) (availableBytes, totalBytes int64, err error) {
	var fileSystem syscall.Statfs_t
	if err := syscall.Statfs(path, &fileSystem); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockSize := uint64(fileSystem.Frsize) // The unit of the counts. Bsize is the preferred size of a transfer.
	return int64(fileSystem.Bavail * blockSize), int64(fileSystem.Blocks * blockSize), nil
}
