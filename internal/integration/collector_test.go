package integration

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/stretchr/testify/require"

	"sharevault/internal/config"
	"sharevault/internal/logship"
	"sharevault/internal/provision"
)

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
	credentials, err := operator.TLS.LoadCredentials()
	require.NoError(b.t, err)
	waitUntil(b.t, "the collector has the expected status", func() error {
		status := logship.NewNetwork(operator, credentials).FetchStatuses(b.t.Context())[0]
		if status.Error != "" || !isExpected(status) {
			return fmt.Errorf("the status is %+v", status)
		}
		return nil
	})
}
