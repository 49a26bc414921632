package integration

import (
	"encoding/json"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/admin/accessquery"
	"github.com/wayward-custody/sharevault/internal/audit/readlog"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
)

const queriedPath = "queried/a"

// readThroughEachInterface reads queriedPath through the first gateway and through the CLI.
func (b *binary) readThroughEachInterface() {
	cluster, err := devcluster.Open(b.directory)
	require.NoError(b.t, err)
	gateway := openGateway(b.t, cluster, 0, cluster.GetToken())
	waitUntil(b.t, "the gateway stores and returns the secret", func() error {
		if _, err := gateway.Put(b.t.Context(), queriedPath, []byte{1}); err != nil {
			return err
		}
		_, err := gateway.Get(b.t.Context(), queriedPath)
		return err
	})
	b.expectExitCode(exitSuccess, "get", queriedPath, "--timeout", waitTimeout.String())
}

// verifyAccessQuery follows [binary.readThroughEachInterface], and the first pruning of a collector.
func (b *binary) verifyAccessQuery(since, until time.Time) {
	collectorDirectory := filepath.Join(b.directory, "data", "collector-0")
	require.NotEmpty(b.t, listMatchingFiles(b.t, filepath.Join(collectorDirectory, readlog.DirectoryName), "*"))
	arguments := []string{
		"access", "query", "--path", queriedPath, "--json",
		"--since", since.Format(time.RFC3339Nano), "--until", until.Format(time.RFC3339Nano),
	}
	runQuery := func(expectedExitCode int, flags ...string) (report accessquery.Report, names []string) {
		require.NoError(b.t, json.Unmarshal(b.expectExitCode(expectedExitCode, append(arguments, flags...)...), &report))
		for _, recipient := range report.Recipients {
			names = append(names, recipient.Name)
		}
		return report, names
	}
	report, names := runQuery(exitSuccess)
	require.Subset(b.t, names, []string{"gateway-0", "client"})
	last := report.Requests[len(report.Requests)-1]
	require.Equal(b.t, []string{"dev", "success"}, []string{last.TokenName, last.Outcome})

	report, names = runQuery(exitFailure, "--logs", collectorDirectory)
	require.Subset(b.t, names, []string{"gateway-0", "client"})
	require.Contains(b.t, report.Gaps[0], "gateway-0 has received shares without a record")
}
