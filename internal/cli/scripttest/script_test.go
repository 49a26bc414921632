// Package scripttest runs the client commands of the real binary against a local
// cluster, from the scripts in testdata.
package scripttest

import (
	"errors"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/wayward-custody/sharevault/internal/cli"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/tests/cputest"
)

// unprunedStateVariable names the state directory of a collector that must delete no log.
const unprunedStateVariable = "UNPRUNED_AUDIT_STATE"

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"sharevault": runProgram})
}

func runProgram() {
	if directory := os.Getenv(unprunedStateVariable); directory != "" && len(os.Args) > 1 && os.Args[1] == "collector" {
		if err := preventPruning(directory); err != nil {
			log.Fatalf("prevent pruning in %s: %v", directory, err)
		}
	}
	os.Exit(cli.Run(os.Args[1:]))
}

// preventPruning holds the lock of a running `sharevault audit` in stateDirectory until the process exits.
func preventPruning(stateDirectory string) error {
	if err := os.MkdirAll(stateDirectory, 0o700); err != nil {
		return err
	}
	// Unlike an [os.File], the descriptor has no finalizer that would release the lock.
	descriptor, err := syscall.Open(filepath.Join(stateDirectory, "preview.lock"), syscall.O_RDONLY|syscall.O_CREAT|syscall.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	return syscall.Flock(descriptor, syscall.LOCK_SH|syscall.LOCK_NB)
}

func TestScripts(t *testing.T) { runScripts(t, "testdata") }

// TestAgeing is separate so that it can be selected or skipped: it takes 2 minutes.
func TestAgeing(t *testing.T) { runScripts(t, "testdata/ageing") }

func runScripts(t *testing.T, scriptDirectory string) {
	cputest.DeclareClock(t, cputest.RealClock)
	testscript.Run(t, testscript.Params{
		Dir: scriptDirectory,
		Setup: func(environment *testscript.Env) error {
			releaseCPUs, err := cputest.AcquireCPUs(t.Context(), cputest.ClusterCPUCount)
			if err != nil {
				return err
			}
			environment.Defer(releaseCPUs)
			docsDirectory, err := filepath.Abs("../../../docs")
			if err != nil {
				return err
			}
			environment.Setenv("DOCS_DIRECTORY", docsDirectory)
			directory := filepath.Join(environment.WorkDir, "cluster")
			environment.Setenv("SHAREVAULT_DIR", directory)
			environment.Defer(func() { stopCluster(t, directory) })
			return errors.Join(writeBinaryFile(environment.WorkDir, "largest", 64<<10), writeBinaryFile(environment.WorkDir, "too-large", 64<<10+1))
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"expect-exit": expectExitCode, "kill-until-shipped": killUntilShipped},
	})
}

func stopCluster(t *testing.T, directory string) {
	cluster, err := devcluster.Open(directory)
	if err == nil {
		err = cluster.Down()
	}
	if err != nil && !errors.Is(err, devcluster.ErrNoCluster) {
		t.Errorf("stop cluster: %v", err)
	}
}

func writeBinaryFile(directory, name string, size int) error {
	content := make([]byte, size)
	for index := range content {
		content[index] = byte(index)
	}
	return os.WriteFile(filepath.Join(directory, name), content, 0o600)
}

// expectExitCode implements `expect-exit CODE COMMAND...` for a nonzero CODE.
func expectExitCode(script *testscript.TestScript, _ bool, arguments []string) {
	err := script.Exec(arguments[1], arguments[2:]...)
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); !hasExited || strconv.Itoa(exitError.ExitCode()) != arguments[0] {
		script.Fatalf("result = %v, expected exit code %s", err, arguments[0])
	}
}

// killUntilShipped implements `kill-until-shipped TARGET`. The collector gets a statement only after the
// log's end. The command repeats the kill, because the timeout for shipping can expire on a busy machine.
func killUntilShipped(script *testscript.TestScript, _ bool, arguments []string) {
	countStatements := func() int {
		files, err := filepath.Glob(filepath.Join(script.Getenv("SHAREVAULT_DIR"), "data/collector-0/logs/statements/*.statement"))
		script.Check(err)
		return len(files)
	}
	initialCount := countStatements()
	for deadline := time.Now().Add(time.Minute); countStatements() == initialCount; {
		if time.Now().After(deadline) {
			script.Fatalf("the collector has %d statements, expected one more for %s", initialCount, arguments[0])
		}
		script.Check(script.Exec("sharevault", "dev", "kill", arguments[0]))
	}
}
