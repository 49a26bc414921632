package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/cluster/mapservice"
	"github.com/wayward-custody/sharevault/internal/server/status"
)

func newBootstrapCommand() *cobra.Command {
	var flags clientFlags
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Make a new cluster serve, once all its processes run",
		Long: "A node with an empty disk answers nothing, because it may have lost data. This command\n" +
			"verifies that every node is empty, lets them serve, and forms the map service.\n" +
			"It changes no node of a cluster that holds data, so it is safe to repeat.",
		Example: "  sharevault bootstrap --dir cluster",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			startTime := time.Now()
			report, err := bootstrapCluster(command.Context(), &flags, timeout)
			if err == nil {
				_, err = fmt.Fprintf(command.OutOrStdout(), "%d nodes are serving after %.1f s\n", report.ReachableNodeCount, time.Since(startTime).Seconds())
			}
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().DurationVar(&timeout, "timeout", 2*time.Minute, "maximum time to wait for all nodes to be reachable, and again for them to serve")
	return command
}

func formFirstMapService(ctx context.Context, flags *clientFlags) error {
	service, err := mapservice.OpenClient(flags.getOperatorConfigFile())
	if err != nil {
		return err
	}
	return service.FormService(ctx)
}

func bootstrapCluster(ctx context.Context, flags *clientFlags, timeout time.Duration) (*status.Report, error) {
	collector, err := openCollector(flags.getOperatorConfigFile())
	if err != nil {
		return nil, err
	}
	defer collector.Close()
	report, err := collector.WaitUntil(ctx, timeout, func(report *status.Report) bool { return report.ReachableNodeCount == report.NodeCount })
	if err != nil {
		return nil, err
	}
	// Invariant: the first service is formed before any node serves. So only a new cluster has no former service,
	// and an interrupted bootstrap can be repeated.
	isNewCluster := collector.IsNewCluster(report)
	if isNewCluster {
		if err := formFirstMapService(ctx, flags); err != nil {
			return nil, fmt.Errorf("form the map service: %w", err)
		}
	}
	if err := collector.BootstrapNodes(ctx, report); err != nil && !errors.Is(err, status.ErrClusterHasData) {
		return nil, err
	}
	if _, err := configureMapService(ctx, flags); err != nil {
		return nil, fmt.Errorf("configure the map service: %w", err)
	}
	if report, err = collector.WaitUntil(ctx, timeout, func(report *status.Report) bool { return report.IsServing }); err == nil && !report.IsServing {
		return nil, errors.New("the cluster is not serving; see `sharevault status`")
	}
	if err == nil && isNewCluster {
		nodeSelection{collector: collector}.recordFirstDisks(ctx, flags.directory)
	}
	return report, err
}
