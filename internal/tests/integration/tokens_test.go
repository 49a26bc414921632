package integration

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
	"github.com/wayward-custody/sharevault/internal/gateway/token"
	"github.com/wayward-custody/sharevault/internal/testbed/bench"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

func openGateway(t *testing.T, cluster *devcluster.Cluster, site int, tokenText string) *bench.HTTPStore {
	gateway, err := bench.NewHTTPStore(bench.HTTPOptions{
		Address: cluster.GetGatewayURLs()[site], Mount: "secret", Token: tokenText, AuthorityFile: cluster.GetAuthorityFile(),
	})
	require.NoError(t, err)
	registerCleanup(t, func() { gateway.Close() })
	return gateway
}

// waitForRefusal reads path until the gateway refuses with expectedText.
func waitForRefusal(t *testing.T, gateway *bench.HTTPStore, path, expectedText string) {
	t.Helper()
	waitUntil(t, "the gateway answers "+expectedText, func() error {
		if _, err := gateway.Get(t.Context(), path); err == nil || !strings.Contains(err.Error(), expectedText) {
			return errors.Join(errors.New("the read has another result"), err)
		}
		return nil
	})
}

func TestBinaryEnforcesTokensAndKeepsFilesPrivate(t *testing.T) {
	b := buildBinary(t)
	b.runDevUp("--sites", "4")
	cluster, err := devcluster.Open(b.directory)
	require.NoError(t, err)
	runTokenCommand := func(expectedExitCode int, arguments ...string) []byte {
		return b.expectExitCode(expectedExitCode, slices.Concat([]string{"token"}, arguments, []string{"--json", "--timeout", waitTimeout.String()})...)
	}
	value := generateValue(smallSecretSize)
	waitUntil(t, "the generated token writes", func() error {
		_, err := openGateway(t, cluster, 0, cluster.GetToken()).Put(t.Context(), "app/a", value)
		return err
	})

	var created struct{ Token, Accessor string }
	require.NoError(t, json.Unmarshal(runTokenCommand(exitSuccess, "create", "reader", "--allow", "read:app"), &created))
	var gateways []*bench.HTTPStore
	for site := range cluster.GetSiteCount() {
		gateway := openGateway(t, cluster, site, created.Token)
		gateways = append(gateways, gateway)
		var secret client.Secret
		waitUntil(t, "the gateway is available", func() error {
			if secret, err = gateway.Get(t.Context(), "app/a"); errors.Is(err, client.ErrUnavailable) {
				return err
			}
			return nil
		})
		if err != nil || !bytes.Equal(secret.Value, value) {
			t.Fatalf("first answer of gateway %d to a new token is not the secret: %v", site, err)
		}
		waitForRefusal(t, gateway, "apple", "lacks the right read")
	}
	waitForRefusal(t, openGateway(t, cluster, 0, cluster.GetToken()), token.TablePath, "lacks the right read")
	for _, arguments := range [][]string{{"token", "create", "forged", "--allow", "read:*"}, {"delete", token.TablePath}} {
		result := b.runCommand(nil, append(arguments, "--config", cluster.GetClientConfigFile())...)
		if result.exitCode == exitSuccess || !strings.Contains(result.stderr.String(), "permission denied") {
			t.Errorf("%v with a client certificate exited with %d, expected a denial: %s", arguments, result.exitCode, &result.stderr)
		}
	}
	var records []token.Record
	if require.NoError(t, json.Unmarshal(runTokenCommand(exitSuccess, "list"), &records)); len(records) != 2 || records[1].Accessor != created.Accessor {
		t.Fatalf("tokens are %+v, expected dev and reader", records)
	}

	runTokenCommand(exitSuccess, "revoke", created.Accessor)
	revokedAt := time.Now()
	for _, gateway := range gateways {
		waitForRefusal(t, gateway, "app/a", "unknown or revoked")
	}
	t.Logf("all gateways refuse %v after the revocation", time.Since(revokedAt))
	runTokenCommand(exitNotFound, "revoke", created.Accessor)
	checkCoreLimits(t, b.directory)

	gatewayConfigFile := filepath.Join(b.directory, "config", "gateway-0.toml")
	settings, err := config.LoadGateway(gatewayConfigFile)
	require.NoError(t, err)
	settings.TokenMaxAgeSeconds = 5
	require.NoError(t, config.Save(gatewayConfigFile, settings))
	b.expectExitCode(exitSuccess, "dev", "down")
	b.expectExitCode(exitSuccess, "dev", "up")
	waitForRefusal(t, gateways[0], "app/a", "unknown or revoked")
	isolated := openGateway(t, cluster, 0, cluster.GetToken())
	waitUntil(t, "the generated token outlives a restart", func() error { _, err := isolated.Get(t.Context(), "app/a"); return err })
	var leaked struct{ Token, Accessor string }
	require.NoError(t, json.Unmarshal(runTokenCommand(exitSuccess, "create", "leaked", "--allow", "read:app"), &leaked))
	leakedAtIsolated := openGateway(t, cluster, 0, leaked.Token)
	waitUntil(t, "the token works", func() error { _, err := leakedAtIsolated.Get(t.Context(), "app/a"); return err })
	b.expectExitCode(exitSuccess, "dev", "partition", "region:region-0")
	runTokenCommand(exitSuccess, "revoke", leaked.Accessor)
	waitForRefusal(t, openGateway(t, cluster, 1, leaked.Token), "app/a", "unknown or revoked")
	waitForRefusal(t, leakedAtIsolated, "app/a", "no current token table")
	waitForRefusal(t, isolated, "app/a", "no current token table")
	b.expectExitCode(exitSuccess, "dev", "heal")
	waitForRefusal(t, leakedAtIsolated, "app/a", "unknown or revoked")
	runTokenCommand(exitSuccess, "revoke", "--all")
	waitForRefusal(t, isolated, "app/a", "unknown or revoked")
	b.expectExitCode(exitSuccess, "dev", "down")

	// The restart has closed the first file.
	accessLog, err := accesslog.ReadFile(filepath.Join(settings.AccessLogDirectory, "access-v1-0000000001.jsonl.gz"))
	require.NoError(t, err)
	for _, expected := range []string{
		`"token_name":"reader","operation":"read","path":"app/a","outcome":"success"`, `"operation":"read","path":"app/a","outcome":"denied"`,
	} {
		if expected = fmt.Sprintf(`"accessor":%q,%s`, created.Accessor, expected); !bytes.Contains(accessLog, []byte(expected)) {
			t.Errorf("the access log lacks %s:\n%s", expected, accessLog)
		}
	}
	checkPrivateFiles(t, b.directory, map[string][]byte{"the token": []byte(created.Token), "the secret": value})
}

// checkCoreLimits requires that no process of the cluster can raise its core file limit above 0.
func checkCoreLimits(t *testing.T, directory string) {
	pidFiles, err := filepath.Glob(filepath.Join(directory, "run", "*.pid"))
	if err != nil || len(pidFiles) == 0 {
		t.Fatalf("found no PID file (error %v)", err)
	}
	zeroLimit := regexp.MustCompile(`Max core file size +0 +0 `)
	for _, pidFile := range pidFiles {
		content, err := os.ReadFile(pidFile)
		require.NoError(t, err)
		pid, _, _ := strings.Cut(string(content), "\n")
		limits, err := os.ReadFile("/proc/" + pid + "/limits")
		if require.NoError(t, err); !zeroLimit.Match(limits) {
			t.Errorf("%s has a core file limit above 0", filepath.Base(pidFile))
		}
	}
}

// checkPrivateFiles requires that only the owner can access the entries of directory, and that none holds a confidential value.
func checkPrivateFiles(t *testing.T, directory string, confidential map[string][]byte) {
	require.NoError(t, filepath.WalkDir(directory, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || file == directory {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if mode := info.Mode(); mode != 0o600 && mode != fs.ModeDir|0o700 {
			t.Errorf("%s has mode %v, expected 0600, or 0700 for a directory", file, mode)
		}
		if entry.IsDir() {
			return nil
		}
		content, err := accesslog.ReadFile(file)
		if name, isFound := findDisclosure(content, confidential); isFound {
			t.Errorf("%s holds %s", file, name)
		}
		return err
	}))
}
