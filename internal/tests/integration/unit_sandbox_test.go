package integration

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/tests/programtest"
)

// sandboxScript makes the directory $0 read-only, except for $1 and $2. It then runs the remaining arguments as a
// user without capabilities.
const sandboxScript = `for directory in "$1" "$2"; do mount --bind "$directory" "$directory" || exit; done
mount --rbind "$0" "$0" && mount -o remount,bind,ro "$0" && shift 2 && exec unshare --map-user=1000 --map-group=1000 "$@"`

// readUnitValues returns the words of each line of the unit of kind that sets key.
func readUnitValues(t *testing.T, kind, key string) (values [][]string) {
	for line := range strings.Lines(readText(t, "../../../deploy/systemd/sharevault-"+kind+"@.service")) {
		if value, hasKey := strings.CutPrefix(line, key+"="); hasKey {
			values = append(values, strings.Fields(value))
		}
	}
	require.NotEmpty(t, values, "the unit of %s does not set %s", kind, key)
	return values
}

// listAllowedSyscalls evaluates SystemCallFilter of the unit of kind, as systemd.exec(5) defines it.
func listAllowedSyscalls(t *testing.T, kind string) []string {
	listing, err := exec.Command(programtest.FindProgram(t, "systemd-analyze"), "syscall-filter").Output()
	require.NoError(t, err)
	membersByGroup, group := map[string][]string{}, ""
	for line := range strings.Lines(string(listing)) {
		if name := strings.TrimSpace(line); !strings.HasPrefix(line, " ") {
			group = name
		} else if !strings.HasPrefix(name, "#") {
			membersByGroup[group] = append(membersByGroup[group], name)
		}
	}
	isAllowed := map[string]bool{}
	var setAllowed func(name string, value bool)
	setAllowed = func(name string, value bool) {
		isAllowed[name] = value
		for _, member := range membersByGroup[name] {
			setAllowed(member, value)
		}
	}
	setAllowed("@default", true)
	for _, names := range readUnitValues(t, kind, "SystemCallFilter") {
		for _, name := range names {
			setAllowed(strings.TrimPrefix(name, "~"), !strings.HasPrefix(names[0], "~"))
		}
	}
	maps.DeleteFunc(isAllowed, func(_ string, value bool) bool { return !value })
	return slices.Sorted(maps.Keys(isAllowed))
}

// startInUnitSandbox starts the stopped process name with the system calls and writable paths of its unit.
// The directory of its host stands for /etc/sharevault.
func (d *deployment) startInUnitSandbox(name string) {
	kind, _, _ := strings.Cut(name, "-")
	host := d.getHostDirectory(name)
	writablePaths := slices.Concat(readUnitValues(d.t, kind, "ReadWritePaths")...)
	require.Len(d.t, writablePaths, 1)
	stateDirectory := filepath.Join(host, "state", name)
	require.NoError(d.t, os.MkdirAll(stateDirectory, 0o700))
	command := exec.Command("unshare", "-Urm", "sh", "-c", sandboxScript,
		host, strings.Replace(writablePaths[0], "/etc/sharevault", host, 1), stateDirectory,
		"python3", "testdata/exec_with_syscalls.py", strings.Join(listAllowedSyscalls(d.t, kind), ","),
		d.executable, subcommands[d.processes[name].Kind], "--config", provision.GetConfigFile(host, name))
	command.Env = append(os.Environ(), "GOMAXPROCS=1")
	require.NoError(d.t, d.getHandle(name).Start(command))
}

func TestServersRenewTheirCertificatesInTheSandboxOfTheirUnits(t *testing.T) {
	const lifetime, renewalCount = 40 * time.Second, 2
	programtest.RequireCommand(t, "unshare", "-Urm", "sh", "-c", sandboxScript, t.TempDir(), t.TempDir(), t.TempDir(),
		"python3", "-c", "import ctypes; ctypes.CDLL('libseccomp.so.2')")
	programtest.FindProgram(t, "systemd-analyze")
	d := startServingDeployment(t)
	d.expectExitCode(exitSuccess, "map-service", "configure")
	var certificateFiles []string
	for _, name := range []string{"collector-0", faultyNode, faultyGateway, "map-1"} {
		require.NoError(t, d.getHandle(name).Terminate(waitTimeout))
		d.startInUnitSandbox(name)
		certificateFiles = append(certificateFiles, provision.GetTLSFiles(d.getHostDirectory(name), name).CertificateFile)
	}
	d.waitForProbe(faultyGateway, "/readyz", "^200 ok")
	d.expectExitCode(exitSuccess, append([]string{"certificate", "renew", "--ttl", lifetime.String()}, certificateFiles...)...)
	originalExpiry := time.Now().Add(lifetime)

	expiriesByFile := map[string][]time.Time{}
	waitUntil(t, "each certificate is renewed twice", func() (missingErr error) {
		for _, file := range certificateFiles {
			renewed, err := identity.LoadCertificates(file + identity.RenewedSuffix)
			if err == nil && !slices.ContainsFunc(expiriesByFile[file], renewed[0].NotAfter.Equal) {
				expiriesByFile[file] = append(expiriesByFile[file], renewed[0].NotAfter)
			}
			if len(expiriesByFile[file]) < renewalCount {
				missingErr = fmt.Errorf("the renewals of %s expire at %v", file, expiriesByFile[file])
			}
		}
		return missingErr
	})
	time.Sleep(time.Until(originalExpiry))
	d.waitForProbe(faultyGateway, "/readyz", "^200 ok")
	d.expectExitCode(exitSuccess, "map-service", "status", "--wait-healthy", waitTimeout.String())
	report := d.getStatus(exitSuccess)
	require.Equal(t, report.NodeCount, report.ReachableNodeCount)
}
