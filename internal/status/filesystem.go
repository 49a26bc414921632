package status

import "syscall"

// MeasureFileSystem returns the size and free space of the file system of directory, or zeros after an error.
func MeasureFileSystem(directory string) (totalBytes, availableBytes uint64) {
	var fileSystem syscall.Statfs_t
	if syscall.Statfs(directory, &fileSystem) != nil {
		return 0, 0
	}
	blockSize := uint64(fileSystem.Bsize)
	return fileSystem.Blocks * blockSize, fileSystem.Bavail * blockSize
}
