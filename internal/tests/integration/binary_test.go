package integration

import (
	"bytes"
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/client"
	"github.com/wayward-custody/sharevault/internal/gateway/accesslog"
)

func TestBinaryServesThroughEveryInterfaceAndFault(t *testing.T) {
	const pathPrefix = "confidential-path"
	b := buildBinaryOnDisk(t)
	b.runDevUp()
	b.getStatus(exitSuccess)
	interfaces := map[string]secretInterface{"library": b.newLibraryInterface(), "CLI": b.newCommandInterface(), "gateway": b.newHTTPInterface()}
	secrets := secretSet{}
	for name, writer := range interfaces {
		for _, size := range []int{1, smallSecretSize, client.MaxSecretSize} {
			path := fmt.Sprintf("%s/%s/%d", pathPrefix, name, size)
			secrets[path] = generateValue(size)
			waitUntil(t, "the "+name+" writes "+path, func() error { return writer.putSecret(path, secrets[path]) })
		}
	}
	verifyInterfaces(t, interfaces, secrets)
	for name, writer := range interfaces {
		path := fmt.Sprintf("%s/%s/1", pathPrefix, name)
		secrets[path] = nil
		waitUntil(t, "the "+name+" deletes "+path, func() error { return writer.deleteSecret(path) })
	}
	verifyInterfaces(t, interfaces, secrets)

	b.expectExitCode(exitSuccess, "dev", "kill", "site:0")
	if report := b.getStatus(exitFailure); report.IsHealthy || report.ReachableNodeCount > report.NodeCount-10 {
		t.Fatalf("status reports %d of %d nodes without site 0", report.ReachableNodeCount, report.NodeCount)
	}
	b.expectExitCode(exitSuccess, "dev", "pause", "site:1")
	verifyInterfaces(t, interfaces, secrets)
	if result := b.runCommand([]byte("refused"), "put", pathPrefix+"/refused"); result.exitCode != exitUnavailable {
		t.Fatalf("put with 3 sites exited with %d, expected %d: %s", result.exitCode, exitUnavailable, &result.stderr)
	}
	secrets[pathPrefix+"/refused"] = nil
	b.expectExitCode(exitSuccess, "dev", "resume", "site:1")
	b.expectExitCode(exitSuccess, "dev", "restart", "site:0")
	b.expectExitCode(exitSuccess, "dev", "kill", "--wipe", "rack:2/3")
	b.expectExitCode(exitSuccess, "dev", "replace", "rack:2/3")
	b.getStatus(exitSuccess)

	b.expectExitCode(exitSuccess, "dev", "down")
	if report := b.getStatus(exitFailure); report.ReachableNodeCount != 0 {
		t.Fatalf("%d nodes answer after dev down", report.ReachableNodeCount)
	}
	b.expectExitCode(exitSuccess, "dev", "up")
	verifyInterfaces(t, interfaces, secrets)
	b.getStatus(exitSuccess)
	b.expectExitCode(exitSuccess, "dev", "down")

	confidential := map[string][]byte{"the path": []byte(pathPrefix)}
	for path, value := range secrets {
		if value != nil {
			confidential[path] = value
		}
	}
	require.NoError(t, filepath.WalkDir(b.directory, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := accesslog.ReadFile(file)
		if strings.HasPrefix(entry.Name(), "access-") {
			// An access log names paths by design.
			content = bytes.ReplaceAll(content, []byte(`"path":"`+pathPrefix), nil)
		}
		if name, isFound := findDisclosure(content, confidential); isFound {
			err = cmp.Or(err, fmt.Errorf("file %s holds %s", file, name))
		}
		return err
	}))
}

func TestDemoRepairsARackAndCleansUp(t *testing.T) {
	b := buildBinary(t)
	output := b.expectExitCode(exitSuccess, "demo")
	for _, expected := range []string{"Every stripe is whole", " 0 bytes between sites", "match what was written"} {
		if !bytes.Contains(output, []byte(expected)) {
			t.Errorf("the output lacks %q:\n%s", expected, output)
		}
	}
	if entries, err := os.ReadDir(b.directory); err != nil || len(entries) > 0 {
		t.Errorf("the temporary directory holds %v (error %v), expected nothing", entries, err)
	}
}
