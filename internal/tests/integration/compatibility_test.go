package integration

import (
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/testbed/devcluster/sitenet"
	"github.com/wayward-custody/sharevault/internal/tests/programtest"
)

const (
	compatibilityDirectory = "../../../compatibility"
	systemPython           = "/usr/bin/python3"
)

// kvServer holds the environment variables with which a client reaches a server.
type kvServer []string

// runProgram returns the output of a program that must succeed. The program sees
// none of the user's Vault settings.
func (s kvServer) runProgram(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := s.newCommand(t, arguments...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", arguments, err, output)
	}
	return string(output)
}

func (s kvServer) newCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C.UTF-8"}, s...)
	return command
}

// startReferenceVault runs `vault server -dev` on a loopback address of its own.
func startReferenceVault(t *testing.T) kvServer {
	programtest.FindProgram(t, "vault")
	block, reservation, err := sitenet.AllocateBlock()
	require.NoError(t, err)
	registerCleanup(t, func() { _ = reservation.Close() })
	address, token := netip.AddrPortFrom(block.GetNodeAddress(0, 0, 0), publicPort), rand.Text()
	process := kvServer{"VAULT_DEV_ROOT_TOKEN_ID=" + token}.newCommand(t, "vault", "server", "-dev", "-dev-no-store-token", "-dev-listen-address="+address.String())
	require.NoError(t, process.Start())
	registerCleanup(t, func() {
		_ = process.Process.Kill()
		_ = process.Wait()
	})
	server := kvServer{fmt.Sprintf("VAULT_ADDR=http://%v", address), "VAULT_TOKEN=" + token}
	waitUntil(t, "the reference Vault serves", func() error { return server.newCommand(t, "vault", "kv", "put", "secret/ready", "a=b").Run() })
	return server
}

// startLocalCluster returns the first gateway of a new cluster.
func (b *binary) startLocalCluster(siteCount int) kvServer {
	b.runDevUp("--sites", fmt.Sprint(siteCount))
	b.getStatus(exitSuccess)
	script := string(b.expectExitCode(exitSuccess, "dev", "env")) + "env | grep ^VAULT_"
	return strings.Split(strings.TrimSpace(kvServer{}.runProgram(b.t, "sh", "-c", script)), "\n")
}

// externalClient is a program that prints a transcript. It is skipped if the command check fails.
type externalClient struct {
	name           string
	check, program []string
}

func (s kvServer) compareTranscripts(t *testing.T, clients ...externalClient) {
	for _, external := range clients {
		t.Run(external.name, func(t *testing.T) {
			programtest.RequireCommand(t, external.check...)
			expected, err := os.ReadFile(filepath.Join(compatibilityDirectory, external.name+".expected"))
			require.NoError(t, err)
			require.Equal(t, string(expected), s.runProgram(t, external.program...))
		})
	}
}

// TestExistingClients requires the same transcript of each client from the
// gateway, under load, and from Vault itself.
func TestExistingClients(t *testing.T) {
	b := buildBinary(t)
	gateway := b.startLocalCluster(4)
	l, _ := b.startLoad()
	goClient := filepath.Join(t.TempDir(), "goclient")
	getProgram := func(name string) string { return filepath.Join(compatibilityDirectory, name) }
	hasVault, hasHvac := []string{"vault", "version"}, []string{systemPython, "-c", "import hvac"}
	clients := []externalClient{
		{"vault_cli", hasVault, []string{"sh", getProgram("vault_cli.sh")}},
		{"vault_cli_versions", hasVault, []string{"sh", getProgram("vault_cli_versions.sh")}},
		{"hvac_client", hasHvac, []string{systemPython, getProgram("hvac_client.py")}},
		{"goclient", []string{"go", "build", "-C", filepath.Join(compatibilityDirectory, "goclient"), "-buildvcs=false", "-o", goClient}, []string{goClient}},
	}
	// It changes the settings of the mount, which would refuse the puts of the load.
	mountClient := externalClient{"hvac_versions", hasHvac, []string{systemPython, getProgram("hvac_versions.py")}}
	t.Run("gateway", func(t *testing.T) { gateway.compareTranscripts(t, clients...) })
	l.verifyHistories(secretSet{})
	t.Run("mount", func(t *testing.T) { gateway.compareTranscripts(t, mountClient) })
	t.Run("logins", func(t *testing.T) { b.checkLoginClients(t, gateway) })
	t.Run("reference", func(t *testing.T) { startReferenceVault(t).compareTranscripts(t, append(clients, mountClient)...) })
}
