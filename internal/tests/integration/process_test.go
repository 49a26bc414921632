package integration

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/hardening"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
	"github.com/wayward-custody/sharevault/internal/tests/addresstest"
	"github.com/wayward-custody/sharevault/internal/tests/programtest"
)

const (
	faultyNode    = "node-0-0-0"
	faultyGateway = "gateway-0"
)

// startServingDeployment returns a deployment whose nodes and gateway serve.
func startServingDeployment(t *testing.T) *deployment {
	d := deployCluster(buildBinary(t))
	d.expectExitCode(exitSuccess, "bootstrap")
	d.waitForProbe(faultyGateway, "/readyz", "^200 ok")
	return d
}

// requestProbe returns the status code and the body of the response to path, or the error.
func (d *deployment) requestProbe(address, path string) string {
	response, err := newHTTPClient(d.t, filepath.Join(d.directory, provision.AuthorityFile)).Get("https://" + address + path)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // A truncated body matches no pattern.
	return fmt.Sprintf("%d %s", response.StatusCode, body)
}

func (d *deployment) waitForProbe(name, path, pattern string) {
	d.t.Helper()
	waitForMatch(d.t, pattern, func() string { return d.requestProbe(string(d.processes[name].Address), path) })
}

// setLimit lowers a soft resource limit of the process name until the result is called.
func (d *deployment) setLimit(name string, resource int, value uint64) (restoreLimit func()) {
	_, pid, err := d.getHandle(name).GetState()
	require.NoError(d.t, err)
	require.NotZero(d.t, pid, "%s has exited", name)
	var original unix.Rlimit
	require.NoError(d.t, unix.Prlimit(pid, resource, nil, &original))
	require.NoError(d.t, unix.Prlimit(pid, resource, &unix.Rlimit{Cur: value, Max: original.Max}, nil))
	return func() { require.NoError(d.t, unix.Prlimit(pid, resource, &original, nil), "%s has exited", name) }
}

// createUnusablePipe returns the write end of a pipe that has no reader, or that is full.
func createUnusablePipe(t *testing.T, isBroken bool) *os.File {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	registerCleanup(t, func() { _, _ = reader.Close(), writer.Close() })
	if isBroken {
		require.NoError(t, reader.Close())
		return writer
	}
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	require.NoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	require.NoError(t, err)
	return writer
}

func TestServersSurviveSIGHUPAndUnusableOutput(t *testing.T) {
	d := startServingDeployment(t)
	d.expectExitCode(exitSuccess, "map-service", "configure")
	// The monitor's certificate names 127.0.0.1, and its port cannot be read from its output.
	monitorAddress := addresstest.ReserveAddress(t)
	servers := [][]string{{"monitor", "--dir", d.directory, "--listen", monitorAddress}}
	for _, name := range []string{faultyNode, faultyGateway, "map-1", "collector-0"} {
		require.NoError(t, d.getHandle(name).Terminate(waitTimeout))
		configFile := provision.GetConfigFile(d.getHostDirectory(name), name)
		servers = append(servers, []string{subcommands[d.processes[name].Kind], "--config", configFile})
	}
	waitUntilAllServe := func() {
		waitForMatch(t, "^200 ok", func() string { return d.requestProbe(monitorAddress, "/readyz") })
		d.waitForProbe(faultyGateway, "/readyz", "^200 ok")
		d.expectExitCode(exitSuccess, "map-service", "status", "--wait-healthy", waitTimeout.String())
		d.expectExitCode(exitSuccess, "node", "wait", "0/0", "--timeout", waitTimeout.String())
		d.waitForCollector(func(logship.Status) bool { return true })
	}
	for _, isBroken := range []bool{true, false} {
		var commands []*exec.Cmd
		for _, arguments := range servers {
			command, output := exec.CommandContext(t.Context(), d.executable, arguments...), createUnusablePipe(t, isBroken)
			command.Stdout, command.Stderr = output, output
			require.NoError(t, command.Start())
			commands = append(commands, command)
		}
		waitUntilAllServe()
		for _, command := range commands {
			require.NoError(t, command.Process.Signal(syscall.SIGHUP))
		}
		waitUntilAllServe()
		for _, command := range commands {
			require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		}
		for _, command := range commands {
			timer := time.AfterFunc(waitTimeout, func() { _ = command.Process.Kill() })
			require.NoError(t, command.Wait(), "%v", command.Args)
			timer.Stop()
		}
	}
}

func TestUnitsRestartAfterACleanExit(t *testing.T) {
	units, err := filepath.Glob("../../../deploy/systemd/*.service")
	require.NoError(t, err)
	require.NotEmpty(t, units)
	for _, unit := range units {
		require.Contains(t, readText(t, unit), "\nRestart=always\n", unit)
	}
}

func TestServersSurviveExhaustedDescriptors(t *testing.T) {
	d := startServingDeployment(t)
	d.expectExitCode(exitSuccess, "map-service", "configure")
	settings, err := config.LoadClient(filepath.Join(d.directory, provision.OperatorFile))
	require.NoError(t, err)
	collector, err := status.OpenCollector(settings)
	require.NoError(t, err)
	defer collector.Close()
	waitForReport := func(isExpected func(*status.Report) bool) {
		t.Helper()
		report, err := collector.WaitUntil(t.Context(), waitTimeout, isExpected)
		require.NoError(t, err)
		require.True(t, isExpected(report), "%+v", report)
	}
	waitForReport(func(report *status.Report) bool { return report.IsHealthy })
	writer := &cluster{t: t, client: d.openClient()}
	writer.client.Connect(t.Context())

	var restoreFunctions []func()
	for _, name := range []string{faultyNode, faultyGateway, "map-1"} {
		restoreFunctions = append(restoreFunctions, d.setLimit(name, unix.RLIMIT_NOFILE, 0))
	}
	// The node's items exceed one segment.
	secrets := generateSecrets("large", 560, client.MaxSecretSize)
	writer.writeSecrets(writer.client, secrets)
	waitForReport(func(report *status.Report) bool {
		node := report.Groups[0].Nodes[0]
		return !report.IsHealthy && node != nil && node.StorageProblem == "no free file descriptor"
	})
	d.expectExitCode(exitFailure, "map-service", "status")

	for _, restoreLimit := range restoreFunctions {
		restoreLimit()
	}
	waitForReport(func(report *status.Report) bool {
		return report.IsHealthy && report.ReachableNodeCount == report.NodeCount
	})
	d.waitForProbe(faultyGateway, "/readyz", "^200 ok")
	d.expectExitCode(exitSuccess, "map-service", "status", "--wait-healthy", waitTimeout.String())
	writer.verifySecrets(writer.client, secrets)
}

func TestGatewayIsNotReadyWhileItRefusesRequests(t *testing.T) {
	d := startServingDeployment(t)
	restoreLimit := d.setLimit(faultyGateway, unix.RLIMIT_FSIZE, 0)
	d.waitForProbe(faultyGateway, "/readyz", "^503 .* message log")
	d.waitForProbe(faultyGateway, "/v1/secret/data/absent", "^503 ")
	d.waitForProbe(faultyGateway, "/readyz", "^503 .* access log")
	d.waitForProbe(faultyGateway, "/healthz", "^200 ok")
	restoreLimit()
	d.waitForProbe(faultyGateway, "/readyz", "^200 ok")

	for name, server := range d.processes {
		if server.Kind == provision.KindNode {
			require.NoError(t, d.getHandle(name).Kill())
		}
	}
	d.waitForProbe(faultyGateway, "/readyz", "^503 .* too few nodes")
	require.NoError(t, d.getHandle(faultyGateway).Kill())
	d.startProcess(faultyGateway, d.executable)
	d.waitForProbe(faultyGateway, "/readyz", "^503 .* token table")
}

func TestStatusReportsAFullMessageLogDisk(t *testing.T) {
	const mountScript = `mount -t tmpfs -o size=4k tmpfs "$0" && head -c 4096 /dev/zero >"$0/padding" && exec "$@"`
	programtest.RequireCommand(t, "unshare", "-Urm", "sh", "-c", mountScript, t.TempDir(), "true")
	d := startServingDeployment(t)
	require.NoError(t, d.getHandle(faultyNode).Terminate(waitTimeout))
	configFile := provision.GetConfigFile(d.getHostDirectory(faultyNode), faultyNode)
	settings, err := config.LoadNode(configFile)
	require.NoError(t, err)
	logDirectory := filepath.Join(settings.DataDirectory, msglog.NodeDirectoryName)
	command := exec.Command("unshare", "-Urm", "sh", "-c", mountScript, logDirectory, d.executable, "node", "--config", configFile)
	require.NoError(t, d.getHandle(faultyNode).Start(command))
	waitForMatch(t, "node 0/0 cannot store items: message log disk full", func() string { return d.runCommand(nil, "status").stdout.String() })
	var node *status.Node
	waitUntil(t, "the node answers a status request", func() error {
		if node = d.getStatus(exitFailure).Groups[0].Nodes[0]; node == nil {
			return errors.New("node 0/0 is unreachable")
		}
		return nil
	})
	require.True(t, node.IsDiskFull)
}

func TestVariableTimeAESIsRefusedByDefault(t *testing.T) {
	features, isSupported := map[string][]string{"amd64": {"aes", "pclmulqdq"}, "arm64": {"aes", "pmull"}}[runtime.GOARCH]
	if !isSupported {
		t.Skipf("GODEBUG disables no AES instruction on %s", runtime.GOARCH)
	}
	executable, err := buildExecutable()
	require.NoError(t, err)
	for _, feature := range features {
		isRefused := func(overrideValue, arguments string) bool {
			command := exec.Command(executable, strings.Fields(arguments)...)
			command.Dir = t.TempDir()
			command.Env = []string{"GODEBUG=cpu." + feature + "=off", hardening.VariableTimeAESVariable + "=" + overrideValue}
			output, _ := command.CombinedOutput() // Every command but version also lacks its files.
			return bytes.Contains(output, []byte(hardening.ErrVariableTimeAES.Error()))
		}
		for _, arguments := range []string{
			"node --config absent", "gateway --config absent", "map-service --config absent", "monitor", "get absent", "token list",
		} {
			require.True(t, isRefused("", arguments), "%s without %s", arguments, feature)
			require.False(t, isRefused("1", arguments), "%s without %s", arguments, feature)
		}
		require.False(t, isRefused("", "version"))
	}
}
