package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/core/placement"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// epochDigitCount is the number of final digits that the page shows of an epoch number, which has 13.
const epochDigitCount = 4

// maxDetailCount bounds the lines of one problem.
const maxDetailCount = 6

// pageView is the data of page.html. Only State and Error are set without a report.
type pageView struct {
	State      state
	Error      error
	PolledAt   time.Time
	Report     *status.Report
	Problems   []problemView
	Operations []operationView
	Shares     shareView
	Repair     repairProgress
	Audit      auditView
	Servers    []serverView
	Sites      []*siteView
	Racks      []placement.MemberIndex
}

// problemView is one entry in the list of what needs attention.
type problemView struct {
	status.Problem
	Level string
	// OmittedCount counts the details beyond maxDetailCount.
	OmittedCount int
}

// operationView describes reads or writes.
type operationView struct {
	ID, Title, Level string
	// Percentage is that of the keys for which the nodes serve the operation, or empty if it is unknown.
	Percentage string
	// Verdict, unless it is empty, replaces Percentage because of the gateways, and Cause explains it.
	Verdict, Cause string
	Requests       status.RequestCounts
	latencySummary
	Chart chart
}

type shareView struct {
	Level                     string
	IsKnown                   bool
	TotalCount, RequiredCount int
	// IsPresent has one element for each share.
	IsPresent []bool
}

type auditView struct {
	state
	// Lag is the age of the proof. It is 0 without one.
	Lag time.Duration
	// FindingEnd is the end of the last gap or violation, or zero.
	FindingEnd time.Time
}

// serverView is one line about the processes of a kind, or about the certificates.
type serverView struct{ Level, Title, Text string }

type siteView struct {
	Name, Region              string
	NodeCount, ReachableCount int
	// HasProblem is true if a node or group of the site is not in its best state.
	HasProblem bool
	Groups     []groupView
}

type groupView struct {
	*status.Group
	State       state
	EpochNumber string
	Cells       []state
}

func newPageView(latest *snapshot) *pageView {
	report := latest.report
	if report == nil {
		return &pageView{State: state{levelWarning, "No data"}, Error: latest.pollError}
	}
	view := &pageView{
		State: state{getLevel(report.Summary.State), string(report.Summary.State)}, PolledAt: latest.polledAt,
		Report: report,
		Operations: []operationView{
			{ID: "reads", Title: "Reads", Requests: report.SumReads(), latencySummary: latest.traffic.reads},
			{ID: "writes", Title: "Writes", Requests: report.SumWrites(), latencySummary: latest.traffic.writes},
		},
		Shares: newShareView(report), Repair: latest.repair, Audit: newAuditView(report, latest.polledAt),
		Servers: newServerViews(report, latest.polledAt), Sites: newSiteViews(report),
		Racks: slices.Collect(placement.AllMembers.All()),
	}
	view.Operations[0].setAvailability(report, report.ReadableFraction, latest.polledAt)
	view.Operations[1].setAvailability(report, report.WritableFraction, latest.polledAt)
	for _, problem := range report.Summary.Problems {
		omittedCount := max(len(problem.Details)-maxDetailCount, 0)
		problem.Details = problem.Details[:len(problem.Details)-omittedCount]
		view.Problems = append(view.Problems, problemView{problem, getLevel(problem.State), omittedCount})
	}
	return view
}

func (v *operationView) setAvailability(report *status.Report, fraction *float64, now time.Time) {
	v.Chart, v.Level = newChart(v.history, now), levelWarning
	if fraction == nil {
		return
	}
	v.Percentage, v.Level = status.FormatPercentage(*fraction), levelCritical
	switch {
	case *fraction == 0:
	case report.AreGatewaysDown():
		v.Verdict, v.Cause = "Failing", "no gateway is ready"
	case *fraction < 1:
	case v.Requests.IsFailing():
		v.Verdict, v.Cause = "Failing", "at the gateways"
	case report.HaveGatewaysTimedOut():
		v.Verdict, v.Cause, v.Level = "Unknown", "no gateway answers in time", levelWarning
	case report.Summary.State == status.StateUnknown:
		v.Verdict, v.Cause, v.Level = "Unknown", "the gateways reach too few nodes", levelWarning
	default:
		v.Level = levelGood
	}
}

func newShareView(report *status.Report) shareView {
	view := shareView{
		Level: levelGood, IsKnown: report.IsShareCountKnown(),
		TotalCount: status.TotalShareCount, RequiredCount: status.RequiredShareCount,
	}
	switch count := report.MinShareCount; {
	case !view.IsKnown:
		view.Level = levelWarning
	case count < status.RequiredShareCount+placement.SharesPerStripe: // One more lost site can stop a read.
		view.Level = levelCritical
	case count < status.TotalShareCount:
		view.Level = levelWarning
	}
	for index := range status.TotalShareCount {
		view.IsPresent = append(view.IsPresent, view.IsKnown && index < report.MinShareCount)
	}
	return view
}

func newAuditView(report *status.Report, now time.Time) (view auditView) {
	hasAnswer := false
	for _, collector := range report.LogCollectors {
		hasAnswer = hasAnswer || collector.Error == ""
		if collector.AffectedUntil.After(view.FindingEnd) {
			view.FindingEnd = collector.AffectedUntil
		}
	}
	if report.ProvedUntil != nil {
		view.Lag = max(now.Sub(*report.ProvedUntil), time.Second)
	}
	switch {
	case report.HasAuditFailed(now):
		view.state = state{levelCritical, "Failed"}
	case !hasAnswer:
		view.state = state{levelWarning, "Unknown"}
	case view.Lag > status.MaxAuditLag:
		view.state = state{levelWarning, "Behind"}
	case view.Lag > 0:
		view.state = state{levelGood, "Proved"}
	default:
		view.state = state{levelBusy, "Starting"}
	}
	return view
}

func newServerViews(report *status.Report, now time.Time) []serverView {
	newView := func(title, verb string, count, totalCount, minCount int) serverView {
		view := serverView{levelGood, title, fmt.Sprintf("%d of %d %s", count, totalCount, verb)}
		switch {
		case totalCount == 0:
			view.Level, view.Text = levelWarning, "none configured"
		case count < minCount:
			view.Level = levelCritical
		case count < totalCount:
			view.Level = levelWarning
		}
		return view
	}
	views := []serverView{
		newView("Gateways", "ready", report.CountServingGateways(), len(report.Gateways), 1),
		newView("Collectors", "answer", report.CountCollectors(), len(report.LogCollectors), 1),
		newView("Map servers", "vote", report.CountMapServers(), len(report.MapServers), len(report.MapServers)/2+1),
	}
	if count := report.CountFailingGateways(); count > 0 {
		views[0].Level = levelWarning
		views[0].Text += fmt.Sprintf(", %d with failed requests", count)
	}
	if certificates := report.ListCertificates(); len(certificates) > 0 {
		first := certificates[0]
		expiry := time.Unix(int64(first.ExpiryUnixSeconds), 0).UTC().Format(time.DateOnly)
		view := serverView{levelGood, "Next expiry", fmt.Sprintf("%s, %s", expiry, first.Role)}
		if first.IsDue(now) {
			view.Level = levelWarning
		}
		views = append(views, view)
	}
	return views
}

func newSiteViews(report *status.Report) (sites []*siteView) {
	sitesByIndex := map[int]*siteView{}
	for index := range report.Groups {
		group := &report.Groups[index]
		site := sitesByIndex[group.SiteIndex]
		if site == nil {
			site = &siteView{Name: group.Site, Region: group.Region}
			sitesByIndex[group.SiteIndex], sites = site, append(sites, site)
		}
		view := groupView{Group: group, State: getGroupState(group)}
		view.EpochNumber, _, _ = strings.Cut(group.Epoch, "-")
		if excess := len(view.EpochNumber) - epochDigitCount; excess > 0 {
			view.EpochNumber = "…" + view.EpochNumber[excess:]
		}
		for member := range placement.AllMembers.All() {
			cell := getGroupNode(group, member).getState()
			view.Cells, site.HasProblem = append(view.Cells, cell), site.HasProblem || cell.Level != levelGood
		}
		site.HasProblem = site.HasProblem || view.State.Level != levelGood
		site.Groups = append(site.Groups, view)
		site.NodeCount += placement.GroupSize
		site.ReachableCount += group.CountReachableNodes()
	}
	return sites
}
