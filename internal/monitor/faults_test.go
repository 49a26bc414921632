package monitor_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"sharevault/client"
	"sharevault/internal/bench"
	"sharevault/internal/config"
	"sharevault/internal/devcluster"
	"sharevault/internal/metrics"
	"sharevault/internal/monitor"
	"sharevault/internal/monitor/browsertest"
	"sharevault/internal/placement"
	"sharevault/internal/programtest"
	"sharevault/internal/provision"
	"sharevault/internal/status"
	"sharevault/internal/timing"
)

const (
	siteCount   = 5
	secretCount = 160
	// maxConcurrentCount lets failing reads share their timeout, without overloading a small machine.
	maxConcurrentCount = 32
	// waitTimeout bounds each wait. Only a failing test reaches it.
	waitTimeout = 2 * time.Minute
	// maxSamplingError is 5 standard deviations where a result depends on the member positions of a key.
	maxSamplingError = 0.07
	secretValue      = "value"
)

// faultFixture is a cluster of processes with a monitor, whose page is open in a browser.
type faultFixture struct {
	t                     *testing.T
	executable, directory string
	cluster               *devcluster.Cluster
	vault                 *client.Client
	page                  *browsertest.Page
}

func startFaultFixture(t *testing.T) *faultFixture {
	programtest.FindProgram(t, "chromium")
	f := &faultFixture{t: t, executable: filepath.Join(t.TempDir(), "sharevault"), directory: t.TempDir()}
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", f.executable, "sharevault/cmd/sharevault").
		CombinedOutput()
	require.NoError(t, err, string(output))
	t.Cleanup(func() { f.runCommand("sharevault dev down") })
	f.runCommand("sharevault dev up")
	f.cluster, err = devcluster.Open(f.directory)
	require.NoError(t, err)
	f.vault, err = client.Open(f.cluster.GetClientConfigFile())
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.vault.Close() })

	settings, err := config.LoadMonitor(filepath.Join(f.directory, provision.MonitorFile))
	require.NoError(t, err)
	tokens, err := metrics.TokenFile(settings.MonitoringTokenFile).ReadTokens()
	require.NoError(t, err)
	server, err := monitor.Open(settings, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(server.Close)
	var poller sync.WaitGroup
	poller.Go(func() { server.Run(t.Context(), time.Second) })
	t.Cleanup(poller.Wait)
	listener := httptest.NewTLSServer(server.NewHandler())
	t.Cleanup(listener.Close)
	f.page = browsertest.OpenPage(t, strings.Replace(listener.URL, "://", "://operator:"+tokens[0]+"@", 1))
	return f
}

func (f *faultFixture) newCommand(line string) *exec.Cmd {
	command := exec.Command("sh", "-ec", line)
	command.Env = append(
		os.Environ(),
		"SHAREVAULT_DIR="+f.directory,
		"PATH="+filepath.Dir(f.executable)+":"+os.Getenv("PATH"),
	)
	return command
}

func (f *faultFixture) runCommand(format string, arguments ...any) {
	f.t.Helper()
	line := fmt.Sprintf(format, arguments...)
	output, err := f.newCommand(line).CombinedOutput()
	require.NoError(f.t, err, "%s\n%s", line, output)
}

// runNextCommand runs the command that the page proposes.
func (f *faultFixture) runNextCommand() {
	f.t.Helper()
	f.runCommand("%s", browsertest.Evaluate[string](f.page, `next.querySelector("code").innerText`))
}

func (f *faultFixture) killNodes(site, count int) {
	for member := range count {
		require.NoError(
			f.t,
			f.cluster.Kill(devcluster.NewNodeTarget(devcluster.Node{Site: site, Member: member}), false),
		)
	}
}

// selectPaths returns secretCount paths, among which each set of primary groups has its fraction of the key ranges.
func (f *faultFixture) selectPaths(prefix string) (paths []string) {
	clusterMap, err := config.LoadMap(filepath.Join(f.directory, "cluster.json"))
	require.NoError(f.t, err)
	formatSet := func(primaries [placement.StripeCount]placement.GroupID) string {
		return fmt.Sprint(slices.Sorted(slices.Values(primaries[:])))
	}
	var sets []string
	for _, primaries := range clusterMap.Ranges {
		sets = append(sets, formatSet(primaries))
	}
	slices.Sort(sets)
	for index := 0; len(paths) < secretCount; index++ {
		path := fmt.Sprint(prefix, "/", index)
		if formatSet(clusterMap.GetPrimaries(clusterMap.HashPath(path))) == sets[len(paths)*len(sets)/secretCount] {
			paths = append(paths, path)
		}
	}
	return paths
}

// measureFraction runs operation on secretCount paths under prefix.
func (f *faultFixture) measureFraction(prefix string, operation func(context.Context, string) error) float64 {
	var successCount atomic.Int64
	var logError sync.Once
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentCount)
	for _, path := range f.selectPaths(prefix) {
		calls.Go(func() error {
			err := operation(f.t.Context(), path)
			// The client's admission control says nothing about the key.
			for errors.Is(err, client.ErrOverloaded) && timing.SleepFor(f.t.Context(), time.Second) == nil {
				err = operation(f.t.Context(), path)
			}
			if err == nil {
				successCount.Add(1)
			} else {
				logError.Do(func() { f.t.Logf("first error under %s: %v", prefix, err) })
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error.
	return float64(successCount.Load()) / secretCount
}

func (f *faultFixture) writeSecret(ctx context.Context, path string) error {
	_, err := f.vault.Put(ctx, path, []byte(secretValue))
	return err
}

func (f *faultFixture) readSecret(ctx context.Context, path string) error {
	secret, err := f.vault.Get(ctx, path)
	if err == nil && string(secret.Value) != secretValue {
		f.t.Errorf("%s has a wrong value", path)
	}
	return err
}

// waitForPage returns the report of `sharevault status` once it has the first line of the page, in the state expected.
func (f *faultFixture) waitForPage(expected status.State, condition string) (report status.Report) {
	f.t.Helper()
	f.page.WaitUntil(fmt.Sprintf(`state.innerText == %q && %s`, expected, condition))
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		output, _ := f.newCommand("sharevault status --json").Output() // The exit code is 1 during a fault.
		report = status.Report{}
		require.NoError(t, json.Unmarshal(output, &report))
		require.Equal(t, expected, report.Summary.State)
		shown := strings.Join(strings.Fields(browsertest.Evaluate[string](f.page, "verdict.innerText")), " ")
		require.Equal(t, strings.Replace(report.Summary.FormatLine(), ":", "", 1), shown)
	}, waitTimeout, 200*time.Millisecond)
	return report
}

// verifyFault compares the report with the results of real reads and writes.
func (f *faultFixture) verifyFault(name string, expected status.State, condition string) status.Report {
	f.t.Helper()
	report := f.waitForPage(expected, condition)
	f.page.SaveScreenshot(name)
	// A client needs some requests to learn which nodes are down, or up again.
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var readFraction float64
		var reads sync.WaitGroup
		reads.Go(func() { readFraction = f.measureFraction("stored", f.readSecret) })
		writeFraction := f.measureFraction("probe", f.writeSecret)
		reads.Wait()
		f.t.Logf(
			"%s: reads %.3f (reported %.3f), writes %.3f (reported %.3f); %s",
			name,
			readFraction,
			report.ReadableFraction,
			writeFraction,
			report.WritableFraction,
			report.Summary.FormatLine(),
		)
		for _, pair := range [][2]float64{
			{report.ReadableFraction, readFraction}, {report.WritableFraction, writeFraction},
		} {
			// A reported 0 or 1 is exact.
			require.InDelta(t, pair[0], pair[1], maxSamplingError*math.Ceil(pair[0]*(1-pair[0])))
		}
	}, waitTimeout/4, 100*time.Millisecond, name)
	return report
}

func (f *faultFixture) openGateway(site int) *bench.HTTPStore {
	gateway, err := bench.NewHTTPStore(bench.HTTPOptions{
		Address: f.cluster.GetGatewayURLs()[site], Mount: "secret",
		Token: f.cluster.GetToken(), AuthorityFile: f.cluster.GetAuthorityFile(),
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { gateway.Close() })
	return gateway
}

func (f *faultFixture) verifyGatewayFaults() {
	gateway := f.openGateway(0)
	readOverHTTP := func(ctx context.Context, path string) error {
		_, err := gateway.Get(ctx, path)
		return err
	}
	// A file in place of its access log directory makes the gateway refuse everything.
	f.runCommand(`cd "$SHAREVAULT_DIR/logs"; mv gateway-0-access moved; touch gateway-0-access`)
	require.Zero(f.t, f.measureFraction("stored", readOverHTTP))
	f.waitForPage(status.StateReadsFailing, `service.innerText.includes("(160 of 160 in 30 s)") &&
		totals.innerText.includes("4 of 5 gateways serve") &&
		problems.innerText.includes("cannot write its access log")`)
	f.runNextCommand()
	f.runCommand(`rm "$SHAREVAULT_DIR/logs/gateway-0-access"`)

	for site := range siteCount {
		require.NoError(f.t, f.cluster.Kill(devcluster.NewGatewayTarget(site), false))
		// Otherwise the later states depend on the sites of the token table, and on the test's speed.
		configFile := provision.GetConfigFile(f.directory, fmt.Sprint("gateway-", site))
		settings, err := config.LoadGateway(configFile)
		require.NoError(f.t, err)
		settings.TokenMaxAgeSeconds = 3600
		require.NoError(f.t, config.Save(configFile, settings))
	}
	f.verifyFault("no-gateway", status.StateDown, `service.innerText.includes("no gateway serves") &&
		next.innerText.includes("Start the gateway")`)
	require.Zero(f.t, f.measureFraction("stored", readOverHTTP))
	f.runNextCommand()
}

func (f *faultFixture) verifySiteLosses() {
	t := f.t
	browsertest.Evaluate[bool](f.page, `getSelection().selectAllChildren(document.querySelector("h1")); true`)
	f.runCommand("sharevault dev kill site:1")
	report := f.verifyFault("one-site", status.StateAtRisk, `totals.innerText.includes("40 of 50")`)
	require.Equal(t, []int{1, 0}, []int{report.ReadTolerance.SiteCount, report.WriteTolerance.SiteCount})

	// Writes survive exactly the losses that are reported as tolerable.
	f.killNodes(2, report.WriteTolerance.NodeCount)
	report = f.verifyFault(
		"last-tolerable-node",
		status.StateAtRisk,
		`tolerance.innerText.includes("writes no further loss") &&
		!problems.innerText.includes("repairing") && !problems.innerText.includes("epoch")`,
	)
	require.Equal(t, 1.0, report.WritableFraction)
	f.killNodes(2, 4)
	f.verifyFault("one-node-more", status.StateWritesFailing, `totals.innerText.includes("36 of 50")`)

	f.runCommand("sharevault dev kill site:2")
	report = f.verifyFault("two-sites", status.StateWritesFailing, `totals.innerText.includes("30 of 50")`)
	require.Equal(t, status.Tolerance{}, report.ReadTolerance)
	// The members that remain of this group hold only some shares of each key.
	f.killNodes(3, 4)
	f.verifyFault("two-sites-and-a-quorum", status.StateReadsFailing, `totals.innerText.includes("26 of 50")`)
	f.runCommand("sharevault dev kill site:3")
	f.verifyFault(
		"three-sites",
		status.StateReadsFailing,
		`totals.innerText.includes("20 of 50") && getSelection() == "sharevault"`,
	)
	f.runNextCommand()
}

func TestReportedStateMatchesRealRequestsUnderFaults(t *testing.T) {
	t.Parallel()
	f := startFaultFixture(t)
	require.Eventually(
		t,
		func() bool { return f.measureFraction("stored", f.writeSecret) == 1 },
		waitTimeout,
		time.Second,
	)
	report := f.verifyFault("healthy", status.StateHealthy, `/proved until\s+\d/.test(audit.innerText)`)
	require.InDelta(t, secretCount, *report.SecretCount, secretCount/4)
	require.Equal(t, status.Tolerance{SiteCount: 2, NodeCount: 8}, report.ReadTolerance)
	require.Equal(t, status.Tolerance{SiteCount: 1, NodeCount: 7}, report.WriteTolerance)
	output, _ := f.newCommand("sharevault status").Output()
	require.Regexp(t, `^[A-Z][a-z]+: Reads and writes work\. Reads tolerate .* Next: `, string(output))

	f.verifyGatewayFaults()
	f.waitForPage(status.StateHealthy, "true")
	f.verifySiteLosses()
	f.runCommand("sharevault status --wait-healthy %v", waitTimeout)

	f.runCommand("sharevault dev replace site:4")
	f.verifyFault("one-wiped-site", status.StateActionRequired, `repair.innerText.includes("Blocked") &&
		!repair.innerText.includes("remaining") && next.innerText.includes("sharevault rebuild")`)
	f.runNextCommand()
	f.runCommand("sharevault status --wait-healthy %v", waitTimeout)

	f.runCommand("for site in 1 2 3; do sharevault dev kill site:$site --wipe; done")
	f.runCommand("for site in 1 2 3; do sharevault dev restart site:$site; done")
	f.verifyFault("three-wiped-sites", status.StateReadsFailing, `totals.innerText.includes("50 of 50") &&
		repair.innerText.includes("Blocked") && next.innerText.includes("restore a backup")`)
	gateway := f.openGateway(0)
	require.Zero(t, f.measureFraction("probe", func(ctx context.Context, path string) error {
		_, err := gateway.Put(ctx, path, []byte(secretValue))
		return err
	}))
	f.page.WaitUntil(`/Write latency at the gateways\s+100% fail/.test(document.body.innerText)`)
	require.Empty(t, f.page.ListErrors())
}
