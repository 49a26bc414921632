package integration

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/tests/cputest"
)

// Exit codes of the binary.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitNotFound    = 9
	exitConflict    = 3
	exitUnavailable = 4
)

// binary runs the built executable, with directory as its cluster and temporary directory.
type binary struct {
	t                     *testing.T
	executable, directory string
	// isOnDisk is true if the cluster's files must be on a real disk.
	isOnDisk bool
}

// buildExecutable links the binary once for all tests.
var buildExecutable = sync.OnceValues(func() (string, error) {
	file := filepath.Join(buildDirectory, "sharevault")
	return file, runGoBuild(file)
})

func runGoBuild(outputFile string, flags ...string) error {
	arguments := slices.Concat([]string{"build", "-buildvcs=false", "-o", outputFile}, flags, []string{"github.com/wayward-custody/sharevault/cmd/sharevault"})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

// buildBinary makes t parallel, and waits until it may start a cluster of processes.
func buildBinary(t *testing.T) *binary {
	t.Parallel()
	cputest.ReserveCPUs(t, cputest.RealClock, cputest.ClusterCPUCount)
	executable, err := buildExecutable()
	require.NoError(t, err)
	return &binary{t: t, executable: executable, directory: t.TempDir()}
}

// buildBinaryOnDisk is buildBinary for a cluster whose syncs reach a disk, although the temporary directory may be in memory.
func buildBinaryOnDisk(t *testing.T) *binary {
	b := buildBinary(t)
	b.isOnDisk = true
	b.directory = b.createDirectory()
	return b
}

func (b *binary) createDirectory() string {
	parent := os.Getenv("SHAREVAULT_TEST_DISK_DIRECTORY")
	if !b.isOnDisk || parent == "" {
		return b.t.TempDir()
	}
	directory, err := os.MkdirTemp(parent, "sharevault-test-") //nolint:usetesting // TempDir has no choice of parent.
	require.NoError(b.t, err)
	b.t.Cleanup(func() { require.NoError(b.t, os.RemoveAll(directory)) })
	return directory
}

type commandResult struct {
	exitCode       int
	stdout, stderr bytes.Buffer
}

func (b *binary) runCommand(input []byte, arguments ...string) *commandResult {
	command, result := exec.Command(b.executable, arguments...), new(commandResult)
	command.Env = append(os.Environ(), "SHAREVAULT_DIR="+b.directory, "TMPDIR="+b.directory)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &result.stdout, &result.stderr
	if err := command.Run(); command.ProcessState == nil {
		b.t.Fatalf("start sharevault %v: %v", arguments, err)
	}
	result.exitCode = command.ProcessState.ExitCode()
	return result
}

// expectExitCode runs a command and returns its standard output.
func (b *binary) expectExitCode(expected int, arguments ...string) []byte {
	b.t.Helper()
	result := b.runCommand(nil, arguments...)
	if result.exitCode != expected {
		b.t.Fatalf("sharevault %v exited with %d, expected %d\n%s%s", arguments, result.exitCode, expected, &result.stdout, &result.stderr)
	}
	return result.stdout.Bytes()
}

// getStatus waits for a healthy cluster if expectedExitCode is exitSuccess.
func (b *binary) getStatus(expectedExitCode int) (report status.Report) {
	b.t.Helper()
	arguments := []string{"status", "--json"}
	if expectedExitCode == exitSuccess {
		arguments = append(arguments, "--wait-healthy", waitTimeout.String())
	}
	require.NoError(b.t, json.Unmarshal(b.expectExitCode(expectedExitCode, arguments...), &report))
	return report
}

// checkCommand returns the error output of a command that fails.
func (b *binary) checkCommand(arguments ...string) error {
	if result := b.runCommand(nil, arguments...); result.exitCode != exitSuccess {
		return fmt.Errorf("exit code %d: %s", result.exitCode, &result.stderr)
	}
	return nil
}

// runDevUp starts a local cluster that stops at the end of the test, and returns the command's output.
func (b *binary) runDevUp(flags ...string) string {
	b.t.Helper()
	registerCleanup(b.t, func() { b.runCommand(nil, "dev", "down") })
	return string(b.expectExitCode(exitSuccess, append([]string{"dev", "up"}, flags...)...))
}

// openClient returns a client with full rights.
func (b *binary) openClient() *client.Client {
	return openConfiguredClient(b.t, filepath.Join(b.directory, provision.ClientFile))
}

func openConfiguredClient(t *testing.T, configFile string) *client.Client {
	vault, err := client.Open(configFile)
	require.NoError(t, err)
	registerCleanup(t, func() { _ = vault.Close() })
	return vault
}

// newHTTPClient returns a client that trusts authorityFile and reuses no connection.
func newHTTPClient(t *testing.T, authorityFile string) *http.Client {
	authorities, err := identity.LoadAuthorities(authorityFile)
	require.NoError(t, err)
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}, Timeout: waitTimeout}
}
