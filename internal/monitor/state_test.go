package monitor

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/monitor/browsertest"
	"sharevault/internal/placement"
)

func TestStateDependsOnTheGateways(t *testing.T) {
	for value, isReady := range map[string]bool{"0": false, "1": true} {
		totals, err := parseTotals(strings.NewReader(formatGatewayMetrics(1, 0, 0) + "# TYPE sharevault_gateway_ready gauge\nsharevault_gateway_ready " + value + "\n"))
		require.NoError(t, err)
		require.Equal(t, isReady, totals.isReady)
	}
	ready, refusing, dead := gatewayResult{URL: "ready", IsReady: true}, gatewayResult{URL: "refusing"}, gatewayResult{URL: "dead", Err: errors.New("refused")}
	for _, testCase := range []struct {
		gateways             []gatewayResult
		expectedLabel        string
		expectedProblemCount int
	}{
		{nil, "Healthy", 0},
		{[]gatewayResult{ready}, "Healthy", 0},
		{[]gatewayResult{ready, refusing}, "Degraded", 1},
		{[]gatewayResult{ready, dead}, "Degraded", 1},
		{[]gatewayResult{refusing, dead}, "Action required", 2},
	} {
		view := newPageView(&snapshot{report: newTestCluster(4, 1).newReport(), traffic: traffic{gateways: testCase.gateways}})
		require.Equal(t, testCase.expectedLabel, view.State.Label, testCase.gateways)
		require.Len(t, view.Problems, testCase.expectedProblemCount, testCase.gateways)
	}
}

func TestStateIsNotRepairingWhileNoRepairIsPossible(t *testing.T) {
	for expectedProblem, applyFault := range map[string]func(*testCluster){
		"10 nodes are catching up": func(c *testCluster) {
			for member := range placement.GroupSize {
				c.nodes[0][member].IsCaughtUp, c.nodes[1][member].IsScanComplete = false, false
			}
		},
		"await a replacement node": func(c *testCluster) {
			c.removeNode(0, 1)
			c.setBacklog(0, 0, 5)
			c.nodes[0][0].AwaitingReplacementCount = 5
		},
	} {
		c := newTestCluster(4, 1)
		applyFault(c)
		view := newPageView(&snapshot{report: c.newReport()})
		require.Equal(t, "Action required", view.State.Label, expectedProblem)
		require.Contains(t, view.Problems[0].Text, expectedProblem)
	}
}

func TestSelectedTextDoesNotFreezeThePage(t *testing.T) {
	c := newTestCluster(4, 1)
	m, token := newTestMonitor(t, c)
	server := httptest.NewTLSServer(m.NewHandler())
	defer server.Close()
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	page.WaitUntil(`state.innerText == "Healthy"`)
	selectedText := browsertest.Evaluate[string](page, `getSelection().selectAllChildren(document.querySelector("main h2")); getSelection().toString()`)
	require.NotEmpty(t, selectedText)

	m.latest.Store(&snapshot{polledAt: time.Now(), report: c.newReport(), traffic: traffic{gateways: []gatewayResult{{URL: "https://gateway:8200"}}}})
	page.WaitUntil(`state.innerText == "Action required" && problems.innerText.includes("This gateway is not ready")`)
}

func TestIncompleteMapChangeRequiresAction(t *testing.T) {
	for expectedProblem, applyFault := range map[string]func(*testCluster){
		"in a removed group":    func(c *testCluster) { c.nodes[0][0].LostStripeCount = 5 },
		"could not be verified": func(c *testCluster) { c.nodes[0][0].MapVersion, c.nodes[0][1].MapVersion = 9, 9 },
	} {
		c := newTestCluster(4, 1)
		applyFault(c)
		view := newPageView(&snapshot{report: c.newReport()})
		require.Equal(t, "Action required", view.State.Label, expectedProblem)
		require.Contains(t, view.Problems[0].Text, expectedProblem)
		m, token := newTestMonitor(t, c)
		require.Contains(t, sendRequest(m, "GET", "/metrics", token).Body.String(), `group_needs_map_change{group="0",site="site-0"} 1`)
	}
}

func TestStalledPollsAreNotHealthy(t *testing.T) {
	c := newTestCluster(4, 1)
	m, token := newTestMonitor(t, c)
	require.Equal(t, 200, sendRequest(m, "GET", "/cluster/healthz", token).Code)
	m.latest.Store(&snapshot{expiresAt: time.Now().Add(-time.Second), report: c.newReport()})
	require.Equal(t, 503, sendRequest(m, "GET", "/cluster/healthz", token).Code)
	require.Contains(t, sendRequest(m, "GET", "/", token).Body.String(), "No data")
}
