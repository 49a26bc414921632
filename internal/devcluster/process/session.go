package process

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// sessionVariable marks the copy that [RepeatInNewSession] starts.
const sessionVariable = "SHAREVAULT_PRIVATE_SESSION"

// HasPrivateSession reports whether this process is a copy from [RepeatInNewSession].
// The processes that it starts then share its session.
func HasPrivateSession() bool {
	session, err := unix.Getsid(0)
	return os.Getenv(sessionVariable) != "" && err == nil && session == os.Getpid()
}

// RepeatInNewSession runs this program's command line again, without a controlling
// terminal, and returns its exit code. Linux schedules each session as a group, and
// one group for a whole cluster gives lower latency than one for each process.
func RepeatInNewSession(ctx context.Context) (exitCode int, err error) {
	executable, err := os.Executable()
	if err != nil {
		return 0, err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Args[0], command.Env = os.Args[0], append(os.Environ(), sessionVariable+"=1")
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	err = command.Run()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.Exited() {
		return exit.ExitCode(), nil
	}
	return 0, err
}
