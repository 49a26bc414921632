package atomicfile

import (
	"fmt"
	"os"

	"github.com/wayward-custody/sharevault/internal/base/filelock"
)

// RunLocked calls operation while it holds the lock of directory.
func RunLocked(directory string, operation func() error) error {
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := filelock.LockDescriptor(int(lock.Fd()), filelock.Mode{}); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	return operation()
}
