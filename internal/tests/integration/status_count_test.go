package integration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/server/status"
)

func TestStatusCountsOnlyReadablePaths(t *testing.T) {
	runCluster(t, clusterOptions{}, func(t *testing.T, c *cluster) {
		const secretCount = 20
		waitForCount := func(expectedCount uint64) {
			c.waitForReport("the secrets are counted", func(report *status.Report) bool {
				report.Summarize(time.Now())
				return report.IsWhole && report.SecretCount != nil && *report.SecretCount == expectedCount
			})
		}
		secrets := c.createRetainingPaths(secretCount)
		c.writeSecrets(c.client, secrets)
		c.writeSecrets(c.client, secrets)
		waitForCount(secretCount)
		for path := range secrets {
			require.NoError(t, c.client.Delete(t.Context(), path))
			break
		}
		waitForCount(secretCount - 1)
		c.killNodes(c.listNodes()...)
		c.startNodes(c.listNodes()...)
		waitForCount(secretCount - 1)
	})
}
