//go:build unix

package hardening

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// DisableCoreDumps sets the soft and hard limits on core files to 0. On Linux it
// also marks the process as not dumpable, which stops dumps to a core_pattern
// pipe and denies ptrace and /proc/PID/mem to processes without CAP_SYS_PTRACE.
func DisableCoreDumps() error {
	err := unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{})
	if err == nil {
		err = clearDumpableFlag()
	}
	if err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	return nil
}
