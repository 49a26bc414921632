package integration

import (
	"bytes"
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

// TestExistingClients requires the same transcript of each client from the
// gateway, under load, and from Vault itself.
func TestExistingClients(t *testing.T) {
	b := buildBinary(t)
	gateway := b.startLocalCluster(4)
	l, vault := b.startLoad()
	goClient := filepath.Join(t.TempDir(), "goclient")
	clients := []struct {
		name           string
		check, program []string
	}{
		{"vault_cli", []string{"vault", "version"}, []string{"sh", filepath.Join(compatibilityDirectory, "vault_cli.sh")}},
		{"hvac_client", []string{systemPython, "-c", "import hvac"}, []string{systemPython, filepath.Join(compatibilityDirectory, "hvac_client.py")}},
		{"goclient", []string{"go", "build", "-C", filepath.Join(compatibilityDirectory, "goclient"), "-buildvcs=false", "-o", goClient}, []string{goClient}},
	}
	compareTranscripts := func(t *testing.T, server kvServer) {
		for _, external := range clients {
			t.Run(external.name, func(t *testing.T) {
				programtest.RequireCommand(t, external.check...)
				expected, err := os.ReadFile(filepath.Join(compatibilityDirectory, external.name+".expected"))
				require.NoError(t, err)
				if actual := server.runProgram(t, external.program...); actual != string(expected) {
					t.Errorf("transcript is\n%s\nexpected\n%s", actual, expected)
				}
			})
		}
	}
	t.Run("gateway", func(t *testing.T) { compareTranscripts(t, gateway) })
	t.Run("unsupported calls", func(t *testing.T) {
		programtest.FindProgram(t, "vault")
		for _, value := range []string{"v=older", "v=latest"} {
			gateway.runProgram(t, "vault", "kv", "put", "secret/versions", value)
		}
		for call, expected := range map[string]string{
			"get -version=1": "keeps only the latest version", "rollback -version=1": "keeps only the latest version",
			"metadata put -max-versions=5": "does not implement",
		} {
			output, err := gateway.newCommand(t, strings.Fields("vault kv "+call+" secret/versions")...).CombinedOutput()
			if err == nil || !bytes.Contains(output, []byte(expected)) || bytes.Contains(output, []byte("older")) {
				t.Errorf("vault kv %s returned %v and %s, expected a failure with %q", call, err, output, expected)
			}
		}
		if secret, err := vault.Get(t.Context(), "versions"); err != nil || secret.Version != 2 {
			t.Errorf("the secret has version %d and error %v, expected version 2", secret.Version, err)
		}
	})
	l.verifyHistories(secretSet{})
	t.Run("logins", func(t *testing.T) { b.checkLoginClients(t, gateway) })
	t.Run("reference", func(t *testing.T) { compareTranscripts(t, startReferenceVault(t)) })
}
