package cli

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/spf13/cobra"

	"github.com/wayward-custody/sharevault/internal/cluster/config"
	"github.com/wayward-custody/sharevault/internal/cluster/coordinator"
	"github.com/wayward-custody/sharevault/internal/redundancy/delegation"
	"github.com/wayward-custody/sharevault/internal/redundancy/refresh"
	"github.com/wayward-custody/sharevault/internal/redundancy/retirement"
)

const refreshRateHelp = "most secrets to refresh in a second for their spares, and again for their retired holders"

// runRefreshTasks refreshes the secrets that lack spares or have retired holders, until ctx ends.
func runRefreshTasks(
	ctx context.Context, opened *coordinator.Coordinator, assigned refresh.NodeAssignment,
	options refresh.RenewalOptions, logger *slog.Logger,
) error {
	if err := options.Validate(); err != nil {
		return err
	}
	session := refresh.NewSession(opened)
	var task sync.WaitGroup
	defer task.Wait()
	task.Go(func() {
		retirement.RefreshDueWrites(ctx, retirement.ConnectSession(session), assigned, options, logger)
	})
	return session.RenewSpares(ctx, assigned, options, logger)
}

func addMinSparesFlag(command *cobra.Command, options *refresh.RenewalOptions) {
	command.Flags().IntVar(&options.MinSpareCount, "min-spares", refresh.DefaultMinSpareCount, "eligible spares to keep for each stripe, 1 to 3")
}

func newRenewSparesCommand() *cobra.Command {
	var flags clientFlags
	var logging loggingFlags
	var tasks gatewayTasks
	command := &cobra.Command{
		Use:   "renew-spares",
		Short: "Do the background work of gateways in a cluster that has none",
		Long: "Refresh the secrets that lack an eligible spare or have retired holders, rebuild the stripes that\n" +
			"local repair cannot, and run the ballots that nodes ask for, until SIGTERM.\n" +
			"Several processes divide the work. Use a client certificate with all rights to every path; with fewer\n" +
			"rights, nothing is rebuilt, and an item that no spare can take waits for its replacement node.",
		Example: "  sharevault renew-spares --config /etc/sharevault/config/client.toml --log-format json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger := logging.prepareServer(command)
			settings, err := config.LoadClient(flags.getClientConfigFile())
			if err != nil {
				return err
			}
			opened, err := coordinator.Open(settings)
			if err != nil {
				return err
			}
			stopWorker := delegation.StartYieldingWorker(opened, nil)
			err = tasks.runTasks(command.Context(), opened, logger)
			stopWorker()
			return errors.Join(err, opened.Close())
		},
	}
	flags.addFlags(command)
	logging.addFlags(command)
	addMinSparesFlag(command, &tasks.renewal)
	command.Flags().Float64Var(&tasks.renewal.MaxSecretsPerSecond, "rate", refresh.GetDefaultRenewalRate(),
		refreshRateHelp)
	addRebuildBudgetFlag(command, &tasks.rebuild)
	return command
}
