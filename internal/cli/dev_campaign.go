package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"sharevault/client"
	"sharevault/internal/campaign"
	"sharevault/internal/config"
	"sharevault/internal/refresh"
	"sharevault/internal/status"
)

func newDevCampaignCommand(directory *string) *cobra.Command {
	var options campaign.Options
	var kindNames, allKindNames, changeNames []string
	var isJSON bool
	for _, kind := range campaign.AllFaultKinds {
		allKindNames = append(allKindNames, string(kind))
	}
	command := &cobra.Command{
		Use:   "campaign",
		Short: "Inject random faults under load, and check linearizability",
		Long: "Inject seeded random faults into the running local cluster while clients in all sites put, get,\n" +
			"check-and-set and delete, a dealer refreshes shares, and an operator adds a group, replaces and\n" +
			"rebuilds a site, and drains the group again.\n" +
			"Then wait for health, read every key, and check every history with Porcupine.",
		Example: "  sharevault dev campaign --duration 5m --seed 1\n  sharevault dev campaign --faults kill,partition --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range kindNames {
				options.FaultKinds = append(options.FaultKinds, campaign.FaultKind(name))
			}
			for _, name := range changeNames {
				options.ChangeKinds = append(options.ChangeKinds, campaign.ChangeKind(name))
			}
			options.Seed = getSeed(command, options.Seed)
			options.OutputDirectory = filepath.Join(*directory, "campaign")
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			report, err := runCampaign(command.Context(), *directory, options)
			if err != nil {
				return err
			}
			return errors.Join(printReport(command.OutOrStdout(), isJSON, report, report.FormatText()), report.GetFailure())
		},
	}
	set := command.Flags()
	set.Uint64Var(&options.Seed, "seed", 0, "seed of the faults and requests (default: random)")
	set.DurationVar(&options.Duration, "duration", time.Minute, "length of the load")
	set.Float64Var(&options.Rate, "rate", 500, "open-loop operations per second")
	set.Float64Var(&options.RefreshRate, "refresh-rate", 25, "share refreshes per second, on the paths of the load; 0 for none")
	set.IntVar(&options.KeyCount, "keys", 5000, "number of paths")
	set.DurationVar(&options.Timeout, "timeout", client.DefaultTimeout, "timeout of each operation")
	set.StringSliceVar(&kindNames, "faults", allKindNames, "kinds of fault")
	set.StringSliceVar(&changeNames, "changes", []string{string(campaign.Grow), string(campaign.Rebuild), string(campaign.Drain)}, "operator tasks that run beside the faults, of grow, rebuild, drain and lose; empty for none")
	set.DurationVar(&options.RoundInterval, "interval", 6*time.Second, "mean time between rounds of one or two faults")
	set.DurationVar(&options.HealthTimeout, "health-timeout", 2*time.Minute, "longest wait for a healthy cluster")
	set.Float64Var(&options.MinSuccessRatio, "min-success-ratio", 0.99, "required fraction of answers among operations whose quorums exist")
	set.BoolVar(&isJSON, "json", false, "print the report, with every fault, as JSON")
	return command
}

func runCampaign(ctx context.Context, directory string, options campaign.Options) (*campaign.Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	cluster, clusterMap, err := openClusterAndMap(directory)
	if err != nil {
		return nil, err
	}
	collector, err := openCollector(cluster.GetOperatorConfigFile())
	if err != nil {
		return nil, err
	}
	defer collector.Close()
	options.CheckHealth = func(ctx context.Context) error { return checkFullHealth(ctx, collector) }
	var stores []campaign.Store
	for site := range cluster.GetSiteCount() {
		vault, err := openConnectedClient(ctx, cluster.GetSiteClientConfigFile(site))
		if err != nil {
			return nil, err
		}
		defer vault.Close()
		stores = append(stores, vault)
	}
	settings, err := config.LoadClient(cluster.GetOperatorConfigFile())
	if err != nil {
		return nil, err
	}
	session, err := refresh.OpenSession(settings)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	options.Refresher = session
	options.Operator = devOperator{Cluster: cluster, settings: settings, collector: collector, clusterMap: session.GetMap()}
	options.Logger.Info("starting campaign", "seed", options.Seed)
	return campaign.Run(ctx, cluster, clusterMap, stores, options)
}

// checkFullHealth returns nil if the cluster is healthy and every node is reachable.
func checkFullHealth(ctx context.Context, collector *status.Collector) error {
	report, err := collector.Collect(ctx)
	if err != nil || (report.IsHealthy && report.ReachableNodeCount == report.NodeCount) {
		return err
	}
	err = fmt.Errorf("%d of %d nodes are reachable", report.ReachableNodeCount, report.NodeCount)
	for _, group := range report.Groups {
		if group.Problem != "" {
			err = fmt.Errorf("%w; group %d: %s", err, group.ID, group.Problem)
		}
	}
	return err
}
