package integration

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/keyadmin"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/testbed/history"
)

// keyFixture follows docs/operations/keys.md with the binary, on a cluster under load.
type keyFixture struct {
	*binary
	local *devcluster.Cluster
	// user has only a client.
	user    *cluster
	secrets secretSet
	load    *load
}

func TestKeyRunbookUnderLoad(t *testing.T) {
	b := buildBinary(t)
	b.runDevUp("--sites", "4")
	local, err := devcluster.Open(b.directory)
	require.NoError(t, err)
	f := &keyFixture{binary: b, local: local, user: &cluster{t: t}, secrets: generateSecrets("app", 20, smallSecretSize)}
	f.user.client = f.openClient()
	f.user.writeSecrets(f.user.client, f.secrets)
	f.load = f.user.startLoad(f.user.client)

	for _, step := range []struct {
		name string
		run  func()
	}{{"writer key", f.rotateWriterKey}, {"authority", f.rotateAuthority}, {"node keys", f.rotateNodeKeys}} {
		step.run()
		f.load.waitForProgress()
		f.user.verifySecrets(f.user.client, f.secrets)
		f.verifyGateway()
		t.Logf("after the rotation of the %s: %v", step.name, f.countOutcomes())
	}
	f.load.verifyHistories(f.secrets)
	f.restoreLostKeys()
}

func (f *keyFixture) getFile(names ...string) string {
	return filepath.Join(f.directory, filepath.Join(names...))
}

func (f *keyFixture) listFiles(directory, pattern string) []string {
	files, err := filepath.Glob(f.getFile(directory, pattern))
	if err != nil || len(files) == 0 {
		f.t.Fatalf("no file matches %s/%s (error %v)", directory, pattern, err)
	}
	return files
}

func (f *keyFixture) runStep(arguments ...string) string {
	f.t.Helper()
	return strings.TrimSpace(string(f.expectExitCode(exitSuccess, arguments...)))
}

// repeatStep is for a step that needs every server to have adopted a file.
func (f *keyFixture) repeatStep(arguments ...string) {
	f.t.Helper()
	waitUntil(f.t, fmt.Sprint(arguments[:2], " succeeds"), func() error { return f.checkCommand(arguments...) })
}

// expectFailure waits until a command fails with expected. The command must never succeed.
func (f *keyFixture) expectFailure(expected string, arguments ...string) {
	f.t.Helper()
	waitUntil(f.t, "the command fails with "+expected, func() error {
		result := f.runCommand(nil, arguments...)
		if result.exitCode == exitSuccess {
			f.t.Fatalf("sharevault %v succeeded, expected %q", arguments, expected)
		}
		if !strings.Contains(result.stderr.String(), expected) {
			return fmt.Errorf("sharevault %v: %s", arguments, &result.stderr)
		}
		return nil
	})
}

func (f *keyFixture) countOutcomes() map[history.Outcome]int {
	f.load.mutex.Lock()
	defer f.load.mutex.Unlock()
	counts := map[history.Outcome]int{}
	for _, operations := range f.load.histories {
		for _, operation := range operations {
			counts[operation.Outcome]++
		}
	}
	return counts
}

// verifyGateway uses a new token, which only a current token table has, and the first one.
func (f *keyFixture) verifyGateway() {
	for _, token := range []string{f.runStep("token", "create", "probe", "--allow", "read:app", "--timeout", waitTimeout.String()), f.local.GetToken()} {
		gateway := openGateway(f.t, f.local, 1, token)
		waitUntil(f.t, "the gateway serves the token", func() error {
			_, err := gateway.Get(f.t.Context(), f.secrets.listPaths()[0])
			return err
		})
	}
}

func (f *keyFixture) rotateWriterKey() {
	oldID, _, _ := strings.Cut(f.runStep("keys", "writer", "list"), " ")
	newID := f.runStep("keys", "writer", "add")
	f.load.waitForProgress()
	f.expectFailure("is active", "keys", "writer", "remove", oldID)
	f.runStep("keys", "writer", "activate", newID)
	// A rewrite of the load's paths would be a write outside its histories.
	waitUntil(f.t, "the load has written each of its paths under the new key", func() error {
		for index := range loadPathCount {
			path := fmt.Sprintf("load/%d", index)
			// Unlike Get, this also reports the key of a soft-deleted value.
			secret, err := f.user.client.RewriteValue(f.t.Context(), path, 0, func(client.KeyUsage) (bool, error) { return false, nil })
			if secret.WriterKeyID != newID && !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("%s is under key %q (error %w)", path, secret.WriterKeyID, err)
			}
		}
		return nil
	})
	f.expectFailure("20 values are under key "+oldID, "keys", "writer", "remove", oldID)
	var usage keyadmin.WriterKeyUsage
	require.NoError(f.t, json.Unmarshal([]byte(f.runStep("keys", "writer", "rewrite", "--json")), &usage))
	require.Zero(f.t, usage.ValueCounts[oldID], "usage is %+v", usage)
	f.expectFailure("no newer key is declared", "keys", "writer", "remove", oldID)
	f.repeatStep("keys", "sign")
	f.runStep("keys", "writer", "remove", oldID)
	previousRing, err := writerkey.LoadRing(f.listFiles("keys", "*.before-"+oldID)[0])
	require.NoError(f.t, err)
	require.Contains(f.t, fmt.Sprint(previousRing.ListIDs()), oldID, "an undeleted value may need the removed key")
	if actual := f.runStep("keys", "writer", "list"); actual != newID+" active" {
		f.t.Errorf("the ring has %q, expected only key %s", actual, newID)
	}
}

func (f *keyFixture) rotateAuthority() {
	oldKey, newKey := f.getFile("old-ca.key"), devcluster.GetAuthorityKeyFile(f.directory)
	for _, name := range []string{"revoked", "abandoned"} {
		f.runStep("certificate", "issue", name, "--allow", "read:app", "--output-directory", f.directory)
	}
	f.repeatStep("certificate", "revoke", f.getFile("revoked.pem"))
	// The abandoned client will keep trusting both authorities, so only the nodes can refuse it.
	abandoned, err := config.LoadClient(f.getFile("abandoned.toml"))
	require.NoError(f.t, err)

	require.NoError(f.t, os.Rename(newKey, oldKey))
	f.runStep("keys", "authority", "add", newKey)
	f.expectFailure("file exists", "keys", "authority", "add", newKey)
	bothAuthorities, err := os.ReadFile(f.local.GetAuthorityFile())
	abandoned.TLS.AuthorityFile = f.getFile("both.pem")
	require.NoError(f.t, errors.Join(err, os.WriteFile(abandoned.TLS.AuthorityFile, bothAuthorities, 0o600), config.Save(f.getFile("abandoned.toml"), abandoned)))
	time.Sleep(2 * time.Second) // The runbook's wait for every process to trust the new authority.

	f.expectFailure("operator.pem is not signed by the new authority", "keys", "authority", "retire")
	f.runStep("certificate", "renew", f.getFile("keys", "operator.pem"))
	f.expectFailure("present a certificate of an old authority", "keys", "authority", "retire")
	certificates := f.listFiles("keys", "*.pem")
	f.runStep(slices.Concat([]string{"certificate", "renew", f.getFile("revoked.pem")}, certificates)...)
	f.expectFailure("token table is unreadable", "keys", "authority", "retire")
	f.expectFailure("the revocation of key", "keys", "authority", "retire")
	f.repeatStep("keys", "sign")
	f.expectFailure("abandoned.pem is not signed", "keys", "authority", "retire", f.getFile("abandoned.pem"))
	f.repeatStep("get", "app/0000", "--config", f.getFile("abandoned.toml"))
	f.repeatStep(append([]string{"keys", "authority", "retire"}, certificates...)...)

	waitUntil(f.t, "the nodes refuse the old authority", func() error {
		if f.runCommand(nil, "get", "app/0000", "--config", f.getFile("abandoned.toml"), "--timeout", "1s").exitCode != exitUnavailable {
			return errors.New("the read was not refused")
		}
		return nil
	})
	f.expectExitCode(exitPermissionDenied, "get", "app/0000", "--config", f.getFile("revoked.toml"), "--timeout", "1s")
	f.expectFailure("private key", "certificate", "issue", "late", "--operator", "--authority-key", oldKey, "--output-directory", f.directory)
}

// rotateNodeKeys restarts one rack of every site at a time, for the first two racks.
func (f *keyFixture) rotateNodeKeys() {
	for rack := range 2 {
		configs := f.listFiles("config", fmt.Sprintf("node-*-%d.toml", rack))
		oldKey, err := os.ReadFile(f.getFile("keys", fmt.Sprintf("node-0-0-%d.nodekey", rack)))
		require.NoError(f.t, errors.Join(err, os.WriteFile(f.getFile(fmt.Sprintf("old-%d.nodekey", rack)), oldKey, 0o600)))
		f.runStep(append([]string{"keys", "node", "rotate"}, configs...)...)
		f.expectFailure("has not started with its new key", "keys", "node", "retire", configs[0])
		for site := range f.local.GetSiteCount() {
			// The second restart is a crash at an arbitrary point of the rewrite.
			for range 2 {
				f.runStep("dev", "kill", fmt.Sprintf("rack:%d/%d", site, rack))
				f.runStep("dev", "restart", fmt.Sprintf("rack:%d/%d", site, rack))
			}
		}
		f.runStep(append([]string{"keys", "node", "retire", "--wait", waitTimeout.String()}, configs...)...)
		f.getStatus(exitSuccess)
	}
}

// restoreLostKeys deletes every key of the stopped cluster, and restores a backup.
func (f *keyFixture) restoreLostKeys() {
	f.runStep("dev", "down")
	for rack := range 2 {
		f.expectFailure("needs the node key", "recover", "--allow-unverified", "--path", "app/0000",
			"--key", f.getFile(fmt.Sprintf("old-%d.nodekey", rack)), f.local.GetDataDirectory(devcluster.Node{Member: rack}))
	}
	identityFile, backup := f.getFile("backup.identity"), f.getFile("keys.age")
	f.runStep("keys", "backup", "--recipient", f.runStep("backup-key", identityFile), "--output", backup, f.getFile("keys"))
	require.NoError(f.t, os.RemoveAll(f.getFile("keys")))
	f.runStep("keys", "restore", backup, "--identity", identityFile, "--output", f.getFile("restored"))
	require.NoError(f.t, os.Rename(f.getFile("restored", "keys"), f.getFile("keys")))

	recovered := f.expectExitCode(exitSuccess, append([]string{"recover", "--allow-stale", "--path", "app/0000", "--key", f.getFile("keys"),
		"--writer-keys", f.getFile("keys", "writer.keys")}, f.listFiles("data", "node-*")...)...)
	if !bytes.Equal(recovered, f.secrets["app/0000"]) {
		f.t.Error("recover returned another value with the restored keys")
	}
	f.runStep("dev", "up")
	f.getStatus(exitSuccess)
	f.user.verifySecrets(f.openClient(), f.secrets)
	f.verifyGateway()
	f.runStep("audit")
}

// racingVault applies a change of a path between the rewrite's first read and its write.
type racingVault struct {
	*client.Client
	changes sync.Map
}

func (v *racingVault) RewriteValue(
	ctx context.Context, path string, maxVersion uint64, shouldRewrite client.RewriteFilter,
) (client.KeyUsage, error) {
	return v.Client.RewriteValue(ctx, path, maxVersion, func(current client.KeyUsage) (bool, error) {
		if change, isPending := v.changes.LoadAndDelete(path); isPending {
			if err := repeatWhileUnavailable(ctx, change.(func() error)); err != nil {
				return false, err
			}
		}
		return shouldRewrite(current)
	})
}

func TestRewriteKeepsConcurrentChanges(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		secrets := secretSet{"deleted": {1}, "overwritten": {2}, "unchanged": {3}}
		c.writeSecrets(c.client, secrets)
		ring, newID := c.loadWriterKeys().AddKey()
		ring, err := ring.ActivateKey(newID)
		require.NoError(t, errors.Join(err, ring.Save(c.getFile(writerKeyFileName))))
		vault := &racingVault{Client: c.openClient("")}
		secrets["deleted"], secrets["overwritten"] = nil, []byte{4}
		vault.changes.Store("deleted", func() error { return vault.Delete(t.Context(), "deleted") })
		vault.changes.Store("overwritten", func() error { _, err := vault.Put(t.Context(), "overwritten", []byte{4}); return err })

		usage, err := keyadmin.ScanValues(t.Context(), vault, keyadmin.ScanOptions{RewriteRing: ring})
		if err != nil || len(usage.ValueCounts) != 1 || usage.ValueCounts[newID.String()] != 3 {
			t.Errorf("usage is %+v with error %v, expected 3 values with the deleted one, all under key %v", usage, err, newID)
		}
		c.verifySecrets(c.client, secrets)
	})
}
