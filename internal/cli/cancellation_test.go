package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignalEndsACommandWithBlockedOutput(t *testing.T) {
	const childVariable = "SHAREVAULT_TEST_BLOCKED_OUTPUT"
	if os.Getenv(childVariable) != "" {
		os.Exit(Run([]string{"help", string(bytes.Repeat([]byte("x"), 1<<20))})) // The output quotes the topic.
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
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
