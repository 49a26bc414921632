package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/testbed/campaign"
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
			"rebuilds a site, and drains the group again or declares it lost.\n" +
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
			completeLoadOptions(command, *directory, &options.LoadOptions)
			report, err := runCampaign(command.Context(), *directory, options, !command.Flags().Changed("faults"))
			if err != nil {
				return err
			}
			return errors.Join(printReport(command.OutOrStdout(), isJSON, report, report.FormatText()), report.GetFailure())
		},
	}
	set := command.Flags()
	options.Rate, options.KeyCount, options.MinSuccessRatio = 500, 5000, 0.99
	addLoadFlags(command, &options.LoadOptions)
	set.DurationVar(&options.Duration, "duration", time.Minute, "length of the load")
	set.Float64Var(&options.RefreshRate, "refresh-rate", 25, "share refreshes per second, on the paths of the load; 0 for none")
	set.StringSliceVar(&kindNames, "faults", allKindNames,
		"kinds of fault, and region, which is no default; delay and loss need --netns, and are otherwise left out")
	set.StringSliceVar(&changeNames, "changes", []string{string(campaign.Grow), string(campaign.Rebuild), string(campaign.Drain), string(campaign.Lose)}, "operator tasks that run beside the faults, of grow, rebuild, drain and lose; empty for none")
	set.DurationVar(&options.RoundInterval, "interval", 6*time.Second, "mean time between rounds of one or two faults")
	set.BoolVar(&isJSON, "json", false, "print the report, with every fault, as JSON")
	acceptEmptyValue(command, "changes", "faults")
	return command
}

func runCampaign(ctx context.Context, directory string, options campaign.Options, hasDefaultKinds bool) (*campaign.Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	cluster, err := openLoadedCluster(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer cluster.closeClients()
	if cluster.GetTopology() == nil && slices.ContainsFunc(options.FaultKinds, campaign.FaultKind.NeedsNamespaces) {
		if !hasDefaultKinds {
			return nil, errors.New("--faults delay and loss need a cluster created with --netns")
		}
		options.FaultKinds = slices.DeleteFunc(options.FaultKinds, campaign.FaultKind.NeedsNamespaces)
	}
	options.CheckHealth = cluster.checkFullHealth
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
	options.Operator = devOperator{Cluster: cluster.Cluster, settings: settings, collector: cluster.collector, clusterMap: session.GetMap()}
	options.Logger.Info("starting campaign", "seed", options.Seed)
	return campaign.Run(ctx, cluster, cluster.clusterMap, cluster.stores, options)
}
