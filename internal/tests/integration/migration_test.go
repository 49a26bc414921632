package integration

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/admin/migrate"
)

func (b *binary) runImport(expectedExitCode int, arguments ...string) (counts migrate.ImportCounts) {
	b.t.Helper()
	require.NoError(b.t, json.Unmarshal(b.expectExitCode(expectedExitCode, append([]string{"import", "--json"}, arguments...)...), &counts))
	return counts
}

func TestBinaryImportsResumesExportsAndRestores(t *testing.T) {
	const secretCount = 300
	b := buildBinary(t)
	b.startLocalCluster(5)
	l, vault := b.startLoad()
	files := t.TempDir()
	getFile := func(name string) string { return filepath.Join(files, name) }
	secrets := generateSecrets("accounts", secretCount-1, smallSecretSize)
	secrets["largest/é ü"] = generateValue(client.MaxSecretSize)
	var lines bytes.Buffer
	for _, path := range secrets.listPaths() {
		require.NoError(t, json.NewEncoder(&lines).Encode(map[string]any{"path": path, "value_base64": secrets[path]}))
	}
	require.NoError(t, os.WriteFile(getFile("secrets.jsonl"), lines.Bytes(), 0o600))
	library := b.newLibraryInterface()

	// A secret that differs is kept. The state ends before it.
	const takenPath = "accounts/0100"
	waitUntil(t, "the path is written", func() error { return library.putSecret(takenPath, []byte("existing")) })
	arguments := []string{getFile("secrets.jsonl"), "--state", getFile("import.state"), "--concurrency", "4"}
	killed := exec.Command(b.executable, append([]string{"import", "--dir", b.directory}, arguments...)...)
	require.NoError(t, killed.Start())
	waitUntil(t, "the import has begun", func() error {
		_, err := vault.Get(t.Context(), "accounts/0010")
		return err
	})
	_ = killed.Process.Kill()
	_ = killed.Wait()
	b.expectExitCode(exitSuccess, "dev", "kill", "site:0")
	if counts := b.runImport(exitConflict, arguments...); counts.Conflicting != 1 || counts.Resumed+counts.Unchanged+counts.Created != secretCount-1 {
		t.Fatalf("the second import counted %+v, expected 1 conflict among %d records", counts, secretCount)
	}
	verifyInterfaces(t, map[string]secretInterface{"library": library}, secretSet{takenPath: []byte("existing")})
	if counts := b.runImport(exitSuccess, append(arguments, "--overwrite")...); counts != (migrate.ImportCounts{Resumed: 100, Overwritten: 1, Unchanged: secretCount - 101}) {
		t.Fatalf("the third import counted %+v, expected it to resume at the conflict", counts)
	}
	if _, err := os.Stat(getFile("import.state")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the state file has status %v after a complete import, expected it to be removed", err)
	}

	// The export runs with site 0 still down.
	waitUntil(t, "the path is deleted", func() error { return library.deleteSecret("accounts/0000") })
	secrets["accounts/0000"] = nil
	recipient := strings.TrimSpace(string(b.expectExitCode(exitSuccess, "backup-key", getFile("backup.key"))))
	b.expectExitCode(exitSuccess, "export", getFile("backup.age"), "--recipient", recipient)
	b.expectExitCode(exitFailure, "export", getFile("backup.age"), "--recipient", recipient)
	l.verifyHistories(secretSet{})
	b.expectExitCode(exitSuccess, "dev", "restart", "site:0")
	b.getStatus(exitSuccess)
	b.expectExitCode(exitSuccess, "dev", "down")
	b.expectExitCode(exitSuccess, "audit")
	b.expectExitCode(exitUnavailable, "export", getFile("failed.age"), "--recipient", recipient, "--retry-timeout", "0")
	if names, _ := filepath.Glob(getFile("*failed*")); len(names) > 0 {
		t.Errorf("a failed export left %v", names)
	}

	restored := &binary{t: t, executable: b.executable, directory: t.TempDir()}
	restored.startLocalCluster(4)
	backup, err := os.ReadFile(getFile("backup.age"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getFile("truncated.age"), backup[:len(backup)-1], 0o600))
	result := restored.runCommand(nil, "import", getFile("truncated.age"), "--identity", getFile("backup.key"))
	if listed := restored.expectExitCode(exitSuccess, "list", "--timeout", "1m"); result.exitCode != exitFailure || !strings.Contains(result.stderr.String(), "truncated") || len(listed) > 0 {
		t.Fatalf("the import of a truncated backup exited with %d and %q, and left %q", result.exitCode, &result.stderr, listed)
	}
	restored.runImport(exitSuccess, getFile("backup.age"), "--identity", getFile("backup.key"))
	verifyInterfaces(t, map[string]secretInterface{"library": restored.newLibraryInterface()}, secrets)
}

func TestBinaryImportsFromVault(t *testing.T) {
	b := buildBinary(t)
	reference := startReferenceVault(t)
	gateway := b.startLocalCluster(4)
	l, _ := b.startLoad()
	objects := map[string]string{
		"team/a": `{"password":"<é> \"x\"\r\n"}`, "team/a/nested/b c?%#": `{"large":12345678901234567890,"list":[1.50,null]}`, "team/a-": `{}`,
	}
	for path, object := range objects {
		command := reference.newCommand(t, "vault", "write", "secret/data/"+path, "-")
		command.Stdin = strings.NewReader(`{"data":` + object + `}`)
		require.NoError(t, command.Run())
	}
	reference.runProgram(t, "vault", "kv", "put", "secret/team/deleted", "a=b")
	reference.runProgram(t, "vault", "kv", "delete", "secret/team/deleted")
	reference.runProgram(t, "vault", "secrets", "enable", "-path=old", "-version=1", "kv")
	runImport := func(server kvServer, arguments ...string) (string, error) {
		output, err := server.newCommand(t, append([]string{b.executable, "import", "--dir", b.directory, "--from-vault"}, arguments...)...).CombinedOutput()
		return string(output), err
	}
	for location, expected := range map[string]string{"old": "not in a KV version 2 mount", "absent": "look up the mount", "secret/absent": "holds no secret"} {
		if output, err := runImport(reference, location); err == nil || !strings.Contains(output, expected) {
			t.Errorf("import from %s returned %v and %q, expected a failure with %q", location, err, output, expected)
		}
	}
	if output, err := runImport(reference, "secret/team"); err != nil || !strings.Contains(output, "deleted-in-source \"team/deleted\"\n3 created, 1 deleted in the source") {
		t.Fatalf("import returned %v and %q", err, output)
	}
	reference.runProgram(t, "vault", "secrets", "enable", "generic")
	reference.runProgram(t, "vault", "kv", "put", "generic/upgraded", "a=b")
	reference.runProgram(t, "vault", "kv", "enable-versioning", "generic")
	waitUntil(t, "the mount is upgraded", func() error {
		return reference.newCommand(t, "vault", "kv", "metadata", "put", "-delete-version-after=1h", "generic/expiring").Run()
	})
	reference.runProgram(t, "vault", "kv", "put", "generic/expiring", "a=b")
	output, err := runImport(reference, "generic")
	require.Error(t, err)
	require.Regexp(t, `"expiring": the source has an expiry.*\n1 created, 1 invalid`, output)
	output, err = runImport(reference, "generic", "--drop-metadata", "expiry")
	require.NoError(t, err, output)
	require.Contains(t, output, `create "expiring" without an expiry`)
	output, err = runImport(reference, "secret", "--prefix", "team")
	require.Error(t, err)
	require.Contains(t, output, "--prefix is ambiguous")
	// Later passes follow the history and the deletions of the source.
	reference.runProgram(t, "vault", "kv", "metadata", "put", "-max-versions=4", "-custom-metadata=owner=a",
		"secret/history/a")
	for _, arguments := range [][]string{{"a", "n=1"}, {"a", "n=2"}, {"a", "n=3"}, {"b", "n=1"}, {"c", "n=1"}} {
		reference.runProgram(t, "vault", "kv", "put", "secret/history/"+arguments[0], arguments[1])
	}
	reference.runProgram(t, "vault", "kv", "destroy", "-versions=2", "secret/history/a")
	output, err = runImport(reference, "secret/history", "--keep-versions")
	require.NoError(t, err, output)
	reference.runProgram(t, "vault", "kv", "put", "secret/history/a", "n=4")
	reference.runProgram(t, "vault", "kv", "metadata", "delete", "secret/history/b")
	output, err = runImport(reference, "secret/history", "--keep-versions", "--mirror-deletions")
	require.NoError(t, err, output)
	require.Contains(t, output, "delete \"history/b\"\n0 created, 1 overwritten, 1 deleted, 1 unchanged")
	require.Contains(t, string(b.expectExitCode(exitSuccess, "get", "history/a", "--json")),
		`"custom_metadata":{"owner":"a"}`)
	require.JSONEq(t, `{"n":"4"}`, string(b.expectExitCode(exitSuccess, "get", "history/a", "--version", "4")))
	require.JSONEq(t, `{"n":"1"}`, string(b.expectExitCode(exitSuccess, "get", "history/a", "--version", "1")))
	// A gateway is a source too.
	if output, err := runImport(gateway, "secret/team", "--prefix", "copy"); err != nil || !strings.Contains(output, "3 created") {
		t.Fatalf("import from the gateway returned %v and %q", err, output)
	}
	for path := range objects {
		getData := func(server kvServer, prefix string) string {
			return server.runProgram(t, "vault", "read", "-format=json", "-field=data", "secret/data/"+prefix+path)
		}
		if expected := getData(reference, ""); getData(gateway, "") != expected || getData(gateway, "copy/") != expected {
			t.Errorf("%s reads as %s, expected %s", path, getData(gateway, ""), expected)
		}
	}
	l.verifyHistories(secretSet{})
}
