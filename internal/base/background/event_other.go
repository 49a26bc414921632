//go:build !linux

package background

import (
	"errors"
	"os"
)

// Only nodes create a gate, and they run only on Linux.

func openEvent() (*os.File, error) { return nil, errors.ErrUnsupported }

func signalEvent(uintptr) bool { return false }
