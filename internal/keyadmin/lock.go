package keyadmin

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// runLocked serializes the changes of a key file, so that no command overwrites a
// key that another has just added. It locks the directory, because a change
// replaces the file.
func runLocked(file string, change func() error) error {
	directory, err := os.Open(filepath.Dir(file))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory.Name(), err)
	}
	return change()
}
