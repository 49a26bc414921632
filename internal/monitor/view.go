package monitor

import (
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
	Cells       []cellView
}

type cellView struct {
	state
	// Name has the node's host.
	Name string
}

func newPageView(latest *snapshot) *pageView {
	report := latest.report
	if report == nil {
		return &pageView{State: state{levelWarning, "No data"}, Error: latest.pollError}
	}
	return &pageView{
		State: state{getLevel(report.Summary.State), string(report.Summary.State)}, PolledAt: latest.polledAt,
		Report: report, Shares: newShareView(report.MinShareCount), Repair: latest.repair,
		Latency: []latencyView{
			{"Read latency", latest.traffic.reads, newChart(latest.traffic.reads.history, latest.polledAt)},
			{"Write latency", latest.traffic.writes, newChart(latest.traffic.writes.history, latest.polledAt)},
		},
		Sites: newSiteViews(report), Racks: slices.Collect(placement.AllMembers.All()),
	}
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
			node := getGroupNode(group, member)
			view.Cells = append(view.Cells, cellView{node.getState(), report.DescribeNode(node.id)})
		}
		site.Groups = append(site.Groups, view)
		site.NodeCount += placement.GroupSize
		site.ReachableCount += group.CountReachableNodes()
	}
	return sites
}
