package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"sharevault/internal/config"
	"sharevault/internal/mapservice"
	"sharevault/internal/status"
)

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var isJSON bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show members, epochs, spares and items awaiting repair",
		Long: "Show the state of every repair group. The exit code is 0 only if every stripe is whole,\n" +
			"every reachable node can store items, no collector is revoked, and no fork of the cluster map is found.",
		Example: "  sharevault status --wait-healthy 5m\n  sharevault status --json | jq .fewest_shares_lower_bound",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := config.LoadClient(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			collector, err := status.OpenCollector(settings)
			if err != nil {
				return err
			}
			defer collector.Close()
			service := mapservice.NewClient(collector.GetCredentials(), settings.MapServiceAddresses)
			report, err := collector.WaitUntil(command.Context(), timeout, func(report *status.Report) bool { return report.IsHealthy })
			if err != nil {
				return err
			}
			report.SetLogCollectors(collector.FetchAuditStatuses(command.Context()))
			collector.CheckMapService(command.Context(), report, service.Get)
			err = printReport(command.OutOrStdout(), isJSON, report, formatStatus(report))
			if err == nil && !report.IsHealthy {
				return errors.New("the cluster is not healthy")
			}
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the report, with every node, as JSON")
	command.Flags().DurationVar(&timeout, "wait-healthy", 0, "wait up to this long for every stripe to be whole")
	return command
}

// openCollector connects to the cluster of an operator's configuration file.
func openCollector(configFile string) (*status.Collector, error) {
	settings, err := config.LoadClient(configFile)
	if err != nil {
		return nil, err
	}
	return status.OpenCollector(settings)
}

func formatStatus(report *status.Report) string {
	var text strings.Builder
	text.WriteString("GROUP\tSITE\tMEMBERS\tEPOCH\tAWAITING REPAIR\tREBUILT\tSPARES\tSTATE\n")
	for _, group := range report.Groups {
		members := []byte(strings.Repeat("-", len(group.Nodes)))
		for _, member := range group.Members {
			members[member] = '0' + byte(member)
		}
		spareMargin := "?"
		if group.SpareMargin != nil {
			spareMargin = strconv.Itoa(*group.SpareMargin)
		}
		fmt.Fprintf(&text, "%d\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", group.ID, group.Site, members, cmp.Or(group.Epoch, "none"),
			group.AwaitingRepairCount, group.RebuiltItemCount, spareMargin, group.DescribeState())
	}
	fmt.Fprintf(&text, "\n%d of %d nodes reachable, %d items awaiting repair, %d stripes handed off\n",
		report.ReachableNodeCount, report.NodeCount, report.AwaitingRepairCount, report.HandedOffStripeCount)
	if report.AwaitingReplacementCount > 0 {
		fmt.Fprintf(&text, "%d of the items await a replacement node, because no spare is eligible\n", report.AwaitingReplacementCount)
	}
	for _, group := range report.Groups {
		for member, node := range group.Nodes {
			if node != nil && node.StorageProblem != "" {
				fmt.Fprintf(&text, "node %d/%d cannot store items: %s\n", group.ID, member, node.StorageProblem)
			}
		}
	}
	for _, accusation := range report.Accusations {
		text.WriteString(accusation.DescribeAccusation() + "\n")
	}
	if report.NodeWithoutWorkerCount > 0 {
		text.WriteString(report.DescribeMissingWorkers() + "\n")
	}
	text.WriteString(report.DescribeMapChanges())
	text.WriteString(report.DescribeShares() + "\n" + report.DescribeSpares() + "\n")
	fmt.Fprintf(&text, "%d items rebuilt (%d from 3 helpers); repair sent %d bytes inside sites and %d between sites\n",
		report.RebuiltItemCount, report.RebuiltFromThreeCount, report.RepairBytesInSite, report.RepairBytesBetweenSites)
	if report.OperatorRebuildBytes > 0 {
		fmt.Fprintf(&text, "the rebuild command restored %d items with %d bytes between nodes\n", report.OperatorRebuildItemCount, report.OperatorRebuildBytes)
	}
	text.WriteString(report.DescribeAudit(time.Now()))
	return formatTable(text.String())
}
