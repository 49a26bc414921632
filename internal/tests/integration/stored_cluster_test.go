package integration

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/embedded"
	"github.com/wayward-custody/sharevault/internal/security/identity"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

const (
	storedClusterDirectory = "testdata/stored-clusters"
	storedSecretsFile      = "secrets.json"
	storedTokensFile       = "tokens.json"
	storedAuditState       = "audit-state"
	retainedPath           = "changed/retained"
	refreshedPath          = "changed/refreshed"
)

var newStoredClusterFlag = flag.String("new-stored-cluster", "", "add the archive NAME.zip, written by this version, to "+storedClusterDirectory)

// storedStatePatterns match the files that replace those of a new local cluster.
var storedStatePatterns = []string{"data/node-*", "keys/*.nodekey", "keys/writer.keys", "message-logs"}

// storedSecret is the expected state of a path. Value is nil if it is destroyed.
type storedSecret struct {
	Path        string    `json:"path"`
	Version     uint64    `json:"version"`
	CreatedTime time.Time `json:"created_time"`
	Value       []byte    `json:"value_base64"`
	// IsRetained is true if Value is deleted, but can be restored.
	IsRetained bool `json:"is_retained,omitempty"`
	// History is nil unless the path has settings and replaced versions.
	History *storedHistory `json:"history,omitempty"`
}

func TestStoredClustersStayReadable(t *testing.T) {
	t.Parallel()
	if *newStoredClusterFlag != "" {
		t.Run("write", func(t *testing.T) {
			writeStoredCluster(buildBinary(t), filepath.Join(storedClusterDirectory, *newStoredClusterFlag+".zip"))
		})
		return
	}
	for _, file := range listMatchingFiles(t, storedClusterDirectory, "*.zip") {
		t.Run(filepath.Base(file), func(t *testing.T) { verifyStoredCluster(buildBinary(t), file) })
	}
}

func verifyStoredCluster(b *binary, archiveFile string) {
	t, stored := b.t, b.t.TempDir()
	archive, err := zip.OpenReader(archiveFile)
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(stored, archive))
	require.NoError(t, archive.Close())
	document, err := os.ReadFile(filepath.Join(stored, storedSecretsFile))
	require.NoError(t, err)
	var secrets []storedSecret
	require.NoError(t, json.Unmarshal(document, &secrets))
	require.NotEmpty(t, secrets)

	b.expectExitCode(exitSuccess, "audit", "--stopped", "--logs", stored, "--map", filepath.Join(stored, "cluster.json"), "--authority", filepath.Join(stored, "ca.pem"))
	verifyOfflineRecovery(b, stored, secrets)

	installStoredCluster(b, stored)
	trustStoredAuthority(b) // The gateways refuse stored tokens of another authority, which fails `status`.
	b.runDevUp()
	b.getStatus(exitSuccess)
	verifyStoredSecrets(b, secrets)

	// A repair uses the stored pieces and digests, and a refresh all stored items.
	b.expectExitCode(exitSuccess, "dev", "replace", "rack:0/3")
	b.getStatus(exitSuccess)
	waitUntil(t, "every secret is refreshed", func() error { return b.checkCommand("refresh", "--max-age", "0") })
	verifyStoredSecrets(b, secrets)
	for index, secret := range secrets {
		if secret.IsRetained {
			b.expectExitCode(exitSuccess, "undelete", secret.Path)
			secrets[index].IsRetained = false
		}
	}
	verifyStoredSecrets(b, secrets)
	verifyDefaultVersionLimit(b)
	verifyStoredTokens(b, stored)
	b.expectExitCode(exitSuccess, "dev", "down")
	b.expectExitCode(exitSuccess, "audit", "--stopped")
}

// verifyDefaultVersionLimit requires that an overwrite still erases, unless the stored map has a default limit.
func verifyDefaultVersionLimit(b *binary) {
	storedMap, err := config.LoadMap(filepath.Join(b.directory, "cluster.json"))
	require.NoError(b.t, err)
	vault := b.openClient()
	ctx, cancel := context.WithTimeout(b.t.Context(), waitTimeout)
	defer cancel()
	policy, err := vault.GetPolicy(ctx, 0)
	require.NoError(b.t, err)
	require.EqualValues(b.t, max(storedMap.DefaultMaxVersions, 1), policy.GetVersionLimit(client.Settings{}))
	require.NoError(b.t, vault.Close())
}

// installStoredCluster leaves a stopped local cluster with the state in the directory
// stored, and with new addresses and certificates.
func installStoredCluster(b *binary, stored string) {
	t := b.t
	storedMap, err := config.LoadMap(filepath.Join(stored, "cluster.json"))
	require.NoError(t, err)
	b.runDevUp("--sites", strconv.Itoa(len(storedMap.Sites)))
	b.expectExitCode(exitSuccess, "dev", "down")
	b.removeCollector()
	for _, pattern := range storedStatePatterns {
		for _, file := range listMatchingFiles(t, stored, pattern) {
			destination := b.directory + strings.TrimPrefix(file, stored)
			require.NoError(t, os.RemoveAll(destination))
			require.NoError(t, os.Rename(file, destination))
		}
	}
	require.NoError(t, os.Rename(filepath.Join(stored, "ca.pem"), filepath.Join(b.directory, "ca.pem"+identity.RetiredSuffix)))
	if state := filepath.Join(stored, storedAuditState); audit.HasState(state) {
		// The next `dev up` adds a collector, which continues from this state.
		collectorDirectory := filepath.Join(b.directory, "data", "collector-0")
		require.NoError(t, os.Mkdir(collectorDirectory, 0o700))
		require.NoError(t, os.Rename(state, filepath.Join(collectorDirectory, storedAuditState)))
	}

	mapFile := filepath.Join(b.directory, "cluster.json")
	newMap, err := config.LoadMap(mapFile)
	require.NoError(t, err)
	for index := range storedMap.Groups {
		storedMap.Groups[index].Addresses = newMap.Groups[index].Addresses
	}
	require.NoError(t, config.SaveMap(mapFile, storedMap))
}

func verifyStoredSecrets(b *binary, secrets []storedSecret) {
	vault := b.openClient()
	ctx, cancel := context.WithTimeout(b.t.Context(), waitTimeout)
	defer cancel()
	var expectedPaths []string
	for _, expected := range secrets {
		actual, err := vault.Get(ctx, expected.Path)
		if expected.Value == nil || expected.IsRetained {
			var deleted *client.DeletedError
			require.ErrorAs(b.t, err, &deleted, expected.Path)
			require.Equal(b.t, expected.Version, deleted.Version, expected.Path)
			if !expected.IsRetained {
				require.ErrorIs(b.t, vault.Undelete(ctx, expected.Path), client.ErrNotFound, "a stored tombstone has no items")
			}
			continue
		}
		require.NoError(b.t, err, expected.Path)
		require.Equal(b.t, expected, storedSecret{expected.Path, actual.Version, actual.CreatedAt.UTC(), actual.Value, false, expected.History})
		if expected.History != nil {
			verifyStoredHistory(ctx, b.t, vault, expected.Path, *expected.History)
		}
		expectedPaths = append(expectedPaths, expected.Path)
	}
	require.NoError(b.t, vault.Close())
	require.Equal(b.t, expectedPaths, strings.Fields(string(b.expectExitCode(exitSuccess, "list", "--recursive"))))
}

func verifyStoredTokens(b *binary, stored string) {
	expected, err := os.ReadFile(filepath.Join(stored, storedTokensFile))
	if errors.Is(err, fs.ErrNotExist) {
		return // format-1.zip has no such file.
	}
	require.NoError(b.t, err)
	require.JSONEq(b.t, string(expected), string(b.expectExitCode(exitSuccess, "token", "list", "--json")))
}

func trustStoredAuthority(b *binary) {
	authorityFile := filepath.Join(b.directory, "ca.pem")
	current, err := os.ReadFile(authorityFile)
	require.NoError(b.t, err)
	retired, err := os.ReadFile(authorityFile + identity.RetiredSuffix)
	require.NoError(b.t, err)
	require.NoError(b.t, atomicfile.Replace(authorityFile, slices.Concat(current, retired)))
}

func verifyOfflineRecovery(b *binary, stored string, secrets []storedSecret) {
	keys := filepath.Join(stored, "keys")
	for _, secret := range secrets {
		arguments := []string{"recover", "--allow-stale", "--key", keys, "--writer-keys", filepath.Join(keys, "writer.keys"), "--path", secret.Path}
		expectedExitCode := exitSuccess
		if secret.Value == nil || secret.IsRetained {
			expectedExitCode, secret.Value = exitNotFound, nil
		}
		value := b.expectExitCode(expectedExitCode, append(arguments, listMatchingFiles(b.t, stored, "data/*")...)...)
		require.True(b.t, bytes.Equal(secret.Value, value), "recover returned other bytes for %s", secret.Path)
	}
}

// writeStoredCluster runs a new cluster, and saves its state as archiveFile, which must not exist.
func writeStoredCluster(b *binary, archiveFile string) {
	t := b.t
	b.runDevUp("--sites", "5")
	// A process deletes the finished logs that a collector has. So far that is at most the log of `dev up`.
	b.expectExitCode(exitSuccess, "dev", "kill", "collector")
	shippedLogs, err := filepath.Glob(filepath.Join(b.directory, "data/collector-0/logs/operator-*/*.msglog"))
	require.NoError(t, err)
	for _, file := range shippedLogs {
		if err := os.Link(file, filepath.Join(b.directory, "message-logs", filepath.Base(file))); err != nil {
			require.ErrorIs(t, err, fs.ErrExist)
		}
	}
	b.getStatus(exitSuccess)
	vault := b.openClient()
	var secrets []storedSecret
	for _, write := range []struct {
		path      string
		sizes     []int
		isDeleted bool
	}{
		{path: "changed/deleted", sizes: []int{256}, isDeleted: true},
		{path: "changed/overwritten", sizes: []int{256, 300}},
		{path: refreshedPath, sizes: []int{256}},
		{path: "sizes/1", sizes: []int{1}},
		{path: "sizes/1000", sizes: []int{1000}},
		{path: "sizes/4096", sizes: []int{4096}},
		{path: "ünïcode/秘密", sizes: []int{32}},
	} {
		var secret storedSecret
		for _, size := range write.sizes {
			secret = putStoredSecret(t, vault, write.path, size)
		}
		if write.isDeleted {
			require.NoError(t, vault.Destroy(t.Context(), write.path))
			secret.Value = nil
		}
		secrets = append(secrets, secret)
	}
	secrets = append(secrets, putRetainedSecret(b), putStoredHistory(b))
	b.expectExitCode(exitSuccess, "refresh", refreshedPath)
	b.expectExitCode(exitSuccess, "token", "create", "stored", "--allow", "read:sizes", "--ttl", "0")
	tokens := b.expectExitCode(exitSuccess, "token", "list", "--json")
	b.getStatus(exitSuccess)

	// Unlike a killed node, a paused one seals its message log when the cluster stops.
	b.expectExitCode(exitSuccess, "dev", "pause", "rack:0/5")
	b.waitForCounters("spares are bound to the slots of the paused node", func(counters status.Counters) bool {
		return counters.RebuiltItemCount > 0 && counters.AwaitingRepairCount == 0
	})
	b.expectExitCode(exitSuccess, "dev", "pause", "site:3")
	for index := range 3 {
		secrets = append(secrets, putStoredSecret(t, vault, fmt.Sprintf("handoff/%d", index), 256))
	}
	require.NoError(t, vault.Close())
	b.waitForCounters("a stripe is handed off", func(counters status.Counters) bool {
		return counters.HandedOffStripeCount > 0
	})
	b.expectExitCode(exitSuccess, "dev", "down")
	b.expectExitCode(exitSuccess, "audit", "--stopped", "--state", filepath.Join(b.directory, storedAuditState))

	slices.SortFunc(secrets, func(a, b storedSecret) int { return strings.Compare(a.Path, b.Path) })
	document, err := json.MarshalIndent(secrets, "", "  ")
	require.NoError(t, err)
	files := fstest.MapFS{
		storedSecretsFile: {Data: document},
		storedTokensFile:  {Data: tokens},
		"README":          {Data: []byte("These keys and secrets are public test data. Never use them elsewhere.\n")},
	}
	for _, pattern := range append([]string{"cluster.json", "ca.pem", storedAuditState}, storedStatePatterns...) {
		for _, root := range listMatchingFiles(t, b.directory, pattern) {
			require.NoError(t, filepath.WalkDir(root, func(file string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				content, err := os.ReadFile(file)
				files[strings.TrimPrefix(file, b.directory+"/")] = &fstest.MapFile{Data: content}
				return err
			}))
		}
	}
	output, err := os.OpenFile(archiveFile, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	require.NoError(t, err)
	archive := zip.NewWriter(output)
	require.NoError(t, archive.AddFS(files))
	require.NoError(t, archive.Close())
	require.NoError(t, output.Close())
}

func putStoredSecret(t *testing.T, vault *client.Client, path string, size int) storedSecret {
	value := generateValue(size)
	metadata, err := vault.Put(t.Context(), path, value)
	require.NoError(t, err)
	return storedSecret{path, metadata.Version, metadata.CreatedAt.UTC(), value, false, nil}
}

// putRetainedSecret writes retainedPath, and deletes it with the longest retention time.
func putRetainedSecret(b *binary) storedSecret {
	vault := b.openClientWithLongestRetention()
	secret := putStoredSecret(b.t, vault, retainedPath, 256)
	require.NoError(b.t, vault.Delete(b.t.Context(), retainedPath))
	require.NoError(b.t, vault.Close())
	secret.IsRetained = true
	return secret
}

func (b *binary) openClientWithLongestRetention() *client.Client {
	settings, err := config.LoadClient(filepath.Join(b.directory, provision.ClientFile))
	require.NoError(b.t, err)
	settings.DeleteRetentionSeconds = 3650 * 24 * 60 * 60
	vault, err := embedded.OpenConfig(settings)
	require.NoError(b.t, err)
	return vault
}

// waitForCounters waits until the cluster, which need not be healthy, has the expected counters.
func (b *binary) waitForCounters(description string, isExpected func(status.Counters) bool) {
	waitUntil(b.t, description, func() error {
		var report status.Report
		if err := json.Unmarshal(b.runCommand(nil, "status", "--json").stdout.Bytes(), &report); err != nil {
			return err
		}
		if !isExpected(report.Counters) {
			return fmt.Errorf("the counters are %+v", report.Counters)
		}
		return nil
	})
}

// listMatchingFiles returns the one or more files below directory that match pattern.
func listMatchingFiles(t *testing.T, directory, pattern string) []string {
	files, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, files, "no file in %s matches %s", directory, pattern)
	return files
}
