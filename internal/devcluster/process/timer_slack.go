package process

import (
	"errors"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// RunWithTimerSlack calls function on a thread whose timers the kernel may delay
// by up to slack. Processes that function starts inherit slack.
func RunWithTimerSlack(slack time.Duration, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := setTimerSlack(slack); err != nil {
		return err
	}
	err := function()
	return errors.Join(err, setTimerSlack(0))
}

// setTimerSlack restores the thread's default if slack is 0.
func setTimerSlack(slack time.Duration) error {
	return os.NewSyscallError("prctl(PR_SET_TIMERSLACK)", unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack.Nanoseconds()), 0, 0, 0))
}
