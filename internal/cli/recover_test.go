package cli

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wayward-custody/sharevault/internal/admin/recovery/recoverytest"
	"github.com/wayward-custody/sharevault/internal/core/register"
	"github.com/wayward-custody/sharevault/internal/security/writerkey"
	"github.com/wayward-custody/sharevault/internal/storage/store"
)

func TestRecoverCommand(t *testing.T) {
	const secret = "recovered\x00value"
	cluster := recoverytest.NewCluster(t)
	cluster.Put("live", register.State{}, []byte(secret))
	cluster.Commit("deleted", cluster.Put("deleted", register.State{}, []byte(secret)),
		cluster.NewCommand(register.CommandDelete), cluster.ListShareHolders("deleted"))
	cluster.Stop()
	directories := cluster.ListDirectories(slices.Collect(cluster.Map.AllNodes())...)
	outputFile := filepath.Join(t.TempDir(), "secret")
	ringFile, otherRingFile := filepath.Join(t.TempDir(), "ring"), filepath.Join(t.TempDir(), "ring")
	if err := errors.Join(writerkey.CreateRing(ringFile), cluster.WriterKeys.Save(ringFile), writerkey.CreateRing(otherRingFile)); err != nil {
		t.Fatal(err)
	}
	lockedDirectory := t.TempDir()
	running, err := store.Open(store.Options{Directory: lockedDirectory})
	if err != nil {
		t.Fatal(err)
	}
	defer running.Close()
	testCases := []struct {
		flags                          []string
		expectedExitCode               int
		expectedStdout, expectedStderr string
	}{
		{[]string{"--path", "live"}, exitStale, secret, "may be outdated"},
		{[]string{"--path", "live", "--allow-stale"}, 0, secret, "freshness is unverified"},
		{[]string{"--path", "live", "--output", outputFile}, exitStale, "",
			`recovered version 1 of "live" (committed)`},
		{[]string{"--path", "live", "--output", outputFile}, exitFailure, "", "file exists"},
		{[]string{"--path", "live", "--writer-keys", ""}, exitFailure, "", "recover needs --writer-keys"},
		{[]string{"--path", "live", "--writer-keys", "", "--allow-unverified"}, exitStale, secret,
			"the writer is unverified"},
		{[]string{"--path", "live", "--writer-keys", otherRingFile}, exitFailure, "", "writer key is not in the key ring"},
		{[]string{"--path", "deleted"}, exitNotFound, "", "is deleted"},
		{[]string{"--path", "absent"}, exitNotFound, "", "no version"},
		{[]string{"--path", "absent", t.TempDir()}, exitNotFound, "", "no version"},
		{[]string{"--path", "absent", lockedDirectory}, exitFailure, "", "1 directories were skipped"},
		{[]string{"--path", "live", "--write-id", "12"}, exitFailure, "", "32 hexadecimal digits"},
		{[]string{"--all"}, exitFailure, "", "--all needs --output"},
	}
	for _, testCase := range testCases {
		var stdout, stderr strings.Builder
		root := newRootCommand()
		root.SetOut(&stdout)
		root.SetErr(&stderr)
		root.SetArgs(slices.Concat([]string{"recover", "--key", cluster.KeyDirectory, "--writer-keys", ringFile}, testCase.flags, directories))
		exitCode := 0
		if err := root.ExecuteContext(t.Context()); err != nil {
			exitCode = getExitCode(err)
			stderr.WriteString(err.Error())
		}
		if exitCode != testCase.expectedExitCode || stdout.String() != testCase.expectedStdout ||
			!strings.Contains(stderr.String(), testCase.expectedStderr) || strings.Contains(stderr.String(), secret) {
			t.Errorf("recover %v: exit code %d, stdout %q, stderr %q, expected %+v", testCase.flags, exitCode, &stdout, &stderr, testCase)
		}
	}
	if content, err := os.ReadFile(outputFile); string(content) != secret {
		t.Errorf("output file holds %q, %v, expected %q", content, err, secret)
	}
}
