package integration

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/client"
	"sharevault/internal/config"
	"sharevault/internal/identity"
)

const (
	storedClusterDirectory = "testdata/stored-clusters"
	storedSecretsFile      = "secrets.json"
	refreshedPath          = "changed/refreshed"
)

var newStoredClusterFlag = flag.String("new-stored-cluster", "", "add the archive NAME.zip, written by this version, to "+storedClusterDirectory)

// storedStatePatterns match the files that replace those of a new local cluster.
var storedStatePatterns = []string{"data/node-*", "keys/*.nodekey", "keys/writer.keys", "message-logs"}

// storedSecret is the expected state of a path. Value is nil if it is deleted.
type storedSecret struct {
	Path        string    `json:"path"`
	Version     uint64    `json:"version"`
	CreatedTime time.Time `json:"created_time"`
	Value       []byte    `json:"value_base64"`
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

	b.expectExitCode(exitSuccess, "audit", "--logs", stored, "--map", filepath.Join(stored, "cluster.json"), "--authority", filepath.Join(stored, "ca.pem"))
	verifyOfflineRecovery(b, stored, secrets)

	installStoredCluster(b, stored)
	b.runDevUp()
	b.getStatus(exitSuccess)
	verifyStoredSecrets(b, secrets)

	// A repair uses the stored pieces and digests, and a refresh all stored items.
	b.expectExitCode(exitSuccess, "dev", "replace", "rack:0/3")
	b.getStatus(exitSuccess)
	waitUntil(t, "every secret is refreshed", func() error { return b.checkCommand("refresh", "--max-age", "0") })
	verifyStoredSecrets(b, secrets)
	b.expectExitCode(exitSuccess, "dev", "down")
	b.expectExitCode(exitSuccess, "audit")
}

// installStoredCluster leaves a stopped local cluster with the state in the directory
// stored, and with new addresses and certificates.
func installStoredCluster(b *binary, stored string) {
	t := b.t
	b.runDevUp("--sites", "4")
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

	mapFile := filepath.Join(b.directory, "cluster.json")
	newMap, err := config.LoadMap(mapFile)
	require.NoError(t, err)
	storedMap, err := config.LoadMap(filepath.Join(stored, "cluster.json"))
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
		if expected.Value == nil {
			var deleted *client.DeletedError
			require.ErrorAs(b.t, err, &deleted, expected.Path)
			require.Equal(b.t, expected.Version, deleted.Version, expected.Path)
			require.ErrorIs(b.t, vault.Undelete(ctx, expected.Path), client.ErrNotFound, "a stored tombstone has no items")
			continue
		}
		require.NoError(b.t, err, expected.Path)
		require.Equal(b.t, expected, storedSecret{expected.Path, actual.Version, actual.CreatedAt.UTC(), actual.Value})
		expectedPaths = append(expectedPaths, expected.Path)
	}
	require.NoError(b.t, vault.Close())
	require.Equal(b.t, expectedPaths, strings.Fields(string(b.expectExitCode(exitSuccess, "list", "--recursive"))))
}

func verifyOfflineRecovery(b *binary, stored string, secrets []storedSecret) {
	keys := filepath.Join(stored, "keys")
	for _, secret := range secrets {
		arguments := []string{"recover", "--allow-stale", "--key", keys, "--writer-keys", filepath.Join(keys, "writer.keys"), "--path", secret.Path}
		expectedExitCode := exitSuccess
		if secret.Value == nil {
			expectedExitCode = exitNotFound
		}
		value := b.expectExitCode(expectedExitCode, append(arguments, listMatchingFiles(b.t, stored, "data/*")...)...)
		require.True(b.t, bytes.Equal(secret.Value, value), "recover returned other bytes for %s", secret.Path)
	}
}

// writeStoredCluster runs a new cluster, and saves its state as archiveFile, which must not exist.
func writeStoredCluster(b *binary, archiveFile string) {
	t := b.t
	b.runDevUp("--sites", "4")
	b.getStatus(exitSuccess)
	vault := b.openClient()
	var secrets []storedSecret
	// The paths are in byte order. Each byte of a secret takes 28 in the archive.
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
			value := generateValue(size)
			metadata, err := vault.Put(t.Context(), write.path, value)
			require.NoError(t, err)
			secret = storedSecret{write.path, metadata.Version, metadata.CreatedAt.UTC(), value}
		}
		if write.isDeleted {
			require.NoError(t, vault.Destroy(t.Context(), write.path))
			secret.Value = nil
		}
		secrets = append(secrets, secret)
	}
	require.NoError(t, vault.Close())
	b.expectExitCode(exitSuccess, "refresh", refreshedPath)
	b.getStatus(exitSuccess)
	b.expectExitCode(exitSuccess, "dev", "down")

	document, err := json.MarshalIndent(secrets, "", "  ")
	require.NoError(t, err)
	files := fstest.MapFS{
		storedSecretsFile: {Data: document},
		"README":          {Data: []byte("These keys and secrets are public test data. Never use them elsewhere.\n")},
	}
	for _, pattern := range append([]string{"cluster.json", "ca.pem"}, storedStatePatterns...) {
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

// listMatchingFiles returns the one or more files below directory that match pattern.
func listMatchingFiles(t *testing.T, directory, pattern string) []string {
	files, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, files, "no file in %s matches %s", directory, pattern)
	return files
}
