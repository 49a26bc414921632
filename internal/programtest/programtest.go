// Package programtest finds the external programs that some tests need.
package programtest

import (
	"os"
	"os/exec"
	"testing"
)

// requirementVariable is set by .ci/run, which installs every program.
const requirementVariable = "SHAREVAULT_REQUIRE_PROGRAMS"

// FindProgram returns the file of name on PATH. Without one it skips t, or in CI fails it.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	file, err := exec.LookPath(name)
	if err != nil && os.Getenv(requirementVariable) != "" {
		t.Fatalf("%s is set: %v", requirementVariable, err)
	}
	if err != nil {
		t.Skipf("install %s to run this test", name)
	}
	return file
}

// RequireCommand skips t, or in CI fails it, unless the command in arguments succeeds.
func RequireCommand(t testing.TB, arguments ...string) {
	t.Helper()
	output, err := exec.Command(FindProgram(t, arguments[0]), arguments[1:]...).CombinedOutput()
	if err != nil && os.Getenv(requirementVariable) != "" {
		t.Fatalf("%s is set: %q: %v\n%s", requirementVariable, arguments, err, output)
	}
	if err != nil {
		t.Skipf("this test needs %q to succeed: %v", arguments, err)
	}
}
