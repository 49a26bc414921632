package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/admin/provision"
	"github.com/wayward-custody/sharevault/internal/server/status"
	"github.com/wayward-custody/sharevault/internal/testbed/devcluster"
	"github.com/wayward-custody/sharevault/internal/testbed/topology"
)

const defaultStartTimeout = 5 * time.Minute

func newDevUpCommand(shared *devFlags) *cobra.Command {
	var (
		options      devcluster.Options
		topologyFile string
		timeout      time.Duration
	)
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a local cluster and wait until it serves",
		Long: `Start a local cluster and wait until it serves.

If --dir holds a cluster, it keeps its data and settings: processes that have
exited are started, paused ones continue, and partitions and limits end.`,
		Example: "  sharevault dev up\n  sudo sharevault dev up --netns --sites 12",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for name, value := range map[string]int{"sites": options.SiteCount, "groups-per-site": options.GroupsPerSite} {
				if value <= 0 && command.Flags().Changed(name) {
					return fmt.Errorf("--%s is %d, expected a positive number", name, value)
				}
			}
			if err := options.SurvivalGoal.Validate(); err != nil {
				return fmt.Errorf("--survival-goal %w", err)
			}
			if topologyFile != "" {
				if options.Topology, err = topology.Load(topologyFile); err != nil {
					return err
				}
			}
			options.Directory = shared.directory
			return runDevUp(command, options, timeout)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.SiteCount, "sites", 0,
		fmt.Sprintf("number of sites (default: all sites of --topology, else %d)", devcluster.DefaultSiteCount))
	flags.IntVar(&options.GroupsPerSite, "groups-per-site", 0, "number of 10-node repair groups in each site (default 1)")
	flags.StringVar(&topologyFile, "topology", "",
		"JSON `FILE` with the sites and their round-trip times (default with --netns: the reference topology)")
	flags.StringVar((*string)(&options.Placement), "placement", "",
		"assignment of key ranges, distance or uniform (default: distance with --topology or --netns)")
	flags.StringVar((*string)(&options.SurvivalGoal), "survival-goal", "",
		"site, or region to keep writing without a region; also changes an existing cluster (default site)")
	flags.BoolVar(&options.UseNamespaces, "netns", false, "give each site a network namespace, with the delays of the topology; needs root")
	flags.Float64Var(&options.LinkMegabitsPerSecond, "link-mbit", 0, "with --netns, cap the traffic that leaves each site, in Mbit/s")
	flags.DurationVar(&timeout, "timeout", defaultStartTimeout, "maximum time to wait until the cluster serves")
	return command
}

func runDevUp(command *cobra.Command, options devcluster.Options, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(command.Context(), timeout)
	defer cancel()
	startTime := time.Now()
	_, mapErr := os.Stat(filepath.Join(options.Directory, provision.MapFile))
	cluster, err := devcluster.Up(ctx, options)
	if err != nil {
		return err
	}
	if errors.Is(mapErr, fs.ErrNotExist) {
		if err := runWithNodes(&clientFlags{directory: options.Directory}, nil, func(selection nodeSelection) error {
			selection.recordFirstDisks(ctx, options.Directory)
			return nil
		}); err != nil {
			return err
		}
	}
	if options.SurvivalGoal != "" {
		if err := applySurvivalGoal(ctx, command, options); err != nil {
			return err
		}
	}
	if options.Topology != nil && cluster.GetTopology() == nil {
		command.PrintErrln("Without --netns, --topology sets only the sites and the placement, and adds no delay.")
	}
	_, err = fmt.Fprintf(command.OutOrStdout(),
		"%d nodes in %d sites are serving after %.1f s. Logs are in %s.\nFor Vault clients, run: eval \"$(sharevault dev env --dir %s)\"\n"+
			"For the status page, run: sharevault monitor --dir %[5]s\n",
		len(cluster.ListNodes()), cluster.GetSiteCount(), time.Since(startTime).Seconds(),
		cluster.GetLogDirectory(), quoteShellWord(options.Directory))
	return err
}

// applySurvivalGoal returns once the gateways of the local cluster have applied its goal.
func applySurvivalGoal(ctx context.Context, command *cobra.Command, options devcluster.Options) error {
	const timeout = 30 * time.Second
	flags := &clientFlags{directory: options.Directory}
	if err := publishSurvivalGoal(command, flags, options.SurvivalGoal); err != nil {
		return err
	}
	collector, err := openCollector(flags.getOperatorConfigFile())
	if err != nil {
		return err
	}
	defer collector.Close()
	report, err := collector.WaitUntil(ctx, timeout, (*status.Report).IsGoalApplied)
	if err == nil && !report.IsGoalApplied() {
		return fmt.Errorf("the survival goal is not applied after %v; see `sharevault status`", timeout)
	}
	return err
}
