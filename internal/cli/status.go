package cli

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/base/timing"
	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/server/monitor"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

// writeBacklogTimeout bounds the wait for the work that writes leave in an intact cluster, which would
// otherwise make the state of a busy one alternate.
const writeBacklogTimeout = 3 * time.Second

// summaryInterval is the time between two summaries while every stripe is whole, but requests fail.
const summaryInterval = time.Second

func newStatusCommand() *cobra.Command {
	var flags clientFlags
	var isJSON bool
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether reads and writes work, and what to do next",
		Long: "Show whether reads and writes work, how many more losses they tolerate, and the next command.\n" +
			"Then list the problems and the repair groups. The gateways are asked if monitor.toml is beside\n" +
			"the configuration file.\n\n" +
			"The exit code is 0 only if reads and writes work, every stripe is whole, every reachable node can\n" +
			"store items, no group is too slow for puts, no collector is revoked, no site is suspended, and\n" +
			"no fork of the cluster map is found. Without --wait-healthy, no other problem may require an\n" +
			"action either, such as a failed audit, an expired certificate or a map service without a majority.",
		Example: "  sharevault status --wait-healthy 5m\n" +
			"  sharevault status --json | jq .summary.state,.writable_fraction",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := collectStatus(command.Context(), flags.getOperatorConfigFile(), timeout)
			if err != nil {
				return err
			}
			err = printReport(command.OutOrStdout(), isJSON, report, formatStatus(report))
			if err == nil && !report.IsHealthy && (timeout <= 0 || !report.IsRepaired()) {
				return errors.New("the cluster is not healthy")
			}
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&isJSON, "json", false, "print the report, with every node, as JSON")
	command.Flags().DurationVar(&timeout, "wait-healthy", 0, "wait up to this long until every stripe is whole, and reads and writes work")
	return command
}

// collectStatus returns the summarized report, once it is healthy or timeout has passed.
func collectStatus(ctx context.Context, configFile string, timeout time.Duration) (*status.Report, error) {
	collector, err := openCollector(configFile)
	if err != nil {
		return nil, err
	}
	defer collector.Close()
	for deadline := time.Now().Add(timeout); ; {
		report, err := collectSummary(ctx, collector, configFile, time.Until(deadline))
		// Waiting ends neither a revocation nor a fork of the map.
		if err != nil || report.IsRepaired() || !report.IsWhole || !time.Now().Before(deadline) {
			return report, err
		}
		if timing.SleepFor(ctx, summaryInterval) != nil {
			return nil, context.Cause(ctx)
		}
	}
}

// collectSummary returns the summarized report, once the nodes are healthy or timeout has passed.
func collectSummary(
	ctx context.Context, collector *status.Collector, configFile string, timeout time.Duration,
) (*status.Report, error) {
	getServers := sync.OnceValue(func() status.Servers { return collector.FetchServers(ctx) })
	getGateways := sync.OnceValue(func() []status.Gateway { return fetchGateways(ctx, filepath.Dir(configFile)) })
	var calls sync.WaitGroup
	defer calls.Wait()
	startCalls := func() {
		calls.Go(func() { getServers() })
		calls.Go(func() { getGateways() })
	}
	isFinal := func(report *status.Report) bool { return report.IsHealthy }
	if timeout <= 0 {
		startCalls() // The timeouts of an outage overlap.
		timeout = writeBacklogTimeout
		isFinal = func(report *status.Report) bool { return report.IsHealthy || !report.HasOnlyBacklogFromWrites() }
	}
	report, err := collector.WaitUntil(ctx, timeout, isFinal)
	if err != nil {
		return nil, err
	}
	startCalls()
	servers := getServers()
	servers.Gateways = getGateways()
	report.SetServers(servers)
	collector.CheckMapService(ctx, report, collector.GetMapService().Get)
	report.Summarize(time.Now())
	return report, nil
}

// fetchGateways returns nil unless directory has a usable configuration of a monitor. The report then says so.
func fetchGateways(ctx context.Context, directory string) []status.Gateway {
	settings, err := config.LoadMonitor(filepath.Join(directory, provision.MonitorFile))
	if err != nil {
		return nil
	}
	gateways, _ := monitor.FetchGateways(ctx, settings)
	return gateways
}

// openCollector connects to the cluster of an operator's configuration file.
func openCollector(configFile string) (*status.Collector, error) {
	settings, err := config.LoadClient(configFile)
	if err != nil {
		return nil, err
	}
	return status.OpenCollector(settings)
}
