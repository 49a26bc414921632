package cli

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
)

func TestRevocationExitsAsDeniedUnlessAWriteMayTakeEffect(t *testing.T) {
	require.Equal(t, exitPermissionDenied, getExitCode(errors.Join(client.ErrUnavailable, client.ErrRevoked)))
	require.Equal(t, exitIndeterminate, getExitCode(errors.Join(client.ErrIndeterminate, client.ErrRevoked)))
}

func TestCrashDoesNotExitAsNotFound(t *testing.T) {
	const crashVariable = "SHAREVAULT_TEST_CRASH"
	if os.Getenv(crashVariable) != "" {
		panic("requested crash")
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), crashVariable+"=1", "GOTRACEBACK=none")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "requested crash")
	for _, notFound := range []error{client.ErrNotFound, token.ErrNoAccessor} {
		require.NotEqual(t, command.ProcessState.ExitCode(), getExitCode(notFound))
	}
}
