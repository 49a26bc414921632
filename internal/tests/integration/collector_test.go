package integration

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/audit"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/storage/msglog"
)

func TestCollectorProvesAndPrunesThroughDeathsAndItsOutage(t *testing.T) {
	b := buildBinary(t)
	b.runDevUp("--sites", "4")
	collected := filepath.Join(b.directory, "data", "collector-0", msglog.CollectedDirectoryName)
	writeSecrets := func(prefix string) {
		b.expectExitCode(exitSuccess, "bench", "--prefix", prefix, "--secrets", "20",
			"--duration", "0", "--timeout", "1m")
	}
	startedAt := time.Now()
	writeSecrets("before")
	b.readThroughEachInterface()
	b.expectExitCode(exitSuccess, "dev", "replace", "node:0/0/1")
	b.expectExitCode(exitSuccess, "dev", "kill", "--wipe", "node:1/0/2")
	require.NoDirExists(t, filepath.Join(b.directory, "data", "node-1-0-2"))
	b.expectExitCode(exitSuccess, "dev", "restart", "node:1/0/2")
	b.getStatus(exitSuccess)

	b.expectExitCode(exitSuccess, "dev", "kill", "collector")
	b.expectExitCode(exitSuccess, "dev", "restart", "node:2/0/3")
	writeSecrets("during")
	waitForMatch(t, `(?s)collector \S+: unreachable.*bytes of the nodes' message logs await shipping`, func() string {
		return b.runCommand(nil, "status").stdout.String()
	})
	nodeLog := filepath.Join(b.directory, "data", "node-2-0-3", msglog.NodeDirectoryName)
	finished := filepath.Base(listMatchingFiles(t, nodeLog, "*.msglog")[0])

	b.expectExitCode(exitSuccess, "dev", "restart", "collector")
	// The client of the outage has exited, so no process would ship its log.
	b.expectExitCode(exitSuccess, "log", "ship")
	restartedAt := time.Now()
	b.waitForCollector(func(status logship.Status) bool {
		return status.IsProved && status.AuditedUntil.After(restartedAt)
	})
	require.Contains(t, string(b.expectExitCode(exitSuccess, "status", "--wait-healthy", "1m")), "proved until")
	// The node keeps a segment until the collector's saved state has consumed it.
	for _, directory := range []string{nodeLog, filepath.Join(collected, "node-2-3")} {
		waitUntil(t, "the finished segment has left "+directory, func() error {
			if _, err := os.Stat(filepath.Join(directory, finished)); !errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("the result of stat is %w", cmp.Or(err, os.ErrExist))
			}
			return nil
		})
	}
	var report audit.Report
	require.NoError(t, json.Unmarshal(b.expectExitCode(exitSuccess, "audit", "--json"), &report))
	require.GreaterOrEqual(t, report.History.WriteCount, int64(40))
	require.Equal(t, audit.StatusReconstructed, report.GetClaim(audit.ClaimSecrecy).Status)
	b.verifyAccessQuery(startedAt, restartedAt)
}

func TestStoppedStatementReachesTheCollector(t *testing.T) {
	b := buildBinary(t)
	b.runDevUp("--sites", "4")
	b.expectExitCode(exitSuccess, "dev", "kill", "node:1/0/2")
	b.expectExitCode(exitSuccess, "audit", "declare", "--node", "1/2", "--stopped")
	statements := filepath.Join(b.directory, "data", "collector-0", msglog.CollectedDirectoryName, "statements")
	// A local cluster also has the command's own file there. The collector names its copy by a digest.
	require.Len(t, listMatchingFiles(t, statements, strings.Repeat("[0-9a-f]", 32)+logship.StatementExtension), 1)
}

// removeCollector leaves a stopped local cluster as a release without collectors created it.
func (b *binary) removeCollector() {
	for _, file := range listMatchingFiles(b.t, b.directory, "*/collector-0*") {
		require.NoError(b.t, os.RemoveAll(file))
	}
	for _, pattern := range []string{"*.toml", "config/*.toml"} {
		for _, file := range listMatchingFiles(b.t, b.directory, pattern) {
			content := regexp.MustCompile(`(?m)^collector_addresses.*$`).ReplaceAllString(readText(b.t, file), "")
			require.NoError(b.t, os.WriteFile(file, []byte(content), 0o600))
		}
	}
}

// waitForCollector waits until the first collector answers with a status that isExpected accepts.
func (b *binary) waitForCollector(isExpected func(logship.Status) bool) {
	b.t.Helper()
	operator, err := config.LoadClient(filepath.Join(b.directory, provision.OperatorFile))
	require.NoError(b.t, err)
	collector, err := status.OpenCollector(operator)
	require.NoError(b.t, err)
	defer collector.Close()
	waitUntil(b.t, "the collector has the expected status", func() error {
		status := collector.FetchAuditStatuses(b.t.Context())[0]
		if status.Error != "" || !isExpected(status) {
			return fmt.Errorf("the status is %+v", status)
		}
		return nil
	})
}
