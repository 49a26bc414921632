package monitor

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"sharevault/internal/monitor/browsertest"
	"sharevault/internal/placement"
)

func TestPageShows600NodesInABrowser(t *testing.T) {
	const siteName = `<img src=x onerror="window.hasRun=1">&amp;`
	c := newTestCluster(12, 5)
	c.clusterMap.Sites[7].Name = siteName
	m, token := newTestMonitor(t, c)
	server := httptest.NewTLSServer(m.NewHandler())
	defer server.Close()
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	page.WaitUntil(`document.querySelectorAll(".site .node.good").length == 600 && state.innerText == "Healthy"`)
	page.SaveScreenshot("600-healthy")

	var repairs repairTracker
	now := time.Now()
	repairs.addReport(c.newReport(), now.Add(-20*time.Second))
	for group := 35; group < 40; group++ {
		c.removeNode(group, 3)
		c.setBacklog(group, 600_000, 1_260_000)
	}
	report := c.newReport()
	m.latest.Store(&snapshot{polledAt: now, report: report, repair: repairs.addReport(report, now)})
	page.WaitUntil(`state.innerText == "Repairing" && shares.innerText.includes("at least 15 of 16") && repair.innerText.includes("about 42 s remaining")`)
	page.SaveScreenshot("600-rack-loss")
	if text := browsertest.Evaluate[string](page, "problems.innerText"); !strings.HasPrefix(text, siteName+" Rack 3: 5 of 5 nodes unreachable") {
		t.Errorf("problems are %q, expected one rack of the site %q", text, siteName)
	}
	if browsertest.Evaluate[bool](page, `document.querySelector("img") != null || "hasRun" in window`) {
		t.Error("a site name became markup")
	}
	verifyLayout(t, page)

	for group := range 5 {
		for member := range placement.AllMembers.All() {
			c.removeNode(group, member)
		}
	}
	m.latest.Store(&snapshot{polledAt: now, report: c.newReport(), traffic: traffic{gateways: []gatewayResult{{URL: "https://gateway:8200", Err: errors.New("connection refused")}}}})
	page.WaitUntil(`state.innerText == "Action required" && shares.innerText.includes("at least 11") && problems.innerText.includes("All 50 nodes")`)
	page.SaveScreenshot("600-site-loss")
	verifyLayout(t, page)
	if browserErrors := page.ListErrors(); len(browserErrors) > 0 {
		t.Errorf("the browser reports %q", browserErrors)
	}

	browsertest.Evaluate[bool](page, `document.head.append(Object.assign(document.createElement("script"), {text: "window.hasRun = 1"})); true`)
	page.WaitUntil(`listErrors().length > 0 && !("hasRun" in window)`)

	server.Close()
	page.WaitUntil(`stale.checkVisibility() && document.title.startsWith("Out of date")`)
}

// A browser aborts its pending requests when a network interface changes, and repeats none for a script or a style sheet.
func TestPageRefreshesAlthoughAllOtherRequestsFail(t *testing.T) {
	m, token := newTestMonitor(t, newTestCluster(4, 1))
	handler := m.NewHandler()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/" {
			panic(http.ErrAbortHandler)
		}
		handler.ServeHTTP(writer, request)
	}))
	defer server.Close()
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	page.WaitUntil(`state.innerText == "Healthy"`)
	m.latest.Store(&snapshot{pollError: errors.New("request refused")})
	page.WaitUntil(`state.innerText == "No data" && getComputedStyle(document.querySelector("main")).display == "grid"`)
}

func verifyLayout(t *testing.T, page *browsertest.Page) {
	t.Helper()
	for _, width := range []int64{390, 800, 1480} {
		page.SetViewport(width, 600)
		if browsertest.Evaluate[bool](page, `[document.documentElement, ...document.querySelectorAll(".card")].some(box => box.scrollWidth > box.clientWidth)`) {
			t.Errorf("content overflows at a width of %d pixels", width)
		}
	}
}
