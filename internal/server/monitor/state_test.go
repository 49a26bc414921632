package monitor

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/cluster/logship"
	"github.com/wayward-custody/sharevault/internal/server/monitor/browsertest"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

func TestScrapeReadsTheReadiness(t *testing.T) {
	for value, isReady := range map[string]bool{"0": false, "1": true} {
		totals, err := parseTotals(strings.NewReader(formatGatewayMetrics(1, 0, 0) + "# TYPE sharevault_gateway_ready gauge\nsharevault_gateway_ready " + value + "\n"))
		require.NoError(t, err)
		require.Equal(t, isReady, totals.isReady)
	}
}

func TestSelectedTextDoesNotFreezeThePage(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	m, token := newTestMonitor(t, c)
	server := httptest.NewTLSServer(m.NewHandler())
	defer server.Close()
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	page.WaitUntil(`state.innerText == "Healthy"`)
	selectedText := browsertest.Evaluate[string](page, `getSelection().selectAllChildren(document.querySelector("main h2")); getSelection().toString()`)
	require.NotEmpty(t, selectedText)

	c.Gateways = []status.Gateway{{URL: "https://gateway:8200", Problem: "the gateway is draining"}}
	pollTestCluster(m, c, time.Now())
	page.WaitUntil(`state.innerText == "Down" && problems.innerText.includes("the gateway is draining")`)
}

func TestIncompleteMapChangeRequiresAction(t *testing.T) {
	for expectedProblem, applyFault := range map[string]func(*statustest.Cluster){
		"in a removed group": func(c *statustest.Cluster) { c.Nodes[0][0].LostStripeCount = 5 },
		"could not be verified": func(c *statustest.Cluster) {
			c.Nodes[0][0].MapVersion, c.Nodes[0][1].MapVersion = 9, 9
		},
	} {
		c := statustest.NewCluster(t, 4, 1)
		applyFault(c)
		m, token := newTestMonitor(t, c)
		view := newPageView(m.getSnapshot())
		require.Equal(t, "Action required", view.State.Label, expectedProblem)
		require.Contains(t, view.Problems[0].Details[0], expectedProblem)
		require.Contains(t, sendRequest(m, "GET", "/metrics", token).Body.String(), `group_needs_map_change{group="0",site="site-0"} 1`)
	}
}

func TestStalledPollsAreNotHealthy(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	m, token := newTestMonitor(t, c)
	require.Equal(t, 200, sendRequest(m, "GET", "/cluster/healthz", token).Code)
	m.latest.Store(&snapshot{expiresAt: time.Now().Add(-time.Second), report: c.NewReport()})
	require.Equal(t, 503, sendRequest(m, "GET", "/cluster/healthz", token).Code)
	require.Contains(t, sendRequest(m, "GET", "/", token).Body.String(), "No data")
}

func TestDeadCollectorsKeepTheLastProvedTime(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	m, _ := newTestMonitor(t, c)
	proved := c.LogCollectors[0]
	c.LogCollectors[0] = logship.Status{Address: proved.Address, Error: "connection refused"}
	current := pollTestCluster(m, c, time.Now())
	require.Equal(t, &proved.AuditedUntil, current.report.ProvedUntil)
	require.Equal(t, "Unknown", newPageView(current).Audit.Label)

	c.LogCollectors[0] = logship.Status{Address: proved.Address, Failure: "secrecy is violated"}
	require.Nil(t, pollTestCluster(m, c, time.Now()).report.ProvedUntil)
}

func TestPageNamesReadyGatewaysThatFailRequests(t *testing.T) {
	c := statustest.NewCluster(t, 4, 1)
	c.Gateways[0].Reads = status.RequestCounts{FailedCount: 9}
	m, _ := newTestMonitor(t, c)
	require.Equal(t, serverView{levelWarning, "Gateways", "3 of 3 ready, 1 with failed requests"}, newPageView(m.getSnapshot()).Servers[0])
}
