package monitor

import (
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sharevault/internal/logship"
	"sharevault/internal/monitor/browsertest"
	"sharevault/internal/status"
)

// testPage is a browser on the page of a monitor whose polls the test supplies.
type testPage struct {
	*browsertest.Page
	t       *testing.T
	monitor *Monitor
	repairs repairTracker
	traffic traffic
}

// showPoll returns once the page, without a reload, has the state expected and condition holds.
func (p *testPage) showPoll(c *testCluster, now time.Time, expected status.State, condition string) {
	p.t.Helper()
	report := c.newReport()
	progress := p.repairs.addReport(report, now)
	report.Summarize(now)
	p.monitor.latest.Store(&snapshot{polledAt: now, report: report, repair: progress, traffic: p.traffic})
	p.WaitUntil(fmt.Sprintf(`state.innerText == %q && %s`, expected, condition))
}

func (p *testPage) verifyAppearance(name string) {
	p.t.Helper()
	for _, width := range []int64{390, 800, 1480} {
		p.SetViewport(width, 600)
		const overflows = `[document.documentElement, ...document.querySelectorAll(".card")]
			.some(box => box.scrollWidth > box.clientWidth)`
		require.False(p.t, browsertest.Evaluate[bool](p.Page, overflows), "%s overflows at %d pixels", name, width)
		require.True(p.t, browsertest.Evaluate[bool](p.Page, `next.getBoundingClientRect().bottom < innerHeight &&
			problems.getBoundingClientRect().top < shares.getBoundingClientRect().top`), "%s at %d pixels", name, width)
		p.SaveScreenshot(fmt.Sprintf("%s-%d", name, width))
	}
}

func newServingCluster(now time.Time) *testCluster {
	c := newTestCluster(12, 5)
	for site := range 12 {
		c.gateways = append(c.gateways, status.Gateway{
			URL:   fmt.Sprintf("https://gateway.site-%d.example.com:8200", site),
			Reads: status.RequestCounts{AnsweredCount: 100}, Writes: status.RequestCounts{AnsweredCount: 20},
		})
	}
	c.collectors = []logship.Status{
		{Address: "collector.example.com:8220", IsProved: true, AuditedUntil: now.Add(-70 * time.Second)},
	}
	return c
}

func TestPageShows600NodesInABrowser(t *testing.T) {
	t.Parallel()
	const siteName = `<img src=x onerror="window.hasRun=1">&amp;`
	now := time.Now()
	c := newServingCluster(now)
	c.clusterMap.Sites[7].Name = siteName
	m, token := newTestMonitor(t, c)
	server := httptest.NewTLSServer(m.NewHandler())
	defer server.Close()
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	p := &testPage{Page: page, t: t, monitor: m}
	p.showPoll(
		c,
		now.Add(-20*time.Second),
		status.StateHealthy,
		`document.querySelectorAll(".site .node.good").length == 600 &&
		totals.innerText.includes("about 40,000,050 secrets") && /proved until\s+50 s ago/.test(audit.innerText) &&
		spares.innerText == "3 of 3" && next.innerText.includes("Nothing to do") &&
		!document.querySelector("main [title]")`,
	)
	p.verifyAppearance("healthy")

	// The page updates around a selection and an open list.
	browsertest.Evaluate[bool](
		page,
		`getSelection().selectAllChildren(document.querySelector("h1")); document.querySelector("details").open = true`,
	)
	for group := 35; group < 40; group++ {
		c.removeNode(group, 3)
		c.setBacklog(group, 600_000, 1_260_000)
	}
	p.showPoll(c, now, status.StateRepairing, `shares.innerText.includes("at least 15 of 16") &&
		repair.innerText.includes("about 42 s remaining") && getSelection() == "sharevault" &&
		document.querySelector("details").open`)
	require.Contains(t, browsertest.Evaluate[string](page, "problems.innerText"),
		siteName+": n35-3.example.com (35/3), n36-3.example.com (36/3)")
	require.False(t, browsertest.Evaluate[bool](page, `document.querySelector("img") != null || "hasRun" in window`))
	browsertest.Evaluate[bool](page, `getSelection().empty(); document.querySelector("details").open = false`)
	p.verifyAppearance("rack-loss")

	// The rate of the last 30 s would still give a countdown.
	c.nodes[36][0].AwaitingReplacementCount = 1_260_000
	p.showPoll(c, now.Add(time.Second), status.StateRepairBlocked, `repair.innerText.includes("Blocked") &&
		!repair.innerText.includes("remaining") && next.innerText.includes("sharevault node join-token 36/3")`)
	p.verifyAppearance("blocked")
	c.nodes[36][0].AwaitingReplacementCount = 0
	p.showPoll(
		c,
		now.Add(status.StallTimeout),
		status.StateRepairBlocked,
		`problems.innerText.includes("no item rebuilt")`,
	)

	c = newServingCluster(now)
	c.gateways[3].Reads.FailedCount = 802
	p.showPoll(c, now, status.StateReadsFailing, `service.innerText.includes("802 of 2002 in 30 s") &&
		next.innerText.includes("gateway.site-3.example.com")`)
	p.verifyAppearance("failed-reads")
	c.gateways[3] = status.Gateway{URL: c.gateways[3].URL, Reads: status.RequestCounts{DeniedCount: 500}}
	p.showPoll(c, now, status.StateDegraded, `totals.innerText.includes("11 of 12 gateways serve")`)

	c = newServingCluster(now)
	colors := map[string]bool{}
	states := []status.State{status.StateAtRisk, status.StateWritesFailing, status.StateReadsFailing}
	for site, expected := range states {
		c.removeSite(3 * site)
		c.gateways[3*site] = status.Gateway{URL: c.gateways[3*site].URL, IsUnreachable: true, Error: "no answer in 2s"}
		p.showPoll(
			c,
			now,
			expected,
			`problems.children.length == 2 && problems.innerText.includes("site-0: all 50 nodes")`,
		)
		colors[browsertest.Evaluate[string](page, `getComputedStyle(state).backgroundColor`)] = true
		p.verifyAppearance(fmt.Sprintf("%d-sites-lost", site+1))
	}
	require.Len(t, colors, 3)
	require.Empty(t, page.ListErrors())

	browsertest.Evaluate[bool](
		page,
		`document.head.append(Object.assign(document.createElement("script"), {text: "window.hasRun = 1"})); true`,
	)
	page.WaitUntil(`listErrors().length > 0 && !("hasRun" in window)`)

	server.Close()
	page.WaitUntil(`stale.checkVisibility() && document.title.startsWith("Out of date")`)
}
