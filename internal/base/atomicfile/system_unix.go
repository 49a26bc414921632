//go:build unix

package atomicfile

import (
	"os"
	"syscall"
)

// copyOwner calls chown only to change the owner or group, because the systemd units forbid that call.
func copyOwner(file string, reference os.FileInfo) error {
	info, err := os.Stat(file)
	if err != nil {
		return err
	}
	actual, hasActual := info.Sys().(*syscall.Stat_t)
	expected, hasExpected := reference.Sys().(*syscall.Stat_t)
	if !hasActual || !hasExpected || actual.Uid == expected.Uid && actual.Gid == expected.Gid {
		return nil
	}
	return os.Chown(file, int(expected.Uid), int(expected.Gid))
}

func syncDirectoryHandle(directory *os.File) error { return directory.Sync() }
