package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"sharevault/internal/config"
	"sharevault/internal/monitor"
	"sharevault/internal/provision"
	"sharevault/internal/status"
)

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var isJSON bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether reads and writes work, and what to do next",
		Long: "Show whether reads and writes work, how many more losses they tolerate, what to do next, and the\n" +
			"state of every repair group. Without --config it also asks the gateways of monitor.toml.\n" +
			"The exit code is 0 only if every stripe is whole and every reachable node can store items.",
		Example: "  sharevault status --wait-healthy 5m\n  sharevault status --json | jq .writable_fraction",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			collector, err := openCollector(flags.getOperatorConfigFile())
			if err != nil {
				return err
			}
			defer collector.Close()
			report, err := collector.WaitUntil(command.Context(), timeout, func(report *status.Report) bool { return report.IsHealthy })
			if err != nil {
				return err
			}
			var audit sync.WaitGroup
			audit.Go(func() { report.LogCollectors = collector.FetchAuditStatuses(command.Context()) })
			report.Gateways, err = fetchGatewayStatuses(command.Context(), &flags)
			if err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "no gateway is checked: %v\n", err)
			}
			audit.Wait()
			report.Summarize(time.Now())
			err = printReport(command.OutOrStdout(), isJSON, report, formatSummary(report.Summary)+formatStatus(report))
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

// fetchGatewayStatuses returns nil with --config, or if the cluster directory has no monitor configuration.
func fetchGatewayStatuses(ctx context.Context, flags *clientFlags) ([]status.Gateway, error) {
	if flags.configFile != "" {
		return nil, nil
	}
	settings, err := config.LoadMonitor(filepath.Join(flags.directory, provision.MonitorFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	gateways, err := monitor.NewGatewayClient(settings)
	if err != nil {
		return nil, err
	}
	defer gateways.Close()
	return gateways.FetchStatuses(ctx), nil
}

func formatSummary(summary *status.Summary) string {
	var text strings.Builder
	text.WriteString(summary.FormatLine() + "\n\n")
	for _, problem := range summary.Problems {
		fmt.Fprintf(&text, "[%s] %s\n", problem.State, problem.Text)
		for _, line := range problem.Details {
			fmt.Fprintf(&text, "  %s\n", line)
		}
		fmt.Fprintf(&text, "  %s %s\n\n", problem.Action, problem.Command)
	}
	return text.String()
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
	if report.SecretCount != nil {
		fmt.Fprintf(&text, "about %d secrets\n", *report.SecretCount)
	}
	text.WriteString(report.DescribeShares() + "\n" + report.DescribeSpares() + "\n")
	fmt.Fprintf(&text, "%d items rebuilt (%d from 3 helpers); repair sent %d bytes inside sites and %d between sites\n",
		report.RebuiltItemCount, report.RebuiltFromThreeCount, report.RepairBytesInSite, report.RepairBytesBetweenSites)
	if report.OperatorRebuildBytes > 0 {
		fmt.Fprintf(&text, "the rebuild command restored %d items with %d bytes between nodes\n", report.OperatorRebuildItemCount, report.OperatorRebuildBytes)
	}
	text.WriteString(report.DescribeAudit(time.Now()))
	return formatTable(text.String())
}
