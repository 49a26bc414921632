package cli

import (
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSignalEndsACommandWithBlockedOutput(t *testing.T) {
	const childVariable = "SHAREVAULT_TEST_BLOCKED_OUTPUT"
	pipeCapacity := os.Getpagesize()
	if os.Getenv(childVariable) != "" {
		// The output quotes the topic. The search for similar commands takes time in proportion to its length.
		os.Exit(Run([]string{"help", strings.Repeat("x", 4*pipeCapacity)}))
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	_, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, pipeCapacity)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), childVariable+"=1"), writer, writer
	require.NoError(t, child.Start())
	require.NoError(t, writer.Close())
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, child.Process.Signal(syscall.SIGTERM))
	_ = child.Wait()
	require.True(t, child.ProcessState.Exited(), "the command ended with %v, expected an exit", child.ProcessState)
}

func TestOutputIsAbandonedOnlyIfBlockedAndCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		reader, pipe := io.Pipe()
		defer reader.Close()
		writer := &cancelableWriter{ctx: ctx, output: pipe}
		writeWithDelay := func(delay time.Duration) error {
			defer time.AfterFunc(delay, func() { _, _ = reader.Read(make([]byte, 1)) }).Stop()
			_, err := writer.Write([]byte{1})
			return err
		}
		require.NoError(t, writeWithDelay(time.Hour))
		cancel()
		require.NoError(t, writeWithDelay(blockedWriteTimeout/2))
		require.ErrorIs(t, writeWithDelay(time.Hour), context.Canceled)
	})
}

func TestSignalEndsACommandThatReadsAPipe(t *testing.T) {
	const childVariable = "SHAREVAULT_TEST_BLOCKED_ARGUMENTS"
	if arguments := os.Getenv(childVariable); arguments != "" {
		os.Exit(Run(strings.Fields(arguments)))
	}
	for _, arguments := range []string{
		"import backup.age --check --identity", "export new.age --recipients-file", "keys restore keys.age --verify --identity",
		"get path --config", "gateway --config",
		// These have used their context to read their input.
		"put path --config", "import - --config",
	} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			pipe := filepath.Join(directory, "pipe")
			require.NoError(t, syscall.Mkfifo(pipe, 0o600))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			child := exec.CommandContext(ctx, os.Args[0], "-test.run=^TestSignalEndsACommandThatReadsAPipe$")
			child.Env = append(os.Environ(), childVariable+"="+arguments+" "+pipe)
			require.NoError(t, child.Start())
			writer, err := callUntilCanceled(ctx, func() (*os.File, error) { return os.OpenFile(pipe, os.O_WRONLY, 0) })
			require.NoError(t, err)
			defer writer.Close()
			require.NoError(t, child.Process.Signal(syscall.SIGTERM))
			_ = child.Wait()
			require.Equal(t, exitFailure, child.ProcessState.ExitCode())
		})
	}
}

func TestCommandThatUsesItsContextIsNotAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		isFinished, err := callUnlessUnresponsive(ctx, func(ctx context.Context) (bool, error) {
			<-ctx.Done()
			time.Sleep(time.Hour)
			return true, nil
		})
		require.NoError(t, err)
		require.True(t, isFinished)
	})
}
