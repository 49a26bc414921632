package cli

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
)

func TestPutReportFallsBackToStandardError(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer full.Close()
	for _, isJSON := range []bool{false, true} {
		var errorOutput strings.Builder
		command := newPutCommand()
		command.SetOut(full)
		command.SetErr(&errorOutput)
		reportPut(command, "a", client.Metadata{Version: 3}, isJSON)
		require.Contains(t, errorOutput.String(), "stored a, version 3, but could not print that")
	}
}

// Only a write to file descriptor 1 or 2 raises SIGPIPE, so the report runs in a child process.
func TestPutReportSurvivesAClosedPipe(t *testing.T) {
	const childVariable = "SHAREVAULT_TEST_REPORTS_PUT"
	if os.Getenv(childVariable) != "" {
		reportPut(newPutCommand(), "a", client.Metadata{Version: 3}, false)
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	var errorOutput strings.Builder
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout, child.Stderr = append(os.Environ(), childVariable+"=1"), writer, &errorOutput
	require.NoError(t, child.Run())
	require.Contains(t, errorOutput.String(), "stored a, version 3, but could not print that")
}
