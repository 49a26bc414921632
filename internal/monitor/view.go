package monitor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"sharevault/internal/placement"
	"sharevault/internal/status"
)

// epochDigitCount is the number of final digits that the page shows of an epoch number, which has 13.
const epochDigitCount = 4

// pageView is the data of page.html. Only State and Error are set without a report.
type pageView struct {
	State    state
	Error    error
	PolledAt time.Time
	Report   *status.Report
	Shares   shareView
	Repair   repairProgress
	Latency  []latencyView
	Sites    []*siteView
	Racks    []placement.MemberIndex
	Problems []problemView

	GatewayCount, ReachableGatewayCount int
}

type shareView struct {
	Level                     string
	TotalCount, RequiredCount int
	// IsPresent has one element for each share.
	IsPresent []bool
}

type latencyView struct {
	Title string
	latencySummary
	Chart chart
}

type siteView struct {
	Name, Region              string
	NodeCount, ReachableCount int
	Groups                    []groupView
}

type groupView struct {
	*status.Group
	State       state
	EpochNumber string
	Cells       []state
}

// problemView is one line in the list of what needs attention.
type problemView struct{ Level, Subject, Text string }

func newPageView(latest *snapshot) *pageView {
	report := latest.report
	if report == nil {
		return &pageView{State: state{levelWarning, "No data"}, Error: latest.pollError}
	}
	view := &pageView{
		State: getClusterState(latest), PolledAt: latest.polledAt, Report: report, Shares: newShareView(report.MinShareCount), Repair: latest.repair,
		Latency: []latencyView{
			{"Read latency", latest.traffic.reads, newChart(latest.traffic.reads.history, latest.polledAt)},
			{"Write latency", latest.traffic.writes, newChart(latest.traffic.writes.history, latest.polledAt)},
		},
		Sites: newSiteViews(report), Racks: slices.Collect(placement.AllMembers.All()), GatewayCount: len(latest.traffic.gateways),
	}
	view.Problems = listTrustProblems(report)
	for _, site := range view.Sites {
		view.Problems = append(view.Problems, site.listProblems()...)
	}
	view.Problems = append(view.Problems, listCollectorProblems(report.LogCollectors)...)
	for _, gateway := range latest.traffic.gateways {
		switch {
		case gateway.IsReady:
			view.ReachableGatewayCount++
		case gateway.Err == nil:
			view.Problems = append(view.Problems, problemView{levelWarning, gateway.URL, "This gateway is not ready; its /readyz names the cause."})
		default:
			view.Problems = append(view.Problems, problemView{levelWarning, gateway.URL, "No metrics from this gateway: " + gateway.Err.Error() + "."})
		}
	}
	return view
}

// maxAccusationCount bounds the lines that a lying node can add to the page. Confirmed ones come first.
const maxAccusationCount = 20

func listTrustProblems(report *status.Report) (problems []problemView) {
	for _, accusation := range report.Accusations[:min(len(report.Accusations), maxAccusationCount)] {
		problems = append(problems, problemView{levelCritical, "False evidence", accusation.DescribeAccusation() + "."})
	}
	if report.NodeWithoutWorkerCount > 0 {
		problems = append(problems, problemView{levelWarning, "No worker", report.DescribeMissingWorkers() + "."})
	}
	return problems
}

func newShareView(count int) shareView {
	view := shareView{Level: levelGood, TotalCount: status.TotalShareCount, RequiredCount: status.RequiredShareCount}
	// Below 12, the loss of one more site can leave fewer than a read needs.
	if count < status.RequiredShareCount+placement.SharesPerStripe {
		view.Level = levelCritical
	} else if count < status.TotalShareCount {
		view.Level = levelWarning
	}
	for index := range status.TotalShareCount {
		view.IsPresent = append(view.IsPresent, index < count)
	}
	return view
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
			view.Cells = append(view.Cells, getGroupNode(group, member).getState())
		}
		site.Groups = append(site.Groups, view)
		site.NodeCount += placement.GroupSize
		site.ReachableCount += countReachable(group)
	}
	return sites
}

// listProblems reports a site or a rack in one line, however many groups it spans.
func (s *siteView) listProblems() (problems []problemView) {
	if s.ReachableCount == 0 {
		return []problemView{{levelCritical, s.Name, fmt.Sprintf("All %d nodes are unreachable.", s.NodeCount)}}
	}
	for _, group := range s.Groups {
		if group.State.Level == levelCritical {
			problems = append(problems, problemView{levelCritical, s.Name, fmt.Sprintf("Group %d: %s.", group.ID, group.Problem)})
		} else if group.LacksSpares() {
			problems = append(problems, problemView{levelWarning, s.Name, fmt.Sprintf("Group %d: %s.", group.ID, group.DescribeState())})
		}
	}
	for rack := range placement.GroupSize {
		var labels []string
		nodeNames := map[string][]string{}
		for _, group := range s.Groups {
			if cell := group.Cells[rack]; cell.Level != levelGood {
				if nodeNames[cell.Label] == nil {
					labels = append(labels, cell.Label)
				}
				nodeNames[cell.Label] = append(nodeNames[cell.Label], fmt.Sprintf("%d/%d", group.ID, rack))
			}
		}
		for _, label := range labels {
			names := nodeNames[label]
			text := fmt.Sprintf("Rack %d: %d of %d nodes %s (%s).", rack, len(names), len(s.Groups), label, strings.Join(names, ", "))
			problems = append(problems, problemView{levelWarning, s.Name, text})
		}
	}
	return problems
}
