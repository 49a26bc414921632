package integration

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/migrate"
	"github.com/wayward-custody/sharevault/internal/server/monitor/browsertest"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/tests/programtest"
)

const (
	monitoringDirectory = "../../../monitoring"
	monitoringRunbook   = "../../../docs/operations/monitoring.md"
)

var metricNamePattern = regexp.MustCompile(`sharevault_[a-z_]+`)

func readText(t *testing.T, elements ...string) string {
	content, err := os.ReadFile(filepath.Join(elements...))
	require.NoError(t, err)
	return string(content)
}

// startProcess runs command until the end of t, and returns its standard output and error.
func startProcess(t *testing.T, command *exec.Cmd) (stdout, stderr *lockedBuffer) {
	stdout, stderr = new(lockedBuffer), new(lockedBuffer)
	command.Stdout, command.Stderr = stdout, stderr
	require.NoError(t, command.Start())
	registerCleanup(t, func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait() // The test judges the process by its answers.
	})
	return stdout, stderr
}

// monitoredCluster is a local cluster with a running `sharevault monitor`.
type monitoredCluster struct {
	binary
	monitorAddress, gatewayAddress, token string
	log                                   *lockedBuffer
	httpClient                            *http.Client
}

func startMonitoredCluster(t *testing.T, siteCount string) *monitoredCluster {
	c := &monitoredCluster{binary: *buildBinary(t)}
	if output := c.runDevUp("--sites", siteCount); !strings.Contains(output, "sharevault monitor --dir "+c.directory) {
		t.Errorf("dev up printed %q, expected the command that serves the status page", output)
	}
	stdout, stderr := startProcess(t, exec.Command(c.executable, "monitor", "--dir", c.directory, "--listen", "127.0.0.1:0", "--interval", "500ms", "--log-format", "json"))
	c.monitorAddress, c.log = waitForMatch(t, `https://(\S+)/`, stdout.String), stderr
	local, err := devcluster.Open(c.directory)
	require.NoError(t, err)
	c.gatewayAddress = strings.TrimPrefix(local.GetGatewayURLs()[0], "https://")
	c.token = strings.TrimSpace(readText(t, c.directory, "monitoring-token"))
	c.httpClient = newHTTPClient(t, local.GetAuthorityFile())
	return c
}

// forSubtest returns a copy of c whose failures end t.
func (c monitoredCluster) forSubtest(t *testing.T) *monitoredCluster {
	c.t = t
	return &c
}

// waitForResponse returns the first response to location whose status and body match pattern.
func (c *monitoredCluster) waitForResponse(location, pattern string) (text string) {
	c.t.Helper()
	waitForMatch(c.t, pattern, func() string {
		response, err := c.httpClient.Get(location)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		text = fmt.Sprintf("%d %s", response.StatusCode, body)
		return text
	})
	return text
}

func (c *monitoredCluster) formatURL(address, path string) string {
	return "https://operator:" + c.token + "@" + address + path
}

func (c *monitoredCluster) applyLoad() {
	c.expectExitCode(exitSuccess, "bench", "--http", "--prefix", "confidential", "--secrets", "100", "--rate", "50", "--duration", "2s", "--warmup", "0", "--timeout", "1m")
}

func TestMonitorReportsARackLoss(t *testing.T) {
	c := startMonitoredCluster(t, "4")
	c.applyLoad()
	for _, address := range []string{c.monitorAddress, c.gatewayAddress} {
		c.waitForResponse("https://"+address+"/readyz", "^200 ok")
		c.waitForResponse("https://"+address+"/metrics", "^401 ")
	}
	c.waitForResponse(c.formatURL(c.gatewayAddress, "/v1/secret/data/confidential/0"), "^403 ")
	c.expectExitCode(exitSuccess, "certificate", "issue", "watcher", "--monitor", "--output-directory", c.directory)
	c.expectExitCode(exitSuccess, "status", "--wait-healthy", waitTimeout.String(), "--config", filepath.Join(c.directory, "watcher.toml"))
	exposition := c.waitForResponse(c.formatURL(c.monitorAddress, "/metrics"), "(?s)sharevault_cluster_fewest_shares 16\n.*sharevault_cluster_repair_remaining_seconds 0.*sharevault_collector_proved\\S+ 1") +
		c.waitForResponse(c.formatURL(c.gatewayAddress, "/metrics"), `requests_total{operation="write",outcome="success"} [1-9]`)
	if strings.Contains(exposition, "confidential") || strings.Contains(exposition, c.token) {
		t.Error("the metrics contain a path or the token")
	}
	require.NoError(t, migrate.WriteMetricsFile(filepath.Join(c.directory, "backup.prom"), "backup", time.Now(), time.Hour))
	verifyMetricNames(t, exposition+readText(t, c.directory, "backup.prom"))
	c.expectExitCode(exitSuccess, "audit")

	// A rack's loss and repair show on the page without a reload.
	t.Run("browser", func(t *testing.T) {
		c := c.forSubtest(t)
		page := browsertest.OpenPage(t, c.formatURL(c.monitorAddress, "/"))
		c.applyLoad()
		page.WaitUntil(`state.innerText == "Healthy" && totals.innerText.includes("4 of 4 gateways") && document.querySelectorAll(".latency small.p99").length == 2`)
		c.expectExitCode(exitSuccess, "dev", "kill", "rack:1/3", "--wipe")
		page.WaitUntil(`state.innerText == "Degraded" && repair.innerText.includes("The last repair rebuilt") && shares.innerText.includes("16 of 16")`)
		page.WaitUntil(`problems.innerText.includes("rack 3") &&
			document.querySelectorAll(".site .node.critical").length == 1`)
		page.SaveScreenshot("40-repaired")
		if browserErrors := page.ListErrors(); len(browserErrors) > 0 {
			t.Errorf("the browser reports %q", browserErrors)
		}
	})
	c.expectExitCode(exitSuccess, "dev", "kill", "rack:1/3", "--wipe")
	c.waitForResponse(c.formatURL(c.monitorAddress, "/nodes/1/3/readyz"), "^503 unreachable")
	c.waitForResponse(c.formatURL(c.monitorAddress, "/cluster/healthz"), "^200 ok")
	t.Run("prometheus", func(t *testing.T) { c.forSubtest(t).verifyExampleConfiguration() })

	// Without a read quorum, no gateway token can be verified, but monitoring goes on.
	for _, site := range []string{"site:1", "site:2", "site:3"} {
		c.expectExitCode(exitSuccess, "dev", "kill", site)
	}
	c.waitForResponse(c.formatURL(c.monitorAddress, "/status.json"), `"reachable_nodes":10,"unwritable_nodes":0,"fewest_shares_lower_bound":4,`)
	c.waitForResponse(c.formatURL(c.gatewayAddress, "/metrics"), "^200 ")
	waitForMatch(t, `"level":"WARN","msg":"node is unreachable","node":"1/3"`, c.log.String)
	for line := range strings.Lines(c.log.String()) {
		if strings.HasSuffix(line, "\n") && !json.Valid([]byte(line)) {
			t.Errorf("log line %q is not JSON", line)
		}
	}
}

// verifyMetricNames compares the metrics in exposition with the rules and the runbook.
func verifyMetricNames(t *testing.T, exposition string) {
	rules, runbook := readText(t, monitoringDirectory, "alerts.yml"), readText(t, monitoringRunbook)
	for _, name := range metricNamePattern.FindAllString(rules, -1) {
		if !strings.Contains(exposition, "\n"+name+"{") && !strings.Contains(exposition, "\n"+name+" ") {
			t.Errorf("an alert rule uses the metric %s, which no process exports", name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE sharevault_(\w+)`).FindAllStringSubmatch(exposition, -1) {
		if !strings.Contains(runbook, "`"+match[1]+"`") {
			t.Errorf("%s lacks the metric %s", monitoringRunbook, match[1])
		}
	}
}

// verifyExampleConfiguration runs Prometheus, with only the targets and intervals changed, on a cluster with a lost rack.
func (c *monitoredCluster) verifyExampleConfiguration() {
	t := c.t
	program := programtest.FindProgram(t, "prometheus")
	replacer := strings.NewReplacer("monitor.example.com:8202", c.monitorAddress, "gateway.example.com:8200", c.gatewayAddress, "15s", "1s")
	for _, name := range []string{"prometheus.yml", "alerts.yml"} {
		require.NoError(t, os.WriteFile(filepath.Join(c.directory, name), []byte(replacer.Replace(readText(t, monitoringDirectory, name))), 0o600))
	}
	_, log := startProcess(t, exec.Command(program, "--config.file", filepath.Join(c.directory, "prometheus.yml"),
		"--storage.tsdb.path", t.TempDir(), "--web.listen-address", "127.0.0.1:0"))
	queryURL := "http://" + waitForMatch(t, `Listening on.* address=(\S+)`, log.String) + "/api/v1/query?query="
	for _, query := range []string{`sum(up) == 2`, `sum(sharevault_node_up) == 39`, `ALERTS{alertname="SharevaultNodesNotReady"}`} {
		c.waitForResponse(queryURL+url.QueryEscape(query), `"value":`)
	}
}

func TestAlertRulesPassPromtoolAndHaveRunbookEntries(t *testing.T) {
	ruleTests, runbook := readText(t, monitoringDirectory, "alerts_test.yml"), readText(t, monitoringRunbook)
	for _, match := range regexp.MustCompile(`alert: Sharevault(\w+)`).FindAllStringSubmatch(readText(t, monitoringDirectory, "alerts.yml"), -1) {
		if !strings.Contains(ruleTests, "alertname: Sharevault"+match[1]+"\n") || !strings.Contains(runbook, "`"+match[1]+"`") {
			t.Errorf("alert %s lacks a rule test or a runbook entry", match[1])
		}
	}
	for _, arguments := range []string{"check config --syntax-only prometheus.yml", "check rules alerts.yml", "test rules alerts_test.yml"} {
		command := exec.Command(programtest.FindProgram(t, "promtool"), strings.Fields(arguments)...)
		command.Dir = monitoringDirectory
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %s: %v\n%s", arguments, err, output)
		}
	}
}
