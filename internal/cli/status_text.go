package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/wayward-custody/sharevault/internal/server/status"
)

// maxStatusDetailCount bounds the lines of one problem. The JSON report has all.
const maxStatusDetailCount = 20

// formatStatus returns the text of a summarized report.
func formatStatus(report *status.Report) string {
	return formatSummary(&report.Summary) + "\n" + formatGroups(report.Groups) + "\n" + formatTotals(report)
}

func formatSummary(summary *status.Summary) string {
	var text strings.Builder
	text.WriteString(summary.FormatLine() + "\n")
	for index, problem := range summary.Problems {
		fmt.Fprintf(&text, "\n[%s] %s\n", problem.State, problem.Text)
		for _, detail := range problem.Details[:min(len(problem.Details), maxStatusDetailCount)] {
			fmt.Fprintf(&text, "  %s\n", detail)
		}
		if omittedCount := len(problem.Details) - maxStatusDetailCount; omittedCount > 0 {
			fmt.Fprintf(&text, "  and %d more, which --json lists\n", omittedCount)
		}
		if index > 0 { // The first line has the remedy of the first problem.
			fmt.Fprintf(&text, "  %s `%s`\n", problem.Action, problem.Command)
		}
	}
	return text.String()
}

func formatGroups(groups []status.Group) string {
	const unknown = "?"
	var text strings.Builder
	text.WriteString("GROUP\tSITE\tMEMBERS\tEPOCH\tAWAITING REPAIR\tREBUILT\tSPARES\tSTATE\n")
	for _, group := range groups {
		members := []byte(strings.Repeat("-", len(group.Nodes)))
		for _, member := range group.Members {
			members[member] = '0' + byte(member)
		}
		awaitingCount, rebuiltCount, spareMargin := unknown, unknown, unknown
		if group.IsScanComplete || group.AwaitingRepairCount > 0 {
			awaitingCount = strconv.FormatUint(group.AwaitingRepairCount, 10)
		}
		if group.CountReachableNodes() > 0 {
			rebuiltCount = strconv.FormatUint(group.RebuiltItemCount, 10)
		}
		if group.SpareMargin != nil {
			spareMargin = strconv.Itoa(*group.SpareMargin)
		}
		fmt.Fprintf(&text, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", group.ID, group.Site, members,
			cmp.Or(group.Epoch, "none"),
			awaitingCount, rebuiltCount, spareMargin, group.DescribeState())
	}
	return formatTable(text.String())
}

func formatTotals(report *status.Report) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d of %d nodes reachable, %d items awaiting repair, %d stripes handed off\n",
		report.ReachableNodeCount, report.NodeCount, report.AwaitingRepairCount, report.HandedOffStripeCount)
	if report.AwaitingReplacementCount > 0 {
		fmt.Fprintf(&text, "%d of the items await a replacement node, because no spare is eligible\n",
			report.AwaitingReplacementCount)
	}
	if len(report.Gateways) == 0 {
		text.WriteString("no gateway is checked, ")
	} else {
		fmt.Fprintf(&text, "%d of %d gateways ready, ", report.CountServingGateways(), len(report.Gateways))
	}
	fmt.Fprintf(&text, "%d of %d map servers vote\n", report.CountMapServers(), len(report.MapServers))
	if report.SecretCount == nil {
		text.WriteString("the number of secrets is unknown until a group serves and has checked its stripes\n")
	} else {
		fmt.Fprintf(&text, "secrets: about %d\n", *report.SecretCount)
	}
	text.WriteString(report.DescribeShares() + "\n" + report.DescribeSpares() + "\n")
	text.WriteString(report.Failover.Description)
	if report.OverexposedWriteCount > 0 {
		text.WriteString(report.DescribeExposure() + "\n")
	}
	fmt.Fprintf(&text, "%d items rebuilt (%d from 3 helpers); repair sent %d bytes inside sites and %d between sites\n",
		report.RebuiltItemCount, report.RebuiltFromThreeCount, report.RepairBytesInSite, report.RepairBytesBetweenSites)
	if report.OperatorRebuildBytes > 0 {
		fmt.Fprintf(&text, "the rebuild command restored %d items, and gateways %d, with %d bytes between nodes\n",
			report.OperatorRebuildItemCount, report.AutomaticRebuildItemCount, report.OperatorRebuildBytes)
	}
	return text.String() + report.DescribeAudit(time.Now())
}
