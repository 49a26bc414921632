package monitor

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wayward-custody/sharevault/internal/server/monitor/browsertest"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/server/status/statustest"
)

func TestPageShows600NodesInABrowser(t *testing.T) {
	const siteName = `<img src=x onerror="window.hasRun=1">&amp;`
	c := statustest.NewCluster(t, 12, 5)
	m, token := newTestMonitor(t, c)
	server := httptest.NewTLSServer(m.NewHandler())
	defer server.Close()
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	page.WaitUntil(`document.querySelectorAll(".site .node.good").length == 600 && state.innerText == "Healthy"`)
	page.SaveScreenshot("600-healthy")

	for group := 35; group < 40; group++ {
		c.RemoveNode(group, 3)
		c.SetBacklog(group, 600_000, 1_260_000)
	}
	pollTestCluster(m, c, m.getSnapshot().polledAt.Add(20*time.Second))
	page.WaitUntil(`state.innerText == "Repairing" && shares.innerText.includes("at least 15 of 16") && repair.innerText.includes("about 42 s remaining")`)
	page.SaveScreenshot("600-rack-loss")

	c.Map = c.Map.CreateSuccessor()
	c.Map.Sites[7].Name = siteName
	pollTestCluster(m, c, time.Now())
	page.WaitUntil(`problems.innerText.includes("ambiguous name")`)
	text := browsertest.Evaluate[string](page, "problems.innerText")
	if !strings.Contains(text, siteName+": rack 3 (35/3, 36/3, 37/3, 38/3, 39/3)") {
		t.Errorf("problems are %q, expected one rack of the site %q", text, siteName)
	}
	if browsertest.Evaluate[bool](page, `document.querySelector("img") != null || "hasRun" in window`) {
		t.Error("a site name became markup")
	}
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
	m, token := newTestMonitor(t, statustest.NewCluster(t, 4, 1))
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
	for _, width := range []int64{320, 390, 800, 1480} {
		page.SetViewport(width, 600)
		if text := browsertest.Evaluate[string](page, `[...document.querySelectorAll(".card"), document.documentElement].find(box => box.scrollWidth > box.clientWidth)?.outerHTML ?? ""`); text != "" {
			t.Errorf("content overflows at a width of %d pixels: %.200s", width, text)
		}
	}
}

func TestPageShowsEachStateInABrowser(t *testing.T) {
	m, token := newTestMonitor(t, statustest.NewCluster(t, 12, 5))
	server := httptest.NewTLSServer(m.NewHandler())
	defer server.Close()
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	expectedCards := map[string]map[string]string{
		"intact": {"reads": "100%", "writes": "100%", "secrets": "40,000,000",
			"audit": "Proved until 5 s ago"},
		"region lost":         {"reads": "100%", "shares": "at least 8 of 16", "secrets": "40,000,000"},
		"all sites lost":      {"reads": "0%", "secrets": "Unknown", "shares": "unknown", "repair": "Unknown"},
		"first scan":          {"shares": "unknown"},
		"slow disks":          {"writes": "0%"},
		"failed writes":       {"writes": "Failing", "reads": "100%"},
		"gateways refuse":     {"reads": "Failing", "writes": "Failing"},
		"paused gateways":     {"reads": "Failing", "writes": "Failing"},
		"gateways time out":   {"reads": "Unknown", "writes": "Unknown"},
		"blocked repair":      {"repair": "Blocked"},
		"dead collector":      {"audit": "Unknown", "servers": "0 of 1 answer"},
		"failed audit":        {"audit": "Failed"},
		"audit behind":        {"audit": "Behind"},
		"map service lost":    {"servers": "0 of 3 vote"},
		"overloaded observer": {"reads": "Unknown", "shares": "unknown until", "repair": "Unknown"},
		"isolated observer":   {"reads": "Unknown", "writes": "Unknown"},
	}
	for _, scenario := range statustest.Scenarios {
		c := statustest.NewCluster(t, 12, 5)
		scenario.ApplyFault(c)
		m.repairs, m.backlogs = repairTracker{}, backlogTracker{}
		pollTestCluster(m, c, c.CreatedAt)
		refreshPage(page)
		page.WaitUntil(fmt.Sprintf(`state.innerText == %q && verdict.innerText.includes(%q) &&
			document.body.innerText.includes(%q)`,
			scenario.ExpectedState, scenario.ExpectedService, scenario.ExpectedText))
		isGreen := browsertest.Evaluate[bool](page, `verdict.classList.contains("good")`)
		require.Equal(t, scenario.ExpectedState == status.StateHealthy, isGreen, scenario.Name)
		command := browsertest.Evaluate[string](page, `document.querySelector("#next code")?.innerText ?? ""`)
		require.Contains(t, command, scenario.ExpectedCommand, scenario.Name)
		for id, expected := range expectedCards[scenario.Name] {
			text := browsertest.Evaluate[string](page, fmt.Sprintf(`document.getElementById(%q).innerText`, id))
			require.Contains(t, strings.Join(strings.Fields(text), " "), expected, scenario.Name)
		}
		delete(expectedCards, scenario.Name)
		verifyLayout(t, page)
		page.SaveScreenshot(scenario.Name)

		page.SetViewport(390, 664)
		page.SaveScreenshot(scenario.Name + " on a phone")
		require.True(t, browsertest.Evaluate[bool](page, `verdict.getBoundingClientRect().bottom < innerHeight &&
			(!("problems" in window) || problems.offsetTop < innerHeight && problems.offsetTop < reads.offsetTop)`),
			"%s: the first screen of a phone lacks the verdict or the first problem", scenario.Name)
		require.True(t,
			browsertest.Evaluate[bool](page, `[...document.querySelectorAll(".site.affected")].every(affected =>
			[...document.querySelectorAll(".site:not(.affected)")].every(intact =>
				affected.offsetTop < intact.offsetTop))`),
			"%s: an intact site precedes an affected one on a phone", scenario.Name)
	}
	require.Empty(t, expectedCards, "cards without a scenario")
	require.Empty(t, page.ListErrors())
}

// refreshPage returns once page shows the latest poll.
func refreshPage(page *browsertest.Page) {
	browsertest.Evaluate[bool](page, `window.isRefreshed = false; refreshOnce().then(() => isRefreshed = true); true`)
	page.WaitUntil(`isRefreshed && stale.hidden`)
}

// openHealthyPage returns a monitor of c, and its page.
func openHealthyPage(t *testing.T, c *statustest.Cluster) (*Monitor, *browsertest.Page) {
	m, token := newTestMonitor(t, c)
	server := httptest.NewTLSServer(m.NewHandler())
	t.Cleanup(server.Close)
	page := browsertest.OpenPage(t, strings.Replace(server.URL, "://", "://operator:"+token+"@", 1))
	page.WaitUntil(`state.innerText == "Healthy"`)
	return m, page
}

func TestHealthyPageDoesNotFlickerInABrowser(t *testing.T) {
	c := statustest.NewCluster(t, 5, 1)
	m, page := openHealthyPage(t, c)
	browsertest.Evaluate[bool](page, `window.shownStates = new Set([state.innerText]);
		new MutationObserver(() => shownStates.add(state.innerText)).observe(document.body,
			{subtree: true, childList: true, characterData: true}); true`)
	listShownStates := func() []string { return browsertest.Evaluate[[]string](page, `[...shownStates]`) }
	now := m.getSnapshot().polledAt
	// Writes leave one late item in every second poll, for longer than transientBacklogDuration in total.
	for pollIndex := range uint64(2 * transientBacklogDuration / DefaultInterval) {
		now = now.Add(DefaultInterval)
		c.SetBacklog(1, pollIndex/2, pollIndex%2)
		pollTestCluster(m, c, now)
		refreshPage(page)
	}
	require.Equal(t, []string{"Healthy"}, listShownStates())

	c.SetBacklog(1, 100, 1)
	pollTestCluster(m, c, now.Add(transientBacklogDuration))
	refreshPage(page)
	require.Equal(t, []string{"Healthy", "Repairing"}, listShownStates())
}

func TestCountdownOfABlockedRepairDisappearsInABrowser(t *testing.T) {
	c := statustest.NewCluster(t, 5, 1)
	m, page := openHealthyPage(t, c)
	now := m.getSnapshot().polledAt.Add(10 * time.Second)
	c.RemoveNode(1, 3)
	c.SetBacklog(1, 500, 500)
	pollTestCluster(m, c, now)
	page.WaitUntil(`repair.innerText.includes("remaining")`)

	c.Nodes[1][0].AwaitingReplacementCount = 1
	pollTestCluster(m, c, now.Add(time.Second))
	page.WaitUntil(`repair.innerText.includes("Blocked")`)
	require.NotContains(t, browsertest.Evaluate[string](page, `document.body.innerText`), "remaining")
}
