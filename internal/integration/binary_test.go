package integration

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sharevault/client"
	"sharevault/internal/status"
)

// Exit codes of the binary.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitNotFound    = 2
	exitUnavailable = 4
)

// binary runs the built executable, with directory as its cluster and temporary directory.
type binary struct {
	t                     *testing.T
	executable, directory string
}

func buildBinary(t *testing.T) *binary {
	acquireClusterSlot(t)
	b := &binary{t: t, executable: filepath.Join(t.TempDir(), "sharevault"), directory: t.TempDir()}
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", b.executable, "sharevault/cmd/sharevault").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return b
}

type commandResult struct {
	exitCode       int
	stdout, stderr bytes.Buffer
}

func (b *binary) runCommand(input []byte, arguments ...string) *commandResult {
	command, result := exec.Command(b.executable, arguments...), new(commandResult)
	command.Env = append(os.Environ(), "SHAREVAULT_DIR="+b.directory, "TMPDIR="+b.directory)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(input), &result.stdout, &result.stderr
	if err := command.Run(); command.ProcessState == nil {
		b.t.Fatalf("start sharevault %v: %v", arguments, err)
	}
	result.exitCode = command.ProcessState.ExitCode()
	return result
}

// expectExitCode runs a command and returns its standard output.
func (b *binary) expectExitCode(expected int, arguments ...string) []byte {
	b.t.Helper()
	result := b.runCommand(nil, arguments...)
	if result.exitCode != expected {
		b.t.Fatalf("sharevault %v exited with %d, expected %d\n%s%s", arguments, result.exitCode, expected, &result.stdout, &result.stderr)
	}
	return result.stdout.Bytes()
}

// getStatus waits for a healthy cluster if expectedExitCode is exitSuccess.
func (b *binary) getStatus(expectedExitCode int) (report status.Report) {
	b.t.Helper()
	arguments := []string{"status", "--json"}
	if expectedExitCode == exitSuccess {
		arguments = append(arguments, "--wait-healthy", waitTimeout.String())
	}
	checkError(b.t, json.Unmarshal(b.expectExitCode(expectedExitCode, arguments...), &report))
	return report
}

// secretInterface is one way to use a cluster. getSecret returns nil for an absent secret.
type secretInterface struct {
	putSecret    func(path string, value []byte) error
	getSecret    func(path string) ([]byte, error)
	deleteSecret func(path string) error
}

func (b *binary) newCommandInterface() secretInterface {
	runOperation := func(operation, path string, input []byte) ([]byte, error) {
		result := b.runCommand(input, operation, path, "--timeout", waitTimeout.String())
		if result.exitCode == exitSuccess || result.exitCode == exitNotFound && result.stdout.Len() == 0 {
			return result.stdout.Bytes(), nil
		}
		return nil, fmt.Errorf("exit code %d: %s", result.exitCode, &result.stderr)
	}
	return secretInterface{
		putSecret:    func(path string, value []byte) error { _, err := runOperation("put", path, value); return err },
		getSecret:    func(path string) ([]byte, error) { return runOperation("get", path, nil) },
		deleteSecret: func(path string) error { _, err := runOperation("delete", path, nil); return err },
	}
}

func (b *binary) newLibraryInterface() secretInterface {
	vault, err := client.Open(filepath.Join(b.directory, "client.toml"))
	checkError(b.t, err)
	b.t.Cleanup(func() { _ = vault.Close() })
	return secretInterface{
		putSecret: func(path string, value []byte) error { _, err := vault.Put(b.t.Context(), path, value); return err },
		getSecret: func(path string) ([]byte, error) {
			secret, err := vault.Get(b.t.Context(), path)
			if errors.Is(err, client.ErrNotFound) {
				return nil, nil
			}
			return secret.Value, err
		},
		deleteSecret: func(path string) error { return vault.Delete(b.t.Context(), path) },
	}
}

// newHTTPInterface uses the gateway of the last site, as `dev env` describes it to a shell.
func (b *binary) newHTTPInterface() secretInterface {
	script := string(b.expectExitCode(exitSuccess, "dev", "env")) + "printenv VAULT_ADDR VAULT_TOKEN VAULT_CACERT SHAREVAULT_GATEWAYS"
	output, err := exec.Command("sh", "-c", script).Output()
	checkError(b.t, err)
	variables := strings.Split(string(output), "\n")
	token, gateways := variables[1], strings.Split(variables[3], ",")
	if len(gateways) != 5 || gateways[0] != variables[0] {
		b.t.Fatalf("VAULT_ADDR is %q and the gateways are %q, expected one for each of 5 sites", variables[0], gateways)
	}
	authority, err := os.ReadFile(variables[2])
	checkError(b.t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(authority)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}, Timeout: waitTimeout}
	b.t.Cleanup(httpClient.CloseIdleConnections)

	type secretDocument struct {
		Data struct {
			Value []byte `json:"value_base64"`
		} `json:"data"`
	}
	sendRequest := func(method, path string, body []byte) ([]byte, error) {
		request, err := http.NewRequest(method, gateways[len(gateways)-1]+"/v1/secret/data/"+path, bytes.NewReader(body))
		checkError(b.t, err)
		request.Header.Set("X-Vault-Token", token)
		response, err := httpClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		if err != nil || method == http.MethodGet && response.StatusCode == http.StatusNotFound {
			return nil, err
		}
		if response.StatusCode >= http.StatusMultipleChoices {
			return nil, fmt.Errorf("%s: %s", response.Status, content)
		}
		return content, nil
	}
	return secretInterface{
		putSecret: func(path string, value []byte) error {
			var document secretDocument
			document.Data.Value = value
			body, err := json.Marshal(document)
			checkError(b.t, err)
			_, err = sendRequest(http.MethodPost, path, body)
			return err
		},
		getSecret: func(path string) ([]byte, error) {
			content, err := sendRequest(http.MethodGet, path, nil)
			if content == nil {
				return nil, err
			}
			var response struct{ Data secretDocument }
			err = json.Unmarshal(content, &response)
			return response.Data.Data.Value, err
		},
		deleteSecret: func(path string) error { _, err := sendRequest(http.MethodDelete, path, nil); return err },
	}
}

// verifyInterfaces requires that the first answer of each interface for each path is the expected one.
func verifyInterfaces(t *testing.T, interfaces map[string]secretInterface, secrets secretSet) {
	t.Helper()
	for name, reader := range interfaces {
		for path, expected := range secrets {
			var value []byte
			waitUntil(t, "the "+name+" reads "+path, func() (err error) {
				value, err = reader.getSecret(path)
				return err
			})
			if !bytes.Equal(value, expected) {
				t.Fatalf("the %s read %d wrong bytes from %s, expected the %d that were written", name, len(value), path, len(expected))
			}
		}
	}
}

func TestBinaryServesThroughEveryInterfaceAndFault(t *testing.T) {
	const pathPrefix = "confidential-path"
	b := buildBinary(t)
	t.Cleanup(func() { b.runCommand(nil, "dev", "down") })
	b.expectExitCode(exitSuccess, "dev", "up")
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
	checkError(t, filepath.WalkDir(b.directory, func(file string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(file)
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
