package integration

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/server/monitor/browsertest"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

const stateSecretCount = 40

// stateCheck compares the first line of `status` and of the page with the results of real requests.
type stateCheck struct {
	*monitoredCluster
	page *browsertest.Page
}

// waitForService waits until `status` satisfies isExpected. No call may succeed unless reads and writes work.
func (c stateCheck) waitForService(description string, isExpected func(*status.Service) bool) {
	c.t.Helper()
	waitUntil(c.t, description, func() error {
		var report status.Report
		result := c.runCommand(nil, "status", "--json")
		if err := json.Unmarshal(result.stdout.Bytes(), &report); err != nil {
			return err
		}
		require.Equal(c.t, report.IsHealthy, result.exitCode == exitSuccess)
		require.False(c.t, report.IsHealthy && !report.Summary.State.IsWorking(), report.Summary)
		if report.ReadableFraction == nil || !isExpected(report.Service) {
			return fmt.Errorf("the summary is %+v", report.Summary)
		}
		return nil
	})
}

// verifyState waits until `status` and the page show expected, and the text problem. A get and a put must
// then succeed if and only if the report says that they work.
func (c stateCheck) verifyState(expected status.State, problem string, isReadable, isWritable bool) {
	c.t.Helper()
	c.waitForService(fmt.Sprintf("the state is %q with %q", expected, problem), func(service *status.Service) bool {
		return service.Summary.State == expected && strings.Contains(fmt.Sprint(service.Summary.Problems), problem) &&
			(*service.ReadableFraction == 1) == isReadable && (*service.WritableFraction == 1) == isWritable
	})
	c.page.WaitUntil(fmt.Sprintf(`state.innerText == %q && document.body.innerText.includes(%q)`, expected, problem))
	c.page.SaveScreenshot("real " + string(expected) + " " + problem)
	for command, isExpected := range map[string]bool{"get": isReadable, "put": isWritable} {
		path := map[string]string{"get": "confidential/0", "put": "probe"}[command]
		if isExpected {
			waitUntil(c.t, command+" succeeds", func() error {
				if result := c.runCommand([]byte("value"), command, path); result.exitCode != exitSuccess {
					return fmt.Errorf("exit code is %d: %s", result.exitCode, &result.stderr)
				}
				return nil
			})
		} else {
			result := c.runCommand([]byte("value"), command, path, "--timeout", "2s")
			require.NotEqual(c.t, exitSuccess, result.exitCode, "%s in the state %q", command, expected)
		}
	}
}

// verifyPartialOutage requires that the page reports the loss of 3 of 5 sites, in which only some gets succeed.
func (c stateCheck) verifyPartialOutage() {
	c.t.Helper()
	c.waitForService("some reads and all writes fail", func(service *status.Service) bool {
		return *service.ReadableFraction > 0 && *service.ReadableFraction < 1 && *service.WritableFraction == 0
	})
	c.page.WaitUntil(`verdict.classList.contains("critical") && service.innerText.includes("Reads fail for") &&
		service.innerText.includes("Writes fail.")`)
	require.NotEqual(c.t, exitSuccess, c.runCommand([]byte("value"), "put", "probe", "--timeout", "2s").exitCode)
	hasExitCode, index := map[int]bool{}, 0
	waitUntil(c.t, "one get succeeds, and one is refused", func() error {
		index = (index + 1) % stateSecretCount
		hasExitCode[c.runCommand(nil, "get", fmt.Sprintf("confidential/%d", index), "--timeout", "2s").exitCode] = true
		if !hasExitCode[exitSuccess] || !hasExitCode[exitUnavailable] {
			return fmt.Errorf("the exit codes are %v", hasExitCode)
		}
		return nil
	})
}

func (c stateCheck) killMapServer(index int) {
	firstLine, _, _ := strings.Cut(readText(c.t, c.directory, "run", fmt.Sprintf("map-%d.pid", index)), "\n")
	processID, err := strconv.Atoi(firstLine)
	require.NoError(c.t, err)
	process, err := os.FindProcess(processID)
	require.NoError(c.t, err)
	require.NoError(c.t, process.Kill())
}

func TestStatusStatesMatchRealRequestsAndAudits(t *testing.T) {
	c := stateCheck{monitoredCluster: startMonitoredCluster(t, "5")}
	c.page = browsertest.OpenPage(t, c.formatURL(c.monitorAddress, "/"))
	records := filepath.Join(t.TempDir(), "secrets.jsonl")
	var text strings.Builder
	for index := range stateSecretCount {
		fmt.Fprintf(&text, `{"path": "confidential/%d", "value": "secret"}`+"\n", index)
	}
	require.NoError(t, os.WriteFile(records, []byte(text.String()), 0o600))
	c.expectExitCode(exitSuccess, "import", records, "--concurrency", "1")
	// Until it is erased, the copy of a late item on a spare raises the estimate.
	c.waitForService("the estimate is 40 secrets", func(service *status.Service) bool {
		return service.SecretCount != nil && *service.SecretCount >= 38 && *service.SecretCount <= 42
	})
	c.verifyState(status.StateHealthy, "", true, true)
	c.expectExitCode(exitSuccess, "audit")
	c.page.WaitUntil(`audit.innerText.includes("Proved")`)
	for role := range strings.FieldsSeq("authority node gateway collector map-server monitor operator client") {
		c.waitForResponse(c.formatURL(c.monitorAddress, "/metrics"),
			`sharevault_certificate_renewal_timestamp_seconds{role="`+role+`"}`)
	}

	c.expectExitCode(exitSuccess, "dev", "kill", "collector")
	c.verifyState(status.StateDegraded, "A collector is unreachable", true, true)
	c.killMapServer(0)
	c.killMapServer(1)
	c.verifyState(status.StateActionRequired, "the cluster map cannot change", true, true)
	c.waitForResponse(c.formatURL(c.monitorAddress, "/metrics"), "sharevault_map_service_has_leader 0")
	c.expectExitCode(exitSuccess, "dev", "up") // This is the command that both problems name.

	// No write has met these disks before the state changes.
	c.expectExitCode(exitSuccess, "dev", "slow", "site:0", "--iops", "1")
	c.expectExitCode(exitSuccess, "dev", "slow", "site:1", "--iops", "1")
	c.verifyState(status.StateWritesFailing, "with a slow disk", true, false)
	c.expectExitCode(exitSuccess, "dev", "heal")
	c.getStatus(exitSuccess)

	c.expectExitCode(exitSuccess, "dev", "kill", "site:4")
	c.verifyState(status.StateAtRisk, "site-4: all 10 nodes", true, true)
	c.waitForService("only reads tolerate a further site", func(service *status.Service) bool {
		require.Zero(t, service.WriteTolerance.SiteCount)
		require.LessOrEqual(t, service.ReadTolerance.SiteCount, 1)
		return service.ReadTolerance.SiteCount == 1
	})
	c.expectExitCode(exitSuccess, "dev", "kill", "site:3")
	c.verifyState(status.StateWritesFailing, "site-3: all 10 nodes", true, false)
	c.expectExitCode(exitSuccess, "dev", "kill", "site:2")
	c.verifyPartialOutage()
	c.expectExitCode(exitSuccess, "dev", "kill", "site:1")
	c.verifyState(status.StateDown, "site-1: all 10 nodes", false, false)
	c.expectExitCode(exitSuccess, "dev", "up")
	c.getStatus(exitSuccess)

	// These disks die with logs that no collector has.
	c.expectExitCode(exitSuccess, "dev", "kill", "collector")
	for _, rack := range []string{"rack:0/1", "rack:0/2", "rack:1/1", "rack:1/2"} {
		c.expectExitCode(exitSuccess, "dev", "kill", "--wipe", rack)
	}
	c.expectExitCode(exitSuccess, "dev", "up")
	c.verifyState(status.StateActionRequired, "The audit has failed", true, true)
	c.expectExitCode(exitFailure, "audit")
	require.Empty(t, c.page.ListErrors())
}
