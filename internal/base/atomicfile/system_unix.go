//go:build unix

package atomicfile

import (
	"os"
	"syscall"
)

func copyOwner(file string, reference os.FileInfo) error {
	if owner, hasOwner := reference.Sys().(*syscall.Stat_t); hasOwner {
		return os.Chown(file, int(owner.Uid), int(owner.Gid))
	}
	return nil
}

func syncDirectoryHandle(directory *os.File) error { return directory.Sync() }
